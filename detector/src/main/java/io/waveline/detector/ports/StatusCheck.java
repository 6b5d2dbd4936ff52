package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.flow.InterfaceCounters;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks the status of each port that states to be down or out of its bundle against the port's own
 * octet counters.
 */
final class StatusCheck {
  /** LACP, LLDP and BFD go on outside a bundle. BFD's highest rate is about a fifth of this. */
  private static final long MAX_CONTROL_OCTETS_PER_MS = 100;

  /** One interval can hold the traffic between two outages, or the last that a switch cached. */
  private static final int MIN_REFUTING_INTERVAL_COUNT = 2;

  private static final int CHECKED_BITS = InterfaceCounters.UP | InterfaceCounters.INACTIVE_MEMBER;

  /**
   * A series of samples with one {@code status}.
   *
   * @param timeMs the time of the latest sample
   * @param octetCount the sum of both directions' counters in that sample
   * @param busyIntervalCount the consecutive intervals with traffic. Once it refutes the status it
   *     stays, because a fault can stop the traffic while the status remains meaningless
   * @param isIdle whether the latest interval had no traffic
   */
  private record Series(
      int status, long timeMs, long octetCount, int busyIntervalCount, boolean isIdle) {
    boolean isRefuted() {
      return busyIntervalCount >= MIN_REFUTING_INTERVAL_COUNT;
    }

    Series addSample(Series sample) {
      if (sample.status != status) {
        return sample;
      }
      if (sample.timeMs <= timeMs) {
        return this;
      }
      boolean isBusy =
          sample.octetCount - octetCount > MAX_CONTROL_OCTETS_PER_MS * (sample.timeMs - timeMs);
      // A switch may send its counters more often than it refreshes them.
      int count = isBusy ? busyIntervalCount + 1 : isIdle ? 0 : busyIntervalCount;
      return new Series(
          status,
          sample.timeMs,
          sample.octetCount,
          isRefuted() ? busyIntervalCount : count,
          !isBusy);
    }
  }

  private final Map<Integer, Series> seriesByPort = new TreeMap<>();

  /**
   * Adds {@code reading}, and returns it with the status of a working port if its own is refuted.
   */
  PortReading checkReading(PortReading reading) {
    if (reading.isInService()) {
      removePort(reading.port());
      return reading;
    }
    InterfaceCounters counters = reading.counters();
    Series sample =
        new Series(
            counters.status() & (CHECKED_BITS | InterfaceCounters.POLLED),
            reading.timeMs(),
            counters.inputOctets() + counters.outputOctets(),
            0,
            false);
    return seriesByPort.merge(reading.port(), sample, Series::addSample).isRefuted()
        ? new PortReading(
            reading.port(),
            reading.timeMs(),
            counters.withStatus((counters.status() & ~CHECKED_BITS) | InterfaceCounters.UP))
        : reading;
  }

  /** Ends the series of a port that states to be in service. */
  void removePort(int port) {
    seriesByPort.remove(port);
  }

  /** A refuted status stays refuted through a gap in the samples. */
  void removeExpiredSeries(long nowMs) {
    seriesByPort
        .values()
        .removeIf(
            series -> !series.isRefuted() && nowMs - series.timeMs > PortMonitor.MAX_SAMPLE_AGE_MS);
  }

  /**
   * Returns whether two samples state that {@code port} is out of service, and it carried nothing
   * between them. One sample may fall into an outage of a flapping link.
   */
  boolean isOutOfService(int port) {
    Series series = seriesByPort.get(port);
    return series != null && series.isIdle && !series.isRefuted();
  }

  IntStream listRefutedPorts() {
    return seriesByPort.entrySet().stream()
        .filter(entry -> entry.getValue().isRefuted())
        .mapToInt(Map.Entry::getKey);
  }

  void copySeries(StatusCheck source, TopologyChange change) {
    seriesByPort.putAll(TopologyChange.mapKeys(source.seriesByPort, change::mapDirectedLink));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        seriesByPort.entrySet(),
        (entry, _) -> {
          Series series = entry.getValue();
          writer.writeVarLong(entry.getKey()).writeVarLong(series.status);
          writer.writeVarLong(series.timeMs).writeLong(series.octetCount);
          writer.writeVarLong(series.busyIntervalCount).writeBoolean(series.isIdle);
        });
  }

  void readSeries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      seriesByPort.put(
          reader.readVarInt(),
          new Series(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readLong(),
              reader.readVarInt(),
              reader.readBoolean()));
    }
  }
}
