package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.inference.RivalLinks.Comparison;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** Tests whether a whole switch, a pair of regions or another link explains the slow flows. */
final class LocationTests {
  /**
   * The most that one sibling's evidence counts, in nats. Weak evidence is thus pooled over the
   * siblings, and strong evidence is a majority vote.
   */
  private static final double MAX_SIBLING_EVIDENCE = 6;

  /** A sibling is reported as slow from this evidence on. */
  private static final double SLOW_SIBLING_EVIDENCE = 2;

  private final Candidate candidate;
  private final Episode episode;
  private final Siblings siblings;
  private final Topology topology;

  /** The compared siblings, those that are slow, and the evidence that they are healthy. */
  private record Vote(int siblingCount, int slowCount, double evidence) {}

  LocationTests(Candidate candidate, Siblings siblings, Observation observation) {
    this.candidate = candidate;
    this.siblings = siblings;
    episode = candidate.episode;
    topology = observation.getTopology();
  }

  List<Decision> testSiblings() {
    return Siblings.listGroups(topology, candidate.link)
        .mapToObj(group -> group == Siblings.REGION_GROUP ? testRegions() : testSwitch(group))
        .toList();
  }

  /** These few links fail independently, unless a surge has changed the traffic that they share. */
  private Decision testRegions() {
    Vote vote = countVotes(Siblings.REGION_GROUP, _ -> true);
    return new Decision(
        Cause.REGIONS,
        vote.evidence >= 0 || !episode.hasShiftedTraffic,
        List.of(),
        describeVote(vote, "other links between these regions"));
  }

  /**
   * A failing switch slows most of its links. A cause in the traffic slows most of the links that
   * share that traffic with the candidate, so those are also counted by themselves.
   */
  private Decision testSwitch(int end) {
    int device = Siblings.getEndDevice(topology, candidate.link, end);
    int neighbor = Siblings.getEndDevice(topology, candidate.link, 1 - end);
    Vote all = countVotes(end, _ -> true);
    Vote peers =
        countVotes(
            end,
            directedLink -> {
              int other = topology.getTargetDevice(directedLink ^ end);
              return (topology.isHost(neighbor)
                      || topology.getTier(neighbor) >= topology.getTier(device))
                  && topology.getTier(other) == topology.getTier(neighbor)
                  && topology.getRegionIndex(other) == topology.getRegionIndex(neighbor);
            });
    boolean arePeersDecisive = all.evidence >= 0 && peers.evidence < 0;
    String name = topology.getDeviceName(device);
    return new Decision(
        Cause.SWITCH,
        all.evidence >= 0 && peers.evidence >= 0,
        List.of(device, 1 + all.slowCount),
        arePeersDecisive
            ? describeVote(peers, "other links of " + name + " to the same tier")
            : describeVote(all, "other links of " + name));
  }

  private Vote countVotes(int group, IntPredicate isIncluded) {
    int[] directedLinks = siblings.listSiblings(candidate.link, group);
    int siblingCount = 0;
    int slowCount = 0;
    double sum = 0;
    for (int index = 0; index < directedLinks.length; index++) {
      if (siblings.isCompared(candidate.link, directedLinks[index] >> 1)
          && isIncluded.test(directedLinks[index])) {
        double evidence = episode.siblings.getEvidence(group, index);
        siblingCount++;
        slowCount += evidence <= -SLOW_SIBLING_EVIDENCE ? 1 : 0;
        sum += Math.clamp(evidence, -MAX_SIBLING_EVIDENCE, MAX_SIBLING_EVIDENCE);
      }
    }
    return new Vote(siblingCount, slowCount, sum);
  }

  private static String describeVote(Vote vote, String subject) {
    return String.format(
        Locale.ROOT,
        "%d of the %d %s are slow too; %.1f nats say that most are healthy",
        vote.slowCount,
        vote.siblingCount,
        subject,
        vote.evidence);
  }

  /** Returns the excess that a host link would have at the rate of its rack's other hosts. */
  double computeRackExcess(int band) {
    int pattern = candidate.getPattern();
    double rate =
        episode.sumCounts(Episode.SIBLING_EXCESS, pattern, band)
            / Math.max(1e-6, episode.sumCounts(Episode.SIBLING_EXPOSURE, pattern, band));
    return Math.max(0, rate) * episode.sumCounts(Episode.EXPOSURE, pattern, band);
  }

  Decision testOtherLinks() {
    double gain = episode.rivalLinks.getGain();
    List<Comparison> rivals = episode.rivalLinks.rankRivals();
    List<Integer> tied = candidate.findTiedLinks();
    String detail =
        rivals.isEmpty()
            ? "no other link carries most of the slow flows"
            : String.format(
                Locale.ROOT,
                "a fault on %s could explain %.1f of the link's %.1f nats",
                topology.getLinkId(rivals.getFirst().link()),
                Math.min(gain, rivals.getFirst().sharedGain()),
                gain);
    return new Decision(Cause.OTHER_LINK, tied.isEmpty(), tied, detail);
  }
}
