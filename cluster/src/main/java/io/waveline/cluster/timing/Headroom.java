package io.waveline.cluster.timing;

import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.Windows;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.function.ToLongFunction;

/**
 * How far the cluster is from being slower than real time. Steps run one after another, and so does
 * an owner's work on successive windows, so each must take less than a window's length on average.
 *
 * @param ratio the share of a window's length that the longer of the two leaves unused; negative if
 *     the cluster falls behind
 * @param stepMs the mean time of a step
 * @param ownerWorkMs the mean time that the busiest owner's cores need for a window's records
 * @param delayMs the mean time from the watermark to the commit
 * @param windowCount the windows of those means
 */
public record Headroom(double ratio, long stepMs, long ownerWorkMs, long delayMs, int windowCount) {
  private static final int MAX_WINDOW_COUNT = 12;

  /** Covers the latest run of skipped windows, so that their cause stays visible. */
  private static final long MAX_AGE_MS = 600_000;

  /**
   * Returns the headroom in the latest analyzed windows before {@code nextWindowMs}, or empty if
   * there is none in {@link #MAX_AGE_MS}. {@code timings} are ordered by window.
   */
  public static Optional<Headroom> compute(
      SequencedCollection<WindowTiming> timings, long nextWindowMs) {
    List<WindowTiming> analyzed =
        timings.reversed().stream()
            .takeWhile(timing -> nextWindowMs - timing.getStartMs() <= MAX_AGE_MS)
            .filter(timing -> timing.getStepMs() > 0)
            .limit(MAX_WINDOW_COUNT)
            .toList();
    if (analyzed.isEmpty()) {
      return Optional.empty();
    }
    long stepMs = computeMean(analyzed, WindowTiming::getStepMs);
    long ownerWorkMs = computeMean(analyzed, WindowTiming::getOwnerWorkMs);
    long unusedMs = Windows.LENGTH_MS - Math.max(stepMs, ownerWorkMs);
    return Optional.of(
        new Headroom(
            (double) unusedMs / Windows.LENGTH_MS,
            stepMs,
            ownerWorkMs,
            computeMean(analyzed, Timings::computeDelayMs),
            analyzed.size()));
  }

  private static long computeMean(List<WindowTiming> timings, ToLongFunction<WindowTiming> figure) {
    return timings.stream().mapToLong(figure).sum() / timings.size();
  }
}
