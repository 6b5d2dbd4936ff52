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
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;

/** Passes each message of a growing list to a {@link CountScan} once its routes are known. */
public final class IncrementalScan {
  private static final int PREFETCHED_MESSAGE_COUNT = 32;

  private final MessageList messages;
  private final byte[] model;
  private final MemberPredictor predictor;
  private final CountScan scan;
  private final FlowMessage message = new FlowMessage();

  /** The key of a message has its exporter in the high half, and its index in the low half. */
  private final LongArrayList readyKeys = new LongArrayList();

  /** The keys of the messages that wait, by the time up to which they need routes. */
  private final Long2ObjectSortedMap<LongArrayList> pendingKeys = new Long2ObjectRBTreeMap<>();

  private WindowContext context;
  private int nextIndex;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchSum;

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

  /** Returns false if the later routes change the counts so far. The scan is then invalid. */
  public boolean extendRoutes(WindowContext newContext) {
    context = newContext;
    return scan.extendRoutes(context.routing().withPredictor(predictor));
  }

  /**
   * Returns whether {@link #countReadyMessages} counts {@code candidate} with the present routes.
   */
  public boolean isReady(FlowMessage candidate) {
    return !SampleJoiner.hasPacketSamples(candidate)
        && getTracedToMs(candidate) <= context.routing().getToMs();
  }

  /** Counts in order of exporter, so that the tables of a rack are read into the cache once. */
  public void countReadyMessages() {
    while (!pendingKeys.isEmpty() && pendingKeys.firstLongKey() <= context.routing().getToMs()) {
      readyKeys.addAll(pendingKeys.remove(pendingKeys.firstLongKey()));
    }
    for (; nextIndex < messages.size(); nextIndex++) {
      long key = (long) messages.getExporterSwitch(nextIndex) << Integer.SIZE | nextIndex;
      if (isReady(messages.getMessage(nextIndex, message))) {
        readyKeys.add(key);
      } else if (!SampleJoiner.hasPacketSamples(message)) {
        pendingKeys.computeIfAbsent(getTracedToMs(message), _ -> new LongArrayList()).add(key);
      }
    }
    Arrays.sort(readyKeys.elements(), 0, readyKeys.size());
    for (int position = 0; position < readyKeys.size(); position++) {
      if (position % PREFETCHED_MESSAGE_COUNT == 0) {
        prefetchMessages(position);
      }
      long key = readyKeys.getLong(position);
      scan.addMessage(messages.getMessage((int) key, message), (int) (key >> Integer.SIZE));
    }
    readyKeys.clear();
  }

  private void prefetchMessages(int start) {
    int end = Math.min(readyKeys.size(), start + PREFETCHED_MESSAGE_COUNT);
    for (int position = start; position < end; position++) {
      prefetchSum += messages.prefetchMessage((int) readyKeys.getLong(position));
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

  private long getTracedToMs(FlowMessage traced) {
    return context.settings().getTracedToMs(traced.getExportTimeMs());
  }
}
