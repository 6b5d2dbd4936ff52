package io.waveline.detector.localization;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The links in maintenance that the records do not tell from other links. While such a link may
 * carry traffic, it explains their slow flows, and they cannot be named. Once it is out of service,
 * it explains nothing.
 */
public final class MaintenanceTies {
  /** Retransmissions and sampled losses outlast their cause by up to this time. */
  private static final long MIN_SETTLING_MS = 30_000;

  /** A link with less of its usual traffic has lost it. */
  private static final double MAX_REMAINING_SHARE = 0.1;

  /** Replaces a time in {@link #settledMsByLink} that has passed. */
  private static final long SETTLED = 0;

  /** By link that is out of service: when the records of its last flows will have arrived. */
  private final Map<Integer, Long> settledMsByLink = new TreeMap<>();

  /** For the latest window: the links whose impairment may be that of a link in maintenance. */
  private final BitSet tiedLinks = new BitSet();

  /**
   * Takes in one window, and returns the links that are out of service from this window on.
   *
   * @param isUnusedLink tests whether the switches' own counts show that a link carries nothing
   */
  public BitSet advanceWindow(
      List<? extends CandidateView> candidates,
      ReportedHops reportedHops,
      IntPredicate isUnusedLink,
      Observation observation) {
    tiedLinks.clear();
    settledMsByLink.keySet().removeIf(link -> !observation.isExcluded(link));
    if (observation.context().getMaintainedLinks().isEmpty()) {
      return new BitSet();
    }
    long startMs = observation.context().startMs();
    candidates.stream()
        .flatMapToInt(candidate -> listRivals(candidate, observation.getTopology()))
        .filter(observation::isExcluded)
        .distinct()
        .forEach(
            link -> {
              CableCounts cables = reportedHops.countCables(link);
              if (isUnusedLink.test(link)
                  || !observation.isRouted(link)
                  || isIdle(link, cables, settledMsByLink.containsKey(link), observation)) {
                settledMsByLink.putIfAbsent(
                    link, startMs + Math.max(MIN_SETTLING_MS, observation.getSliceLatencyMs(link)));
              } else {
                settledMsByLink.remove(link);
              }
            });
    BitSet settledLinks = new BitSet();
    settledMsByLink.forEach(
        (link, settledMs) -> settledLinks.set(link, settledMs != SETTLED && settledMs <= startMs));
    settledLinks.stream().forEach(link -> settledMsByLink.put(link, SETTLED));
    return settledLinks;
  }

  /**
   * Returns whether a direction of {@code link} has lost its load, or the hosts of its lower switch
   * send hardly anything to that switch. The latter shows at once, without the slices of long
   * flows.
   */
  static boolean hasLostTraffic(int link, Observation observation) {
    Topology topology = observation.getTopology();
    double hostBalance =
        topology
            .listLinks(topology.getSourceDevice(2 * link))
            .filter(topology::isHostLink)
            .mapToDouble(
                hostLink ->
                    observation.counts().getExposure(hostLink, 0, Severity.STALLED)
                        - MAX_REMAINING_SHARE
                            * observation
                                .baselines()
                                .getMeanExposure(2 * hostLink, Severity.STALLED))
            .reduce(0, Double::sum);
    return hostBalance < 0
        || IntStream.of(2 * link, 2 * link + 1)
            .anyMatch(
                directedLink ->
                    observation.getUtilization(directedLink)
                        < MAX_REMAINING_SHARE
                            * observation.capacities().getUsualUtilization(directedLink));
  }

  /**
   * Returns whether the path on which {@code member} may cross {@code link} takes a link in
   * maintenance just before or after it. The flow is not excluded if it has other possible paths.
   */
  static boolean isInSeries(Member member, int link, Observation observation) {
    Topology topology = observation.getTopology();
    int directedLink = 2 * link + (member.channel & 1);
    int[] hops = member.flow.record.hops();
    for (int index = 0; index < hops.length; index++) {
      int other = ReportKeys.getDirectedLink(hops[index]);
      if (observation.isExcluded(other >> 1)
          && ((hops[index] ^ member.channel) & 2) == 0
          && member.flow.weights[index] >= member.getWeight() * LinkRows.FULL_WEIGHT
          && (topology.getTargetDevice(other) == topology.getSourceDevice(directedLink)
              || topology.getSourceDevice(other) == topology.getTargetDevice(directedLink))) {
        return true;
      }
    }
    return false;
  }

  private static IntStream listRivals(CandidateView candidate, Topology topology) {
    int link = candidate.getLink();
    return IntStream.concat(
        topology.isRedundantLink(link)
            ? IntStream.of(topology.listRedundantLinks(link))
            : IntStream.of(link),
        candidate.getLocation().findTiedLinks().stream().mapToInt(Integer::intValue));
  }

  /**
   * A cable that drops all packets has no records at its far end either. Unless the switch that
   * selects among the cables reports them, the siblings' flows must therefore not mainly stall.
   * Sampled packets show no stalls, so with them only the port's status or the siblings' gain of
   * flows shows a shutdown.
   */
  private static boolean isIdle(
      int link, CableCounts cables, boolean wasIdle, Observation observation) {
    if (!cables.containsLink(link) || isPacketSampled(link, observation.getTopology())) {
      return false;
    }
    int member = cables.findMember(link);
    return (cables.isIdle(member) || (wasIdle && cables.hasOnlySiblingRecords(member)))
        && (cables.hasSenderRecords(observation.getTopology())
            || (!mayBeUnexported(link, observation)
                && IntStream.of(cables.links)
                    .noneMatch(cable -> hasMainlyStalls(cable, observation))));
  }

  private static boolean isPacketSampled(int link, Topology topology) {
    return IntStream.of(2 * link, 2 * link + 1)
        .mapToObj(directedLink -> topology.getDevice(topology.getSourceDevice(directedLink)))
        .anyMatch(device -> device.samplingMode() == SamplingMode.PACKET);
  }

  private static boolean mayBeUnexported(int link, Observation observation) {
    return IntStream.of(2 * link, 2 * link + 1)
        .map(observation.getTopology()::getSourceDevice)
        .anyMatch(observation.context().getMaintainedLinks()::containsDevice);
  }

  private static boolean hasMainlyStalls(int link, Observation observation) {
    double balance = 0;
    for (int direction = 0; direction < 2; direction++) {
      for (int band = 0; band < Severity.BAND_COUNT; band++) {
        balance +=
            (band == Severity.STALLED ? 1 : -1)
                * observation.computeExcessEvidence(link, direction, band);
      }
    }
    return balance > 0;
  }

  /** Callers do not modify the result. */
  public BitSet getTiedLinks() {
    return tiedLinks;
  }

  /** Returns whether {@code link} is in maintenance, and carries nothing in the latest window. */
  public boolean isUnused(int link) {
    return settledMsByLink.containsKey(link);
  }

  /** Returns whether {@code link} is in maintenance, and no record can have crossed it. */
  public boolean isOutOfService(int link) {
    return settledMsByLink.getOrDefault(link, Long.MAX_VALUE) == SETTLED;
  }

  /** Returns {@code location} without the other links that are out of service. */
  public Location narrowLocation(Location location) {
    return new Location(
        location.links().stream()
            .filter(link -> link.equals(location.links().getFirst()) || !isOutOfService(link))
            .toList(),
        location.margin(),
        location.description());
  }

  /**
   * Marks the links of {@code location} as tied if one of them is in maintenance and may carry
   * traffic, and returns whether that is so.
   */
  public boolean markTiedLinks(Location location, Observation observation) {
    List<Integer> links = location.links();
    boolean isTied =
        links.stream().anyMatch(link -> observation.isExcluded(link) && !isOutOfService(link));
    if (isTied) {
      links.forEach(tiedLinks::set);
    }
    return isTied;
  }

  /**
   * Marks the candidates whose slow flows the causes in maintenance explain. What remains of their
   * evidence is the error of that fit, which must not accumulate.
   */
  void markExplainedLinks(List<WindowEvidence> evidences) {
    Set<SlowFlow> flows =
        evidences.stream()
            .filter(evidence -> evidence.isMaintained && evidence.isSelected())
            .flatMap(evidence -> evidence.getCrossingFlows().stream())
            .collect(Collectors.toSet());
    for (WindowEvidence evidence : flows.isEmpty() ? List.<WindowEvidence>of() : evidences) {
      if (evidence.isExplainedByOthers()
          && evidence.hasMostlyExplainedFlows()
          && !evidence.isMaintained
          && !evidence.candidate.hasAlarm()
          && 2 * evidence.members.stream().filter(member -> flows.contains(member.flow)).count()
              > evidence.members.size()) {
        tiedLinks.set(evidence.link);
        Arrays.setAll(evidence.logRatios, index -> Math.min(0, evidence.logRatios[index]));
      }
    }
  }

  public boolean isTied(int link) {
    return tiedLinks.get(link);
  }

  public void changeTopology(TopologyChange change) {
    TopologyChange.replaceKeys(settledMsByLink, change::mapLink);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        settledMsByLink.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeLong(entry.getValue()));
  }

  public static MaintenanceTies readFrom(BinaryReader reader) {
    MaintenanceTies ties = new MaintenanceTies();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      ties.settledMsByLink.put(reader.readVarInt(), reader.readLong());
    }
    return ties;
  }
}
