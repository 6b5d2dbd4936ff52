package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Compares a fault on one candidate with every other cause that could produce its evidence. */
final class AlarmGate {
  private AlarmGate() {}

  /**
   * Returns the score that an alarm requires. The mean time to a false alarm of a cumulative sum
   * grows as e to this power; the constant allows for 120,960 windows a week, the hypotheses and
   * 0.1 alarms.
   */
  static double computeThreshold(Topology topology) {
    return 16 + FastLog.log(Math.max(1000, topology.getLinkCount()));
  }

  static List<Decision> testCauses(
      WindowEvidence evidence,
      Misrouting misrouting,
      Observation observation,
      Set<Integer> slowPorts) {
    Candidate candidate = evidence.candidate;
    Topology topology = observation.getTopology();
    Episode episode = candidate.episode;
    int pattern = candidate.getPattern();
    TrafficTests traffic = new TrafficTests(episode, pattern, episode.findStrongestBand(pattern));
    LocationTests location = new LocationTests(candidate, observation);
    VariationTests variation = new VariationTests(candidate, observation);
    LoadTests load = new LoadTests(candidate, observation);
    List<Decision> decisions = new ArrayList<>();
    decisions.addAll(location.testSiblings());
    if (topology.isHostLink(candidate.link)) {
      decisions.add(traffic.testService(slowPorts, location::computeRackExcess));
    } else {
      decisions.add(misrouting.testCandidate(evidence));
    }
    decisions.addAll(
        List.of(
            location.testOtherLinks(),
            load.testLoadRise(),
            traffic.testPeers(),
            variation.testChronic(),
            variation.testVariation(),
            load.testCoverage(),
            load.testBurst(),
            load.testUnseenLoad()));
    return decisions;
  }
}
