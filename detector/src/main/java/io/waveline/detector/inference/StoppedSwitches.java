package io.waveline.detector.inference;

import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds a switch that has stopped forwarding from the counts of its links. Where replies take
 * unknown paths, one of those links can explain the blocked flows of all others, which then vote as
 * healthy siblings.
 */
final class StoppedSwitches {
  /** Flows that only send their replies through a stopped switch stall less often than this. */
  private static final double MIN_STALLED_SHARE = 0.8;

  private static final double STANDARD_ERROR_COUNT = 2;
  private static final int MIN_FLOW_COUNT = 10;

  /** Every flow of a switch with two links crosses both. */
  private static final int MIN_LINK_COUNT = 3;

  /** A stopped switch passes at most this multiple of the uplink's share of its local flows. */
  private static final double MAX_PASSED_SHARE_RATIO = 2;

  /** The difference of two counts is inexact, so this share of the local flows may always pass. */
  private static final double MIN_PASSED_SHARE = 0.07;

  /**
   * The flows whose data crosses one or several links.
   *
   * @param certainCount those that no opaque hash may have sent over another link
   */
  private record LinkFlows(double flowCount, double stalledCount, double certainCount) {
    LinkFlows addFlows(LinkFlows other) {
      return new LinkFlows(
          flowCount + other.flowCount,
          stalledCount + other.stalledCount,
          certainCount + other.certainCount);
    }

    double countPassedFlows() {
      return flowCount - stalledCount;
    }

    boolean isBlocked() {
      return flowCount >= MIN_FLOW_COUNT
          && Math.min(stalledCount, certainCount) >= MIN_STALLED_SHARE * flowCount;
    }

    boolean passesFlows() {
      double expectedCount = (1 - MIN_STALLED_SHARE) * flowCount;
      return countPassedFlows()
          > 1 + expectedCount + STANDARD_ERROR_COUNT * Math.sqrt(expectedCount);
    }
  }

  private StoppedSwitches() {}

  /** Returns the conclusion that replaces any other, if a switch of the link has stopped. */
  static Optional<Conclusion> reviseConclusion(Assessment assessment, Observation observation) {
    Topology topology = observation.getTopology();
    int link = assessment.candidate().getLink();
    Optional<LinkFault> fault =
        assessment.attribution().map(Attribution::fault).filter(LinkFault::blocksFlows);
    if (fault.isEmpty() || assessment.createConclusion().kind() == Conclusion.Kind.SWITCH) {
      return Optional.empty();
    }
    return IntStream.range(0, 2)
        .map(end -> Siblings.getEndDevice(topology, link, end))
        .filter(device -> !topology.isHost(device) && isStopped(device, assessment, observation))
        .mapToObj(
            device ->
                new Conclusion(
                    Conclusion.Kind.SWITCH,
                    Symptom.BLACKHOLE,
                    assessment.findOnsetMs(fault.get()),
                    device,
                    "could be a whole switch: flows stall on every link of "
                        + topology.getDeviceName(device)))
        .findFirst();
  }

  /** {@code device} is a switch at an end of the link of {@code assessment}. */
  static boolean isStopped(int device, Assessment assessment, Observation observation) {
    Topology topology = observation.getTopology();
    boolean isPacketSampled =
        assessment
            .attribution()
            .filter(result -> result.fault().flows().isPacketSampled())
            .isPresent();
    Map<Integer, List<LinkFlows>> linksByTier = new TreeMap<>();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int egressLink = topology.getEgressLink(device, port);
      LinkFlows flows = countFlows(egressLink >> 1, isPacketSampled, observation.counts());
      if (flows.passesFlows()) {
        return false;
      }
      if (flows.flowCount > 0) {
        linksByTier
            .computeIfAbsent(
                topology.getTier(topology.getTargetDevice(egressLink)), _ -> new ArrayList<>())
            .add(flows);
      }
    }
    return linksByTier.values().stream().mapToInt(List::size).sum() >= MIN_LINK_COUNT
        && linksByTier.values().stream().allMatch(StoppedSwitches::areOtherLinksBlocked);
  }

  /**
   * Returns this window's evidence in nats that the switch below a sole uplink forwards, or 0 for
   * another link. Its local flows, which enter and leave by a downlink, are the difference between
   * the counts of the two tiers. A stopped switch may not meter them, and those from before and
   * after its stop pass, so only a higher share of passing flows than the uplink's is evidence.
   */
  static double computeForwardingEvidence(int link, Observation observation) {
    if (!isSoleUplink(link, observation)) {
      return 0;
    }
    IntToDoubleFunction countPassedFlows =
        directedLink -> countDirectedFlows(directedLink, observation.counts()).countPassedFlows();
    IntToDoubleFunction getUsualCount =
        directedLink -> observation.baselines().getMeanExposure(directedLink, Severity.SEVERE);
    double stoppedShare =
        Math.clamp(
            MAX_PASSED_SHARE_RATIO
                * (countPassedFlows.applyAsDouble(2 * link) + 1)
                / (getUsualCount.applyAsDouble(2 * link) + 1),
            MIN_PASSED_SHARE,
            1);
    Topology topology = observation.getTopology();
    return -countLocalFlows(link, topology, countPassedFlows) * FastLog.log(stoppedShare)
        - countLocalFlows(link, topology, getUsualCount) * (1 - stoppedShare);
  }

  private static double countLocalFlows(
      int uplink, Topology topology, IntToDoubleFunction countFlows) {
    double enteringCount =
        listEgressLinks(uplink, /* isDownward= */ true, topology)
            .mapToDouble(egressLink -> countFlows.applyAsDouble(egressLink ^ 1))
            .reduce(0, Double::sum);
    return Math.max(0, enteringCount - countFlows.applyAsDouble(2 * uplink));
  }

  private static boolean isSoleUplink(int link, Observation observation) {
    return !observation.getTopology().isHostLink(link)
        && listEgressLinks(link, /* isDownward= */ false, observation.getTopology())
            .filter(egressLink -> egressLink >> 1 != link)
            .allMatch(other -> countDirectedFlows(other, observation.counts()).flowCount == 0);
  }

  /**
   * Returns the links by which the lower switch of {@code link} sends to a lower tier, or the
   * others.
   */
  private static IntStream listEgressLinks(int link, boolean isDownward, Topology topology) {
    int device = Siblings.getEndDevice(topology, link, 0);
    return UntracedPaths.listEgressLinks(device, topology)
        .filter(
            egressLink ->
                isDownward
                    == (topology.getTier(topology.getTargetDevice(egressLink))
                        < topology.getTier(device)));
  }

  /** The link with most stalled flows may alone block those of the switch's other tier. */
  private static boolean areOtherLinksBlocked(List<LinkFlows> tier) {
    return tier.stream()
        .sorted(Comparator.comparingDouble(LinkFlows::stalledCount).reversed())
        .skip(1)
        .reduce(LinkFlows::addFlows)
        .filter(LinkFlows::isBlocked)
        .isPresent();
  }

  /**
   * Under packet sampling, most flows that pass have one sample and so no score. Without their
   * records, the few unanswered flows of any link would be all of its flows.
   */
  private static LinkFlows countFlows(int link, boolean isPacketSampled, LinkCounts counts) {
    LinkFlows flows =
        countDirectedFlows(2 * link, counts).addFlows(countDirectedFlows(2 * link + 1, counts));
    if (!isPacketSampled) {
      return flows;
    }
    double recordCount =
        counts.getExposure(link, 0, Severity.STALLED)
            + counts.getExposure(link, 1, Severity.STALLED);
    return new LinkFlows(
        Math.max(flows.flowCount, recordCount), flows.stalledCount, flows.certainCount);
  }

  private static LinkFlows countDirectedFlows(int directedLink, LinkCounts counts) {
    int link = directedLink >> 1;
    int direction = directedLink & 1;
    double unansweredCount = counts.getOutlierCount(link, direction, Severity.STALLED);
    // Other records without a score show nothing about the link.
    double flowCount = unansweredCount + counts.getExposure(link, direction, Severity.SEVERE);
    return new LinkFlows(
        flowCount,
        unansweredCount
            + counts.getOutlierCount(link, direction, Severity.SEVERE)
            + counts.getOutlierCount(link, direction, Severity.MEDIUM),
        flowCount / counts.getMultiplicity(link, direction));
  }
}
