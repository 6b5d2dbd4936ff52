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
    double dataRate = 0;
    double nullRate = 0;
    double ackRate = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      dataRate += rates[Cells.getCell(direction, band)];
      ackRate += rates[Cells.getCell(2 + direction, band)];
      nullRate += nullRates[band];
    }
    double exposure = Math.max(1, exposures[Cells.getCell(direction, Severity.STALLED)]);
    double error = Math.sqrt((dataRate + nullRate + 1 / exposure) / exposure);
    double maxRate = MAX_RATE_RATIO * (dataRate + OpaqueExposures.CONFIDENCE_DEVIATIONS * error);
    for (int band = firstBand; band < BAND_COUNT && ackRate > maxRate; band++) {
      rates[Cells.getCell(2 + direction, band)] *= maxRate / ackRate;
    }
  }
}
