package io.waveline.simulator;

import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.SampleDetails;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.ExportSpec;
import io.waveline.simulator.scenario.ExportVariant;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.RackGenerator;
import io.waveline.simulator.traffic.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Generates the datagrams of one partition on demand. Every switch scans its flow cache once a
 * second, at its own phase, and exports the slices that ended at least its own delay ago.
 */
final class SimulatedSource implements DatagramSource {
  private static final long SECOND_US = 1_000_000;

  /** Transfers begin this long before a run, so that its first window is like the others. */
  private static final long LEAD_US = 6 * SECOND_US;

  private static final int ETHERNET_OVERHEAD_BYTES = 18;

  /** The outer IPv4, UDP and VXLAN headers, and the inner Ethernet header. */
  private static final int VXLAN_OVERHEAD_BYTES = 50;

  private final Simulation simulation;
  private final ClosNetwork network;
  private final ExportSpec spec;
  private final RecordObserver observer;

  private final @Nullable Exporter[] exporters;
  private final @Nullable CounterAgent[] counterAgents;
  private final List<CacheScan> scans = new ArrayList<>();
  private final DatagramQueue queue = new DatagramQueue();
  private final FlowRecord record = new FlowRecord();
  private final Route route = new Route();
  private final long fromUs;
  private final long toUs;
  private final long maxClockErrorUs;
  private final long lastCaptureUs;
  private long secondUs;
  private int scanIndex;
  private long nowUs;

  private record CacheScan(
      int switchIndex,
      long phaseUs,
      long delayUs,
      RackGenerator generator,
      ArrayDeque<Flow> unfinished) {}

  SimulatedSource(
      Simulation simulation, Partition partition, long fromUs, long toUs, RecordObserver observer) {
    this.simulation = simulation;
    this.fromUs = fromUs;
    this.toUs = toUs;
    this.observer = observer;
    network = simulation.getNetwork();
    spec = simulation.getScenario().export();
    maxClockErrorUs = Math.round(1000 * spec.clockErrorMs());
    // A delayed sFlow datagram would open a window of its own after the end of the run.
    lastCaptureUs =
        spec.protocol() == ExportProtocol.SFLOW5
            ? 1000 * simulation.getEndMs() - 1
            : Long.MAX_VALUE;
    ExportFormat format = createFormat(spec, simulation.getStatedInterval());

    record.samplingInterval = format.samplingInterval();
    record.timeResolutionUs = format.timeResolutionUs();
    exporters = new Exporter[network.getSwitches().size()];
    counterAgents = new CounterAgent[exporters.length];
    Map<Integer, RackGenerator> generatorsByTimeout = new HashMap<>();
    SeededRandom random = new SeededRandom(simulation.getScenario().seed(), "cache scans");
    double maxDelayUs = spec.exportsEachSample() ? 0 : 1e6 * spec.maxDelayS();
    for (int index = 0; index < exporters.length; index++) {
      long phaseUs = random.nextIndex((int) SECOND_US);
      long delayUs = (long) (maxDelayUs * random.nextDouble());
      if (simulation.isExporter(index)
          && partition.containsSwitch(network.getSwitch(index), network.rackCount)) {
        exporters[index] = new Exporter(simulation, index, format, queue, observer);
      }
      if (spec.portCounters()
          && partition.containsSwitch(network.getSwitch(index), network.rackCount)) {
        counterAgents[index] = new CounterAgent(simulation, index, queue);
      }
      // With export across racks, the flows of any rack can pass this partition's switches.
      if (exporters[index] != null
          || counterAgents[index] != null
          || (simulation.exportsAcrossRacks() && index < network.rackCount)) {
        boolean hasLongTimeout =
            spec.drawVariants(simulation.getScenario().seed(), index)
                .contains(ExportVariant.LONG_TIMEOUT);
        RackGenerator generator =
            generatorsByTimeout.computeIfAbsent(
                hasLongTimeout ? spec.computeMaxActiveTimeoutS() : spec.activeTimeoutS(),
                this::createGenerator);
        scans.add(new CacheScan(index, phaseUs, delayUs, generator, new ArrayDeque<>()));
      }
    }
    scans.sort(Comparator.comparingLong(CacheScan::phaseUs));
    long lookbackUs = (RackGenerator.MAX_TRANSFER_S + 2) * SECOND_US + maxClockErrorUs;
    secondUs =
        Math.max(
            1000 * simulation.getStartMs() - LEAD_US,
            (fromUs - lookbackUs) / SECOND_US * SECOND_US);
  }

  private RackGenerator createGenerator(int activeTimeoutS) {
    return new RackGenerator(
        simulation.getScenario(),
        activeTimeoutS,
        simulation.getTraffic(),
        simulation.timeline.disturbances,
        simulation::getForwarding,
        this::exportSlice);
  }

  @Override
  public @Nullable Datagram readNext() {
    while (!scans.isEmpty() && secondUs < toUs + maxClockErrorUs) {
      CacheScan scan = scans.get(scanIndex);
      nowUs = secondUs + scan.phaseUs;
      Datagram datagram = queue.pollThrough(Math.min(nowUs, lastCaptureUs));
      if (datagram != null) {
        return datagram;
      }
      runScan(scan);
      if (++scanIndex == scans.size()) {
        scanIndex = 0;
        secondUs += SECOND_US;
      }
    }
    return queue.pollThrough(lastCaptureUs);
  }

  private void runScan(CacheScan scan) {
    if (scan.switchIndex < network.rackCount) {
      scan.generator.generateSecond(
          scan.switchIndex,
          nowUs - scan.delayUs,
          scan.unfinished,
          nowUs + maxClockErrorUs >= fromUs);
    }
    Exporter exporter = findActiveExporter(scan.switchIndex);
    if (exporter != null) {
      exporter.flush(nowUs);
    }
    CounterAgent agent = counterAgents[scan.switchIndex];
    if (agent != null && nowUs >= fromUs && nowUs < toUs) {
      agent.pollPorts(nowUs);
    }
  }

  /** Returns the switch's exporter if it is in the partition and its clock is within the span. */
  private @Nullable Exporter findActiveExporter(int switchIndex) {
    Exporter exporter = exporters[switchIndex];
    return exporter != null
            && nowUs + exporter.clockOffsetUs >= fromUs
            && nowUs + exporter.clockOffsetUs < toUs
        ? exporter
        : null;
  }

  private void exportSlice(Flow flow, Slice slice) {
    if (nowUs + maxClockErrorUs < fromUs) {
      return;
    }
    flow.orientRoute(route, !flow.isAckOnly);
    int sender = route.source;
    int receiver = route.destination;
    record.sourceHigh = network.getHostAddressHigh(sender);
    record.sourceLow = network.getHostAddressLow(sender);
    record.destinationHigh = network.getHostAddressHigh(receiver);
    record.destinationLow = network.getHostAddressLow(receiver);
    if (route.outsideSource != null
        || route.outsideDestination != null
        || network.spec.podPrefixes()) {
      FlowKey key = route.createKey(network);
      record.setAddresses(key.source(), key.destination());
    }
    record.protocol = route.protocol;
    record.sourcePort = route.sourcePort;
    record.destinationPort = route.destinationPort;
    record.classOfService = slice.classOfService;

    record.tcpSequence = slice.tcpSequence;
    record.sampleDetails = slice.sampleDetails;
    if (spec.everyHop() || spec.bothRackSwitches()) {
      simulation.getForwarding().traceRoute(route, slice.endUs);
      int switchCount = route.getLinkCount() - 1;
      for (int hop = 0; hop < switchCount; hop++) {
        if (slice.selectSwitch(hop)) {
          exportRecord(flow, slice, route.getLink(hop), route.getLink(hop + 1));
        }
      }
    } else {
      simulation.getForwarding().traceLinks(route, slice.endUs, 2);
      exportRecord(flow, slice, route.getLink(0), route.getLink(1));
    }
  }

  private void exportRecord(Flow flow, Slice slice, int ingressLink, int egressLink) {
    Exporter exporter = findActiveExporter(network.getSourceSwitch(ingressLink ^ 1));
    if (exporter == null
        || (simulation.hasDisjointSamples()
            && network.getSwitch(network.getSourceSwitch(egressLink)).isRackSwitch()
                == (SeededRandom.deriveFraction(flow.id, Route.VXLAN_PORT) < 0.5))) {
      return;
    }
    if (spec.interfaces()) {
      record.ingressIfindex = network.getReportedIfindex(ingressLink ^ 1);
      record.egressIfindex = network.getReportedIfindex(egressLink);
    }
    record.tcpFlags =
        (route.protocol == Route.TCP || slice.sampleDetails != 0) ? slice.tcpFlags : 0;
    record.octets =
        slice.octets + (spec.protocol() == ExportProtocol.SFLOW5 ? ETHERNET_OVERHEAD_BYTES : 0);
    record.packets = slice.packets;
    record.startUs = exporter.getTimestampUs(slice.startUs, nowUs);
    record.endUs = exporter.getTimestampUs(slice.endUs, nowUs);
    if (!exporter.meterRecord(record, flow.id)) {
      return;
    }
    if (network.spec.vxlan()) {
      setTunnelFields(network.getSwitch(network.getSourceSwitch(egressLink)), slice);
    }
    boolean isDelivered = exporter.addRecord(record, flow.connectionStartUs, false, nowUs);
    observer.observeRecord(flow, slice, record, nowUs + exporter.clockOffsetUs, isDelivered);
    if (exporter.export.metersBothDirections()) {
      exporter.addRecord(record, flow.connectionStartUs, true, nowUs);
    }
  }

  /** Gives the record the inner header at a rack switch, and the outer one at any other. */
  private void setTunnelFields(Switch device, Slice slice) {
    FlowKey key = route.createKey(network, device);
    record.setAddresses(key.source(), key.destination());
    record.protocol = key.protocol();
    record.sourcePort = key.sourcePort();
    record.destinationPort = key.destinationPort();
    record.sampleDetails = slice.sampleDetails;
    if (!device.isRackSwitch()) {
      record.octets += VXLAN_OVERHEAD_BYTES * record.packets;
      record.tcpFlags = slice.sampleDetails == 0 ? 0 : record.tcpFlags;
      record.sampleDetails |= slice.sampleDetails == 0 ? 0 : SampleDetails.TUNNELLED;
    }
  }

  private static ExportFormat createFormat(ExportSpec spec, int samplingInterval) {
    int resolutionUs =
        switch (spec.timestamps()) {
          case SECONDS -> FlowRecord.SECONDS;
          case MILLISECONDS -> FlowRecord.MILLISECONDS;
          case MICROSECONDS -> FlowRecord.MICROSECONDS;
        };
    ExportFormat.Sampling report =
        switch (spec.samplingReport()) {
          case INVENTORY -> ExportFormat.Sampling.OMITTED;
          case OPTIONS -> ExportFormat.Sampling.IN_OPTIONS;
          case RECORD -> ExportFormat.Sampling.IN_RECORD;
        };
    return new ExportFormat(
        spec.protocol(),
        spec.protocol() == ExportProtocol.IPFIX ? resolutionUs : FlowRecord.MILLISECONDS,
        report,
        samplingInterval,
        spec.interfaces(),
        spec.packetHeaders() ? Set.of(ExportFormat.Option.PACKET_SECTIONS) : Set.of());
  }
}
