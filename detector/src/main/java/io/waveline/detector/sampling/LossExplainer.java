package io.waveline.detector.sampling;

import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.scoring.FastLog;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/**
 * Finds the links whose loss explains the retained flows. Lossy flows are a Poisson process over
 * the flows with a sampled ACK. Its rate is the window's background share, plus the share of each
 * cause times the probability that the flow crosses it. Causes are selected greedily, and refitted
 * given each other.
 */
final class LossExplainer {
  /**
   * TCP's window is at most 1.22 / sqrt(p) packets at a loss rate p, so this takes over 0.01% loss.
   */
  private static final double MIN_SACK_SHARE = 0.025;

  /**
   * Healthy links differ in their flows' windows and in the number of switches that sample those.
   */
  private static final double MIN_BACKGROUND_FACTOR = 5;

  private static final double MIN_BACKGROUND_SHARE = 5e-4;

  /**
   * A window's background share has a prior of this many lossy flows at the mean of all windows.
   */
  private static final double BACKGROUND_PRIOR_COUNT = 5;

  /** A cause costs this many nats beyond the logarithm of the number of links with lossy flows. */
  private static final double CAUSE_COST = 5;

  private static final int MAX_CAUSE_COUNT = 512;
  private static final int MIN_CROSSING_COUNT = 3;
  private static final int PASS_COUNT = 3;
  private static final int FIT_ITERATION_COUNT = 8;

  /** Keeps the fitted share finite on a link without counted records. */
  private static final double MIN_EXPOSURE = 0.1;

  // The operations of a fit and its test: the constant part, and for each flow of the link.
  private static final int FIT_COST = 200;
  private static final int CROSSING_COST = 20;

  /** The selection leaves this share of the remaining operations to the assessment. */
  private static final double ASSESSMENT_SHARE = 0.3;

  final TracedFlows flows;
  final List<LossWindow> windows;
  final List<LossCause> causes = new ArrayList<>();
  private final IntToDoubleFunction exposure;
  private final WorkBudget budget;
  private final long reservedOperationCount;
  private final double[] backgroundShares;

  /** By entry: what the selected causes add to its rate. */
  private final double[] excessShares;

  private double meanBackgroundShare;

  /** {@code exposure} gives a directed link's flows with a sampled ACK in one window. */
  LossExplainer(
      List<LossWindow> windows,
      TracedFlows flows,
      IntToDoubleFunction exposure,
      WorkBudget budget) {
    this.budget = budget;
    reservedOperationCount =
        (long) (ASSESSMENT_SHARE * budget.getRemainingCount(Stage.SAMPLED_LOSS));
    this.windows = windows;
    this.flows = flows;
    this.exposure = exposure;
    backgroundShares = new double[windows.size()];
    excessShares = new double[flows.entries.size()];
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      fitBackground();
      refitCauses();
      if (!addCauses()) {
        break;
      }
    }
  }

  /** Returns the least SACK share of a cause. */
  static double computeMinShare(double backgroundShare) {
    return Math.max(MIN_SACK_SHARE, MIN_BACKGROUND_FACTOR * backgroundShare);
  }

  static double computeBackgroundShare(double lossyFlowCount, double ackFlowCount) {
    return Math.max(MIN_BACKGROUND_SHARE, (lossyFlowCount + 1) / (ackFlowCount + 1));
  }

  double getBackgroundShare() {
    return meanBackgroundShare;
  }

  double getBackgroundShare(TracedFlows.Entry entry) {
    return backgroundShares[entry.window()];
  }

  double getExposure(int directedLink) {
    return Math.max(MIN_EXPOSURE, exposure.applyAsDouble(directedLink));
  }

  /** Returns the rate of an entry under the background and the applied causes. */
  double getExpectedShare(int index) {
    return getBackgroundShare(flows.entries.get(index)) + Math.max(0, excessShares[index]);
  }

  /** Returns the result of {@code action}, during which {@code cause} is not applied. */
  <T> T computeWithout(LossCause cause, Supplier<T> action) {
    applyCause(cause, -1);
    T result = action.get();
    applyCause(cause, 1);
    return result;
  }

  private void applyCause(LossCause cause, int sign) {
    flows.forEachCrossing(
        cause,
        (index, _, probability) -> excessShares[index] += sign * probability * cause.sackShare());
  }

  private void fitBackground() {
    double[] counts = windows.stream().mapToDouble(LossWindow::lossyFlowCount).toArray();
    for (int index = 0; index < excessShares.length; index++) {
      if (excessShares[index] > 0) {
        TracedFlows.Entry entry = flows.entries.get(index);
        counts[entry.window()] -= entry.count() * excessShares[index] / getExpectedShare(index);
      }
    }
    meanBackgroundShare =
        computeBackgroundShare(
            Arrays.stream(counts).sum(),
            windows.stream().mapToDouble(LossWindow::ackFlowCount).sum());
    Arrays.setAll(
        backgroundShares,
        window ->
            (Math.max(0, counts[window]) + BACKGROUND_PRIOR_COUNT)
                / ((double) windows.get(window).ackFlowCount()
                    + BACKGROUND_PRIOR_COUNT / meanBackgroundShare));
  }

  /** Returns the operations of fitting {@code directedLink} once. */
  long estimateFitCost(int directedLink) {
    return FIT_COST + (long) CROSSING_COST * flows.getCrossings(directedLink).indexes().size();
  }

  private long getAvailableCount() {
    return budget.getRemainingCount(Stage.SAMPLED_LOSS) - reservedOperationCount;
  }

  /** Spends the operations of a fit of {@code directedLink}, or defers it and returns false. */
  private boolean admitFit(int directedLink) {
    return !budget
        .admitTasks(
            Stage.SAMPLED_LOSS, List.of(directedLink), this::estimateFitCost, getAvailableCount())
        .isEmpty();
  }

  /** A cause whose fit is deferred keeps its share. */
  private void refitCauses() {
    for (int index = 0; index < causes.size(); ) {
      if (!admitFit(causes.get(index).directedLink())) {
        index++;
        continue;
      }
      LossCause cause = causes.remove(index);
      applyCause(cause, -1);
      LossCause refitted = fitLink(cause.directedLink());
      if (isSignificant(refitted)) {
        causes.add(index++, refitted);
        applyCause(refitted, 1);
      }
    }
  }

  /**
   * A cause only lowers the gain of the others, so a fit is repeated only when it leads. The links
   * with the highest share of lossy flows have priority for their first fit.
   */
  private boolean addCauses() {
    int previousCount = causes.size();
    IntSet selectedLinks = IntOpenHashSet.toSet(causes.stream().mapToInt(LossCause::directedLink));
    PriorityQueue<LossCause> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(LossCause::logRatio)
                .reversed()
                .thenComparingInt(LossCause::directedLink));
    List<Integer> links =
        flows
            .crossingsByLink
            .keySet()
            .intStream()
            .filter(
                link ->
                    !selectedLinks.contains(link)
                        && flows.getCrossings(link).indexes().size() >= MIN_CROSSING_COUNT)
            .mapToObj(link -> Map.entry(link, flows.getWeight(link) / getExposure(link)))
            .sorted(
                Map.Entry.<Integer, Double>comparingByValue(Comparator.reverseOrder())
                    .thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .toList();
    budget
        .admitTasks(Stage.SAMPLED_LOSS, links, this::estimateFitCost, getAvailableCount() / 2)
        .stream()
        .map(this::fitLink)
        .filter(this::isSignificant)
        .forEach(queue::add);
    while (!queue.isEmpty() && causes.size() < MAX_CAUSE_COUNT) {
      int link = queue.remove().directedLink();
      if (!admitFit(link)) {
        continue;
      }
      LossCause cause = fitLink(link);
      if (!isSignificant(cause)) {
        continue;
      }
      if (queue.isEmpty() || cause.logRatio() >= queue.element().logRatio()) {
        causes.add(cause);
        applyCause(cause, 1);
      } else {
        queue.add(cause);
      }
    }
    return causes.size() > previousCount;
  }

  /** A flow that stands for several is still one observation. */
  boolean isSignificant(LossCause cause) {
    double cost = CAUSE_COST + FastLog.log(flows.crossingsByLink.size());
    return cause.logRatio() >= cost
        && cause.logRatio()
                * flows.sumCrossings(cause, (_, entry, probability) -> probability * entry.weight())
            >= cost
                * flows.sumCrossings(
                    cause, (_, entry, probability) -> probability * entry.weight() * entry.scale());
  }

  /** Finds the best span for shares that double from the least one, and then refines the share. */
  private LossCause fitLink(int directedLink) {
    double linkExposure = getExposure(directedLink);
    LossCause whole = new LossCause(directedLink, 0, windows.size() - 1, 0, 0);
    double[] sums = new double[windows.size()];
    flows.forEachCrossing(whole, (_, entry, _) -> sums[entry.window()] += entry.weight());
    double maxShare = 2 * Arrays.stream(sums).max().orElseThrow() / linkExposure;
    LossCause best = whole;
    for (double next = computeMinShare(meanBackgroundShare); next <= maxShare; next *= 2) {
      double share = next;
      Arrays.fill(sums, -share * linkExposure);
      flows.forEachCrossing(
          whole,
          (index, entry, probability) ->
              sums[entry.window()] += computeGain(index, share * probability));
      double sum = 0;
      for (int first = 0, last = 0; last < sums.length; last++) {
        sum += sums[last];
        if (sum <= 0) {
          sum = 0;
          first = last + 1;
        } else if (sum > best.logRatio()) {
          best = new LossCause(directedLink, first, last, share, sum);
        }
      }
    }
    return best.logRatio() > 0 ? fitShare(best, linkExposure) : best;
  }

  /** Returns the log-likelihood ratio of an entry whose rate rises by {@code addedShare}. */
  double computeGain(int index, double addedShare) {
    return flows.entries.get(index).weight()
        * FastLog.log(1 + addedShare / getExpectedShare(index));
  }

  /** Maximizes the likelihood over the share of {@code initial}, by expectation maximization. */
  LossCause fitShare(LossCause initial, double linkExposure) {
    double totalExposure = linkExposure * initial.countWindows();
    double share = initial.sackShare();
    for (int iteration = 0; iteration < FIT_ITERATION_COUNT; iteration++) {
      double previous = share;
      double explainedCount =
          flows.sumCrossings(
              initial,
              (index, entry, probability) ->
                  entry.weight() / (1 + getExpectedShare(index) / (previous * probability)));
      share = Math.max(computeMinShare(meanBackgroundShare), explainedCount / totalExposure);
    }
    double fitted = share;
    double gain =
        flows.sumCrossings(
            initial, (index, _, probability) -> computeGain(index, fitted * probability));
    return new LossCause(
        initial.directedLink(),
        initial.firstWindow(),
        initial.lastWindow(),
        share,
        gain - share * totalExposure);
  }
}
