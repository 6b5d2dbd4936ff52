package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.MessageIndex;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.protocol.WindowManifest.Part;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.storage.segment.FetchResult;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.SegmentId;
import io.waveline.storage.segment.SegmentKind;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers batches of committed windows from the windows' indexes. A message is late only if every
 * index that lists its exporter was read and lacks it. A batch whose hash the manifest lists needs
 * no index, so any majority can answer it. Up to a few windows are loaded at a time.
 */
public final class CommitLookup {
  private static final int MAX_LOADED_WINDOWS = 4;

  /** The identities of one part; or, without them, the outcome of the messages it may contain. */
  private record Index(LongSet messageIds, Outcome outcomeIfAbsent) {}

  /** A counted batch that is answered with {@code outcomes} once it has its copies. */
  private record UnstoredBatch(HeldBatch batch, byte[] outcomes) {}

  /** The waiting batches of one window, and what has been loaded for them. */
  private static final class WindowLookup {
    final List<HeldBatch> batches = new ArrayList<>();
    final Map<SegmentId, Index> indexes = new HashMap<>();
    @Nullable WindowManifest manifest;
    boolean active;
    boolean usedSinceTick = true;
  }

  private final NodeServices services;
  private final PipelineCounters counters;
  private final long maxQueuedBytes;
  private final NavigableMap<Long, WindowLookup> lookups = new TreeMap<>();
  private final Deque<UnstoredBatch> unstoredBatches = new ArrayDeque<>();
  private final Set<HeldBatch> copyingBatches = new LinkedHashSet<>();
  private Runnable onCopiesChanged = () -> {};
  private long queuedBytes;
  private int activeCount;

  public CommitLookup(NodeServices services, PipelineCounters counters, long maxQueuedBytes) {
    this.services = services;
    this.counters = counters;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns false if there is no room. Otherwise the batch is answered later. */
  boolean submitBatch(HeldBatch batch) {
    if (queuedBytes >= maxQueuedBytes) {
      return false;
    }
    queuedBytes += batch.getHeapBytes();
    WindowLookup lookup = lookups.computeIfAbsent(batch.windowStartMs, _ -> new WindowLookup());
    lookup.batches.add(batch);
    lookup.usedSinceTick = true;
    startLookups();
    return true;
  }

  /** Sets who calls {@link #startCopies} when a batch needs copies, or has got them. */
  void setCopyListener(Runnable listener) {
    onCopiesChanged = listener;
  }

  /** Starts storing up to {@code maxCount} more of the waiting batches. */
  void startCopies(int maxCount) {
    for (int count = 0; count < maxCount && !unstoredBatches.isEmpty(); count++) {
      UnstoredBatch next = unstoredBatches.remove();
      HeldBatch batch = next.batch();
      copyingBatches.add(batch);
      services
          .segments()
          .store(
              SegmentKind.DATA,
              batch.windowStartMs,
              SegmentContent.of(List.of(batch.messages)),
              _ -> {
                copyingBatches.remove(batch);
                answerBatch(batch, next.outcomes());
                onCopiesChanged.run();
              });
    }
  }

  int getCopyingCount() {
    return copyingBatches.size();
  }

  Stream<HeldBatch> listUnstoredBatches() {
    return Stream.concat(
        copyingBatches.stream(), unstoredBatches.stream().map(UnstoredBatch::batch));
  }

  /** Forgets the indexes of windows that are no longer asked for. */
  public void evictUnusedWindows() {
    lookups.values().removeIf(lookup -> isIdle(lookup) && !lookup.usedSinceTick);
    lookups.values().forEach(lookup -> lookup.usedSinceTick = false);
  }

  private void startLookups() {
    for (Map.Entry<Long, WindowLookup> entry : lookups.entrySet()) {
      WindowLookup lookup = entry.getValue();
      if (activeCount < MAX_LOADED_WINDOWS && !lookup.active && !lookup.batches.isEmpty()) {
        lookup.active = true;
        activeCount++;
        long startMs = entry.getKey();
        services.loop().execute(() -> loadManifest(startMs, lookup));
      }
    }
  }

  private void loadManifest(long startMs, WindowLookup lookup) {
    ClusterState state = services.state();
    CommittedWindow commit = state.getRecentWindow(startMs);
    if (commit == null) {
      answerAll(lookup, startMs < state.getFirstWindowStartMs() ? Outcome.LATE : Outcome.EXPIRED);
    } else if (state.isInGap(startMs)) {
      // The commit and its manifest are those of the window before the gap.
      answerAll(lookup, Outcome.LATE);
    } else if (lookup.manifest != null) {
      loadIndexes(lookup, lookup.manifest);
    } else {
      fetchManifest(
          commit,
          manifest -> {
            lookup.manifest = manifest;
            loadIndexes(lookup, manifest);
          },
          () -> answerAll(lookup, Outcome.RETRY));
    }
  }

  void fetchManifest(
      CommittedWindow commit, Consumer<WindowManifest> onLoaded, Runnable onFailure) {
    services
        .blobs()
        .fetch(
            commit.manifestHash(),
            encoded -> onLoaded.accept(WindowManifest.decode(encoded)),
            _ -> onFailure.run());
  }

  /** Answers batches in order, pausing whenever one needs an index that is not loaded. */
  private void loadIndexes(WindowLookup lookup, WindowManifest manifest) {
    while (!lookup.batches.isEmpty()) {
      HeldBatch batch = lookup.batches.getFirst();
      List<Part> parts = findParts(manifest, batch);
      boolean wasFrozen = manifest.batchHashes().contains(batch.getContentHash());
      for (Part part : parts) {
        if (!wasFrozen && !lookup.indexes.containsKey(part.index().id())) {
          services
              .segments()
              .fetch(part.index(), result -> addIndex(lookup, manifest, part, result));
          return;
        }
      }
      lookup.batches.removeFirst();
      byte[] outcomes =
          batch.computeOutcomes(
              message -> wasFrozen ? Outcome.ACKED : findOutcome(message, parts, lookup.indexes),
              manifest.rejected());
      if (parts.stream().allMatch(Part::wasStoredAtCommit)
          || IntStream.range(0, outcomes.length)
              .noneMatch(index -> outcomes[index] == Outcome.ACKED.getCode())) {
        answerBatch(batch, outcomes);
      } else {
        // The owner may have failed before its copies were complete.
        unstoredBatches.add(new UnstoredBatch(batch, outcomes));
        onCopiesChanged.run();
      }
    }
    lookup.indexes.values().removeIf(index -> index.outcomeIfAbsent() == Outcome.RETRY);
    finishLookup(lookup);
  }

  private void addIndex(
      WindowLookup lookup, WindowManifest manifest, Part part, FetchResult result) {
    // A holder that is down deletes such an index when it returns, so waiting for it is useless.
    boolean isPastRetention = services.segments().isPastRetention(part.index().id());
    services
        .loop()
        .offload(
            () -> decodeIndex(result, isPastRetention),
            index -> {
              lookup.indexes.put(part.index().id(), index);
              loadIndexes(lookup, manifest);
            });
  }

  private void answerAll(WindowLookup lookup, Outcome outcome) {
    for (HeldBatch batch : lookup.batches) {
      answerBatch(batch, batch.repeatOutcome(outcome));
    }
    lookup.batches.clear();
    finishLookup(lookup);
  }

  private void answerBatch(HeldBatch batch, byte[] outcomes) {
    queuedBytes -= batch.getHeapBytes();
    batch.sendOutcomes(outcomes, counters);
  }

  private void finishLookup(WindowLookup lookup) {
    lookup.active = false;
    activeCount--;
    List<WindowLookup> idle = lookups.values().stream().filter(CommitLookup::isIdle).toList();
    if (idle.size() > MAX_LOADED_WINDOWS) {
      lookups.values().remove(idle.getFirst());
    }
    startLookups();
  }

  private static boolean isIdle(WindowLookup lookup) {
    return !lookup.active && lookup.batches.isEmpty();
  }

  private static List<Part> findParts(WindowManifest manifest, HeldBatch batch) {
    IntOpenHashSet keys = new IntOpenHashSet();
    FlowMessage.forEach(
        batch.messages, message -> keys.add(WindowManifest.computeExporterKey(message)));
    return manifest.parts().stream()
        .filter(part -> keys.intStream().anyMatch(part::containsExporter))
        .toList();
  }

  private static Outcome findOutcome(
      FlowMessage message, List<Part> parts, Map<SegmentId, Index> indexes) {
    Outcome outcome = Outcome.LATE;
    for (Part part : parts) {
      Index index = Objects.requireNonNull(indexes.get(part.index().id()));
      if (MessageIndex.containsRecords(index.messageIds(), message)) {
        return Outcome.ACKED;
      }
      if (outcome != Outcome.RETRY
          && index.outcomeIfAbsent() != Outcome.LATE
          && part.containsExporter(WindowManifest.computeExporterKey(message))) {
        outcome = index.outcomeIfAbsent();
      }
    }
    return outcome;
  }

  private static Index decodeIndex(FetchResult result, boolean isPastRetention) {
    return switch (result) {
      case FetchResult.Unavailable _ ->
          new Index(LongSet.of(), isPastRetention ? Outcome.EXPIRED : Outcome.RETRY);
      case FetchResult.Expired _ -> new Index(LongSet.of(), Outcome.EXPIRED);
      case FetchResult.Found(byte[] content) ->
          new Index(MessageIndex.decodeKeys(content), Outcome.LATE);
    };
  }
}
