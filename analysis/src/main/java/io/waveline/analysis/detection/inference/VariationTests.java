package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.baseline.LinkBaselines;
import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Locale;

/** Tests whether the slow flows are normal for a healthy link, or for this link. */
final class VariationTests {
  /** The nats by which the episode must differ from the baseline of the link. */
  private static final double CHANGE_MARGIN = 14;

  /**
   * Between these measured deviations of healthy hosts, the limits for host links rise from their
   * least to their highest values. The offsets absorb part of a drift, so a small deviation shows a
   * large one.
   */
  private static final double STEADY_DEVIATION = 0.02;

  private static final double DRIFTING_DEVIATION = 0.08;

  /** The share of a host's slow flows that must be halved. */
  private static final double MIN_HALVED_SHARE = 0.2;

  private static final double MAX_HALVED_SHARE = 0.5;

  /** The score above the threshold that a drifting host needs, unless its outliers are severe. */
  private static final double MAX_DRIFT_MARGIN = 12;

  private static final double MIN_DEEP_SHARE = 0.25;
  private static final double TWO_WAY_DISCOUNT = 0.72;

  /** The least ratio of outliers to their expected number, by link class and strongest band. */
  private static final double CORE_MILD_FACTOR = 1.35;

  private static final double CORE_DEEP_FACTOR = 1.75;
  private static final double HOST_MILD_FACTOR = 1.5;
  private static final double HOST_DEEP_FACTOR = 2.5;

  /** A change of the traffic would show on the parallel links too. */
  private static final double COMPARED_MILD_FACTOR = 1.1;

  private static final double MAX_DRIFT_FACTOR = 1.9;
  static final int MATURE_AGE = 24;
  private static final int MEDIUM_MATURE_AGE = 18;
  private static final double MAX_OFFSET_ERROR_RATE = 0.3;

  /** A core link needs no healthy baseline if it has few windows of one and this excess rate. */
  private static final double START_UP_EXCESS_RATE = 0.08;

  private static final int START_UP_WINDOWS = 4;
  private static final double PARALLEL_LINK_MARGIN = 5;

  private final Candidate candidate;
  private final Episode episode;
  private final Observation observation;
  private final Topology topology;
  private final int pattern;
  private final int strongestBand;

  VariationTests(Candidate candidate, Observation observation) {
    this.candidate = candidate;
    this.observation = observation;
    episode = candidate.episode;
    topology = observation.getTopology();
    pattern = candidate.getPattern();
    strongestBand = episode.findStrongestBand(pattern);
  }

  /**
   * Returns the two-sample Poisson evidence that the episode's outlier rates exceed the baseline's.
   */
  double computeChangeEvidence() {
    LinkBaselines baselines = observation.baselines();
    int age = baselines.getAge(candidate.link);
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double exposureBefore = 0;
      double countBefore = 0;
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        int directedLink = 2 * candidate.link + (channel < 2 ? channel : 3 - channel);
        double weight =
            Hypotheses.getChannelWeight(pattern, channel)
                * age
                / observation.model().getDispersion(candidate.link, band);
        exposureBefore += weight * baselines.getMeanExposure(directedLink, band);
        countBefore += weight * baselines.getMeanOutlierCount(directedLink, band);
      }
      double exposure = episode.sumCounts(Episode.EFFECTIVE_EXPOSURE, pattern, band);
      double count = episode.getRate(Episode.OUTLIERS, pattern, band) * exposure;
      if (count * exposureBefore > countBefore * exposure) {
        double pooledRate = (count + countBefore) / (exposure + exposureBefore);
        evidence +=
            count * FastLog.log(count / exposure / pooledRate)
                + (countBefore > 0
                    ? countBefore * FastLog.log(countBefore / exposureBefore / pooledRate)
                    : 0);
      }
    }
    return evidence;
  }

  /**
   * Returns whether the effect is one that healthy hosts show by themselves: few flows are halved,
   * or the host's offset is still being learned.
   */
  boolean isHostDrift() {
    if (!topology.isHostLink(candidate.link)) {
      return false;
    }

    double minShare =
        interpolateByDrift(MIN_HALVED_SHARE, MAX_HALVED_SHARE)
            * (isTwoWay() ? TWO_WAY_DISCOUNT : 1);
    return (getDepthShare(Episode.HALVED) < minShare
            && getDepthShare(Episode.DEEP) < MIN_DEEP_SHARE)
        || isOffsetError();
  }

  private double interpolateByDrift(double steadyValue, double driftingValue) {
    double drift =
        (observation.model().getHostDeviation() - STEADY_DEVIATION)
            / (DRIFTING_DEVIATION - STEADY_DEVIATION);
    return steadyValue + Math.clamp(drift, 0, 1) * (driftingValue - steadyValue);
  }

  private boolean lacksDriftMargin() {
    double margin = interpolateByDrift(0, MAX_DRIFT_MARGIN);
    return topology.isHostLink(candidate.link)
        && strongestBand <= Severity.MEDIUM
        && margin > 0
        && candidate.getScore() < AlarmGate.computeThreshold(topology) + margin;
  }

  /** The first steps of a host's offset can overshoot, and must not be frozen. */
  private boolean isOffsetError() {
    int age = observation.baselines().getAge(candidate.link);
    if (strongestBand == Severity.MILD) {
      return age < MATURE_AGE;
    }
    double excessRate =
        episode.getRate(Episode.EXCESS, pattern, Severity.MEDIUM)
            + episode.getRate(Episode.EXCESS, pattern, Severity.SEVERE);
    return strongestBand == Severity.MEDIUM
        && age < MEDIUM_MATURE_AGE
        && excessRate < MAX_OFFSET_ERROR_RATE;
  }

  /**
   * Counts from the most significant band on, since the bands before it have many healthy flows
   * that are far below the median.
   */
  private double getDepthShare(int kind) {
    return sumFromStrongestBand(kind) / Math.max(1e-6, sumFromStrongestBand(Episode.SLOW));
  }

  private double sumFromStrongestBand(int kind) {
    double sum = 0;
    for (int band = strongestBand; band < BAND_COUNT; band++) {
      sum += episode.sumCounts(kind, pattern, band);
    }
    return sum;
  }

  /** A host's sending and receiving vary independently, but a link slows both through the ACKs. */
  private boolean isTwoWay() {
    double upRate = episode.getRate(Episode.EXCESS, 0, strongestBand);
    double downRate = episode.getRate(Episode.EXCESS, 1, strongestBand);
    return Math.min(upRate, downRate) > Math.max(upRate, downRate) / 2;
  }

  /** Returns the outliers over their expected number, from the most significant band on. */
  private double getOutlierFactor() {
    return sumFromStrongestBand(Episode.OUTLIERS)
        / Math.max(1e-6, sumFromStrongestBand(Episode.EXPECTED));
  }

  /** Returns whether a core link without a baseline is too far from its peers to be healthy. */
  boolean isStartUpFault() {
    double excessRate = episode.getRate(Episode.EXCESS, pattern, Severity.MILD) / 2;
    for (int band = Severity.MEDIUM; band < BAND_COUNT; band++) {
      excessRate += episode.getRate(Episode.EXCESS, pattern, band);
    }
    return !topology.isHostLink(candidate.link)
        && observation.baselines().getAge(candidate.link) < START_UP_WINDOWS
        && (excessRate >= START_UP_EXCESS_RATE || hasHealthyParallelLinks());
  }

  /** These carry the same traffic, and so replace a baseline. Between regions, lengths differ. */
  private boolean hasHealthyParallelLinks() {
    return !Siblings.isInterRegion(topology, candidate.link)
        && episode.siblings.countVotes(Siblings.PARALLEL_GROUP).evidence() >= PARALLEL_LINK_MARGIN;
  }

  private double computeMinFactor() {
    boolean isMild = strongestBand == Severity.MILD;
    if (!topology.isHostLink(candidate.link)) {
      double mildFactor = hasHealthyParallelLinks() ? COMPARED_MILD_FACTOR : CORE_MILD_FACTOR;
      return isMild ? mildFactor : CORE_DEEP_FACTOR;
    }
    double driftFactor = interpolateByDrift(1, MAX_DRIFT_FACTOR);
    return (isMild ? HOST_MILD_FACTOR : HOST_DEEP_FACTOR)
        * Math.max(1, driftFactor * (isTwoWay() ? TWO_WAY_DISCOUNT : 1));
  }

  /**
   * Healthy links vary by small factors that many flows make significant. Hosts also drift and
   * pause by themselves.
   */
  Decision testVariation() {
    boolean isPauses =
        topology.isHostLink(candidate.link) && new Pauses(episode, pattern).canExplainEvidence();
    return new Decision(
        Cause.VARIATION,
        getOutlierFactor() >= computeMinFactor()
            && !isHostDrift()
            && !lacksDriftMargin()
            && !isPauses,
        List.of(),
        String.format(
            Locale.ROOT,
            "slow flows are %.1f times as frequent as expected, and %.0f%% have under half of their peers' throughput%s",
            getOutlierFactor(),
            100 * getDepthShare(Episode.HALVED),
            isPauses ? "; they come in a few bursts, as from pauses of the host" : ""));
  }

  Decision testChronic() {
    double evidence = computeChangeEvidence();
    return new Decision(
        Cause.CHRONIC,
        evidence >= CHANGE_MARGIN || isStartUpFault(),
        List.of(),
        String.format(
            Locale.ROOT, "the change from the link's own baseline gives %.1f nats", evidence));
  }
}
