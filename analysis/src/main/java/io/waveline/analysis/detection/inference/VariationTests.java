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

  /** The share of a host's slow flows that must be halved grows with the drift of healthy hosts. */
  private static final double MIN_HALVED_SHARE = 0.2;

  private static final double HALVED_SHARE_PER_DEVIATION = 2;
  private static final double MAX_HALVED_SHARE = 0.5;
  private static final double MIN_DEEP_SHARE = 0.25;
  private static final double TWO_WAY_DISCOUNT = 0.72;

  /** The least ratio of outliers to their expected number, by link class and strongest band. */
  private static final double CORE_MILD_FACTOR = 1.35;

  private static final double CORE_DEEP_FACTOR = 2.2;
  private static final double HOST_MILD_FACTOR = 1.5;
  private static final double HOST_DEEP_FACTOR = 2.5;
  static final int MATURE_AGE = 24;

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
   * or the rise is mild and the host's offset is still being learned.
   */
  boolean isHostDrift() {
    if (!topology.isHostLink(candidate.link)) {
      return false;
    }
    float[] counts = episode.depthCounts;
    double deviation = observation.model().getHostDeviation();
    double minShare =
        Math.min(MAX_HALVED_SHARE, MIN_HALVED_SHARE + HALVED_SHARE_PER_DEVIATION * deviation)
            * (isTwoWay() ? TWO_WAY_DISCOUNT : 1);
    return (counts[1] < minShare * counts[0] && counts[2] < MIN_DEEP_SHARE * counts[0])
        || (strongestBand == Severity.MILD
            && observation.baselines().getAge(candidate.link) < MATURE_AGE);
  }

  /** A host's sending and receiving vary independently, but a link slows both through the ACKs. */
  private boolean isTwoWay() {
    double upRate = episode.getRate(Episode.EXCESS, 0, strongestBand);
    double downRate = episode.getRate(Episode.EXCESS, 1, strongestBand);
    return Math.min(upRate, downRate) > Math.max(upRate, downRate) / 2;
  }

  /** Returns the outliers over their expected number, from the most significant band on. */
  private double getOutlierFactor() {
    double count = 0;
    double expected = 0;
    for (int band = strongestBand; band < BAND_COUNT; band++) {
      count += episode.sumCounts(Episode.OUTLIERS, pattern, band);
      expected += episode.sumCounts(Episode.EXPECTED, pattern, band);
    }
    return count / Math.max(1e-6, expected);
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

  /**
   * Healthy links vary by small factors that many flows make significant. Hosts also drift and
   * pause by themselves.
   */
  Decision testVariation() {
    boolean isHostLink = topology.isHostLink(candidate.link);
    double minFactor =
        strongestBand == Severity.MILD
            ? (isHostLink ? HOST_MILD_FACTOR : CORE_MILD_FACTOR)
            : (isHostLink ? HOST_DEEP_FACTOR : CORE_DEEP_FACTOR);
    boolean isPauses = isHostLink && new Pauses(episode, pattern).canExplainEvidence();
    return new Decision(
        Cause.VARIATION,
        getOutlierFactor() >= minFactor && !isHostDrift() && !isPauses,
        List.of(),
        String.format(
            Locale.ROOT,
            "slow flows are %.1f times as frequent as expected, and %.0f%% have under half of their peers' throughput%s",
            getOutlierFactor(),
            100 * episode.depthCounts[1] / Math.max(1e-6, episode.depthCounts[0]),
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
