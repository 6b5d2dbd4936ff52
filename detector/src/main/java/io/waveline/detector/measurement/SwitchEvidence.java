package io.waveline.detector.measurement;

import io.waveline.common.BinaryReader;
import io.waveline.common.Windows;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.conclusion.FaultSource;
import io.waveline.detector.deficit.DeficitMonitor;
import io.waveline.detector.deficit.DeficitQuery;
import io.waveline.detector.deficit.DeficitSample;
import io.waveline.detector.deficit.PacketLoss;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortMonitor;
import io.waveline.detector.ports.PortSummary;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.detector.ports.RecordedLoads;
import io.waveline.detector.sampling.AckSensitivity;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.detector.sampling.SampledLoss;
import io.waveline.detector.sampling.SampledLossMonitor;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.detector.volume.CableMonitor;
import io.waveline.detector.volume.ControlLinks;
import io.waveline.detector.volume.MissingTraffic;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The evidence from the switches' own counts of packets: deficits, missing samples and port
 * counters.
 */
public final class SwitchEvidence {

  /** A queue can overflow while a window's mean load is this high, or has risen this much. */
  public static final double BUSY_UTILIZATION = 0.6;

  public static final double BUSY_RISE = 0.25;

  /** The flows of a flapping link resume within this time of a sample with its port down. */
  private static final long MAX_RESUMPTION_MS = 20_000;

  private static final Section DEFICITS = new Section("packet_deficits", 1);
  private static final Section PORTS = new Section("port_counters", 8);

  private static final Section LOADS = new Section("lossy_link_loads", 1);

  private static final Section MISSING = new Section("missing_traffic", 2);

  private static final Section HEADERS = new Section("sampled_losses", 1);
  private static final Section CABLES = new Section("sampled_cables", 1);

  private final DeficitMonitor deficits;
  private final SampledLossMonitor headers;
  private final SampledFaults sampledFaults;
  private final MissingTraffic missingTraffic;
  private final CableMonitor cables;
  public final PortMonitor ports;

  /** In order of precedence. */
  private final List<FaultSource> sources;

  /** By link with a present loss: the time since which its load is known to have been low. */
  private final Map<Integer, Long> lowLoadStartsMs = new TreeMap<>();

  /** By link, for the latest window. */
  private final Map<Integer, PacketLoss> losses = new HashMap<>();

  private Set<Integer> contradictedSwitches = Set.of();

  private record ObservedLoads(Observation observation) implements RecordedLoads {
    @Override
    public double getBaselineUtilization(int directedLink) {
      return observation.capacities().getUsualUtilization(directedLink);
    }

    @Override
    public double getWindowUtilization(int directedLink) {
      return observation.getUtilization(directedLink);
    }

    @Override
    public boolean isActive(int link) {
      return observation.hasUsualFlowsBothWays(link);
    }
  }

  public SwitchEvidence() {
    this(
        new DeficitMonitor(),
        new PortMonitor(),
        new MissingTraffic(),
        new SampledLossMonitor(),
        new CableMonitor());
  }

  private SwitchEvidence(
      DeficitMonitor deficits,
      PortMonitor ports,
      MissingTraffic missingTraffic,
      SampledLossMonitor headers,
      CableMonitor cables) {
    this.cables = cables;
    this.headers = headers;
    this.missingTraffic = missingTraffic;
    this.deficits = deficits;
    this.ports = ports;
    sampledFaults = new SampledFaults(headers);
    sources = List.of(missingTraffic, sampledFaults, cables);
  }

  public DeficitQuery getQuery() {
    return deficits.getQuery();
  }

  /**
   * Returns the links that lost packets or speed in the previous window, with or without slow
   * flows.
   */
  public List<CandidateFilter.Hit> listHits(Observation observation) {
    Topology topology = observation.getTopology();
    return IntStream.concat(
            IntStream.concat(
                lowLoadStartsMs.keySet().stream().mapToInt(Integer::intValue),
                sources.stream().flatMapToInt(FaultSource::listSuspectedLinks)),
            ports.listTrackedLinks().filter(link -> hasPortFault(link, observation)))
        .filter(link -> !observation.isExcluded(link))
        .mapToObj(
            link -> new CandidateFilter.Hit(link, 2 * Hypotheses.computeThreshold(topology), 0))
        .toList();
  }

  /** Returns the links whose rows {@link #listHits} can read, and those that it can return. */
  public IntStream listExaminedLinks() {
    return IntStream.concat(
        IntStream.concat(
            lowLoadStartsMs.keySet().stream().mapToInt(Integer::intValue),
            sources.stream().flatMapToInt(FaultSource::listSuspectedLinks)),
        ports.listTrackedLinks());
  }

  /**
   * Returns the further links that {@link #advanceWindow} reads, whatever the window's samples are.
   */
  public IntStream listReadLinks(WindowContext context, BitSet opaqueSwitches) {
    return IntStream.concat(
        ports.listCheckedLinks(context.topology()),
        headers.listRetainedLinks(context, opaqueSwitches));
  }

  /** See {@link MissingTraffic#startProbes}. */
  public void startProbes(Observation observation) {
    missingTraffic.startProbes(observation);
  }

  /** See {@link MissingTraffic#listDroppedLinks}. */
  public IntStream listDroppedLinks() {
    return missingTraffic.listDroppedLinks();
  }

  public void advanceWindow(
      DeficitSample sample,
      PortSummary summary,
      HeaderSummary headerSummary,
      BitSet distrustedSwitches,
      Set<Integer> contradictedSwitches,
      IntPredicate isCandidateLink,
      Observation observation) {
    Topology topology = observation.getTopology();
    long endMs = observation.context().getEndMs();
    ports.advanceWindow(
        summary,
        topology,
        isCandidateLink,
        new ObservedLoads(observation),
        observation::isExcluded,
        endMs);
    this.contradictedSwitches = contradictedSwitches;
    BitSet opaqueSwitches = (BitSet) distrustedSwitches.clone();
    contradictedSwitches.forEach(opaqueSwitches::set);
    losses.clear();
    for (PacketLoss loss :
        deficits.advanceWindow(
            sample, observation.context(), opaqueSwitches, observation.budget())) {
      if (loss.lossRate() >= PortTraffic.MIN_LOSS_RATE && loss.isOngoing()) {
        int link = loss.directedLink() >> 1;
        losses.putIfAbsent(link, loss);
        lowLoadStartsMs.putIfAbsent(link, observation.context().startMs());
        if (mayBeFull(loss.directedLink(), observation)) {
          lowLoadStartsMs.put(link, endMs);
        }
      }
    }
    lowLoadStartsMs.keySet().retainAll(losses.keySet());
    missingTraffic.advanceWindow(observation);
    missingTraffic.removeConclusions(this::isInactiveMember);
    cables.advanceWindow(
        headerSummary.getPortFlows(),
        isCandidateLink,
        link -> isUnusedLink(link, topology),
        observation);
    advanceHeaders(headerSummary, opaqueSwitches, isCandidateLink, observation);
  }

  /** Returns whether a port of {@code link} is known to be down or out of its bundle. */
  private boolean isUnusedLink(int link, Topology topology) {
    return isInactiveMember(link) || describePorts(link, topology).isDown();
  }

  /** Returns whether port counters or sampled packets show that {@code link} carries nothing. */
  public boolean isOutOfService(int link, Topology topology) {
    return (isUnusedLink(link, topology) && ports.isOutOfService(link)) || cables.isVacated(link);
  }

  /** Returns whether a port of {@code link} is down or out of its bundle, and carries nothing. */
  public boolean hasPortOutOfService(int link, Topology topology) {
    return !isContradicted(link, topology) && ports.isOutOfService(link);
  }

  /** Returns whether a port of {@code link} has come back into service after {@code timeMs}. */
  public boolean hasPortReturnedSince(int link, Topology topology, long timeMs) {
    return !isContradicted(link, topology) && ports.hasReturnedSince(link, timeMs);
  }

  /**
   * Returns whether {@code link} has over half of its usual flows just after a sample in which its
   * port was down.
   *
   * @param isInRecurringGap tests the time of the sample, because the last sample of a single power
   *     cycle is followed by the usual flows too
   */
  public boolean hasFlappingPort(
      int link, LongPredicate isInRecurringGap, Observation observation) {
    double balance = 0;
    for (int direction = 0; direction < 2; direction++) {
      balance +=
          2 * observation.counts().getExposure(link, direction, Severity.MILD)
              - observation.baselines().getMeanExposure(2 * link + direction, Severity.MILD);
    }
    long startMs = observation.context().startMs();
    return balance > 0
        && !describePorts(link, observation.getTopology()).equals(LinkPorts.UNKNOWN)
        && ports
            .listDownTimesMs(link)
            .filter(timeMs -> timeMs >= startMs - MAX_RESUMPTION_MS)
            .filter(timeMs -> timeMs <= startMs - Windows.LENGTH_MS)
            .anyMatch(isInRecurringGap);
  }

  /** Forgets what raised the closed alarm of {@code link}, so that it raises no other. */
  public void discardEvidence(int link) {
    ports.discardSamples(link);
    cables.discardDeficit(link);
  }

  private boolean isInactiveMember(int link) {
    return ports.hasStatus(2 * link, InterfaceCounters.INACTIVE_MEMBER)
        || ports.hasStatus(2 * link + 1, InterfaceCounters.INACTIVE_MEMBER);
  }

  private void advanceHeaders(
      HeaderSummary summary,
      BitSet opaqueSwitches,
      IntPredicate isCandidateLink,
      Observation observation) {
    Topology topology = observation.getTopology();
    headers.retainNamedFaults(isCandidateLink);

    List<SampledLoss> sampledLosses =
        headers.advanceWindow(
            summary, observation, opaqueSwitches, link -> showsHighLoad(link, observation));
    List<SampledLoss> faults =
        sampledLosses.stream()
            .filter(
                loss ->
                    SampledLossAttribution.isFault(
                        loss, describePorts(loss.directedLink() >> 1, topology), topology))
            .filter(loss -> !isPortFull(loss, observation))
            .filter(
                loss ->
                    !summary.hasFlowRecords()
                        || observation.context().startMs() - loss.lowLoadStartMs()
                            >= observation.getSliceLatencyMs(loss.directedLink() >> 1))
            .toList();
    faults.forEach(headers::markNamed);
    sampledFaults.setConclusions(
        SampledLossAttribution.concludeFaults(
            faults,
            sampledLosses,
            loss -> sparesOtherCables(loss, topology),
            port ->
                !contradictedSwitches.contains(topology.getSourceDevice(port))
                    && ports.hasStatus(port, InterfaceCounters.LOW_RECEIVE_POWER),
            topology));
  }

  private boolean sparesOtherCables(SampledLoss loss, Topology topology) {
    int[] controls = ControlLinks.of(topology).listDirectedControls(loss.directedLink());
    return topology.isRedundantLink(loss.directedLink() >> 1)
        && headers.sparesControls(
            loss, controls, cables.computeUsualShare(loss.directedLink(), controls));
  }

  private boolean isPortFull(SampledLoss loss, Observation observation) {
    PortLoad load = PortLoad.create(loss.directedLink() >> 1, loss.onsetMs(), this, observation);
    return load.listIntervals().stream()
        .anyMatch(traffic -> traffic.directedLink() == loss.directedLink() && load.isFull(traffic));
  }

  /** A link that is always busy is left to its discard counter, if it has one. */
  private boolean showsHighLoad(int directedLink, Observation observation) {
    Capacities capacities = observation.capacities();
    double maxUtilization =
        ports.isPolled(directedLink >> 1) ? BUSY_UTILIZATION + BUSY_RISE : BUSY_UTILIZATION;
    return Incasts.hasSurge(directedLink, observation)
        || Math.max(
                observation.getUtilization(directedLink),
                cables.getLoadBytes(directedLink) / capacities.getCapacityBytes(directedLink >> 1))
            >= Math.min(maxUtilization, capacities.getUsualUtilization(directedLink) + BUSY_RISE);
  }

  public AckSensitivity getAckSensitivity() {
    return headers.getSensitivity();
  }

  /** Returns whether the input that named the fault of {@code link} shows that it has ended. */
  public boolean showsRepair(int link) {
    return headers.isRepaired(link) || cables.isRepaired(link);
  }

  /** Returns whether any of the inputs shows an impairment of {@code link} in this window. */
  public boolean hasEvidence(int link, Observation observation) {
    return losses.containsKey(link)
        || sources.stream().anyMatch(source -> source.showsImpairment(link))
        || hasPortFault(link, observation);
  }

  private static boolean mayBeFull(int directedLink, Observation observation) {
    Capacities capacities = observation.capacities();
    return !capacities.isLoadTrusted(directedLink >> 1)
        || !observation.coverage().isCovered(directedLink >> 1)
        || observation.mayHideCongestion(directedLink >> 1)
        || Incasts.hasSurge(directedLink, observation)
        || observation.getUtilization(directedLink)
            >= Math.min(BUSY_UTILIZATION, capacities.getUsualUtilization(directedLink) + BUSY_RISE);
  }

  /** A switch whose interfaces contradict the inventory may report the counters of another link. */
  public LinkPorts describePorts(int link, Topology topology) {
    return describePortsSince(link, topology, Long.MIN_VALUE);
  }

  /** The same, without the errors and speeds that were measured during a maintenance. */
  public LinkPorts describePortsAfterMaintenance(int link, Observation observation) {
    return describePortsSince(
        link, observation.getTopology(), observation.getExcludedUntilMs(link));
  }

  private LinkPorts describePortsSince(int link, Topology topology, long sinceMs) {
    return isContradicted(link, topology)
        ? LinkPorts.UNKNOWN
        : ports.describeLink(link, topology, sinceMs);
  }

  private boolean isContradicted(int link, Topology topology) {
    return contradictedSwitches.contains(topology.getSourceDevice(2 * link))
        || contradictedSwitches.contains(topology.getTargetDevice(2 * link));
  }

  /** A host that is off may keep its port up at a lower speed. */
  private boolean hasPortFault(int link, Observation observation) {
    LinkPorts linkPorts = describePortsAfterMaintenance(link, observation);
    return linkPorts.lastingErrors().isPresent()
        || (linkPorts.reducedSpeed().isPresent() && observation.hasUsualFlowsBothWays(link));
  }

  /**
   * Returns the evidence for the new topology, with that from traced paths if {@code keepsPaths}.
   */
  public SwitchEvidence changeTopology(TopologyChange change, boolean keepsPaths) {
    deficits.changeTopology(change, keepsPaths);
    missingTraffic.changeTopology(change, keepsPaths);
    headers.changeTopology(change);
    cables.changeTopology(change);
    SwitchEvidence moved =
        new SwitchEvidence(deficits, ports.changeTopology(change), missingTraffic, headers, cables);
    moved.lowLoadStartsMs.putAll(TopologyChange.mapKeys(lowLoadStartsMs, change::mapLink));
    return moved;
  }

  public List<FaultSource> getSources() {
    return sources;
  }

  public Optional<PacketLoss> findLoss(int link) {
    return Optional.ofNullable(losses.get(link));
  }

  public long getLowLoadStartMs(PacketLoss loss) {
    return Objects.requireNonNull(lowLoadStartsMs.get(loss.directedLink() >> 1));
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(DEFICITS, deficits::writeTo);
    checkpoint.writeSection(PORTS, ports::writeTo);
    checkpoint.writeSection(MISSING, missingTraffic::writeTo);
    checkpoint.writeSection(HEADERS, headers::writeTo);
    checkpoint.writeSection(CABLES, cables::writeTo);
    checkpoint.writeSection(
        LOADS,
        writer ->
            writer.writeList(
                lowLoadStartsMs.entrySet(),
                (entry, _) -> writer.writeVarLong(entry.getKey()).writeLong(entry.getValue())));
  }

  public static SwitchEvidence readFrom(Checkpoint checkpoint) {
    SwitchEvidence evidence =
        new SwitchEvidence(
            checkpoint
                .readSection(DEFICITS, DeficitMonitor::readFrom)
                .orElseGet(DeficitMonitor::new),
            checkpoint.readAnyVersion(PORTS, PortMonitor::readFrom).orElseGet(PortMonitor::new),
            checkpoint
                .readAnyVersion(MISSING, MissingTraffic::readFrom)
                .orElseGet(MissingTraffic::new),
            checkpoint
                .readSection(HEADERS, SampledLossMonitor::readFrom)
                .orElseGet(SampledLossMonitor::new),
            checkpoint.readSection(CABLES, CableMonitor::readFrom).orElseGet(CableMonitor::new));
    checkpoint
        .readSection(LOADS, SwitchEvidence::readLoads)
        .orElse(List.of())
        .forEach(entry -> evidence.lowLoadStartsMs.put(entry.getKey(), entry.getValue()));
    return evidence;
  }

  private static List<Map.Entry<Integer, Long>> readLoads(BinaryReader reader) {
    return reader.readList(_ -> Map.entry(reader.readVarInt(), reader.readLong()));
  }
}
