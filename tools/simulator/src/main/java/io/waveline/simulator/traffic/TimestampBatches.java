package io.waveline.simulator.traffic;

/** A switch dates each packet with the next multiple of {@code periodUs} in the interval. */
public record TimestampBatches(Interval interval, int switchIndex, long periodUs) {
  /** Returns the timestamp of a packet at {@code timeUs}, which is not after {@code exportUs}. */
  public long getTimestampUs(long timeUs, long exportUs) {
    if (!interval.isActive(timeUs)) {
      return timeUs;
    }
    long batchUs = timeUs + Math.floorMod(interval.startUs() - timeUs, periodUs);
    return Math.max(timeUs, Math.min(batchUs, Math.min(interval.endUs(), exportUs)));
  }
}
