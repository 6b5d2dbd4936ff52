package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.flow.InterfaceCounters;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /**
   * A port was out of service until {@code timeMs}, and has stated to work until {@code latestMs}.
   */
  private record Return(long timeMs, long latestMs) {}

  private final Map<Integer, Series> seriesByPort = new TreeMap<>();
  private final Map<Integer, Return> returnsByPort = new TreeMap<>();

  /**
   * Adds {@code reading}, and returns it with the status of a working port if its own is refuted.
   */
  PortReading checkReading(PortReading reading) {
    if (reading.isInService()) {
      addWorkingPort(reading.port(), reading.timeMs());
      return reading;
    }
    returnsByPort.remove(reading.port());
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

  /** Ends the series of a port that states to be in service at {@code timeMs}. */
  void addWorkingPort(int port, long timeMs) {
    if (isOutOfService(port)) {
      returnsByPort.put(port, new Return(timeMs, timeMs));
    }
    returnsByPort.computeIfPresent(port, (_, former) -> new Return(former.timeMs, timeMs));
    seriesByPort.remove(port);
  }

  boolean hasReturnedSince(int link, long timeMs) {
    return IntStream.of(2 * link, 2 * link + 1).noneMatch(seriesByPort::containsKey)
        && Stream.of(2 * link, 2 * link + 1)
            .map(returnsByPort::get)
            .anyMatch(entry -> entry != null && entry.timeMs > timeMs);
  }

  /** A refuted status stays refuted through a gap in the samples. */
  void removeExpiredSeries(long nowMs) {
    returnsByPort
        .values()
        .removeIf(entry -> nowMs - entry.latestMs > PortMonitor.MAX_SAMPLE_AGE_MS);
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
    returnsByPort.putAll(TopologyChange.mapKeys(source.returnsByPort, change::mapDirectedLink));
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
    writer.writeList(
        returnsByPort.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeVarLong(entry.getValue().timeMs)
                .writeVarLong(entry.getValue().latestMs));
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
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      returnsByPort.put(
          reader.readVarInt(), new Return(reader.readVarLong(), reader.readVarLong()));
    }
  }
}
