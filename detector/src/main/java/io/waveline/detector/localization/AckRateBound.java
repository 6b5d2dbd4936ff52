package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.scoring.Severity;

/**
 * A fault affects the flows whose ACKs cross it no more often than those whose data does. Behind an
 * opaque hash, interfaces narrow only the data path, so without this bound the ACK channel of any
 * link could explain the slow flows of all its siblings.
 */
final class AckRateBound {
  static final double MAX_RATE_RATIO = 1.2;

  private AckRateBound() {}

  /**
   * Scales down the ACK channels of {@code rates}: first the deep bands, and then all bands.
   *
   * @param exposures by cell, like {@code rates}
   * @param nullRates by band
   */
  static void limitRates(double[] rates, double[] exposures, double[] nullRates) {
    for (int direction = 0; direction < 2; direction++) {
      limitBands(rates, exposures, nullRates, direction, Severity.MEDIUM);
      limitBands(rates, exposures, nullRates, direction, Severity.MILD);
    }
  }

  private static void limitBands(
      double[] rates, double[] exposures, double[] nullRates, int direction, int firstBand) {
    double exposure = exposures[Cells.getCell(direction, Severity.STALLED)];
    double maxRate = computeMaxRate(rates, exposure, nullRates, direction, firstBand);
    limitChannel(rates, 2 + direction, firstBand, maxRate);
  }

  /** Scales the bands of {@code channel} from {@code firstBand} on to a sum of {@code maxRate}. */
  static void limitChannel(double[] rates, int channel, int firstBand, double maxRate) {
    double rate = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      rate += rates[Cells.getCell(channel, band)];
    }
    for (int band = firstBand; band < BAND_COUNT && rate > maxRate; band++) {
      rates[Cells.getCell(channel, band)] *= maxRate / rate;
    }
  }

  /** Returns {@link #computeConfidenceBound} with a tolerance for other kinds of flows. */
  static double computeMaxRate(
      double[] rates, double flowCount, double[] nullRates, int channel, int firstBand) {
    return MAX_RATE_RATIO * computeConfidenceBound(rates, flowCount, nullRates, channel, firstBand);
  }

  /**
   * Returns an upper bound of the rate of {@code channel} in the bands from {@code firstBand} on.
   */
  static double computeConfidenceBound(
      double[] rates, double flowCount, double[] nullRates, int channel, int firstBand) {
    double rate = 0;
    double nullRate = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      rate += rates[Cells.getCell(channel, band)];
      nullRate += nullRates[band];
    }
    double exposure = Math.max(1, flowCount);
    double error = Math.sqrt((rate + nullRate + 1 / exposure) / exposure);
    return rate + OpaqueExposures.CONFIDENCE_DEVIATIONS * error;
  }
}
