package io.waveline.analysis.detection.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A port's latest three samples. While it has fewer, the oldest is repeated.
 *
 * @param speedSinceMs the time of the first consecutive sample with the latest speed and status
 */
record TrackedPort(
    PortReading oldest, PortReading previous, PortReading latest, long speedSinceMs) {
  /** Samples are timed by their arrival, so a full port can show this utilization. */
  private static final double MAX_UTILIZATION = 1.25;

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
        reading.hasSameSpeed(latest) ? speedSinceMs : reading.timeMs());
  }

  TrackedPort withPort(int port) {
    return new TrackedPort(
        oldest.withPort(port), previous.withPort(port), latest.withPort(port), speedSinceMs);
  }

  Optional<PortTraffic> computeTraffic(boolean isOutput) {
    return PortTraffic.subtractReadings(previous, latest, isOutput);
  }

  boolean isSpeedRepeated() {
    return speedSinceMs < latest.timeMs();
  }

  /**
   * Returns whether the port carried more than its stated speed between two samples that state it.
   */
  boolean isSpeedContradicted() {
    return isSpeedRepeated()
        && Stream.of(false, true)
            .flatMap(isOutput -> computeTraffic(isOutput).stream())
            .anyMatch(
                traffic -> traffic.computeUtilization(latest.getSpeedGbps()) > MAX_UTILIZATION);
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
    writer.writeVarLong(speedSinceMs);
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
        reader.readVarLong());
  }
}
