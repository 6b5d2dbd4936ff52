package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The likelihood of a {@link FlowSelection} under any impairment, against a healthy link. An
 * impairment is active or not at any time. That is a hidden Markov chain, which the forward
 * algorithm sums out, so flows before an onset or after the end refute nothing.
 *
 * <p>Thread-safe. Each cached value is a function of its key alone, so no result depends on the
 * order of concurrent searches.
 */
final class ImpairmentLikelihood {
  /** A ratio is within a factor of 1e8 of 1, so this many of them cannot overflow. */
  private static final int BLOCK_LENGTH = 16;

  /** Two errors of {@link FastLog}. Rounding errors are a million times smaller. */
  private static final double MAX_BLOCK_ERROR = 2e-7;

  private final FlowOutcomes outcomes;
  private final int[] indexes;
  private final float[] exposures;

  /** By index of {@link Parameter#SWITCHES_PER_SECOND}. */
  private final double[][] switchSharesByRate;

  private final Map<Impairment, Double> logRatiosByImpairment = new ConcurrentHashMap<>();
  private final Map<Impairment, Double> estimatesByImpairment = new ConcurrentHashMap<>(256);

  ImpairmentLikelihood(FlowSelection selection, FlowOutcomes outcomes) {
    this.outcomes = outcomes;
    indexes = selection.indexes();
    exposures = new float[indexes.length];
    float[] timesSeconds = new float[indexes.length];
    List<LinkFlow> flows = selection.model().getFlows();
    for (int position = 0; position < indexes.length; position++) {
      exposures[position] = selection.exposures()[indexes[position]];
      timesSeconds[position] =
          1e-3f
              * (float) (flows.get(indexes[position]).getExposureMs() - flows.getFirst().startMs());
    }
    switchSharesByRate =
        Arrays.stream(Parameter.SWITCHES_PER_SECOND.findIndexes(0, Double.MAX_VALUE))
            .mapToObj(
                index ->
                    computeSwitchShares(
                        Parameter.SWITCHES_PER_SECOND.getValue(index), timesSeconds))
            .toArray(double[][]::new);
  }

  FitBuffers createBuffers() {
    return outcomes.createBuffers();
  }

  /**
   * Returns {@link #computeLogRatio} to within {@link #getEstimateError}, in a third of the time.
   */
  double estimateLogRatio(Impairment impairment, FitBuffers buffers) {
    Impairment key = impairment.clearUnusedParameters();
    Double estimate = estimatesByImpairment.get(key);
    if (estimate == null) {
      estimate =
          multiplyFromBothEnds(
              outcomes.computeRatios(key, exposures, buffers), getSwitchShares(key));
      estimatesByImpairment.put(key, estimate);
    }
    return estimate;
  }

  double getLogRatio(Impairment impairment, FitBuffers buffers) {
    return logRatiosByImpairment.computeIfAbsent(
        impairment.clearUnusedParameters(), key -> computeLogRatio(key, null, buffers));
  }

  double getEstimateError() {
    return MAX_BLOCK_ERROR * (2 + (double) indexes.length / BLOCK_LENGTH);
  }

  /**
   * Returns the log-likelihood ratio of {@code impairment}.
   *
   * @param logRatios receives the term of each flow, at its index in the model, unless it is null
   */
  double computeLogRatio(Impairment impairment, double @Nullable [] logRatios, FitBuffers buffers) {
    return runForwardAlgorithm(
        outcomes.computeRatios(impairment, exposures, buffers),
        getSwitchShares(impairment),
        logRatios);
  }

  /** Returns the log-likelihood ratio of {@code impairment} if it is active throughout. */
  double computeSteadyLogRatio(Impairment impairment) {
    double sum = 0;
    for (float ratio : outcomes.computeRatios(impairment, exposures, createBuffers())) {
      sum += FastLog.log(ratio);
    }
    return sum;
  }

  private double runForwardAlgorithm(
      float[] ratios, double[] switchShares, double @Nullable [] logRatios) {
    int blockMask = logRatios == null ? BLOCK_LENGTH - 1 : 0;
    double inactiveWeight = 0.5;
    double activeWeight = 0.5;
    double logScale = 0;
    for (int position = 0; position < ratios.length; position++) {
      double exchanged = (activeWeight - inactiveWeight) * switchShares[position];
      inactiveWeight += exchanged;
      activeWeight = (activeWeight - exchanged) * ratios[position];
      if ((position & blockMask) == blockMask || position == ratios.length - 1) {
        double total = activeWeight + inactiveWeight;
        double logTotal = FastLog.log(total);
        activeWeight /= total;
        inactiveWeight /= total;
        logScale += logTotal;
        if (logRatios != null) {
          logRatios[indexes[position]] = logTotal;
        }
      }
    }
    return logScale;
  }

  /**
   * Runs the forward and the backward algorithm until they meet. Each step depends on the one
   * before, so two independent chains take no longer than one.
   */
  private static double multiplyFromBothEnds(float[] ratios, double[] switchShares) {
    // Equal weights stay equal in the transition before the first flow.
    int front = ratios.length % 2;
    int back = ratios.length - 1;
    double frontActive = front == 0 ? 0.5 : 0.5 * ratios[0];
    double frontInactive = 0.5;
    double backActive = 1;
    double backInactive = 1;
    double logScale = 0;
    while (front < back) {
      int blockEnd = Math.min(front + BLOCK_LENGTH, (front + back + 1) / 2);
      for (; front < blockEnd; front++, back--) {
        double share = switchShares[front];
        double ratio = ratios[front];
        double active = ratio * (1 - share) * frontActive + ratio * share * frontInactive;
        frontInactive = share * frontActive + (1 - share) * frontInactive;
        frontActive = active;

        share = switchShares[back];
        ratio = ratios[back];
        active = ratio * (1 - share) * backActive + share * backInactive;
        backInactive = ratio * share * backActive + (1 - share) * backInactive;
        backActive = active;
      }
      double frontScale = 1 / (frontActive + frontInactive);
      double backScale = 1 / (backActive + backInactive);
      frontActive *= frontScale;
      frontInactive *= frontScale;
      backActive *= backScale;
      backInactive *= backScale;
      logScale -= FastLog.log(frontScale * backScale);
    }
    return logScale + FastLog.log(frontActive * backActive + frontInactive * backInactive);
  }

  private double[] getSwitchShares(Impairment impairment) {
    return switchSharesByRate[impairment.getIndex(Parameter.SWITCHES_PER_SECOND)];
  }

  /** Returns the probability that the impairment starts or stops before each flow. */
  private static double[] computeSwitchShares(double switchRate, float[] timesSeconds) {
    double[] shares = new double[timesSeconds.length];
    for (int position = 1; position < shares.length; position++) {
      shares[position] =
          Math.min(0.4, switchRate * (timesSeconds[position] - timesSeconds[position - 1]));
    }
    return shares;
  }
}
