package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.observation.MaintainedFlows;
import io.waveline.detector.scoring.Severity;

/**
 * A link in maintenance affects the flows that may cross it no more often than its {@link
 * MaintainedFlows}. Without this bound, a healthy one could explain the slow flows of its
 * neighbors.
 */
final class MaintainedRateBound {
  /** By cell of the data channels: the rate of outliers beyond the null model. */
  private final double[] excessRates = new double[2 * BAND_COUNT];

  private final double[] flowCounts = new double[2];
  private final double[] nullRates;

  /** {@code nullRates} are by band. */
  MaintainedRateBound(int link, double[] nullRates, MaintainedFlows flows) {
    this.nullRates = nullRates;
    for (int direction = 0; direction < 2; direction++) {
      int directedLink = 2 * link + direction;
      flowCounts[direction] = flows.getTestedCount(directedLink);
      for (int band = 0; band < BAND_COUNT; band++) {
        double rate =
            flows.getOutlierCount(directedLink, band) / Math.max(1, flowCounts[direction]);
        excessRates[Cells.getCell(direction, band)] = Math.max(0, rate - nullRates[band]);
      }
    }
  }

  /**
   * Returns the bound for all bands of {@code direction} as a rival. Like that of any other rival
   * it allows no error for mild outliers, whose chance variation exceeds the rate of a weak fault.
   */
  double computeRivalRate(int direction) {
    return AckRateBound.MAX_RATE_RATIO * computeMaxRate(direction, Severity.MEDIUM)
        + WindowEvidence.CAUSE_RATE_FACTOR * excessRates[Cells.getCell(direction, Severity.MILD)];
  }

  /** Returns the bound for the bands from {@code firstBand} on. Without flows there is none. */
  private double computeMaxRate(int direction, int firstBand) {
    return flowCounts[direction] == 0
        ? Double.POSITIVE_INFINITY
        : AckRateBound.computeConfidenceBound(
            excessRates, flowCounts[direction], nullRates, direction, firstBand);
  }

  /**
   * Scales down each channel of {@code rates}: first the deep bands, and then all bands. The limit
   * has no tolerance, because {@link CauseRates} adds one.
   */
  void limitRates(double[] rates) {
    for (int channel = 0; channel < Cells.COUNT / BAND_COUNT; channel++) {
      for (int firstBand = Severity.MEDIUM; firstBand >= Severity.MILD; firstBand--) {
        AckRateBound.limitChannel(
            rates, channel, firstBand, computeMaxRate(channel & 1, firstBand));
      }
    }
  }
}
