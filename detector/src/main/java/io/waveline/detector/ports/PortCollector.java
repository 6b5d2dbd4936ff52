package io.waveline.detector.ports;

import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.MessageList;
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
    addReadings(message, exporter, message.getExportTimeMs());
  }

  /** Adds the messages of {@link ExportProtocol#POLLED_COUNTERS}, which may be those of hosts. */
  public void addPolledMessages(MessageList messages) {
    FlowMessage message = new FlowMessage();
    for (int index : messages.listPolledIndexes()) {
      long ageMs = messages.getMessage(index, message).getSequence();
      int device =
          message.getDomain() == ExportProtocol.POLLED_HOST_DOMAIN
              ? topology.findHost(message.getExporter())
              : messages.getExporterSwitch(index);
      if (ageMs <= PortMonitor.MAX_SAMPLE_AGE_MS) {
        addReadings(message, device, message.getExportTimeMs() - ageMs);
      }
    }
  }

  private void addReadings(FlowMessage message, int exporter, long timeMs) {
    if (!message.hasCounters() || exporter == Topology.NONE) {
      return;
    }
    for (InterfaceCounters counters : message.getCounters()) {
      int port = topology.findEgressLink(exporter, counters.ifindex());
      if (port != Topology.NONE) {
        readings.add(new PortReading(port, timeMs, counters));
      }
    }
  }

  /**
   * Summarizes the samples. Of a port at full speed that never had an error, only the load is
   * reported, unless its link is in {@code candidateLinks}, which must be sorted.
   */
  public PortSummary createSummary(int[] candidateLinks) {
    PortSummary summary = new PortSummary();
    for (PortReading reading : PolledReadings.selectInWindow(readings)) {
      if (PortMonitor.hasFullSpeed(reading, topology)) {
        summary.fullSpeedPorts.add(
            new PortSummary.FullSpeedPort(reading.port(), CompactReading.encode(reading)));
      }
      if (PortMonitor.isBelowInventorySpeed(reading, topology)
          || reading.countErrors() != 0
          || !reading.isInService()
          || Arrays.binarySearch(candidateLinks, reading.port() >> 1) >= 0) {
        summary.readings.add(reading);
      }
    }
    return summary;
  }
}
