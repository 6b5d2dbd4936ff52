package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.MessageIndex;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.FrameCodec;
import io.waveline.runtime.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A valid batch that has a receipt and awaits its answer. */
public final class HeldBatch {
  /** The heap that the objects of one batch take besides its messages. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int MAX_CONNECTION_COUNT = 4;

  /** Identifies a batch when its sender repeats it. */
  record Key(long senderId, long requestId) {}

  final Key key;
  final long attempt;
  public final long windowStartMs;
  public final int shardIndex;
  public final byte[] messages;
  final int messageCount;

  /** The {@link MessageIndex} of the messages, computed while they are in the cache. */
  final byte[] indexKeys;

  final int[] exporterKeys;

  /** The sum of the sender's id and the messages' index keys. */
  private long contentHash;

  /** Answers go to all: a repeat on an abandoned connection can arrive after one on the newest. */
  private final List<Connection> connections = new ArrayList<>(1);

  HeldBatch(Connection connection, Frame.Batch batch, byte[] messages, int messageCount) {
    this(batch, messages, messageCount);
    connections.add(connection);
  }

  /** Creates a batch whose answer no sender awaits. */
  HeldBatch(Frame.Batch batch, byte[] messages, int messageCount) {
    this.key = new Key(batch.senderId(), batch.requestId());
    this.attempt = batch.attempt();
    this.windowStartMs = batch.windowStartMs();
    this.shardIndex = batch.shardIndex();
    this.messages = messages;
    this.messageCount = messageCount;
    contentHash = batch.senderId();
    int heldCount = messages.length == 0 ? 0 : messageCount;
    indexKeys = new byte[Long.BYTES * heldCount];
    exporterKeys = new int[heldCount];
    FlowMessage message = new FlowMessage();
    for (int index = 0, offset = 0; index < heldCount; index++, offset += message.getLength()) {
      long indexKey = MessageIndex.computeKey(message.wrap(messages, offset));
      LittleEndian.putLong(indexKeys, Long.BYTES * index, indexKey);
      exporterKeys[index] = WindowManifest.computeExporterKey(message);
      contentHash += indexKey;
    }
  }

  long getContentHash() {
    return contentHash;
  }

  /**
   * Returns the outcome codes. {@code findFrozen} gives {@code ACKED} for a message that the step
   * had.
   */
  byte[] computeOutcomes(Function<FlowMessage, Outcome> findFrozen, RejectedMessages rejected) {
    BinaryWriter outcomes = new BinaryWriter(messageCount);
    FlowMessage.forEach(
        messages,
        message -> {
          Outcome outcome =
              rejected.isPossibleCopy(message)
                  ? Outcome.EXPIRED
                  : rejected.isConflictingCopy(message) ? Outcome.LATE : findFrozen.apply(message);
          outcomes.writeByte(outcome.getCode());
        });
    return outcomes.toByteArray();
  }

  byte[] repeatOutcome(Outcome outcome) {
    byte[] outcomes = new byte[messageCount];
    Arrays.fill(outcomes, outcome.getCode());
    return outcomes;
  }

  void addConnection(Connection connection) {
    connections.remove(connection);
    connections.add(connection);
    if (connections.size() > MAX_CONNECTION_COUNT) {
      connections.removeFirst();
    }
  }

  public long getSenderId() {
    return key.senderId();
  }

  long getHeapBytes() {
    return (long) messages.length + OVERHEAD_BYTES;
  }

  void sendReceipt() {
    sendFrame(new Frame.Receipt(key.requestId()));
  }

  void sendRetry() {
    sendFrame(new Frame.Retry(key.requestId()));
  }

  /** Sends and counts {@code outcomes}, which has one code for each message. */
  void sendOutcomes(byte[] outcomes, PipelineCounters counters) {
    if (connections.isEmpty()) {
      return;
    }
    int ackedCount = 0;
    for (byte outcome : outcomes) {
      ackedCount += outcome == Outcome.ACKED.getCode() ? 1 : 0;
      counters.lateMessageCount += outcome == Outcome.LATE.getCode() ? 1 : 0;
      counters.expiredMessageCount += outcome == Outcome.EXPIRED.getCode() ? 1 : 0;
    }
    counters.ackedMessageCount += ackedCount;
    sendFrame(
        new Frame.Acknowledgement(
            key.requestId(), ackedCount == messageCount ? new byte[0] : outcomes));
  }

  private void sendFrame(Frame frame) {
    connections.forEach(connection -> FrameCodec.send(connection, frame));
  }
}
