package io.waveline.fabric.routes;

/** Checks the order of a feed's lines, and gives each the time at which it takes effect. */
final class LineTimes {
  /** A collector merges the changes of many switches, which reach it with different delays. */
  static final long MAX_DISORDER_MS = 10_000;

  private long latestTimeMs = Long.MIN_VALUE;
  private long watermarkMs = Long.MIN_VALUE;

  /**
   * Returns the effective time of the next line. A change that an earlier watermark covers takes
   * effect 1 ms after it, because the watermark may already have been acted on.
   *
   * @throws IllegalArgumentException if {@code timeMs} is out of order
   */
  long recordLine(long timeMs, boolean isWatermark) {
    long previousTimeMs = isWatermark ? watermarkMs : latestTimeMs;
    if (timeMs + MAX_DISORDER_MS < previousTimeMs) {
      throw new IllegalArgumentException(
          "time_ms %d is before an earlier line's %d; lines must be in time order, within %d ms"
              .formatted(timeMs, previousTimeMs, MAX_DISORDER_MS));
    }
    latestTimeMs = Math.max(latestTimeMs, timeMs);
    if (isWatermark) {
      watermarkMs = Math.max(watermarkMs, timeMs);
    }
    return Math.max(timeMs, isWatermark ? watermarkMs : watermarkMs + 1);
  }
}
