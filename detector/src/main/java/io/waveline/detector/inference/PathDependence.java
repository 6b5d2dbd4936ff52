package io.waveline.detector.inference;

import io.waveline.detector.candidate.BlockedPaths;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds a switch that drops packets by their destination. A cable cannot see which links a packet
 * crosses before and after it, so the flows that it blocks spread over those as all flows do.
 */
final class PathDependence {
  /** The share of the blocked flows that the selected links must carry. */
  private static final double MIN_BLOCKED_SHARE = 0.9;

  /** The share of all flows that those links may carry. */
  private static final double MAX_FLOW_SHARE = 0.6;

  /** In nats, after the cost of selecting the links. */
  private static final double MIN_EVIDENCE = 6;

  private final int link;
  private final BlockedPaths paths;
  private final Observation observation;
  private final Topology topology;

  record Port(int device, int link) {}

  /** The links to one neighbor of a switch, of which {@code link} is the first. */
  private record Branch(int link, double blockedCount, double flowCount) {
    Branch addBranch(Branch other) {
      return new Branch(link, blockedCount + other.blockedCount, flowCount + other.flowCount);
    }
  }

  PathDependence(Candidate candidate, Observation observation) {
    this.observation = observation;
    link = candidate.getLink();
    paths = candidate.getEpisode().getBlockedPaths();
    topology = observation.getTopology();
  }

  /** Returns the switch that drops the blocked flows, if they depend on their path. */
  Optional<Port> findDroppingPort() {
    List<Branch> uplinks = selectBranches(1);
    Optional<Integer> nearLink =
        uplinks.size() == 1
            ? Optional.of(findHighestCommonLink(uplinks.getFirst().link))
            // With one uplink, the lower switch is as likely to drop them.
            : Optional.of(link)
                .filter(_ -> listBranches(link, 0, /* isUpward= */ true, _ -> 0).size() > 1)
                .filter(_ -> !selectBranches(0).isEmpty());
    return nearLink.map(
        near ->
            findSourceSwitch(near)
                .orElseGet(() -> new Port(Siblings.getEndDevice(topology, near, 1), near)));
  }

  /**
   * Returns a switch above the racks by which nearly all blocked packets leave another pod. The
   * packets from elsewhere then pass {@code nearLink}.
   */
  private Optional<Port> findSourceSwitch(int nearLink) {
    Map<Integer, Branch> uplinksByDevice = new TreeMap<>();
    paths
        .listLinks()
        .forEach(
            other ->
                uplinksByDevice.merge(
                    Siblings.getEndDevice(topology, other, 0),
                    new Branch(other, paths.getCount(other), 0),
                    Branch::addBranch));
    Set<Integer> nearDevices =
        IntStream.concat(IntStream.of(link, nearLink), listUplinks(link))
            .flatMap(
                near ->
                    IntStream.range(0, 2).map(end -> Siblings.getEndDevice(topology, near, end)))
            .boxed()
            .collect(Collectors.toSet());
    return uplinksByDevice.entrySet().stream()
        .filter(
            entry -> topology.getTier(entry.getKey()) > 1 && !nearDevices.contains(entry.getKey()))
        .filter(entry -> entry.getValue().blockedCount >= MIN_BLOCKED_SHARE * paths.getFlowCount())
        .min(Comparator.comparingInt(entry -> topology.getTier(entry.getKey())))
        .map(entry -> new Port(entry.getKey(), entry.getValue().link));
  }

  private IntStream listUplinks(int fromLink) {
    return listBranches(fromLink, 1, /* isUpward= */ true, _ -> 0).stream().mapToInt(Branch::link);
  }

  /**
   * Returns the links beyond the switch at {@code end} that carry the blocked flows, if those carry
   * too few of all flows. Otherwise returns none.
   */
  private List<Branch> selectBranches(int end) {
    List<Branch> branches =
        listBranches(link, end, /* isUpward= */ end == 1, this::countFlows).stream()
            .sorted(Comparator.comparingDouble(branch -> -branch.blockedCount / branch.flowCount))
            .toList();
    double totalCount = branches.stream().mapToDouble(Branch::flowCount).reduce(0, Double::sum);
    double blockedCount = 0;
    double flowShare = 0;
    double selectionCost = 0;
    for (int index = 0; index < branches.size() && paths.getFlowCount() > 0; index++) {
      blockedCount += branches.get(index).blockedCount;
      flowShare += branches.get(index).flowCount / totalCount;
      selectionCost += FastLog.log((branches.size() - index) / (index + 1.0));
      if (blockedCount >= MIN_BLOCKED_SHARE * paths.getFlowCount()) {
        return flowShare <= MAX_FLOW_SHARE
                && computeEvidence(blockedCount, flowShare) - selectionCost >= MIN_EVIDENCE
            ? branches.subList(0, index + 1)
            : List.of();
      }
    }
    return List.of();
  }

  /** Returns the binomial log-likelihood ratio of the observed share against {@code flowShare}. */
  private double computeEvidence(double blockedCount, double flowShare) {
    double otherCount = paths.getFlowCount() - blockedCount;
    return blockedCount * FastLog.log(blockedCount / paths.getFlowCount() / flowShare)
        + (otherCount == 0
            ? 0
            : otherCount * FastLog.log(otherCount / paths.getFlowCount() / (1 - flowShare)));
  }

  /** Follows the blocked flows upward from {@code uplink} while they share a switch. */
  private int findHighestCommonLink(int uplink) {
    // The counts of these links are not fetched.
    return listBranches(uplink, 1, /* isUpward= */ true, _ -> 0).stream()
        .filter(branch -> branch.blockedCount >= MIN_BLOCKED_SHARE * paths.getFlowCount())
        .map(branch -> findHighestCommonLink(branch.link))
        .findFirst()
        .orElse(uplink);
  }

  /** Returns the neighbors of the device at {@code end} in a higher or in a lower tier. */
  private Collection<Branch> listBranches(
      int fromLink, int end, boolean isUpward, IntToDoubleFunction countFlows) {
    int device = Siblings.getEndDevice(topology, fromLink, end);
    Map<Integer, Branch> branchesByNeighbor = new TreeMap<>();
    for (int egress : topology.listEgressLinks(device).toArray()) {
      int neighbor = topology.getTargetDevice(egress);
      int other = egress >> 1;
      int tierStep = Integer.signum(topology.getTier(neighbor) - topology.getTier(device));
      if (tierStep == (isUpward ? 1 : -1) && observation.isRouted(other)) {
        branchesByNeighbor.merge(
            neighbor,
            new Branch(other, paths.getCount(other), countFlows.applyAsDouble(other)),
            Branch::addBranch);
      }
    }
    return branchesByNeighbor.values();
  }

  /** One flow is added, so that no share is 0. */
  private double countFlows(int other) {
    return 1
        + observation.counts().getExposure(other, 1, Severity.STALLED)
        + observation.counts().getExposure(other, 3, Severity.STALLED);
  }
}
