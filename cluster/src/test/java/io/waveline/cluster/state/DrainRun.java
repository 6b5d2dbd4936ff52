package io.waveline.cluster.state;

import io.waveline.cluster.state.RandomFabric.Cable;
import io.waveline.cluster.state.RandomFabric.Demand;
import io.waveline.cluster.state.RandomFabric.Node;
import io.waveline.cluster.state.RandomFabric.Trunk;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.detector.DrainAnalysis;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainProgress;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Feeds the records and routes of a {@link RandomFabric} to the detector and a {@link DrainLog}.
 */
final class DrainRun {
  private static final long START_MS = 1_800_000_000_000L;
  private static final int RECORDS_PER_SECOND = 300;
  private static final int PACKET_BYTES = 1500;
  private static final int TCP_SYN = 0x02;
  private static final int FLOW_SAMPLING_INTERVAL = 16;

  /** The share of its bytes that a rack with bursts exports in them. */
  private static final double BURST_SHARE = 0.9;

  /** The share of the records of blocked flows that remain, as connection attempts. */
  private static final double ATTEMPT_SHARE = 0.1;

  /**
   * Drops the data and the ACKs of all its flows, and keeps its routes. Requires {@link
   * #reportsMembers}.
   */
  Cable blackhole;

  /** The cables that carry nothing. Call {@link #updateRoutes} after a change. */
  final Set<Cable> downCables = new HashSet<>();

  /** The switches whose routes the feed leaves out, and the hosts to which it has none. */
  final Set<Node> unstatedNodes = new HashSet<>();

  /** The hosts that use an address outside the inventory. */
  final Set<Node> outsideHosts = new HashSet<>();

  /** By rack that exports in bursts: their period in windows. */
  final Map<Node, Integer> burstPeriods = new HashMap<>();

  private final MaintenanceLog scheduledMaintenance = new MaintenanceLog();
  final DrainLog log = new DrainLog(() -> AnalysisSettings.ANALYSIS_VERSION, scheduledMaintenance);

  /** Whether records have the ifindex of a bundle's member, and not of the bundle. */
  boolean reportsMembers = true;

  /** Whether the records of tier 2 have an ingress interface. */
  boolean reportsUpperIngress = true;

  /** The racks that send no message. */
  final Set<Node> silentRacks = new HashSet<>();

  /** The share of the messages that are lost. */
  double messageLossRate;

  /** Changes each record of a rack before its export. */
  Consumer<FlowRecord> editRecord = _ -> {};

  /** How far the times of the drains are ahead of those of the records. */
  long clockOffsetMs;

  private final RandomFabric fabric;
  private final Random random;
  private final SamplingMode mode;
  private final int exportTier;
  private final double bytesPerRecord;
  private final double[] cumulativeGbps;
  private final RoutingHistory history = new RoutingHistory();
  private final CounterPool pool = new CounterPool();
  private final List<RouteUpdate> pendingUpdates = new ArrayList<>();
  private final List<Maintenance> maintenance = new ArrayList<>();
  private final Map<Node, Map<Node, List<Trunk>>> routesByHost = new HashMap<>();
  private final Map<Node, Long> sequences = new HashMap<>();
  private final Map<Node, List<FlowRecord>> deferredRecords = new HashMap<>();
  private Topology topology;
  private Topology previousTopology;
  private byte[] checkpoint = {};
  private DrainAnalysis latestAnalysis;
  private int windowIndex;
  private int requestCount;

  DrainRun(RandomFabric fabric, Random random, SamplingMode mode) {
    this(fabric, random, mode, 1);
  }

  /** Only the switches of {@code exportTier} export, which is 1 or 2. */
  DrainRun(RandomFabric fabric, Random random, SamplingMode mode, int exportTier) {
    this.exportTier = exportTier;
    this.fabric = fabric;
    this.random = random;
    this.mode = mode;
    cumulativeGbps = fabric.demands.stream().mapToDouble(Demand::gbps).toArray();
    Arrays.parallelPrefix(cumulativeGbps, Double::sum);
    bytesPerRecord = cumulativeGbps[cumulativeGbps.length - 1] * 1e9 / 8 / RECORDS_PER_SECOND;
    renameHosts("");
    previousTopology = topology;
    log.setBudget(new Command.SetDrainBudget(0, new DrainBudget(1_000, Map.of())));
  }

  void renameHosts(String suffix) {
    int interval =
        mode == SamplingMode.PACKET
            ? (int) (bytesPerRecord / PACKET_BYTES)
            : FLOW_SAMPLING_INTERVAL;
    topology = fabric.createTopology(mode, interval, exportTier, suffix);
  }

  long getTimeMs() {
    return getWindowStartMs() + clockOffsetMs;
  }

  private long getWindowStartMs() {
    return START_MS + windowIndex * Windows.LENGTH_MS;
  }

  /** No route of the feed shows the state of a host's cable. */
  void updateRoutes() {
    long timeMs = windowIndex == 0 ? START_MS - 600_000 : getWindowStartMs() + 2_500;
    Set<Cable> routedAround = new HashSet<>(downCables);
    routedAround.removeIf(cable -> cable.trunk().lower.tier == 0);
    for (Node host : fabric.hosts) {
      Map<Node, List<Trunk>> routes = fabric.computeRoutes(host, routedAround);
      routesByHost.put(host, routes);
      for (Node node : fabric.switches) {
        if (!unstatedNodes.contains(node) && !(node.tier > 1 && unstatedNodes.contains(host))) {
          pendingUpdates.add(
              new RouteUpdate(
                  timeMs,
                  node.name,
                  Prefix.ofAddress(host.getAddress()),
                  routes.getOrDefault(node, List.of()).stream()
                      .filter(trunk -> trunk.lower.tier > 0)
                      .mapToInt(trunk -> trunk.getIfindex(node))
                      .toArray()));
        }
      }
    }
  }

  void markRoutesUnknown(Node node) {
    unstatedNodes.add(node);
    pendingUpdates.add(
        RouteUpdate.createMark(RouteUpdate.Kind.UNKNOWN, getWindowStartMs() + 2_500, node.name));
  }

  void startMaintenance(String link, String device) {
    long startMs = getWindowStartMs();
    maintenance.add(new Maintenance("", link, device, null, "test", startMs, startMs + 36_000_000));
  }

  /** The maintenance begins in five minutes, and no window of the run has it. */
  void scheduleMaintenance(String link) {
    long startMs = getTimeMs() + 300_000;
    scheduledMaintenance.startPeriod(
        new Command.StartMaintenance(
            new Maintenance(link + startMs, link, null, null, "test", startMs, startMs + 60_000)),
        getTimeMs(),
        _ -> {});
  }

  /** Runs windows until the request is decided. */
  Drain requestDrain(Cable cable) {
    String id = "D" + ++requestCount;
    DrainTarget target = DrainTarget.of(topology, topology.findLink(cable.id()));
    log.addRequest(new DrainRequest(id, target, "test", getTimeMs()));
    while (log.findDrain(id).orElseThrow().state() == Drain.State.PENDING) {
      runWindows(1);
    }
    return log.findDrain(id).orElseThrow();
  }

  void runWindows(int count) {
    for (int window = 0; window < count; window++) {
      AnalysisSettings settings = AnalysisSettings.DEFAULT;
      long startMs = getWindowStartMs();
      history.apply(RouteBatch.of(List.copyOf(pendingUpdates), settings.getRoutingToMs(startMs)));
      pendingUpdates.clear();
      WindowContext context =
          WindowContext.create(startMs, topology, previousTopology, history, settings)
              .withMaintenance(WindowMaintenance.selectPeriods(maintenance, startMs, settings));
      InProcessStep localizer = new InProcessStep(context, checkpoint);
      WindowWorker worker = new WindowWorker(context, pool);
      worker.setModel(localizer.getModel());
      for (int second = 0; second < 5; second++) {
        exportSecond(startMs + 1000L * second, second == 0).forEach(worker::addBatch);
      }
      long endMs = getTimeMs() + Windows.LENGTH_MS;
      localizer
          .getDrains()
          .expectDrains(log.listQueries(endMs), log.selectScheduledMaintenance(endMs));
      while (!localizer.isDone()) {
        localizer.accept(List.of(worker.answer(localizer.getQuery())));
      }
      windowIndex++;
      log.advanceWindow(List.of(), endMs, endMs);
      DrainReport report =
          localizer
              .getDrains()
              .observeDrains(log.listQueries(endMs), log.selectScheduledMaintenance(endMs));
      log.applyReport(new Command.ReportDrains(0, endMs, endMs, report));
      checkpoint = localizer.getResult().checkpoint();
      previousTopology = topology;
      latestAnalysis = localizer.getDrains();
    }
  }

  /** Returns why the latest window would grant each cable that it would, if requested alone. */
  Map<String, String> listSafeCables() {
    Map<String, String> reasonByCable = new TreeMap<>();
    for (int link = 0; link < topology.getLinkCount(); link++) {
      DrainRequest request = new DrainRequest("probe", DrainTarget.of(topology, link), "test", 0);
      latestAnalysis
          .observeDrains(List.of(new DrainProgress(request).toQuery()), WindowMaintenance.NONE)
          .observations()
          .stream()
          .map(DrainObservation::safety)
          .filter(safety -> safety != null && safety.isSafe())
          .forEach(safety -> reasonByCable.put(request.target().link(), safety.reason()));
    }
    return reasonByCable;
  }

  /** Leaves the open alarms, as the recovery from a step that keeps failing does. */
  void deleteHistory() {
    checkpoint = Checkpoint.decode(checkpoint).copyOpenAlarms(getWindowStartMs()).encode();
  }

  private List<byte[]> exportSecond(long timeMs, boolean isWindowStart) {
    Map<Node, List<FlowRecord>> recordsBySwitch = new HashMap<>();
    for (int count = 0; count < RECORDS_PER_SECOND; count++) {
      double draw = random.nextDouble(cumulativeGbps[cumulativeGbps.length - 1]);
      Demand demand = fabric.demands.get(-1 - Arrays.binarySearch(cumulativeGbps, draw));
      List<Trunk> trunks = fabric.listSendingTrunks(demand.source(), downCables);
      Trunk ingress = trunks.isEmpty() ? null : trunks.get(random.nextInt(trunks.size()));
      if (ingress != null && routesByHost.get(demand.destination()).containsKey(ingress.upper)) {
        boolean isDeferred =
            burstPeriods.containsKey(ingress.upper) && random.nextDouble() < BURST_SHARE;
        if (exportTier == 2) {
          addUpperRecords(demand, ingress, timeMs, recordsBySwitch);
          continue;
        }
        FlowRecord record = createRecord(demand, createKey(demand), ingress.upper, ingress, timeMs);
        if (blackhole != null && isBlocked(demand, ingress, record)) {
          if (record.ingressIfindex == getBlackholeIfindex(ingress.upper)
              || random.nextDouble() > ATTEMPT_SHARE) {
            continue;
          }
          record.tcpFlags = TCP_SYN;
          record.packets = 1;
          record.octets = 60;
          record.startUs = record.endUs;
        }
        (isDeferred ? deferredRecords : recordsBySwitch)
            .computeIfAbsent(ingress.upper, _ -> new ArrayList<>())
            .add(record);
      }
    }
    List<byte[]> messages = new ArrayList<>();
    for (Node exporter : fabric.switches) {
      List<FlowRecord> records = recordsBySwitch.computeIfAbsent(exporter, _ -> new ArrayList<>());
      if (isWindowStart
          && deferredRecords.containsKey(exporter)
          && windowIndex % burstPeriods.get(exporter) == 0) {
        records.addAll(deferredRecords.remove(exporter));
      }
      records.forEach(editRecord);
      for (int first = 0; first < records.size() && !silentRacks.contains(exporter); first += 25) {
        List<FlowRecord> part = records.subList(first, Math.min(records.size(), first + 25));
        FlowMessageWriter writer = new FlowMessageWriter();
        writer.start(exporter.getAddress(), 0, sequences.getOrDefault(exporter, 0L), timeMs);
        part.forEach(writer::addRecord);
        sequences.merge(exporter, (long) part.size(), Long::sum);
        if (messageLossRate == 0 || random.nextDouble() >= messageLossRate) {
          messages.add(writer.finish().toByteArray());
        }
      }
    }
    return messages;
  }

  /** Adds a record for each switch of tier 2 on the path of a new flow. */
  private void addUpperRecords(
      Demand demand, Trunk ingress, long timeMs, Map<Node, List<FlowRecord>> recordsBySwitch) {
    FlowKey key = createKey(demand);
    Trunk trunk = ingress;
    for (Node node = ingress.upper; node.tier > 0; node = trunk.getPeer(node)) {
      if (node.tier == 2) {
        FlowRecord record = createRecord(demand, key, node, trunk, timeMs);
        record.ingressIfindex = reportsUpperIngress ? record.ingressIfindex : 0;
        recordsBySwitch.computeIfAbsent(node, _ -> new ArrayList<>()).add(record);
      }
      trunk = selectNextHop(node, demand.destination(), key);
    }
  }

  private FlowKey createKey(Demand demand) {
    return new FlowKey(
        getUsedAddress(demand.source()),
        getUsedAddress(demand.destination()),
        1024 + random.nextInt(60_000),
        443,
        6);
  }

  private FlowRecord createRecord(
      Demand demand, FlowKey key, Node exporter, Trunk ingress, long timeMs) {
    FlowRecord record = new FlowRecord().setAddresses(key.source(), key.destination());
    record.sourcePort = key.sourcePort();
    record.destinationPort = key.destinationPort();
    record.protocol = key.protocol();
    record.ingressIfindex = reportIfindex(exporter, ingress);
    record.egressIfindex =
        reportIfindex(exporter, selectNextHop(exporter, demand.destination(), key));
    record.timeResolutionUs = FlowRecord.MICROSECONDS;
    record.endUs = 1000 * (timeMs - random.nextInt(1000));
    record.startUs = record.endUs;
    record.tcpFlags = FlowRecord.TCP_ACK;
    record.octets = PACKET_BYTES;
    record.packets = 1;
    if (mode == SamplingMode.FLOW) {
      double scale = random.nextDouble(0.5, 1.5);
      record.tcpFlags = 0x1b;
      record.octets = (long) (scale * bytesPerRecord / FLOW_SAMPLING_INTERVAL);
      record.packets = 2 + record.octets / PACKET_BYTES;
      record.startUs -= (long) (20_000 * scale * Math.exp(0.3 * random.nextGaussian()));
    }
    return record;
  }

  private boolean isBlocked(Demand demand, Trunk ingress, FlowRecord record) {
    FlowKey key =
        new FlowKey(
            getUsedAddress(demand.source()),
            getUsedAddress(demand.destination()),
            record.sourcePort,
            record.destinationPort,
            record.protocol);
    List<Trunk> ackTrunks = fabric.listSendingTrunks(demand.destination(), downCables);
    int ifindex = getBlackholeIfindex(ingress.upper);
    return (ifindex >= 0
            ? record.ingressIfindex == ifindex || record.egressIfindex == ifindex
            : crossesBlackhole(ingress, demand.destination(), key))
        || crossesBlackhole(
            ackTrunks.get(random.nextInt(ackTrunks.size())), demand.source(), key.reverse());
  }

  /** Returns -1 if {@link #blackhole} does not end at {@code rack}. */
  private int getBlackholeIfindex(Node rack) {
    return rack.trunks.contains(blackhole.trunk()) ? blackhole.getIfindex(rack) : -1;
  }

  private boolean crossesBlackhole(Trunk ingress, Node destination, FlowKey key) {
    Trunk trunk = ingress;
    for (Node node = ingress.upper; trunk != blackhole.trunk() && node.tier > 0; ) {
      trunk = selectNextHop(node, destination, key);
      node = trunk.getPeer(node);
    }
    return trunk == blackhole.trunk() && random.nextInt(trunk.cables.size()) == 0;
  }

  private Trunk selectNextHop(Node node, Node destination, FlowKey key) {
    List<Trunk> nextHops = routesByHost.get(destination).get(node);
    int hash = Ecmp.computeHash(EcmpHash.MURMUR3, node.index, key);
    return nextHops.get(Ecmp.selectMember(hash, nextHops.size()));
  }

  private IpAddress getUsedAddress(Node host) {
    return outsideHosts.contains(host)
        ? IpAddress.ofIpv4((12 << 24) + host.index + 1)
        : host.getAddress();
  }

  private int reportIfindex(Node rack, Trunk trunk) {
    List<Cable> cables = trunk.listWorkingCables(downCables);
    if (cables.isEmpty()) {
      return 0;
    }
    return reportsMembers
        ? cables.get(random.nextInt(cables.size())).getIfindex(rack)
        : trunk.getIfindex(rack);
  }
}
