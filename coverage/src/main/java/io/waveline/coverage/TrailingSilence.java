package io.waveline.coverage;

import io.waveline.common.Windows;

/**
 * The time from a stream's last datagram with records to the window's end. Only sFlow's capture
 * times are finer than a second. They show a cut even if more traffic before it hides the dip.
 */
public final class TrailingSilence {
  /** A shorter silence cannot decide a window's status. */
  private static final double MIN_SILENCE_MS =
      Windows.LENGTH_MS * (1 - WindowCoverage.MIN_COMPLETE_COVERAGE);

  // Of random arrivals, under 1% of the windows pass both of these.
  private static final int MIN_DATAGRAM_COUNT = 20;
  private static final double MIN_INTERVAL_FACTOR = 1.5;

  private int datagramCount;
  private long latestOffsetMs;
  private long maxIntervalMs;

  /** Datagrams are added in sequence order. {@code offsetMs} counts from the window's start. */
  public void addDatagram(long offsetMs) {
    datagramCount++;
    maxIntervalMs = Math.max(maxIntervalMs, offsetMs - latestOffsetMs);
    latestOffsetMs = Math.max(latestOffsetMs, offsetMs);
  }

  /** Returns whether datagrams arrived up to the window's end, so that no cut precedes it. */
  boolean isNegligible() {
    return datagramCount >= MIN_DATAGRAM_COUNT
        && Windows.LENGTH_MS - latestOffsetMs
            <= Math.min(MIN_SILENCE_MS / 2, (double) maxIntervalMs);
  }

  /** Returns the silence if it is clearly longer than every other one of the window, or 0. */
  int measureUnusualMs() {
    long silenceMs = Windows.LENGTH_MS - latestOffsetMs;
    return datagramCount >= MIN_DATAGRAM_COUNT
            && silenceMs >= Math.max(MIN_SILENCE_MS, MIN_INTERVAL_FACTOR * (double) maxIntervalMs)
        ? (int) silenceMs
        : 0;
  }
}
