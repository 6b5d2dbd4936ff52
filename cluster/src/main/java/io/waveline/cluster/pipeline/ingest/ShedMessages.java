package io.waveline.cluster.pipeline.ingest;

import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamKey;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps each stream's latest message from the batches that one window sheds. The window counts
 * these, so that the shed records are a sequence gap within it. Its coverage thereby shows the
 * loss, and still depends only on the counted messages.
 */
final class ShedMessages {
  /** The batch fields by which its messages are assigned to an owner. */
  private record Origin(long senderId, long attempt, long windowStartMs, int shardIndex) {}

  private record Entry(Origin origin, FlowMessage message, boolean showsGap) {}

  private final SequencedMap<StreamKey, Entry> entries = new LinkedHashMap<>();

  /** Includes the messages that {@link #removeBatches} has returned. */
  private long byteCount;

  /** Far from the senders' own request ids. */
  private long nextRequestId = Long.MIN_VALUE;

  /** Returns the number of messages discarded. Beyond {@code maxBytes}, the oldest entries are. */
  int addBatch(Frame.Batch batch, int messageCount, long maxBytes) {
    int totalCount = entries.size() + messageCount;
    Origin origin =
        new Origin(batch.senderId(), batch.attempt(), batch.windowStartMs(), batch.shardIndex());
    FlowMessage.forEach(batch.messages(), message -> addMessage(origin, message));
    while (byteCount > maxBytes && !entries.isEmpty()) {
      byteCount -= entries.pollFirstEntry().getValue().message.getLength();
    }
    return totalCount - entries.size();
  }

  int getMessageCount() {
    return entries.size();
  }

  /** Removes all messages, and returns those that show a gap. */
  List<HeldBatch> removeBatches() {
    Map<Origin, List<FlowMessage>> messagesByOrigin = new LinkedHashMap<>();
    for (Entry entry : entries.values()) {
      if (entry.showsGap) {
        messagesByOrigin.computeIfAbsent(entry.origin, _ -> new ArrayList<>()).add(entry.message);
      }
    }
    entries.clear();
    List<HeldBatch> batches = new ArrayList<>();
    messagesByOrigin.forEach(
        (origin, messages) -> {
          BinaryWriter writer = new BinaryWriter();
          messages.forEach(message -> message.writeTo(writer));
          Frame.Batch batch =
              new Frame.Batch(
                  nextRequestId++,
                  origin.senderId,
                  origin.attempt,
                  origin.windowStartMs,
                  origin.shardIndex,
                  writer.toByteArray());
          batches.add(new HeldBatch(batch, batch.messages(), messages.size()));
        });
    return batches;
  }

  /** A constant sequence number shows no gap, and its message would hide the stream's silence. */
  private void addMessage(Origin origin, FlowMessage message) {
    StreamKey key =
        new StreamKey(
            message.getExporter(),
            message.getProtocol().getCode(),
            message.getDomain(),
            message.getSourcePort());
    Entry previous = entries.get(key);
    if (previous != null) {
      if (!isLater(message, previous.message)) {
        return;
      }
      byteCount -= previous.message.getLength();
    }
    boolean isConstant =
        previous != null
            && previous.message.getSequence() == message.getSequence()
            && Math.min(previous.message.getRecordCount(), message.getRecordCount()) > 0;
    byteCount += message.getLength();
    entries.putLast(
        key, new Entry(origin, new FlowMessage().wrap(message.toByteArray(), 0), !isConstant));
  }

  private static boolean isLater(FlowMessage message, FlowMessage previous) {
    return message.getExportTimeMs() == previous.getExportTimeMs()
        ? (int) (message.getSequence() - previous.getSequence()) >= 0
            && !message.hasSameId(previous)
        : message.getExportTimeMs() > previous.getExportTimeMs();
  }
}
