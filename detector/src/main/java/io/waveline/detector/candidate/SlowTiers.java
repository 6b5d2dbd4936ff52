package io.waveline.detector.candidate;

import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.candidate.SiblingEvidence.Vote;
import io.waveline.fabric.Topology;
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
