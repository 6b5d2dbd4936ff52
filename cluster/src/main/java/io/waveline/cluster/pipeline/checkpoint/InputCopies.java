package io.waveline.cluster.pipeline.checkpoint;

import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.SegmentReplication;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.storage.segment.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores one node's blobs of the checkpoint that a window starts from with the window's segments,
 * so that the window can be recomputed for as long as its messages are retained.
 */
final class InputCopies {
  private final SegmentStore segments;
  private final long startMs;
  private final Runnable onStored;
  private final List<SegmentReplication> replications = new ArrayList<>();
  private final SortedMap<Integer, StoredSegment> storedByIndex = new TreeMap<>();
  private @Nullable List<SegmentContent> pendingContents;
  private int segmentCount = -1;
  private boolean isAllowed;
  private boolean isCancelled;

  InputCopies(SegmentStore segments, long startMs, Runnable onStored) {
    this.segments = segments;
    this.startMs = startMs;
    this.onStored = onStored;
  }

  void setContents(List<SegmentContent> contents) {
    pendingContents = contents;
    segmentCount = contents.size();
    storeIfReady();
    if (contents.isEmpty()) {
      onStored.run();
    }
  }

  /** Until this call the copies would compete with the commit of the window before. */
  void allowStoring() {
    isAllowed = true;
    storeIfReady();
  }

  /** Returns null until all contents are stored. */
  @Nullable List<StoredSegment> getStoredSegments() {
    return storedByIndex.size() == segmentCount ? List.copyOf(storedByIndex.values()) : null;
  }

  boolean isStoring() {
    return !replications.isEmpty();
  }

  void cancel() {
    isCancelled = true;
    replications.forEach(SegmentReplication::cancel);
  }

  private void storeIfReady() {
    List<SegmentContent> contents = pendingContents;
    if (contents == null || !isAllowed || isCancelled) {
      return;
    }
    pendingContents = null;
    for (SegmentContent content : contents) {
      int index = replications.size();
      replications.add(
          segments.store(
              SegmentKind.DATA, startMs, content, stored -> recordStoredSegment(index, stored)));
    }
  }

  private void recordStoredSegment(int index, StoredSegment stored) {
    storedByIndex.put(index, stored);
    if (storedByIndex.size() == segmentCount) {
      replications.clear();
      onStored.run();
    }
  }
}
