package io.waveline.detector.localization;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts behind an opaque hash assume that it spreads flows evenly, which a polarized hash does
 * not. Outliers have their reported hops, and a known share of healthy flows are mild outliers, so
 * the outliers among any group of flows bound the size of the group without that assumption.
 */
final class OpaqueExposures {
  static final double CONFIDENCE_DEVIATIONS = 2;
  private static final double MIN_EXPOSURE_SHARE = 0.3;

  /** The ACKs of some flows can take a link this many times as often as the data of all flows. */
  private static final double MAX_ACK_SHARE_RATIO = 2;

  private OpaqueExposures() {}

  /**
   * Returns the evidence in nats for the candidate that holds even if every flow that may cross the
   * alternative does so. Links with the same possible flows have none against each other. {@code
   * alternativeRates} are from {@link #estimateMaxRates}.
   */
  static double computeExclusiveGain(
      WindowEvidence evidence,
      int alternativeLink,
      double[] alternativeRates,
      Observation observation) {
    if (!evidence.hasKnownDataPaths() && hasLostFlows(evidence.link, observation)) {
      return 0;
    }
    List<Member> crossing = new ArrayList<>();
    List<Member> avoiding = new ArrayList<>();
    for (Member member : evidence.members) {
      if (mayCross(member, alternativeLink)) {
        crossing.add(member);
      } else if (!MaintenanceTies.isInSeries(member, evidence.link, observation)) {
        avoiding.add(member);
      }
    }
    return computeAvoidingGain(evidence, avoiding, observation)
        + computeCrossingGain(evidence, crossing, alternativeLink, alternativeRates, observation);
  }

  /** A direction that routes have left remains a possible hop of only the longest flows. */
  private static boolean hasLostFlows(int link, Observation observation) {
    return IntStream.range(0, 2)
        .anyMatch(
            direction ->
                observation.counts().getMultiplicity(link, direction) > 1
                    && observation.counts().getExposure(link, direction, Severity.STALLED)
                        < MIN_EXPOSURE_SHARE
                            * observation
                                .baselines()
                                .getMeanExposure(2 * link + direction, Severity.STALLED));
  }

  /**
   * The slow flows of a channel that may cross both links count by how far its rate exceeds what
   * the alternative can cause among them.
   */
  private static double computeCrossingGain(
      WindowEvidence evidence,
      List<Member> crossing,
      int alternativeLink,
      double[] alternativeRates,
      Observation observation) {
    double[] dispersions = new double[BAND_COUNT];
    double[] bandRates = new double[BAND_COUNT];
    Arrays.setAll(dispersions, band -> observation.model().getDispersion(evidence.link, band));
    Arrays.setAll(bandRates, band -> observation.model().getBandRate(evidence.link, band));
    double[] counts = new double[CHANNEL_COUNT];
    double[] nullRateSums = new double[CHANNEL_COUNT];
    double[] alternativeRateSums = new double[CHANNEL_COUNT];
    for (Member member : crossing) {
      if (member.responsibility > 0) {
        int band = member.getCell() % BAND_COUNT;
        double weight = member.responsibility * evidence.getScale(member) / dispersions[band];
        counts[member.channel] += weight;
        nullRateSums[member.channel] += weight * bandRates[band];
        alternativeRateSums[member.channel] +=
            weight * computeMaxRate(member, alternativeLink, alternativeRates);
      }
    }
    double[] ownRates = new double[CHANNEL_COUNT];
    for (Member member : evidence.members) {
      ownRates[member.channel] +=
          member.responsibility
              * evidence.getScale(member)
              / Math.max(1, evidence.getTestedCount(member.getCell()));
    }
    double gain = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      double ownRateSum = counts[channel] * Math.min(1, ownRates[channel]);
      if (ownRateSum > alternativeRateSums[channel]) {
        gain +=
            counts[channel]
                * FastLog.log(
                    (ownRateSum + nullRateSums[channel])
                        / (alternativeRateSums[channel] + nullRateSums[channel]));
      }
    }
    return gain;
  }

  /**
   * Returns, by direction, the highest share of its flows that the link of {@code fit} can affect.
   * Only the flows that are known to cross it bound that share, since a hash may keep all others
   * off it. The ACK channels that follow have a bound for each counted flow, since a bundle's hash
   * spreads ACKs as it spreads data. Maintenance excludes the data flows, which leaves the rate
   * among all flows whose ACKs may cross the link.
   */
  static double[] estimateMaxRates(RateFit fit) {
    WindowEvidence alternative = fit.evidence;
    double[] rates = new double[CHANNEL_COUNT];
    for (int direction = 0; direction < 2; direction++) {
      rates[direction] = alternative.hasKnownPaths(direction) ? 0 : 1;
      if (alternative.isMaintained) {
        rates[2 + direction] = alternative.computeMaxRate(fit.rates, 2 + direction);
      } else if (alternative.isRedundant()) {
        rates[2 + direction] =
            MAX_ACK_SHARE_RATIO * alternative.computeMaxRate(fit.rates, direction);
      } else {
        // The data flows of a next hop are miscounted if its switch's ifindexes are wrong.
        rates[2 + direction] = Double.POSITIVE_INFINITY;
      }
    }
    for (int index = 0; index < alternative.members.size(); index++) {
      Member member = alternative.members.get(index);
      if (member.getWeight() == 1 && member.channel < 2) {
        rates[member.channel] +=
            WindowEvidence.CAUSE_RATE_FACTOR
                * fit.getResponsibility(index)
                * alternative.getScale(member)
                / Math.max(
                    1,
                    alternative.getCertainShare(member.channel)
                        * alternative.getTestedCount(member.getCell()));
      }
    }
    if (alternative.maintainedBound != null) {
      for (int direction = 0; direction < 2; direction++) {
        rates[direction] =
            Math.min(rates[direction], alternative.maintainedBound.computeRivalRate(direction));
      }
    }
    return rates;
  }

  private static double computeAvoidingGain(
      WindowEvidence evidence, List<Member> avoiding, Observation observation) {
    int link = evidence.link;
    double[] counts = new double[CHANNEL_COUNT * BAND_COUNT];
    double[] unexplainedCounts = new double[counts.length];
    double[] squaredCounts = new double[counts.length];
    for (Member member : avoiding) {
      if (member.getWeight() > 0) {
        double count = member.getWeight() * evidence.getScale(member);
        counts[member.getCell()] += count;
        squaredCounts[member.getCell()] += count * member.getWeight();
        unexplainedCounts[member.getCell()] += count * member.unexplainedShare;
      }
    }
    double gain = 0;
    for (int cell = 0; cell < counts.length; cell++) {
      int channel = cell / BAND_COUNT;
      int band = cell % BAND_COUNT;
      double exposure =
          Math.min(
              evidence.getTestedCount(cell),
              estimateMaxExposure(evidence, counts, channel, observation) + counts[cell]);
      double expected = exposure * observation.model().getRate(link, channel, band);
      if (unexplainedCounts[cell] > expected && expected > 0) {
        double multiplicity = counts[cell] / squaredCounts[cell];
        // Each fitted cell pays one nat.
        gain +=
            Math.max(
                    0,
                    multiplicity
                            * evidence.getEfficiency(band)
                            * FastLog.computeExcessEvidence(unexplainedCounts[cell], expected)
                        - 1)
                / evidence.fractions[band];
      }
    }
    return gain;
  }

  private static boolean mayCross(Member member, int link) {
    int[] hops = member.flow.record.hops();
    for (int index = 0; index < hops.length; index++) {
      if (hops[index] >> 2 == link && member.flow.weights[index] > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the highest probability that {@code link}, with {@code rates} by direction, affects the
   * member. The first hash of the opposite path is independent of the member's own path, and so
   * sends half of such flows over one link at most.
   */
  private static double computeMaxRate(Member member, int link, double[] rates) {
    int[] hops = member.flow.record.hops();
    double rate = 0;
    for (int index = 0; index < hops.length; index++) {
      int weight = member.flow.weights[index];
      if (hops[index] >> 2 == link && weight > 0) {
        boolean isIndependent =
            weight < LinkRows.FULL_WEIGHT && ((hops[index] ^ member.channel) & 2) != 0;
        double hopRate = rates[hops[index] & 1] / (isIndependent ? 2 : 1);
        if (isIndependent && member.channel < 2 && member.getWeight() == 1) {
          hopRate = Math.min(hopRate, rates[hops[index] & 3] * weight / LinkRows.FULL_WEIGHT);
        }
        rate = Math.max(rate, hopRate);
      }
    }
    return rate;
  }

  /** Returns the most scored flows that have the outliers of {@code counts} in {@code channel}. */
  static double estimateMaxExposure(
      WindowEvidence evidence, double[] counts, int channel, Observation observation) {
    int offset = channel * BAND_COUNT;
    double scale = 1 / Math.max(1e-6, evidence.fractions[Severity.MILD]);
    double mildCount = counts[offset + Severity.MILD] + scale;
    return (mildCount + CONFIDENCE_DEVIATIONS * Math.sqrt(scale * mildCount))
            / observation.model().getBandRate(evidence.link, Severity.MILD)
        + counts[offset + Severity.MEDIUM]
        + counts[offset + Severity.SEVERE];
  }
}
