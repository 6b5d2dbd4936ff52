package io.waveline.detector.candidate;

import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.candidate.SiblingEvidence.Vote;
import io.waveline.fabric.Topology;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Splits the votes of a switch's links by the tier that they lead to. */
public final class SlowTiers {
  private SlowTiers() {}

  /**
   * Returns the candidate's directions whose source switch has slow links to that tier only. The
   * switch forwards its other flows well, so the cause is among those links: a wrong seed or route
   * spreads the slow flows of one over all of them. Other links than uplinks count only while they
   * cast doubt on the whole switch.
   */
  public static IntStream findSpreadDirections(Candidate candidate, Topology topology) {
    return IntStream.range(0, 2)
        .filter(
            end -> {
              Vote peers = countVotes(candidate, end, true, topology);
              boolean isUplink =
                  topology.getTier(Siblings.getEndDevice(topology, candidate.getLink(), end))
                      < topology.getTier(
                          Siblings.getEndDevice(topology, candidate.getLink(), 1 - end));
              return (isUplink
                      || !CountCause.SWITCH.isRuledOut(
                          candidate.getEpisode().siblings.countVotes(end).evidence()))
                  && peers.isMostlySlow()
                  && !peers.hasHealthyMinority()
                  && CountCause.SWITCH.isRuledOut(
                      countVotes(candidate, end, false, topology).evidence());
            })
        .map(end -> 2 * candidate.getLink() + end);
  }

  /**
   * Returns the links of the switch at {@code end} that certainly lack the candidate's impairment.
   */
  public static IntStream listHealthyLinks(Candidate candidate, int end, Topology topology) {
    int[] siblings = Siblings.listSiblings(topology, candidate.getLink(), end);
    return IntStream.range(0, siblings.length)
        .filter(index -> candidate.getEpisode().siblings.isHealthy(end, index))
        .map(index -> siblings[index] >> 1);
  }

  /**
   * Returns the links of the switch at {@code end} that a failure of it spares: the healthy ones,
   * and in a tier that has some, all that are not slow.
   */
  public static IntStream listSparedLinks(Candidate candidate, int end, Topology topology) {
    int device = Siblings.getEndDevice(topology, candidate.getLink(), end);
    int[] siblings = Siblings.listSiblings(topology, candidate.getLink(), end);
    // By the end of a link that is at the switch: whether such a link is healthy.
    boolean[] hasHealthyLink = new boolean[2];
    IntUnaryOperator findEnd = link -> Siblings.getEndDevice(topology, link, 0) == device ? 0 : 1;
    listHealthyLinks(candidate, end, topology)
        .forEach(link -> hasHealthyLink[findEnd.applyAsInt(link)] = true);
    return IntStream.range(0, siblings.length)
        .filter(index -> !candidate.getEpisode().siblings.isSlow(end, index))
        .map(index -> siblings[index] >> 1)
        .filter(link -> link != candidate.getLink() && hasHealthyLink[findEnd.applyAsInt(link)]);
  }

  /**
   * Counts the links of the switch at {@code end} that lead to the candidate's tier, or the others.
   */
  public static Vote countVotes(
      Candidate candidate, int end, boolean isSameTier, Topology topology) {
    int device = Siblings.getEndDevice(topology, candidate.getLink(), end);
    int[] siblings = Siblings.listSiblings(topology, candidate.getLink(), end);
    int tier = topology.getTier(Siblings.getEndDevice(topology, candidate.getLink(), 1 - end));
    return candidate
        .getEpisode()
        .siblings
        .countVotes(
            end,
            index -> {
              int source = topology.getSourceDevice(siblings[index]);
              int neighbor = source == device ? topology.getTargetDevice(siblings[index]) : source;
              return isSameTier == (topology.getTier(neighbor) == tier);
            });
  }
}
