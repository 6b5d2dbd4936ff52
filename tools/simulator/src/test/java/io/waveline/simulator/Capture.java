package io.waveline.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The exported records of a small run in which both directions of a connection are exported. */
record Capture(Simulation simulation, List<Entry> entries) {
  static final int SYN = 0x02;
  static final int RST_ACK = 0x14;

  /** One record with its true hosts; times are seconds since the start of the run. */
  record Entry(
      long flowId,
      long sliceId,
      int sender,
      int receiver,
      int sourcePort,
      int destinationPort,
      int protocol,
      int tcpFlags,
      long packets,
      double startS,
      double durationS,
      boolean isAckOnly,
      boolean isOutside) {
    boolean involvesHost(int host) {
      return sender == host || receiver == host;
    }
  }

  static Capture create(String exportKeys, String yaml) {
    Simulation simulation =
        Simulations.create(1, "export: {both_directions: true, " + exportKeys + "}\n" + yaml);
    List<Entry> entries = new ArrayList<>();
    Simulations.observeAll(
        simulation,
        (flow, slice, record, _, _) -> {
          int sender = flow.isAckOnly ? flow.destination : flow.source;
          entries.add(
              new Entry(
                  flow.id,
                  slice.serialNumber,
                  sender,
                  flow.isAckOnly ? flow.source : flow.destination,
                  record.sourcePort,
                  record.destinationPort,
                  record.protocol,
                  record.tcpFlags,
                  record.packets,
                  (slice.startUs - 1000 * simulation.getStartMs()) / 1e6,
                  (slice.endUs - slice.startUs) / 1e6,
                  flow.isAckOnly,
                  !record
                      .getSourceAddress()
                      .equals(simulation.getNetwork().getHostAddress(sender))));
        });
    return new Capture(simulation, entries);
  }

  List<Entry> selectEntries(double fromS, double toS, Predicate<Entry> predicate) {
    return entries.stream()
        .filter(entry -> entry.startS >= fromS && entry.startS < toS)
        .filter(predicate)
        .toList();
  }
}
