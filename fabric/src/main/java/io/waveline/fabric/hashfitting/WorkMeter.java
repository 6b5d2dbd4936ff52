package io.waveline.fabric.hashfitting;

/**
 * Counts the work of fits in units of roughly a nanosecond. A limit on it gives the same result on
 * every node, which a limit on time would not.
 */
public final class WorkMeter {
  private long unitCount;

  void addUnits(long count) {
    unitCount += count;
  }

  public long getUnitCount() {
    return unitCount;
  }
}
