package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.model.Mechanism.Range;
import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Finds a mechanism's most probable impairment by coordinate ascent: one coarse scan of each
 * parameter, then steps to adjacent values until none improves the fit.
 */
final class ImpairmentSearch {
  private static final int MAX_SCANNED_VALUE_COUNT = 12;

  /** Pairs of parameters that offset each other, so that only a step in both improves a fit. */
  private static final List<List<Parameter>> OFFSETTING_PAIRS =
      List.of(
          List.of(Parameter.HANDSHAKE_ROUNDS, Parameter.DELAY_MS),
          List.of(Parameter.REQUEST_ROUNDS, Parameter.DELAY_MS),
          List.of(Parameter.FIRST_ROUND_PACKETS, Parameter.DELAY_MS),
          List.of(Parameter.WAIT_MS, Parameter.WAIT_CORRECTION),
          List.of(Parameter.TIMEOUT_GROWTH, Parameter.TIMEOUT_RATE));

  private final Mechanism mechanism;
  private final FlowSelection selection;
  private final ImpairmentLikelihood likelihood;
  private final FitBuffers buffers;
  private Impairment best = Impairment.NONE;
  private double bestLogPosterior = Double.NEGATIVE_INFINITY;

  ImpairmentSearch(Mechanism mechanism, FlowSelection selection) {
    this.mechanism = mechanism;
    this.selection = selection;
    likelihood = selection.model().getLikelihood(selection);
    buffers = likelihood.createBuffers();
  }

  Impairment findImpairment() {
    best = createInitialImpairment();
    tryImpairment(best);
    for (Range range : mechanism.ranges) {
      scanParameter(range);
      mechanism.scopes.forEach(scope -> tryImpairment(best.withScope(scope)));
    }
    return climbImpairment();
  }

  /**
   * Returns the optimum next to {@code similar} after each of {@code parameters} is scanned, since
   * their first values often have no effect on any flow, so that no step leads away from them.
   */
  Impairment refineImpairment(Impairment similar, List<Parameter> parameters) {
    best = findNearestImpairment(similar.scope(), similar::getValue);
    tryImpairment(best);
    mechanism.ranges.stream()
        .filter(range -> parameters.contains(range.parameter()))
        .forEach(this::scanParameter);
    return climbImpairment();
  }

  private void scanParameter(Range range) {
    int step = Math.ceilDiv(range.indexes().length, MAX_SCANNED_VALUE_COUNT);
    for (int position = 0; position < range.indexes().length; position += step) {
      tryImpairment(best.withIndex(range.parameter(), range.indexes()[position]));
    }
    climbParameter(range, 1);
    climbParameter(range, -1);
  }

  private Impairment climbImpairment() {
    for (Impairment previous = null; !best.equals(previous); ) {
      previous = best;
      for (Range range : mechanism.ranges) {
        climbParameter(range, 1);
        climbParameter(range, -1);
      }
      mechanism.scopes.forEach(scope -> tryImpairment(best.withScope(scope)));
      if (best.equals(previous)) {
        for (List<Parameter> pair : OFFSETTING_PAIRS) {
          for (int step : new int[] {1, -1, 2, -2}) {
            tryImpairment(
                moveParameter(
                    moveParameter(best, pair.getFirst(), Integer.signum(step)),
                    pair.getLast(),
                    -step));
          }
        }
      }
    }
    return best;
  }

  /**
   * Returns {@code impairment} unchanged if the mechanism lacks the value {@code step} indexes
   * away.
   */
  private Impairment moveParameter(Impairment impairment, Parameter parameter, int step) {
    int index = impairment.getIndex(parameter) + step;
    return mechanism.containsIndex(parameter, index)
        ? impairment.withIndex(parameter, index)
        : impairment;
  }

  /**
   * An impairment that predicts too many slow flows is inactive throughout, whatever its other
   * values. The search therefore starts with no more exposed flows than there are outliers.
   */
  private Impairment createInitialImpairment() {
    double outlierCount = 1;
    double flowCount = 1;
    for (LinkFlow flow : selection.listFlows()) {
      outlierCount += flow.hasTrait(LinkFlow.OUTLIER) ? 1 : 0;
      flowCount += flow.crossingProbability() * flow.getSampleWeight();
    }
    double outlierShare = outlierCount / flowCount;
    return findNearestImpairment(
        Scope.BOTH_DIRECTIONS,
        parameter ->
            switch (parameter) {
              case SHARE -> Math.min(0.5, outlierShare);
              case TIMEOUT_RATE -> outlierShare / 8;
              case TIMEOUT_MS -> 200;
              case BLOCKING -> 2;
              case RESUMED_SHARE -> 0.5;
              case SWITCHES_PER_SECOND -> 0.25;
              default -> 0;
            });
  }

  private Impairment findNearestImpairment(Scope scope, ToDoubleFunction<Parameter> targets) {
    Impairment impairment =
        Impairment.NONE.withScope(
            mechanism.scopes.contains(scope) ? scope : mechanism.scopes.getFirst());
    for (Range range : mechanism.ranges) {
      double target = targets.applyAsDouble(range.parameter());
      int nearest = range.parameter().findNearestIndex(range.indexes(), target);
      impairment = impairment.withIndex(range.parameter(), nearest);
    }
    return impairment;
  }

  private void climbParameter(Range range, int step) {
    int[] indexes = range.indexes();
    int position = Arrays.binarySearch(indexes, best.getIndex(range.parameter())) + step;
    while (position >= 0
        && position < indexes.length
        && tryImpairment(best.withIndex(range.parameter(), indexes[position]))) {
      position += step;
    }
  }

  /**
   * Returns whether {@code impairment} is the most probable so far. Near a tie, exact values
   * decide.
   */
  private boolean tryImpairment(Impairment impairment) {
    double logPrior = mechanism.computeLogPrior(impairment);
    if (logPrior == Double.NEGATIVE_INFINITY) {
      return false;
    }
    double logPosterior = logPrior + likelihood.estimateLogRatio(impairment, buffers);
    boolean isBetter =
        Math.abs(logPosterior - bestLogPosterior) > 2 * likelihood.getEstimateError()
            ? logPosterior > bestLogPosterior
            : logPrior + likelihood.getLogRatio(impairment, buffers)
                > mechanism.computeLogPrior(best) + likelihood.getLogRatio(best, buffers);
    if (isBetter) {
      best = impairment;
      bestLogPosterior = logPosterior;
    }
    return isBetter;
  }
}
