package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.Severity;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/**
 * How far the mild outlier rates of one class of healthy links stray from their null rates for
 * several windows on end. Such model error does not average out, so the null model must tolerate
 * it. Its relative variance is the covariance of each link's residual with the mean of its earlier
 * residuals, on a sample of the links.
 */
final class Heterogeneity {
  private static final int MAX_SAMPLE_SIZE = 4096;
  private static final float RESIDUAL_RATE = 0.35f;

  /**
   * Residuals are clipped to this many standard deviations plus this share of the expected count.
   */
  private static final double MAX_DEVIATIONS = 2.5;

  private static final double MAX_RELATIVE_RESIDUAL = 0.5;

  /** The decayed sums of residual products and of their weights, the expected counts. */
  private final float[] sums = new float[2];

  /** The recent mean relative residual of each sampled directed link. */
  private float[] residuals = {};

  private final float retention;

  /** {@code retention} is the weight that the sums keep in each window. */
  Heterogeneity(float retention) {
    this.retention = retention;
  }

  /** Returns the standard deviation of the persistent relative error. */
  double getDeviation() {
    return sums[0] <= 0 ? 0 : Math.sqrt(sums[0] / sums[1]);
  }

  /** {@code nullRates} gives the mild rate of a directed link without tolerance. */
  void learnWindow(
      LinkCounts counts, IntToDoubleFunction nullRates, BitSet ignoredLinks, SampledLinks links) {
    SampledLinks sample = links.thinTo(MAX_SAMPLE_SIZE / 2);
    int sampleSize = 2 * sample.getLinkCount();
    if (residuals.length != sampleSize) {
      residuals = new float[sampleSize];
    }
    // Host offsets overshoot while they are young, which makes the covariance negative for a while.
    sums[0] = Math.max(0, sums[0]) * retention;
    sums[1] *= retention;
    for (int index = 0; index < sampleSize; index++) {
      int link = sample.firstLink() + (index >> 1) * sample.step();
      double expected =
          counts.getExposure(link, index & 1, Severity.MILD)
              * nullRates.applyAsDouble(2 * link + (index & 1));
      if (expected >= 1 && !ignoredLinks.get(link)) {
        double limit = MAX_DEVIATIONS / Math.sqrt(expected) + MAX_RELATIVE_RESIDUAL;
        double residual =
            Math.clamp(
                counts.getOutlierCount(link, index & 1, Severity.MILD) / expected - 1,
                -limit,
                limit);
        sums[0] += (float) (expected * residual * residuals[index]);
        sums[1] += (float) expected;
        residuals[index] += (float) (RESIDUAL_RATE * (residual - residuals[index]));
      }
    }
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, sums);
    Codecs.writeFloats(writer.writeVarLong(residuals.length), residuals);
  }

  void readFrom(BinaryReader reader) {
    Codecs.readFloats(reader, sums);
    residuals = new float[reader.readVarInt()];
    Codecs.readFloats(reader, residuals);
  }
}
