package io.waveline.benchmarks;

/**
 * Maps simulated time to the wall clock.
 *
 * @param speed simulated seconds per second, or 0 for a run without pacing and without latencies
 */
public record Schedule(double speed, long simulatedStartMs, long wallStartMs) {
  boolean isPaced() {
    return speed > 0;
  }

  /** Returns how long after simulated time {@code simulatedMs} was due {@code wallMs} is. */
  long computeDelayMs(long simulatedMs, long wallMs) {
    return wallMs - wallStartMs - Math.round((simulatedMs - simulatedStartMs) / speed);
  }
}
