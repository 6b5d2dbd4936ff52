package io.waveline.detector.candidate;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.localization.CableComparison;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;

/** How far an episode's outlier counts are from the link's own baseline and from healthy links. */
public final class BaselineChange {
  /** The windows after which a link's baseline and a host's offsets have converged. */
  static final int MATURE_AGE = 24;

  /** Healthy links have up to these multiples of the expected mild and deeper outliers. */
  private static final double MILD_TOLERANCE = 1.25;

  private static final double DEEP_TOLERANCE = 1.5;

  /** Healthy hosts drift, but less than this share of their extra outliers is halved. */
  private static final double MAX_DRIFT_HALVED_SHARE = 0.25;

  /** A core link needs no healthy baseline if it has few windows of one and this excess rate. */
  private static final double START_UP_EXCESS_RATE = 0.08;

  private static final int START_UP_WINDOWS = 4;

  /** A link with this multiple of its usual flows has outgrown its baseline. */
  private static final double GROWTH_FACTOR = 3;

  private final int link;
  private final Episode episode;
  private final Observation observation;
  private final Topology topology;
  private final CableComparison cables;
  private final int pattern;
  private final int strongestBand;

  public BaselineChange(Candidate candidate, Observation observation) {
    this.observation = observation;
    link = candidate.getLink();
    episode = candidate.getEpisode();
    topology = observation.getTopology();
    cables = candidate.getLocation().cables;
    pattern = candidate.getPattern();
    strongestBand = episode.findStrongestBand(pattern);
  }

  /** Returns the two-sample Poisson evidence that the outlier rates exceed the baseline's. */
  public double computeChangeEvidence() {
    LinkBaselines baselines = observation.baselines();
    int age = baselines.getAge(link);
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double exposureBefore = 0;
      double countBefore = 0;
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        int directedLink = 2 * link + (channel < 2 ? channel : 3 - channel);
        double weight =
            Hypotheses.getChannelWeight(pattern, channel)
                * age
                / observation.model().getDispersion(link, band);
        exposureBefore += weight * baselines.getMeanExposure(directedLink, band);
        countBefore += weight * baselines.getMeanOutlierCount(directedLink, band);
      }
      double exposure = episode.sumCounts(Episode.EFFECTIVE_EXPOSURE, pattern, band);
      double count = episode.getRate(Episode.OUTLIERS, pattern, band) * exposure;
      // Traffic that the link has gained since has no baseline, and is presumed to be ordinary.
      double gainedExposure =
          Math.max(0, exposure * age / (GROWTH_FACTOR * episode.windowCount + 1) - exposureBefore);
      exposureBefore += gainedExposure;
      countBefore += gainedExposure * observation.model().getBandRate(link, band);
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
   * Returns the evidence for more outliers than any healthy link has. Healthy parallel links carry
   * the same traffic, so beside them no tolerance is needed.
   */
  public double computeExcessEvidence() {
    double tolerance =
        strongestBand > Severity.MILD
            ? DEEP_TOLERANCE
            : hasHealthyParallelLinks() ? 1 : MILD_TOLERANCE;
    // Behind an opaque hash, many flows contribute to each counted one.
    return Math.max(1, episode.getRate(Episode.EFFECTIVE_EXPOSURE, pattern, strongestBand))
        * FastLog.computeExcessEvidence(
            sumFromStrongestBand(Episode.OUTLIERS),
            tolerance * sumFromStrongestBand(Episode.EXPECTED));
  }

  /**
   * Returns whether the outliers are those of a healthy host whose offset must follow it. A host
   * drifts on all its cables alike.
   */
  boolean isHostDrift() {
    return topology.isHostLink(link)
        && !cables.isSlowerThanSiblings()
        && (sumFromStrongestBand(Episode.HALVED)
                < MAX_DRIFT_HALVED_SHARE * sumFromStrongestBand(Episode.SLOW)
            || (strongestBand == Severity.MILD
                && observation.baselines().getAge(link) < MATURE_AGE));
  }

  /** Returns whether a core link without a baseline is too far from its peers to be healthy. */
  public boolean isStartUpFault() {
    double excessRate = episode.getRate(Episode.EXCESS, pattern, Severity.MILD) / 2;
    for (int band = Severity.MEDIUM; band < BAND_COUNT; band++) {
      excessRate += episode.getRate(Episode.EXCESS, pattern, band);
    }
    return !topology.isHostLink(link)
        && observation.baselines().getAge(link) < START_UP_WINDOWS
        && (excessRate >= START_UP_EXCESS_RATE || hasHealthyParallelLinks());
  }

  /** Between regions, parallel links differ in length. */
  public boolean hasHealthyParallelLinks() {
    return !Siblings.isInterRegion(topology, link)
        && CountCause.SHARED_TRAFFIC.isRuledOut(
            episode.siblings.countVotes(Siblings.PARALLEL_GROUP).evidence());
  }

  /** The bands before the most significant one have many healthy flows far below the median. */
  private double sumFromStrongestBand(int kind) {
    double sum = 0;
    for (int band = strongestBand; band < BAND_COUNT; band++) {
      sum += episode.sumCounts(kind, pattern, band);
    }
    return sum;
  }
}
