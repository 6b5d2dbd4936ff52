package io.waveline.detector.candidate;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.localization.MemberBudget;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Selects the share of the flow hashes whose outliers are fetched for each candidate and band. */
final class HashLimits {
  /** The outliers fetched for each channel and band of a candidate, and about the most in total. */
  private static final double MAX_CELL_FLOW_COUNT = 128;

  private static final double MAX_FLOW_COUNT = 200_000;

  /**
   * A thinned candidate gets fewer: in a surge, only as many as at the usual traffic. Mild ones are
   * most of the flows, but say little about a link whose excess is in the deeper bands.
   */
  private static final double THINNED_CELL_FLOW_COUNT = 8;

  private static final double MIN_DEEP_EVIDENCE = 4;

  private HashLimits() {}

  /** Returns the limits by candidate and band. */
  static int[] computeHashLimits(
      List<Candidate> candidates, BitSet thinnedLinks, Observation observation) {
    int[] links = candidates.stream().mapToInt(Candidate::getLink).toArray();
    double[] maxCounts = new double[links.length * BAND_COUNT];
    for (int index = 0; index < maxCounts.length; index++) {
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        maxCounts[index] =
            Math.max(
                maxCounts[index],
                observation
                    .counts()
                    .getOutlierCount(links[index / BAND_COUNT], channel, index % BAND_COUNT));
      }
    }
    double cellLimit = MAX_CELL_FLOW_COUNT;
    while (cellLimit > 16 && estimateFlowCount(maxCounts, cellLimit) > MAX_FLOW_COUNT) {
      cellLimit /= 2;
    }
    NullModel model = observation.model();
    double surgeFactor = model.isTrafficShifted() ? Math.max(1, model.getArrivalFactor()) : 1;
    int mildStride = observation.counts().getMildStride();
    int[] hashLimits = new int[maxCounts.length];
    for (int index = 0; index < maxCounts.length; index++) {
      int link = links[index / BAND_COUNT];
      double limit = cellLimit;
      if (thinnedLinks.get(link)) {
        limit =
            index % BAND_COUNT == Severity.MILD
                    && hasDeepExcess(candidates.get(index / BAND_COUNT), observation)
                ? THINNED_CELL_FLOW_COUNT
                : Math.clamp(maxCounts[index] / surgeFactor, THINNED_CELL_FLOW_COUNT, cellLimit);
      }
      hashLimits[index] =
          Math.min(
              OutlierFlow.HASH_RANGE / (index % BAND_COUNT == Severity.MILD ? mildStride : 1),
              (int) (OutlierFlow.HASH_RANGE * (limit / Math.max(limit, maxCounts[index]))));
    }
    limitMembers(hashLimits, links, observation);
    return hashLimits;
  }

  /**
   * The counts are sums of probabilities, so behind an opaque hash a link with 128 outliers can
   * have 12,000 members. The largest bands are cut to an equal share of all members here. The byte
   * limit of the summary would instead take most from the links that have the fewest outliers.
   */
  private static void limitMembers(int[] hashLimits, int[] links, Observation observation) {
    long[] memberCounts = new long[hashLimits.length];
    for (int index = 0; index < hashLimits.length; index++) {
      int link = links[index / BAND_COUNT];
      double flowCount = 0;
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        flowCount +=
            observation.counts().getOutlierCount(link, channel, index % BAND_COUNT)
                * observation.counts().getMultiplicity(link, channel);
      }
      memberCounts[index] = (long) (flowCount * hashLimits[index] / OutlierFlow.HASH_RANGE);
    }
    long maxCount = WorkBudget.computeFairShare(memberCounts, MemberBudget.MAX_MEMBER_COUNT);
    for (int index = 0; index < hashLimits.length; index++) {
      if (memberCounts[index] > maxCount) {
        hashLimits[index] = (int) (hashLimits[index] * maxCount / memberCounts[index]);
      }
    }
  }

  private static double estimateFlowCount(double[] maxCounts, double cellLimit) {
    return 3
        * Arrays.stream(maxCounts).map(count -> Math.min(count, cellLimit)).reduce(0, Double::sum);
  }

  /**
   * It ignores this window's mild outliers: thinning only those that are few would bias the score.
   */
  private static boolean hasDeepExcess(Candidate candidate, Observation observation) {
    if (candidate.getEpisode().windowCount > 0) {
      return candidate.getEpisode().findStrongestBand(candidate.getPattern()) > Severity.MILD;
    }
    double evidence = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      for (int band = Severity.MEDIUM; band < BAND_COUNT; band++) {
        evidence += observation.computeExcessEvidence(candidate.getLink(), channel, band);
      }
    }
    return evidence >= MIN_DEEP_EVIDENCE;
  }
}
