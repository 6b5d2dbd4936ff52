package io.waveline.detector.shard;

import io.waveline.detector.hashing.LabelRequest;
import io.waveline.detector.hashing.LabelSample;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.sampling.SwitchSamples;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.flow.FlowMessage;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.function.Consumer;

/** Passes each message of a growing list to a {@link CountScan} once its routes are known. */
public final class IncrementalScan {
  private final MessageList messages;
  private final byte[] model;
  private final MemberPredictor predictor;
  private final CountScan scan;
  private final FlowMessage message = new FlowMessage();

  /** The indexes of the messages that wait, by the time up to which they need routes. */
  private final Long2ObjectSortedMap<IntArrayList> pendingIndexes = new Long2ObjectRBTreeMap<>();

  private WindowContext context;
  private int nextIndex;

  /** {@code model} is an encoded {@link CountQuery}. */
  public IncrementalScan(
      WindowContext context, MessageList messages, byte[] model, CounterPool pool) {
    this.context = context;
    this.messages = messages;
    this.model = model;
    CountQuery query = CountQuery.decode(model);
    predictor = query.hashing().hashes();
    scan = new CountScan(context.withPredictor(predictor), query, pool);
  }

  public boolean hasModel(byte[] otherModel) {
    return Arrays.equals(model, otherModel);
  }

  public void extendRoutes(WindowContext newContext) {
    context = newContext;
    scan.extendRoutes(context.routing().withPredictor(predictor));
  }

  /**
   * Returns whether {@link #countReadyMessages} counts {@code candidate} with the present routes.
   */
  public boolean isReady(FlowMessage candidate) {
    return !SampleJoiner.hasPacketSamples(candidate)
        && getTracedToMs(candidate) <= context.routing().getToMs();
  }

  public void countReadyMessages() {
    while (!pendingIndexes.isEmpty()
        && pendingIndexes.firstLongKey() <= context.routing().getToMs()) {
      pendingIndexes
          .remove(pendingIndexes.firstLongKey())
          .forEach((int index) -> countMessage(index));
    }
    for (; nextIndex < messages.size(); nextIndex++) {
      if (isReady(messages.getMessage(nextIndex, message))) {
        countMessage(nextIndex);
      } else if (!SampleJoiner.hasPacketSamples(message)) {
        pendingIndexes
            .computeIfAbsent(getTracedToMs(message), _ -> new IntArrayList())
            .add(nextIndex);
      }
    }
  }

  /** See {@link CountScan#takeLinkCounts}. */
  public CountSummary takeLinkCounts() {
    return scan.takeLinkCounts();
  }

  /** Completes the scan of a frozen window whose routes are all known, and returns it. */
  public CountScan countRemainingMessages(
      MessageList sflowMessages, Consumer<SwitchSamples> observer) {
    countReadyMessages();
    scan.sampleFilter.sumPackets(sflowMessages, messages);
    SampleJoiner.joinSamples(
        sflowMessages,
        context.startMs(),
        observer,
        scan.sampleFilter::acceptSample,
        scan::addMessage);
    SampleJoiner.joinSamples(
        PacketReports.extractReports(messages, scan::addMessage),
        context.startMs(),
        observer,
        (_, _, _) -> true,
        scan::addMessage);
    return scan;
  }

  /** Answers {@code query} after the scan has been summarized. */
  public EvidenceSummary collectEvidence(EvidenceQuery query, MessageList sflowMessages) {
    return scan.collectEvidence(
        query,
        () -> {
          nextIndex = 0;
          countRemainingMessages(sflowMessages, _ -> {});
        });
  }

  public LabelSample collectLabels(LabelRequest request) {
    return scan.getLabels().collectLabels(request);
  }

  private void countMessage(int index) {
    scan.addMessage(messages.getMessage(index, message), messages.getExporterSwitch(index));
  }

  private long getTracedToMs(FlowMessage traced) {
    return context.settings().getTracedToMs(traced.getExportTimeMs());
  }
}
