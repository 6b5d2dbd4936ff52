package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.FrozenMessages;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.SegmentReplication;
import io.waveline.storage.segment.StoredSegment;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An owner's unanswered batches of one window. They are grouped into segments as they arrive, so
 * that only the last segment is left to store when the window freezes.
 */
final class OpenWindow {
  /**
   * Large enough to amortize a sync, small enough to store the last one in milliseconds. With one
   * more batch it stays below 4 MiB, so that a holder's frame wastes no region of the heap.
   */
  private static final int SEGMENT_BYTES = (4 << 20) - (260 << 10);

  /** Less than a step takes. A manifest that lists all holders spares storing repeated batches. */
  private static final long COPY_TIMEOUT_MS = 250;

  private static final long NOT_FROZEN = 0;

  final ShedMessages shedMessages = new ShedMessages();

  private final NodeServices services;
  private final long startMs;
  private final BooleanSupplier mayDeferCopies;
  private final Map<HeldBatch.Key, HeldBatch> batches = new LinkedHashMap<>();
  private final List<SealedSegment> segments = new ArrayList<>();

  /** The batches in no segment. Once the window is sealed, these arrived too late to count. */
  private final List<HeldBatch> unsealed = new ArrayList<>();

  private long unsealedBytes;
  private long heapBytes;
  private boolean isSealed;
  private long frozenAttempt = NOT_FROZEN;
  private @Nullable Freeze freeze;

  /** Null until the window is committed and its manifest, if needed, is loaded. */
  @Nullable RejectedMessages rejected;

  /** A freeze request that has no answer yet. */
  private final class Freeze {
    final Consumer<byte[]> callback;
    final SegmentReplication indexReplication;
    final EventLoop.Timer copyTimer;
    @Nullable StoredSegment index;
    boolean hasCopyTimedOut;

    Freeze(Consumer<byte[]> callback) {
      this.callback = callback;
      indexReplication =
          services
              .segments()
              .store(
                  SegmentKind.INDEX,
                  startMs,
                  SegmentContent.of(
                      listCountedBatches().stream().map(batch -> batch.indexKeys).toList()),
                  stored -> {
                    index = stored;
                    answerFreeze();
                  });
      copyTimer =
          services
              .loop()
              .schedule(
                  COPY_TIMEOUT_MS,
                  () -> {
                    hasCopyTimedOut = true;
                    answerFreeze();
                  });
    }
  }

  /** {@code mayDeferCopies} returns whether there is memory to finish copies after the commit. */
  OpenWindow(NodeServices services, long startMs, BooleanSupplier mayDeferCopies) {
    this.services = services;
    this.startMs = startMs;
    this.mayDeferCopies = mayDeferCopies;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  @Nullable HeldBatch findBatch(HeldBatch.Key key) {
    return batches.get(key);
  }

  Collection<HeldBatch> getBatches() {
    return batches.values();
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Returns the batches that {@link #freeze} selected, or would select now. */
  List<HeldBatch> listCountedBatches() {
    return Stream.concat(
            segments.stream().flatMap(segment -> segment.getBatches().stream()),
            isSealed ? Stream.empty() : unsealed.stream())
        .toList();
  }

  /** Returns the memory that a commit of this window would not release yet. */
  long computeUnstoredBytes() {
    return segments.stream()
        .filter(segment -> !segment.isStored())
        .flatMap(segment -> segment.getBatches().stream())
        .mapToLong(HeldBatch::getHeapBytes)
        .sum();
  }

  boolean isFrozen() {
    return frozenAttempt != NOT_FROZEN;
  }

  /** Adds a batch. One without messages was shed, and only waits for the commit. */
  void addBatch(HeldBatch batch) {
    batches.put(batch.key, batch);
    heapBytes += batch.getHeapBytes();
    addUnsealed(batch, !isSealed);
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Fixes the set of messages that the present attempt counts. */
  void seal() {
    if (!isSealed) {
      sealSegment();
      isSealed = true;
    }
  }

  /**
   * Seals the window for a commit by {@code attempt}. {@code callback} gets the encoded {@link
   * FrozenMessages} once at least their index is stored.
   */
  void freeze(long attempt, Consumer<byte[]> callback) {
    seal();
    frozenAttempt = attempt;
    if (segments.isEmpty()) {
      callback.accept(encodeAnswer(List.of()));
    } else {
      freeze = new Freeze(callback);
    }
  }

  void answerFreeze() {
    Freeze pending = freeze;
    if (pending != null
        && pending.index != null
        && (segments.stream().allMatch(SealedSegment::isStored)
            || (pending.hasCopyTimedOut && mayDeferCopies.getAsBoolean()))) {
      cancelFreeze();
      pending.callback.accept(encodeAnswer(List.of(createPart(pending.index))));
    }
  }

  /** Undoes the freeze of an attempt that has ended. */
  void reopen() {
    isSealed = false;
    frozenAttempt = NOT_FROZEN;
    cancelFreeze();
  }

  /**
   * Drops the batches that {@code isKept} rejects, and the copies on holders that are not intact.
   */
  void retainBatchesAndCopies(Predicate<HeldBatch> isKept, IntPredicate isHolderIntact) {
    List<HeldBatch> regrouped = new ArrayList<>(unsealed);
    unsealed.clear();
    unsealedBytes = 0;
    segments.forEach(segment -> segment.retainHolders(isHolderIntact));
    regrouped.addAll(removeSegments(segment -> !segment.retainBatches(isKept)));
    removeBatches(batches.values().stream().filter(isKept.negate()).toList());
    regrouped.stream().filter(isKept).forEach(batch -> addUnsealed(batch, true));
    if (isFrozen()) {
      sealSegment();
    }
  }

  /** Removes and returns the batches that {@code commit} did not count from this node. */
  List<HeldBatch> removeUncountedBatches(@Nullable CommittedWindow commit) {
    cancelFreeze();
    unsealed.clear();
    removeSegments(_ -> commit == null || commit.attempt() != frozenAttempt);
    Set<HeldBatch> counted = new HashSet<>(listCountedBatches());
    return removeBatches(
        batches.values().stream().filter(batch -> !counted.contains(batch)).toList());
  }

  /** Removes and returns the batches that have all their copies. */
  List<HeldBatch> removeStoredBatches() {
    return removeBatches(removeSegments(SealedSegment::isStored));
  }

  /** Starts storing waiting segments while fewer than {@code limit} are under way; returns them. */
  int startSegments(int limit, Runnable onSegmentStored) {
    int activeCount = 0;
    for (SealedSegment segment : segments) {
      if (activeCount < limit) {
        segment.startMissingCopies(onSegmentStored);
      }
      activeCount += segment.isBeingCopied() ? 1 : 0;
    }
    return activeCount;
  }

  private void addUnsealed(HeldBatch batch, boolean isCounted) {
    if (batch.messages.length > 0) {
      unsealed.add(batch);
      unsealedBytes += batch.messages.length;
    }
    if (isCounted && unsealedBytes >= SEGMENT_BYTES) {
      sealSegment();
    }
  }

  private void sealSegment() {
    if (!unsealed.isEmpty()) {
      segments.add(new SealedSegment(services.segments(), startMs, List.copyOf(unsealed)));
      unsealed.clear();
      unsealedBytes = 0;
    }
  }

  /** Returns the batches of the removed segments. */
  private List<HeldBatch> removeSegments(Predicate<SealedSegment> condition) {
    List<SealedSegment> removed = segments.stream().filter(condition).toList();
    segments.removeAll(removed);
    removed.forEach(SealedSegment::cancelCopies);
    return removed.stream().flatMap(segment -> segment.getBatches().stream()).toList();
  }

  private List<HeldBatch> removeBatches(List<HeldBatch> removed) {
    for (HeldBatch batch : removed) {
      batches.remove(batch.key);
      heapBytes -= batch.getHeapBytes();
    }
    return removed;
  }

  private byte[] encodeAnswer(List<WindowManifest.Part> parts) {
    return new FrozenMessages(
            parts, listCountedBatches().stream().map(HeldBatch::getContentHash).toList())
        .encode();
  }

  private WindowManifest.Part createPart(StoredSegment index) {
    SortedMap<Integer, Long> bytesByShard = new TreeMap<>();
    for (HeldBatch batch : listCountedBatches()) {
      bytesByShard.merge(batch.shardIndex, (long) batch.messages.length, Long::sum);
    }
    IntOpenHashSet exporterKeys = new IntOpenHashSet();
    for (HeldBatch batch : listCountedBatches()) {
      for (int key : batch.exporterKeys) {
        exporterKeys.add(key);
      }
    }
    int[] sortedKeys = exporterKeys.toIntArray();
    Arrays.sort(sortedKeys);
    return new WindowManifest.Part(
        sortedKeys,
        index,
        segments.stream().map(SealedSegment::createReference).toList(),
        bytesByShard);
  }

  private void cancelFreeze() {
    if (freeze != null) {
      freeze.indexReplication.cancel();
      freeze.copyTimer.cancel();
      freeze = null;
    }
  }
}
