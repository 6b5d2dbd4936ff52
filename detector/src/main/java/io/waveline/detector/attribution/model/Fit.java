package io.waveline.detector.attribution.model;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The most probable impairment of a mechanism for the flows of a {@link FlowModel}.
 *
 * @param logRatios by flow: the log-likelihood ratio against a healthy link, given earlier flows
 */
public record Fit(Impairment impairment, double[] logRatios, double logPrior) {
  /** Returns the most probable of {@code fits}, which must not be empty; the first of equals. */
  public static Fit selectBest(Stream<Fit> fits) {
    return fits.max(Comparator.comparingDouble(Fit::computeLogPosterior)).orElseThrow();
  }

  public double computeLogPosterior() {
    double sum = logPrior;
    for (double logRatio : logRatios) {
      sum += logRatio;
    }
    return sum;
  }

  /** Adds the fit of other flows of the same model. The result keeps this fit's impairment. */
  public Fit addDisjointFit(Fit other) {
    double[] sums = new double[logRatios.length];
    Arrays.setAll(sums, index -> logRatios[index] + other.logRatios[index]);
    return new Fit(impairment, sums, logPrior + other.logPrior);
  }

  public Fit scaleLikelihood(double power) {
    return new Fit(
        impairment, Arrays.stream(logRatios).map(logRatio -> power * logRatio).toArray(), logPrior);
  }

  /**
   * Returns a fit whose impairment has {@code scope}, for {@link FlowSelection#applyImpairment}.
   */
  public Fit withScope(Scope scope) {
    return new Fit(impairment.withScope(scope), logRatios, logPrior);
  }

  public Fit addLogPrior(double increment) {
    return new Fit(impairment, logRatios, logPrior + increment);
  }
}
