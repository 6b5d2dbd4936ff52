package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.scoring.Severity;

/**
 * A fault affects the flows whose ACKs cross it no more often than those whose data does. Behind an
 * opaque hash, interfaces narrow only the data path, so without this bound the ACK channel of any
 * link could explain the slow flows of all its siblings.
 */
final class AckRateBound {
  private static final double MAX_RATE_RATIO = 1.2;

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
    double ackRate = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      ackRate += rates[Cells.getCell(2 + direction, band)];
    }
    double exposure = exposures[Cells.getCell(direction, Severity.STALLED)];
    double maxRate = computeMaxRate(rates, exposure, nullRates, direction, firstBand);
    for (int band = firstBand; band < BAND_COUNT && ackRate > maxRate; band++) {
      rates[Cells.getCell(2 + direction, band)] *= maxRate / ackRate;
    }
  }

  /**
   * Returns an upper bound of the rate of {@code channel} in the bands from {@code firstBand} on.
   */
  static double computeMaxRate(
      double[] rates, double flowCount, double[] nullRates, int channel, int firstBand) {
    double rate = 0;
    double nullRate = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      rate += rates[Cells.getCell(channel, band)];
      nullRate += nullRates[band];
    }
    double exposure = Math.max(1, flowCount);
    double error = Math.sqrt((rate + nullRate + 1 / exposure) / exposure);
    return MAX_RATE_RATIO * (rate + OpaqueExposures.CONFIDENCE_DEVIATIONS * error);
  }
}
