package io.waveline.detector.ports;

import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.InterfaceCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the counter samples of a worker's messages, in any order. */
public final class PortCollector {
  private final Topology topology;
  private final List<PortReading> readings = new ArrayList<>();

  public PortCollector(Topology topology) {
    this.topology = topology;
  }

  /** Ignores switches and interfaces that are not in the inventory. */
  public void addMessage(FlowMessage message, int exporter) {
    if (!message.hasCounters() || exporter == Topology.NONE) {
      return;
    }
    for (InterfaceCounters counters : message.getCounters()) {
      int port = topology.findEgressLink(exporter, counters.ifindex());
      if (port != Topology.NONE) {
        readings.add(new PortReading(port, message.getExportTimeMs(), counters));
      }
    }
  }

  /**
   * Summarizes the samples. Of a port at full speed that never had an error, only the load is
   * reported, unless its link is in {@code candidateLinks}, which must be sorted.
   */
  public PortSummary createSummary(int[] candidateLinks) {
    PortSummary summary = new PortSummary();
    for (PortReading reading : readings) {
      if (PortMonitor.hasFullSpeed(reading, topology)) {
        summary.fullSpeedPorts.add(
            new PortSummary.FullSpeedPort(reading.port(), CompactReading.encode(reading)));
      }
      if (PortMonitor.isBelowInventorySpeed(reading, topology)
          || reading.countErrors() != 0
          || Arrays.binarySearch(candidateLinks, reading.port() >> 1) >= 0) {
        summary.readings.add(reading);
      }
    }
    return summary;
  }
}
