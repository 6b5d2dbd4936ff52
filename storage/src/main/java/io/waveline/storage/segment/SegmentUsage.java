package io.waveline.storage.segment;

import java.util.function.Consumer;
import java.util.function.Predicate;

/** Distinguishes the segments that a window needs from those that a failed attempt left behind. */
public interface SegmentUsage {
  /**
   * Passes a predicate for the window's segments of messages to {@code onResult}, never inside the
   * call. It is true only for those that are certain to be unused.
   */
  void findUnusedSegments(
      SegmentStore store, long windowStartMs, Consumer<Predicate<SegmentId>> onResult);
}
