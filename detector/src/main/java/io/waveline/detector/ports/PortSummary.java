package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One window's counter samples of some switches. Merging is a union. */
public final class PortSummary {
  final List<PortReading> readings = new ArrayList<>();
  final List<FullSpeedPort> fullSpeedPorts = new ArrayList<>();

  /** A port that is up at the inventory's speed, and its {@link CompactReading}. */
  record FullSpeedPort(int port, long reading) {}

  /** Adds the summary that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    readings.addAll(reader.readList(PortReading::readFrom));
    fullSpeedPorts.addAll(
        reader.readList(_ -> new FullSpeedPort(reader.readVarInt(), reader.readVarLong())));
  }

  /** Returns the links whose readings {@link PortMonitor} may compare with the flow records. */
  public IntStream listComparedLinks(Topology topology) {
    return readings.stream()
        .filter(reading -> reading.isUp() || topology.isRedundantLink(reading.port() >> 1))
        .mapToInt(reading -> reading.port() >> 1);
  }

  void sortEntries() {
    readings.sort(PortReading.ORDER);
    fullSpeedPorts.sort(
        Comparator.comparingInt(FullSpeedPort::port).thenComparingLong(FullSpeedPort::reading));
  }

  public void writeTo(BinaryWriter writer) {
    sortEntries();
    writer.writeList(readings, PortReading::writeTo);
    writer.writeList(
        fullSpeedPorts, (entry, _) -> writer.writeVarLong(entry.port).writeVarLong(entry.reading));
  }
}
