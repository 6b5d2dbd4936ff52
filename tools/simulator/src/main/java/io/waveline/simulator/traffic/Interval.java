package io.waveline.simulator.traffic;

/** A half-open span of time that is active for the first {@code activeUs} of every period. */
public record Interval(long startUs, long endUs, long periodUs, long activeUs) {
  public Interval(long startUs, long endUs) {
    this(startUs, endUs, 1, 1);
  }

  public Interval withDutyCycle(double periodS, double dutyCycle) {
    long period = Math.round(periodS * 1e6);
    return new Interval(startUs, endUs, period, Math.round((double) period * dutyCycle));
  }

  public boolean overlaps(long fromUs, long toUs) {
    return startUs < toUs && fromUs < endUs;
  }

  public boolean isActive(long timeUs) {
    return timeUs >= startUs
        && timeUs < endUs
        && (activeUs == periodUs || (timeUs - startUs) % periodUs < activeUs);
  }

  double getElapsedFraction(long timeUs) {
    return (double) (timeUs - startUs) / (double) (endUs - startUs);
  }

  /** Returns when the active phase that contains {@code timeUs} began. */
  long findPhaseStartUs(long timeUs) {
    return activeUs == periodUs ? startUs : timeUs - (timeUs - startUs) % periodUs;
  }

  /** Returns the first time after {@code timeUs} at which {@link #isActive} may change. */
  long findNextChangeUs(long timeUs) {
    if (timeUs < startUs || timeUs >= endUs) {
      return timeUs < startUs ? startUs : Long.MAX_VALUE;
    }
    if (activeUs == periodUs) {
      return endUs;
    }
    long phaseUs = (timeUs - startUs) % periodUs;
    return Math.min(endUs, timeUs - phaseUs + (phaseUs < activeUs ? activeUs : periodUs));
  }
}
