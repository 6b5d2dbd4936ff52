package io.waveline.detector.inference;

import io.waveline.common.Windows;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.LocatedConclusion;
import io.waveline.detector.lifecycle.Advisories;
import io.waveline.detector.lifecycle.Advisories.SwitchAdvisory;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A switch whose advisory recent windows have supported. Localization fits its links one at a time,
 * which leaves some of its slow flows to other links on their paths. Those need evidence of their
 * own: slow flows that avoid the switch, or a higher rate than the switch has.
 */
final class FailingSwitch {
  /** The probability of the switch on a flow's paths from which it explains the flow. */
  private static final double MIN_CROSSING_PROBABILITY = 0.5;

  /** A link is not explained if a larger share of its outliers probably avoids the switch. */
  private static final double MAX_AVOIDING_SHARE = 0.1;

  /** The links of one failing switch differ by up to this factor in their outlier rates. */
  private static final double MAX_RATE_RATIO = 1.5;

  private static final double MIN_RATE_EVIDENCE = 3;

  /** In nats, for the excess of outliers among the flows that cannot cross the switch. */
  private static final double MIN_AVOIDING_EVIDENCE = 5;

  private final int device;
  private final SwitchAdvisory advisory;
  private final Observation observation;
  private final Topology topology;

  private FailingSwitch(SwitchAdvisory advisory, Observation observation) {
    this.advisory = advisory;
    device = advisory.device();
    this.observation = observation;
    topology = observation.getTopology();
  }

  static List<FailingSwitch> listSwitches(Advisories advisories, Observation observation) {
    return advisories.listFailingSwitches(observation.getTopology()).stream()
        .map(advisory -> new FailingSwitch(advisory, observation))
        .toList();
  }

  private boolean hasPort(int link) {
    return advisory.links().get(link);
  }

  /** Returns whether this switch is {@code otherDevice}, and its advisory is confirmed. */
  boolean isConfirmed(int otherDevice) {
    return otherDevice == device && advisory.isConfirmed();
  }

  /**
   * Returns whether {@code conclusion} began with the switch's failure, and is no delay, whose size
   * would have to match too.
   */
  boolean hasOnset(Conclusion conclusion) {
    // The advisory has the earliest onset of any port.
    return conclusion.symptom() != Symptom.LATENCY
        && Math.abs(conclusion.onsetMs() - advisory.onsetMs())
            <= Windows.LENGTH_MS + SwitchLocator.getToleranceMs(conclusion.getSource());
  }

  /** Returns whether {@code located} is about affected ports that failed with the switch. */
  boolean includesConclusion(LocatedConclusion located) {
    return located.conclusion().kind() != Conclusion.Kind.SWITCH
        && located.location().links().stream().allMatch(this::hasPort)
        && hasOnset(located.conclusion());
  }

  /** Returns whether {@code located} rests only on slow flows that this switch accounts for. */
  boolean explainsConclusion(LocatedConclusion located, WindowEvidence evidence) {
    Conclusion conclusion = located.conclusion();
    if (conclusion.kind() == Conclusion.Kind.SWITCH && conclusion.device() == device) {
      return false;
    }
    // Until the switch is confirmed, a port keeps its advisory, and its alarm only waits.
    if (includesConclusion(located)
        && (advisory.isConfirmed() || conclusion.getSource() == Source.PORT_COUNTERS)) {
      return true;
    }
    if (!advisory.isEstablished()
        || conclusion.measurement().isPresent()
        || !carriesSlowFlows(evidence)
        || isHealthyPort(evidence.link)) {
      return false;
    }
    // Of two switches with the same slow flows, one must keep its advisory. One link's outliers
    // that avoid this switch are no evidence for a second switch.
    boolean canBeExplained =
        conclusion.kind() == Conclusion.Kind.SWITCH
            ? computeRate(advisory.links().stream())
                > computeRate(located.location().links().stream().mapToInt(Integer::intValue))
            : computeAvoidingEvidence(evidence) < MIN_AVOIDING_EVIDENCE;
    // A switch that drops by destination gives the links to those destinations a higher rate.
    return canBeExplained
        && (!hasHigherRate(evidence.link)
            || (conclusion.kind() != Conclusion.Kind.SWITCH
                && advisory.isConfirmed()
                && hasOnset(conclusion)));
  }

  /** All flows of such a port cross the switch, but not its failing part. */
  private boolean isHealthyPort(int link) {
    return !hasPort(link)
        && (topology.getSourceDevice(2 * link) == device
            || topology.getTargetDevice(2 * link) == device);
  }

  private boolean carriesSlowFlows(WindowEvidence evidence) {
    double crossingCount = 0;
    double avoidingCount = 0;
    for (Member member : evidence.members) {
      if (isDeepDataOutlier(member)) {
        double count = member.getWeight() * evidence.getScale(member);
        if (computeCrossingProbability(member.flow.record) >= MIN_CROSSING_PROBABILITY) {
          crossingCount += count;
        } else {
          avoidingCount += count;
        }
      }
    }
    double expectedCount =
        countFlows(IntStream.of(evidence.link))
            * IntStream.range(Severity.MEDIUM, Severity.BAND_COUNT)
                .mapToDouble(band -> observation.model().getBandRate(evidence.link, band))
                .reduce(0, Double::sum);
    return avoidingCount < crossingCount
        && avoidingCount <= expectedCount + MAX_AVOIDING_SHARE * (crossingCount + avoidingCount);
  }

  /**
   * Returns the evidence in nats that the link's flows that avoid the switch have more outliers
   * than the null model and other causes explain. They can be a small share of the link's outliers.
   */
  private double computeAvoidingEvidence(WindowEvidence evidence) {
    double[] outlierCounts = new double[Severity.BAND_COUNT];
    // The counts are not split by path, so only the crossing outliers can be subtracted.
    double maxFlowCount = countFlows(IntStream.of(evidence.link));
    for (Member member : evidence.members) {
      if (isDeepDataOutlier(member)) {
        double count = member.getWeight() * evidence.getScale(member);
        if (computeCrossingProbability(member.flow.record) > 0) {
          maxFlowCount -= count;
        } else if (!member.isRepeat) {
          outlierCounts[member.flow.record.getBand()] += count * member.unexplainedShare;
        }
      }
    }
    double sum = 0;
    for (int band = Severity.MEDIUM; band < Severity.BAND_COUNT; band++) {
      double expectedCount =
          Math.max(1, maxFlowCount) * observation.model().getBandRate(evidence.link, band);
      sum +=
          evidence.getEfficiency(band)
              * FastLog.computeExcessEvidence(outlierCounts[band], expectedCount);
    }
    return sum;
  }

  private static boolean isDeepDataOutlier(Member member) {
    return member.channel < 2 && member.flow.record.getBand() > Severity.MILD;
  }

  /** The replies of a host with several links have no hop on those links. */
  private double computeCrossingProbability(OutlierFlow record) {
    double[] probabilities = new double[2];
    for (int index = 0; index < record.hops().length; index++) {
      int hop = record.hops()[index];
      if (topology.getTargetDevice(2 * (hop >> 2) + (hop & 1)) == device) {
        probabilities[(hop >> 1) & 1] += (double) record.weights()[index] / LinkRows.FULL_WEIGHT;
      }
    }
    return (topology.isAttached(record.sourceHost(), device)
            || topology.isAttached(record.destinationHost(), device))
        ? 1
        : 1 - (1 - probabilities[0]) * (1 - probabilities[1]);
  }

  private boolean hasHigherRate(int link) {
    return FastLog.computeExcessEvidence(
            countOutliers(IntStream.of(link)),
            MAX_RATE_RATIO
                * computeRate(advisory.links().stream().filter(other -> other != link))
                * countFlows(IntStream.of(link)))
        >= MIN_RATE_EVIDENCE;
  }

  /** Returns the outlier rate on {@code ports}. */
  private double computeRate(IntStream ports) {
    int[] links = ports.toArray();
    return countOutliers(IntStream.of(links)) / Math.max(1, countFlows(IntStream.of(links)));
  }

  /** Returns the medium and deeper outliers whose data crosses {@code links}. */
  private double countOutliers(IntStream links) {
    LinkCounts counts = observation.counts();
    return links
        .mapToDouble(
            link ->
                IntStream.range(Severity.MEDIUM, Severity.BAND_COUNT)
                    .mapToDouble(
                        band ->
                            counts.getOutlierCount(link, 0, band)
                                + counts.getOutlierCount(link, 1, band))
                    .reduce(0, Double::sum))
        .reduce(0, Double::sum);
  }

  private double countFlows(IntStream links) {
    LinkCounts counts = observation.counts();
    return links
        .mapToDouble(
            link ->
                counts.getExposure(link, 0, Severity.STALLED)
                    + counts.getExposure(link, 1, Severity.STALLED))
        .reduce(0, Double::sum);
  }
}
