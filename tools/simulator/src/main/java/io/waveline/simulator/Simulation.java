package io.waveline.simulator;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.ExportProtocol;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.RouteChange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.ExportSpec;
import io.waveline.simulator.scenario.Scenario;
import io.waveline.simulator.traffic.Footprint;
import io.waveline.simulator.traffic.TrafficModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One run of a scenario. Its records are a function of the scenario alone: any number of threads or
 * processes can each open a source for a partition of the exporters and a span of time, and
 * together they produce the same records as one source would.
 */
public final class Simulation {
  private static final long TABLE_LEAD_MS = 60_000;

  final Timeline timeline;

  private final Scenario scenario;
  private final ClosNetwork network;
  private final TrafficModel traffic;
  private final List<RouteChange> routeChanges;
  private volatile Forwarding forwarding;

  public Simulation(Scenario scenario) {
    if ((scenario.fabric().ipv6() || scenario.fabric().podPrefixes())
        && scenario.export().protocol() == ExportProtocol.NETFLOW5) {
      throw new InvalidInputException(
          "export.protocol netflow5 cannot carry fabric.ipv6 or fabric.pod_prefixes");
    }
    this.scenario = scenario;
    network = new ClosNetwork(scenario.fabric(), scenario.seed());
    traffic = new TrafficModel(scenario, network);
    timeline = new Timeline(scenario, network, traffic);
    routeChanges = new ArrayList<>(timeline.routeChanges);
    forwarding =
        new Forwarding(network, routeChanges, scenario.routing().convergenceMs(), scenario.seed());
  }

  public Scenario getScenario() {
    return scenario;
  }

  public ClosNetwork getNetwork() {
    return network;
  }

  public TrafficModel getTraffic() {
    return traffic;
  }

  public Forwarding getForwarding() {
    return forwarding;
  }

  public long getStartMs() {
    return scenario.startMs();
  }

  public long getEndMs() {
    return scenario.startMs() + 1000L * scenario.durationS();
  }

  /** Returns the link faults; observers refer to them by their index in this list. */
  public List<PlacedEvent> getFaults() {
    return Collections.unmodifiableList(timeline.faults);
  }

  /** Returns one entry for each failing switch, which is at the upper end of the entry's link. */
  public List<PlacedEvent> getSwitchFailures() {
    return Collections.unmodifiableList(timeline.switchFailures);
  }

  /** Returns the events that are not faults. */
  public List<PlacedEvent> getOtherEvents() {
    return Collections.unmodifiableList(timeline.otherEvents);
  }

  /** Returns the links whose flows the events that are not faults affect. */
  public List<Footprint> getFootprints() {
    return Collections.unmodifiableList(timeline.disturbances.footprints);
  }

  /** Returns the inventory as the operator knows it, with its opaque hashes and wrong seeds. */
  public Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    network.getSwitches().forEach(device -> builder.addDevice(createDevice(device)));
    for (int host = 0; host < network.hostCount; host++) {
      builder.addDevice(
          Device.ofHost(
              getHostName(host),
              getRegionName(network.getRack(host)),
              network.listHostPrefixes(host)));
    }
    for (int link = 0; link < network.getLinkCount(); link++) {
      builder.addLink(
          new Link(
                  ClosNetwork.getLinkId(link),
                  network.isHostLink(link)
                      ? getHostName(network.getLogicalLink(link))
                      : network.getLowerSwitch(link).name,
                  network.getSourceIfindex(2 * link),
                  network.getUpperSwitch(link).name,
                  network.getSourceIfindex(2 * link + 1),
                  traffic.getLoads().getSpeedGbps(link))
              .withBundles(getBundleIfindex(2 * link), getBundleIfindex(2 * link + 1)));
    }
    return builder.build();
  }

  /** Returns the whole route feed in time order: full tables, then the reported changes. */
  public List<RouteUpdate> createRouteFeed() {
    long firstChangeMs =
        timeline.routeChanges.stream().mapToLong(RouteChange::timeMs).min().orElse(Long.MAX_VALUE);
    long firstFlowMs = getStartMs() - 1000L * scenario.export().computeMaxActiveTimeoutS();
    return forwarding.createFeed(
        Math.min(firstChangeMs, firstFlowMs) - TABLE_LEAD_MS, scenario.routing());
  }

  /** Opens a source of every datagram of the run. */
  public DatagramSource openSource() {
    return openSource(Partition.ALL, getStartMs(), getEndMs(), RecordObserver.NONE);
  }

  /**
   * Opens a source of the datagrams of {@code partition} whose export time is in the span. Only the
   * datagrams' sequence numbers and boundaries depend on where the span begins.
   */
  public DatagramSource openSource(
      Partition partition, long fromMs, long toMs, RecordObserver observer) {
    return new SimulatedSource(this, partition, 1000 * fromMs, 1000 * toMs, observer);
  }

  /**
   * Drains a switch-to-switch link while sources are open, with the same result as a {@code drain}
   * event at the end of the scenario's list. {@code startMs} must be later, by more than the
   * convergence error, than the last datagram that any source has returned.
   */
  public synchronized void drainLink(int link, long startMs, long endMs) {
    routeChanges.addAll(Timeline.createDrain(network, link, startMs, endMs));
    forwarding =
        new Forwarding(network, routeChanges, scenario.routing().convergenceMs(), scenario.seed());
  }

  /** Returns whether the flows that one rack generates are also exported by other switches. */
  boolean exportsAcrossRacks() {
    ExportSpec export = scenario.export();
    return export.everyHop()
        || export.bothRackSwitches()
        || export.bothDirections()
        || timeline.disturbances.hasWorkloads();
  }

  /**
   * Returns whether rack switches export half of the generated flows, and the others the rest,
   * since they sample different headers.
   */
  boolean hasDisjointSamples() {
    return network.spec.vxlan()
        && scenario.export().everyHop()
        && !traffic.getSampling().isPerPacket();
  }

  /** Returns the sampling interval of each exporter. */
  int getStatedInterval() {
    return traffic.getSampling().interval() * (hasDisjointSamples() ? 2 : 1);
  }

  /**
   * Returns the ids of all cables in the bundle of {@code link} if no record names the member that
   * it took, and otherwise nothing.
   */
  public List<String> listUnreportedMemberIds(int link) {
    Switch upper = network.getUpperSwitch(link);
    boolean hasExporter =
        isExporter(upper.index)
            || (!network.isHostLink(link) && isExporter(network.getLowerSwitch(link).index));
    if (network.getBundleSize(link) == 1
        || (hasExporter && network.spec.cabling().reportsMembers())) {
      return List.of();
    }
    return network
        .listCables(2 * link)
        .map(directedLink -> directedLink / 2)
        .filter(cable -> network.getUpperSwitch(cable).index == upper.index)
        .mapToObj(ClosNetwork::getLinkId)
        .toList();
  }

  boolean isExporter(int switchIndex) {
    return network.getSwitch(switchIndex).isRackSwitch() || scenario.export().everyHop();
  }

  private int getBundleIfindex(int directedLink) {
    return network.getBundleSize(directedLink / 2) > 1
        ? network.getLogicalIfindex(directedLink)
        : Link.NO_BUNDLE;
  }

  private Device createDevice(Switch device) {

    boolean exports = isExporter(device.index);
    Device stated =
        new Device(
            device.name,
            device.role,
            getRegionName(device.racks.first()),
            network.getSwitchAddress(device.index),
            network.isOpaque(device) ? EcmpHash.OPAQUE : scenario.fabric().ecmpHash(),
            timeline.wrongSeedSwitches.get(device.index)
                ? Integer.reverse(~device.hashSeed)
                : device.hashSeed,
            exports ? scenario.export().samplingMode() : SamplingMode.NONE,
            exports ? getStatedInterval() : 0);
    return (network.spec.vxlan() && device.isRackSwitch())
        ? stated.withVtepAddress(network.getVtepAddress(device.racks.first()))
        : stated;
  }

  private static String getHostName(int host) {
    return "host" + host;
  }

  private String getRegionName(int rack) {
    return "region" + rack / network.racksPerRegion;
  }
}
