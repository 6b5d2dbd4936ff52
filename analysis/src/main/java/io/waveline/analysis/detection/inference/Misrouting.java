package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.inference.WindowEvidence.Member;
import io.waveline.analysis.detection.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tests whether a core link's slow flows really took a congested link. A wrong seed or a missed
 * route update on a switch that reports no interfaces moves some flows, unnoticed, to another link
 * of the same stage of their path. The link that they are traced over then has a diluted copy of
 * the congestion.
 */
final class Misrouting {
  /** The candidate's share of slow flows, relative to the congested link's. */
  private static final double MAX_DILUTION = 0.4;

  /** The share of the candidate's slow flows that must pass the congested link's stage. */
  private static final double MIN_STAGE_SHARE = 0.75;

  private final Observation observation;
  private final Topology topology;

  /** The congested core link of each stage that slows most of its flows. */
  private final Map<Stage, Queue> queues = new HashMap<>();

  private final Map<Integer, Stage> stagesByDirectedLink = new HashMap<>();

  /** The links between which ECMP chooses: those from one group of switches to another. */
  private record Stage(Group source, Group target) {}

  /** A rack switch, or the switches of a higher tier in one pod or region. */
  private record Group(int tier, int index) {}

  private record Queue(int link, double slowShare) {}

  Misrouting(Collection<Candidate> candidates, Observation observation) {
    this.observation = observation;
    topology = observation.getTopology();
    for (Candidate candidate : candidates) {
      for (int direction = 0; direction < 2; direction++) {
        if (candidate.congestionHolds[direction] > 0 && !topology.isHostLink(candidate.link)) {
          queues.merge(
              getStage(2 * candidate.link + direction),
              new Queue(candidate.link, candidate.signature.getSlowShare(direction)),
              (first, second) -> first.slowShare >= second.slowShare ? first : second);
        }
      }
    }
  }

  Decision testCandidate(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;
    double slowShare =
        Math.max(candidate.signature.getSlowShare(0), candidate.signature.getSlowShare(1));
    Map<Integer, Double> weightsByLink = new TreeMap<>();
    double totalWeight = 0;
    if (!queues.isEmpty() && new LoadTests(candidate, observation).couldBeCongestion()) {
      for (Member member : evidence.members) {
        double weight = member.responsibility * member.responsibility * evidence.getScale(member);
        totalWeight += weight;
        IntStream.of(member.flow.record.hops())
            .mapToObj(hop -> queues.get(getStage(2 * (hop >> 2) + (hop & 1))))
            .filter(
                queue ->
                    queue != null
                        && queue.link != candidate.link
                        && slowShare <= MAX_DILUTION * queue.slowShare)
            .distinct()
            .forEach(queue -> weightsByLink.merge(queue.link, weight, Double::sum));
      }
    }
    for (Map.Entry<Integer, Double> entry : weightsByLink.entrySet()) {
      if (entry.getValue() >= MIN_STAGE_SHARE * totalWeight) {
        return new Decision(
            Cause.MISROUTING,
            false,
            List.of(entry.getKey()),
            String.format(
                Locale.ROOT,
                "%.0f%% of the flows are slow, and a wrong route could have sent them over the congested link %s",
                100 * slowShare,
                topology.getLinkId(entry.getKey())));
      }
    }
    return new Decision(
        Cause.MISROUTING, true, List.of(), "no congested link could have carried the slow flows");
  }

  private Stage getStage(int directedLink) {
    return stagesByDirectedLink.computeIfAbsent(
        directedLink,
        _ ->
            new Stage(
                getGroup(topology.getSourceDevice(directedLink)),
                getGroup(topology.getTargetDevice(directedLink))));
  }

  private Group getGroup(int device) {
    int tier = topology.getTier(device);
    if (tier != 2) {
      return new Group(tier, tier < 2 ? device : topology.getRegionIndex(device));
    }
    return new Group(
        tier,
        IntStream.range(0, topology.getPortCount(device))
            .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)))
            .filter(neighbor -> topology.getTier(neighbor) == 1)
            .map(FabricLayout.of(topology)::getPod)
            .findFirst()
            .orElse(device));
  }
}
