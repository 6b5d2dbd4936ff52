package io.waveline.relay.replay;

/**
 * Maps the clock to capture time.
 *
 * @param speed capture seconds per second, or 0 for no pacing
 * @param originNs the value of {@link System#nanoTime} that corresponds to {@code originUs}
 */
public record Pace(double speed, long originNs, long originUs) {
  public boolean isPaced() {
    return speed > 0;
  }

  /** Returns the capture time that is due now. */
  public long getCaptureTimeUs() {
    return isPaced()
        ? originUs + (long) Math.min((System.nanoTime() - originNs) * speed / 1000, 1e18)
        : Long.MAX_VALUE;
  }
}
