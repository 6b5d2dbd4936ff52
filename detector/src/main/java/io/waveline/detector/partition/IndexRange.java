package io.waveline.detector.partition;

import java.util.stream.IntStream;

/** The indexes from {@code start} up to the exclusive {@code end}. */
public record IndexRange(int start, int end) {
  public int size() {
    return end - start;
  }

  public boolean contains(int index) {
    return index >= start && index < end;
  }

  public IntStream stream() {
    return IntStream.range(start, end);
  }

  IndexRange extendTo(IndexRange last) {
    return new IndexRange(start, last.end);
  }
}
