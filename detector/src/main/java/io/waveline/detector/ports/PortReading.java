package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.flow.InterfaceCounters;
import java.util.Comparator;

/** One counter sample. A port is identified by the directed link that leaves by it. */
record PortReading(int port, long timeMs, InterfaceCounters counters) {
  static final Comparator<PortReading> ORDER =
      Comparator.comparingInt(PortReading::port)
          .thenComparingLong(PortReading::timeMs)
          .thenComparing(reading -> reading.counters.toString());

  boolean isInactiveMember() {
    return isUp() && (counters.status() & InterfaceCounters.INACTIVE_MEMBER) != 0;
  }

  boolean isInService() {
    return isUp() && !isInactiveMember();
  }

  boolean isUp() {
    return (counters.status() & InterfaceCounters.OPERATIONAL_UP) != 0;
  }

  boolean isPolled() {
    return (counters.status() & InterfaceCounters.POLLED) != 0;
  }

  boolean hasSameSpeed(PortReading other) {
    return counters.speedBps() == other.counters.speedBps() && isUp() == other.isUp();
  }

  boolean hasSameCounts(PortReading other) {
    return counters.inputOctets() == other.counters.inputOctets()
        && counters.outputOctets() == other.counters.outputOctets()
        && countErrors() == other.countErrors();
  }

  double getSpeedGbps() {
    return (double) counters.speedBps() / 1e9;
  }

  PortReading withPort(int newPort) {
    return new PortReading(newPort, timeMs, counters);
  }

  /** Returns the input errors, or 0 if that counter is unavailable. */
  int countErrors() {
    return counters.inputErrors() == InterfaceCounters.UNAVAILABLE ? 0 : counters.inputErrors();
  }

  void writeTo(BinaryWriter writer) {
    counters.encode(writer.writeVarLong(port).writeVarLong(timeMs));
  }

  static PortReading readFrom(BinaryReader reader) {
    return new PortReading(
        reader.readVarInt(), reader.readVarLong(), InterfaceCounters.decode(reader));
  }
}
