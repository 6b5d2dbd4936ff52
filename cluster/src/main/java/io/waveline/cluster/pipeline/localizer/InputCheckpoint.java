package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.state.ClusterState;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.SegmentReplication;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.storage.segment.StoredSegment;
import org.jspecify.annotations.Nullable;

/**
 * Stores the checkpoint that a window's step starts from with the window's segments, so that any
 * node can recompute the window.
 */
final class InputCheckpoint {
  private final SegmentStore segments;
  private @Nullable SegmentContent content;
  private long windowStartMs = ClusterState.NO_WINDOW;
  private @Nullable SegmentReplication replication;
  private @Nullable StoredSegment stored;
  private Runnable onStored = () -> {};

  InputCheckpoint(SegmentStore segments) {
    this.segments = segments;
  }

  void setContent(SegmentContent compressed) {
    content = compressed;
    storeIfReady();
  }

  /** Until this call the copies would compete with the commit of the window before. */
  void allowStoring(long startMs) {
    windowStartMs = startMs;
    storeIfReady();
  }

  void setListener(Runnable listener) {
    onStored = listener;
  }

  @Nullable StoredSegment getStored() {
    return stored;
  }

  void cancel() {
    if (replication != null) {
      replication.cancel();
    }
  }

  private void storeIfReady() {
    if (content != null && windowStartMs != ClusterState.NO_WINDOW) {
      replication =
          segments.store(
              SegmentKind.DATA,
              windowStartMs,
              content,
              result -> {
                replication = null;
                stored = result;
                onStored.run();
              });
      content = null;
    }
  }
}
