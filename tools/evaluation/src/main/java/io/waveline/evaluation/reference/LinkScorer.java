package io.waveline.evaluation.reference;

import static io.waveline.evaluation.reference.HealthyModel.LEVEL_COUNT;
import static io.waveline.evaluation.reference.LinkCounts.VIEW_COUNT;

import io.waveline.common.Windows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * The oracles' test of one link, at every severity, view and horizon.
 *
 * <p>Null model: a link's outliers at each level are binomial, at the larger of the fabric's and
 * the link's own healthy rate. A log-likelihood ratio above {@code t} has probability at most
 * {@code exp(-t)} (the Chernoff bound), so the threshold is the logarithm of all tests that a
 * full-size fabric makes in ten weeks.
 */
final class LinkScorer {
  private static final int[] HORIZON_WINDOWS = {1, 2, 4, 8, 14, 22};
  static final int MAX_HORIZON_WINDOWS = HORIZON_WINDOWS[HORIZON_WINDOWS.length - 1];
  private static final double FULL_SIZE_LINK_COUNT = 310_000;
  private static final double WINDOWS_PER_FALSE_ALARM = 10 * 7 * 86_400_000.0 / Windows.LENGTH_MS;

  /** The logarithm of the number of tests in one window. */
  static final double LINK_COST =
      Math.log(FULL_SIZE_LINK_COUNT * VIEW_COUNT * (LEVEL_COUNT - 1) * HORIZON_WINDOWS.length);

  static final double THRESHOLD = LINK_COST + Math.log(WINDOWS_PER_FALSE_ALARM);

  /** Healthy rates are measured at another time, and drift with the traffic mix. */
  private static final double RATE_TOLERANCE = 1.2;

  final int linkCount;

  private final List<LinkCounts> healthyStates;
  private final double[] healthyFabricRates;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();

  /**
   * @param counts of the records that no other link explains
   * @param allCounts of all records, or {@code counts} itself
   * @param rateFactors by level, the fabric's present healthy rate over its usual one
   */
  private record Window(LinkCounts counts, LinkCounts allCounts, double[] rateFactors) {}

  record Evidence(int link, double score, int level, int windowCount) {}

  /** {@code healthyStates} are the fabric at rest, then under each surge of the run. */
  LinkScorer(int linkCount, List<LinkCounts> healthyStates) {
    this.linkCount = linkCount;
    this.healthyStates = healthyStates;
    healthyFabricRates = getTailRates(healthyStates.getFirst().totals);
  }

  /**
   * Adds a window, whose {@code counts} the caller goes on changing.
   *
   * @param unharmedTotals by level, the window's records that no fault touched
   */
  void addWindow(LinkCounts counts, LinkCounts allCounts, long[] unharmedTotals) {
    double[] rateFactors = getTailRates(unharmedTotals);
    Arrays.setAll(
        rateFactors, level -> Math.max(1, rateFactors[level] / healthyFabricRates[level]));
    windows.addFirst(new Window(counts, allCounts, rateFactors));
    if (windows.size() > MAX_HORIZON_WINDOWS) {
      windows.removeLast();
    }
  }

  Evidence measureEvidence(int link) {
    Evidence best = new Evidence(link, 0, 0, 0);
    double[] rates = new double[LEVEL_COUNT];
    for (int view = 0; view < VIEW_COUNT; view++) {
      fillHealthyRates(link, view, rates);
      double[] observed = new double[LEVEL_COUNT];
      double[] explained = new double[LEVEL_COUNT];
      double[] expected = new double[LEVEL_COUNT];
      int windowCount = 0;
      for (Window window : windows) {
        int tailCount = 0;
        int allTailCount = 0;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
          tailCount += window.counts.getCount(link, view, level);
          observed[level] += tailCount;
          allTailCount += window.allCounts.getCount(link, view, level);
          explained[level] += allTailCount - tailCount;
        }
        for (int level = 1; level < LEVEL_COUNT; level++) {
          expected[level] +=
              tailCount
                  * Math.min(0.999, RATE_TOLERANCE * rates[level] * window.rateFactors[level]);
        }
        if (Arrays.binarySearch(HORIZON_WINDOWS, ++windowCount) < 0
            && windowCount < windows.size()) {
          continue;
        }
        for (int level = 1; level < LEVEL_COUNT; level++) {
          double score = getLogLikelihoodRatio(observed[level], expected[level], observed[0]);
          if (score > best.score) {
            score -= getContradiction(observed[level], observed[0], explained[level], explained[0]);
          }
          best = score > best.score ? new Evidence(link, score, level, windowCount) : best;
        }
      }
    }
    return best;
  }

  /** A link's own rate is taken one standard error high, since it is itself an estimate. */
  private void fillHealthyRates(int link, int view, double[] rates) {
    System.arraycopy(healthyFabricRates, 0, rates, 0, LEVEL_COUNT);
    for (LinkCounts healthy : healthyStates) {
      int totalCount = 0;
      for (int level = 0; level < LEVEL_COUNT; level++) {
        totalCount += healthy.getCount(link, view, level);
      }
      int tailCount = 0;
      for (int level = LEVEL_COUNT - 1; level > 0; level--) {
        tailCount += healthy.getCount(link, view, level);
        rates[level] =
            Math.max(rates[level], (tailCount + Math.sqrt(tailCount + 1)) / (totalCount + 1));
      }
    }
  }

  private static double getLogLikelihoodRatio(double observed, double expected, double total) {
    return observed <= expected ? 0 : getDeviance(observed, expected, total);
  }

  /**
   * A faulty link hurts the records that another fault explains at least as often as the rest.
   * Returns the log-likelihood that is lost if they are hurt less often.
   */
  private static double getContradiction(
      double outliers, double total, double explainedOutliers, double explainedTotal) {
    double rate = (outliers + explainedOutliers) / (total + explainedTotal);
    return explainedOutliers >= rate * explainedTotal
        ? 0
        : getDeviance(outliers, rate * total, total)
            + getDeviance(explainedOutliers, rate * explainedTotal, explainedTotal);
  }

  private static double getDeviance(double observed, double expected, double total) {
    double rest = total - observed;
    return (observed > 0 ? observed * Math.log(observed / expected) : 0)
        + (rest > 0 ? rest * Math.log(rest / (total - expected)) : 0);
  }

  private static double[] getTailRates(long[] totals) {
    double[] rates = new double[LEVEL_COUNT];
    double total = (double) Arrays.stream(totals).sum() + 1;
    Arrays.setAll(rates, level -> (Arrays.stream(totals, level, LEVEL_COUNT).sum() + 0.5) / total);
    return rates;
  }
}
