package io.waveline.cluster.pipeline.ingest;

import io.waveline.common.ContentHash;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.SegmentReplication;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.storage.segment.StoredSegment;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group of one window's batches, and the state of its copies. */
final class SealedSegment {
  private final SegmentStore store;
  private final long windowStartMs;
  private final ContentHash hash;
  private List<HeldBatch> batches;

  /** Null once the copies have batches that this node has dropped. */
  private @Nullable SegmentContent content;

  private SegmentKind kind = SegmentKind.DATA;
  private List<Integer> holderIds = List.of();
  private @Nullable SegmentReplication replication;
  private boolean stored;

  /**
   * Takes about a millisecond of the event loop. On the compute pool it would queue behind the
   * workers, and leave network and disk idle for as long as they run.
   */
  SealedSegment(SegmentStore store, long windowStartMs, List<HeldBatch> batches) {
    this.store = store;
    this.windowStartMs = windowStartMs;

    content = SegmentContent.of(batches.stream().map(batch -> batch.messages).toList());
    hash = content.hash();
    this.batches = batches;
  }

  List<HeldBatch> getBatches() {
    return batches;
  }

  /**
   * Drops the batches that {@code isKept} rejects. Returns whether the segment still serves the
   * others: complete copies do, since readers select the messages by the window's index.
   */
  boolean retainBatches(Predicate<HeldBatch> isKept) {
    if (!batches.stream().allMatch(isKept)) {
      content = null;
      cancelCopies();
      batches = batches.stream().filter(isKept).toList();
    }
    return content != null || (stored && !batches.isEmpty());
  }

  boolean isStored() {
    return stored;
  }

  boolean isBeingCopied() {
    return replication != null && !stored;
  }

  /** Lists no holders until all copies are synced. */
  StoredSegment createReference() {
    return new StoredSegment(
        store.createId(kind, windowStartMs, hash), stored ? holderIds : List.of());
  }

  void startMissingCopies(Runnable onStored) {
    if (!stored && replication == null && content != null) {
      kind = store.selectMessageKind();
      replication =
          store.store(
              kind,
              windowStartMs,
              content,
              result -> {
                kind = result.id().kind();
                holderIds = result.holderIds();
                stored = true;
                onStored.run();
              });
    }
  }

  /** Forgets the copies that may be lost, so that others replace them. */
  void retainHolders(IntPredicate isHolderIntact) {
    stored =
        replication == null
            ? stored && holderIds.stream().allMatch(isHolderIntact::test)
            : replication.retainHolders(isHolderIntact);
  }

  void cancelCopies() {
    if (replication != null) {
      replication.cancel();
      replication = null;
    }
  }
}
