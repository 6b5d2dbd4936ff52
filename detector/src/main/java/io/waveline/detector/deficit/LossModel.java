package io.waveline.detector.deficit;

import java.util.List;

/**
 * A site that drops each packet of {@code flowShare} of its flows with probability {@code
 * lossRate}.
 */
record LossModel(double lossRate, double flowShare) {
  /** Random loss of four strengths, and loss in bursts. */
  static final List<LossModel> MODELS =
      List.of(
          new LossModel(0.002, 0.95),
          new LossModel(0.008, 0.95),
          new LossModel(0.03, 0.95),
          new LossModel(0.12, 0.95),
          new LossModel(0.12, 0.25));

  /** Returns, for each model, the likelihood of {@code passage} over that on healthy links. */
  static double[] computeRatios(PathSegment passage, HealthyRates rates) {
    double[] ratios = new double[MODELS.size()];
    for (int index = 0; index < ratios.length; index++) {
      ratios[index] = MODELS.get(index).computeRatio(passage, rates);
    }
    return ratios;
  }

  /** The site's drops are a Poisson count that adds to the healthy one. */
  private double computeRatio(PathSegment passage, HealthyRates rates) {
    double mean = lossRate * (double) passage.packets();
    double noDrop = StrictMath.exp(-mean);
    double ratio = noDrop;
    if (passage.hasDeficit()) {
      double none = rates.getProbability(passage.rateClass(), 0);
      double one = rates.getProbability(passage.rateClass(), 1);
      double several = rates.getProbability(passage.rateClass(), 2);
      ratio =
          passage.missingPackets() == 1
              ? noDrop + mean * noDrop * none / one
              : 1 + ((1 - noDrop) * one + (1 - noDrop - mean * noDrop) * none) / several;
    }
    return 1 - flowShare + flowShare * ratio;
  }
}
