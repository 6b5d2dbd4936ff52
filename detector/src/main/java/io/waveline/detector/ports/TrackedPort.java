package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A port's latest three samples. While it has fewer, the oldest is repeated.
 *
 * @param speedSinceMs the time of the first consecutive sample with the latest speed and status
 * @param excessMs the octets beyond the stated speed, as their transmission time at that speed. It
 *     is a leaky bucket
 * @param errorsSinceMs the time of the first sample of the present series with excess input errors;
 *     without one, that of the latest sample
 * @param earlierDownMs the time of the latest sample before these three in which the port was down,
 *     or 0
 */
record TrackedPort(
    PortReading oldest,
    PortReading previous,
    PortReading latest,
    long speedSinceMs,
    long excessMs,
    long errorsSinceMs,
    long earlierDownMs) {
  /** Samples are timed by their arrival, so a full port can show this utilization. */
  private static final double MAX_UTILIZATION = 1.25;

  /** A switch that caches its counters reports the octets of up to this time one sample late. */
  private static final long MAX_CACHE_AGE_MS = 30_000;

  /**
   * A switch may send its counters more often than it refreshes them, which must not end a series
   * of errors.
   */
  boolean isRepeatedBy(PortReading reading) {
    return reading.hasSameSpeed(latest)
        && reading.hasSameCounts(latest)
        && latest.countErrors() != previous.countErrors();
  }

  TrackedPort addReading(PortReading reading) {
    return new TrackedPort(
        /* oldest= */ previous,
        /* previous= */ latest,
        /* latest= */ reading,
        reading.hasSameSpeed(latest) ? speedSinceMs : reading.timeMs(),
        reading.hasSameSpeed(latest) ? computeExcessMs(reading) : 0,
        hasExcessErrors() ? errorsSinceMs : reading.timeMs(),
        oldest.isUp() ? earlierDownMs : oldest.timeMs());
  }

  boolean hasExcessErrors() {
    return computeTraffic(false).filter(PortTraffic::hasExcessErrors).isPresent();
  }

  private long computeExcessMs(PortReading reading) {
    double utilization = computeMaxUtilization(latest, reading);
    long intervalMs = Math.max(0, reading.timeMs() - latest.timeMs());
    return (long)
        Math.clamp(
            (double) excessMs + (utilization - MAX_UTILIZATION) * (double) intervalMs,
            0,
            2.0 * MAX_CACHE_AGE_MS);
  }

  /** Returns the utilization of the busier direction at the speed that {@code later} states. */
  private static double computeMaxUtilization(PortReading earlier, PortReading later) {
    return Stream.of(false, true)
        .flatMap(isOutput -> PortTraffic.subtractReadings(earlier, later, isOutput).stream())
        .mapToDouble(traffic -> traffic.computeUtilization(later.getSpeedGbps()))
        .max()
        .orElse(0);
  }

  TrackedPort withPort(int port) {
    return new TrackedPort(
        oldest.withPort(port),
        previous.withPort(port),
        latest.withPort(port),
        speedSinceMs,
        excessMs,
        errorsSinceMs,
        earlierDownMs);
  }

  Optional<PortTraffic> computeTraffic(boolean isOutput) {
    return PortTraffic.subtractReadings(previous, latest, isOutput);
  }

  /** Returns the latest interval of each direction that has one. */
  Stream<PortTraffic> listTraffic() {
    return Stream.of(false, true).flatMap(isOutput -> computeTraffic(isOutput).stream());
  }

  LongStream listDownTimesMs() {
    return LongStream.concat(
        LongStream.of(earlierDownMs).filter(timeMs -> timeMs > 0),
        Stream.of(oldest, previous, latest)
            .filter(sample -> !sample.isUp())
            .mapToLong(PortReading::timeMs));
  }

  boolean isSpeedRepeated() {
    return speedSinceMs < latest.timeMs();
  }

  /**
   * Returns whether the port carried more than its stated speed between two samples that state it.
   */
  boolean isSpeedContradicted() {
    return isSpeedRepeated() && computeMaxUtilization(previous, latest) > MAX_UTILIZATION;
  }

  /**
   * Returns whether the port has exceeded its stated speed by more than cached counters can. Two
   * refreshes within the three samples bound the age of the cache.
   */
  boolean isSpeedRefuted() {
    boolean hasTwoRefreshes = !oldest.hasSameCounts(previous) && !previous.hasSameCounts(latest);
    return excessMs
        > (hasTwoRefreshes
            ? Math.clamp(latest.timeMs() - oldest.timeMs(), 0, MAX_CACHE_AGE_MS)
            : MAX_CACHE_AGE_MS);
  }

  /**
   * Output errors are ignored: a cut-through switch counts the frames that another link damaged.
   */
  Optional<PortTraffic> findLastingErrors() {
    return computeTraffic(false)
        .filter(PortTraffic::hasExcessErrors)
        .filter(
            traffic ->
                PortTraffic.subtractReadings(oldest, previous, false)
                    .filter(earlier -> earlier.estimatePacketCount(traffic).hasExcessErrors())
                    .isPresent());
  }

  void writeTo(BinaryWriter writer) {
    previous.writeTo(writer);
    latest.writeTo(writer);
    oldest.writeTo(writer);
    writer
        .writeVarLong(speedSinceMs)
        .writeVarLong(excessMs)
        .writeVarLong(errorsSinceMs)
        .writeVarLong(earlierDownMs);
  }

  static TrackedPort readFrom(BinaryReader reader, int version) {
    PortReading previous = PortReading.readFrom(reader);
    PortReading latest = PortReading.readFrom(reader);
    if (version == 1) {
      // In place of the oldest sample, version 1 has the number of samples with new errors.
      int _ = reader.readVarInt();
    }
    return new TrackedPort(
        version == 1 ? previous : PortReading.readFrom(reader),
        previous,
        latest,
        reader.readVarLong(),
        version > 3 ? reader.readVarLong() : 0,
        version > 4 ? reader.readVarLong() : previous.timeMs(),
        version > 6 ? reader.readVarLong() : 0);
  }
}
