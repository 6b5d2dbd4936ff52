package io.waveline.storage.segment;

import io.waveline.storage.erasure.ErasureCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Supplies a different fragment of one segment for each write. */
final class FragmentSource {
  private final List<byte[]> segment;
  private final Deque<SegmentContent> unused;
  private int nextIndex = SegmentFragment.HOLDER_COUNT;

  FragmentSource(SegmentContent content) {
    segment = content.parts();
    unused =
        new ArrayDeque<>(
            SegmentFragment.encodeFragments(segment, IntStream.range(0, nextIndex).toArray()));
  }

  boolean isExhausted() {
    return nextIndex == ErasureCode.MAX_FRAGMENT_COUNT;
  }

  SegmentContent takeFragment() {
    return unused.isEmpty()
        ? SegmentFragment.encodeFragments(segment, nextIndex++).getFirst()
        : unused.remove();
  }
}
