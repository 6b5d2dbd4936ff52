package io.waveline.fabric.forwarding;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Arrays;

/**
 * The runs of a {@link DeviceTable}, without its timelines. Layouts are interned: a failed link
 * splits the same run on all switches of a tier, each with its own links and time.
 */
final class RunLayout {
  private static final Interner<RunLayout> LAYOUTS = Interners.newWeakInterner();

  /** The first class of each run, starting with 0. */
  final int[] starts;

  /** The index of each run's timeline. Timelines are numbered in order of first appearance. */
  final int[] timelineIndexes;

  private RunLayout(int[] starts, int[] timelineIndexes) {
    this.starts = starts;
    this.timelineIndexes = timelineIndexes;
  }

  static RunLayout of(int[] starts, int[] timelineIndexes) {
    return LAYOUTS.intern(new RunLayout(starts, timelineIndexes));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RunLayout layout
        && Arrays.equals(starts, layout.starts)
        && Arrays.equals(timelineIndexes, layout.timelineIndexes);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(starts) + Arrays.hashCode(timelineIndexes);
  }
}
