package io.waveline.detector.localization;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.scoring.FastLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The maximum-likelihood rates that one candidate adds to its flows, given the rates of other
 * causes. Computing it changes nothing, so any number of fits can run at once.
 */
final class RateFit {
  private static final int ITERATION_COUNT = 4;
  private static final int[][] CHANNEL_PAIRS = {{0, 1}, {0, 2}, {1, 3}};

  final WindowEvidence evidence;

  /** By cell. */
  final double[] rates = new double[Cells.COUNT];

  /** By member: the rate of the flow's band without the link. */
  final double[] backgrounds;

  /** In nats. */
  final double gain;

  /** The outliers that the link explains, after division by the dispersion. */
  final double affectedCount;

  /** By cell: the certain members without an added rate, whose terms are equal. */
  private final int[] plainCounts = new int[Cells.COUNT];

  private final double[] bandRates;

  // By member.
  private final byte[] cells;
  private final double[] weights;

  RateFit(WindowEvidence evidence, CauseRates causes) {
    this.evidence = evidence;
    bandRates = evidence.listBandRates();
    cells = evidence.memberCells;
    weights = evidence.memberWeights;
    backgrounds = new double[cells.length];
    IntArrayList otherIndexes = new IntArrayList(cells.length);
    for (int index = 0; index < backgrounds.length; index++) {
      int cell = cells[index];
      double addedRate = evidence.getAddedRate(evidence.memberFlowIndexes[index], cell, causes);
      backgrounds[index] = bandRates[cell % BAND_COUNT] + addedRate;
      if (addedRate < WindowEvidence.NEGLIGIBLE_RATE && weights[index] == 1) {
        plainCounts[cell]++;
      } else if (weights[index] > 0) {
        otherIndexes.add(index);
      }
    }
    for (int iteration = 0;
        iteration < (otherIndexes.isEmpty() ? 1 : ITERATION_COUNT);
        iteration++) {
      improveRates(otherIndexes);
    }
    evidence.limitRates(rates, bandRates);

    double[] gains = new double[CHANNEL_COUNT];
    double[] affectedCounts = new double[CHANNEL_COUNT];
    sumChannels(sumLogRatios(otherIndexes), gains, affectedCounts);
    // A flow can be in two channels, so two channels count at most.
    int[] best = CHANNEL_PAIRS[0];
    for (int[] pair : CHANNEL_PAIRS) {
      if (gains[pair[0]] + gains[pair[1]] > gains[best[0]] + gains[best[1]]) {
        best = pair;
      }
    }
    gain = gains[best[0]] + gains[best[1]];
    affectedCount = affectedCounts[best[0]] + affectedCounts[best[1]];
  }

  /** Returns the probability that the link made the member at {@code index} an outlier. */
  double getResponsibility(int index) {
    double addedRate = rates[cells[index]] * weights[index];
    return addedRate / (addedRate + backgrounds[index]);
  }

  /** Newton's method on the reciprocal of the score equation, which is exact for equal flows. */
  private void improveRates(IntArrayList otherIndexes) {
    double[] gradients = new double[Cells.COUNT];
    double[] curvatures = new double[Cells.COUNT];
    for (int cell = 0; cell < rates.length; cell++) {
      double term = plainCounts[cell] == 0 ? 0 : 1 / (bandRates[cell % BAND_COUNT] + rates[cell]);
      gradients[cell] = plainCounts[cell] * term;
      curvatures[cell] = gradients[cell] * term;
    }
    for (int position = 0; position < otherIndexes.size(); position++) {
      int index = otherIndexes.getInt(position);
      int cell = cells[index];
      double term = weights[index] / (backgrounds[index] + rates[cell] * weights[index]);
      gradients[cell] += term;
      curvatures[cell] += term * term;
    }
    for (int cell = 0; cell < rates.length; cell++) {
      if (curvatures[cell] > 0) {
        double ratio =
            evidence.getScale(cell)
                * gradients[cell]
                / Math.max(1e-3, evidence.getTestedCount(cell));
        rates[cell] = Math.max(0, rates[cell] + (ratio - 1) * gradients[cell] / curvatures[cell]);
      }
    }
  }

  /** Returns, by cell, the sum of the members' log-likelihood ratios. */
  private double[] sumLogRatios(IntArrayList otherIndexes) {
    double[] logSums = new double[Cells.COUNT];
    for (int cell = 0; cell < rates.length; cell++) {
      if (plainCounts[cell] > 0) {
        logSums[cell] =
            plainCounts[cell] * FastLog.log(1 + rates[cell] / bandRates[cell % BAND_COUNT]);
      }
    }
    for (int position = 0; position < otherIndexes.size(); position++) {
      int index = otherIndexes.getInt(position);
      int cell = cells[index];
      if (rates[cell] > 0) {
        logSums[cell] += FastLog.log(1 + rates[cell] * weights[index] / backgrounds[index]);
      }
    }
    return logSums;
  }

  /** Each fitted cell pays one nat. */
  private void sumChannels(double[] logSums, double[] gains, double[] affectedCounts) {
    for (int cell = 0; cell < logSums.length; cell++) {
      if (rates[cell] > 0) {
        double dispersion = evidence.getDispersion(cell % BAND_COUNT);
        double count = rates[cell] * evidence.getTestedCount(cell) / dispersion;
        double cellGain =
            evidence.getScale(cell) * logSums[cell] / dispersion
                - count
                - 1 / Math.max(1e-6, evidence.fractions[cell % BAND_COUNT]);
        gains[cell / BAND_COUNT] += Math.max(0, cellGain);
        affectedCounts[cell / BAND_COUNT] += cellGain > 0 ? count : 0;
      }
    }
  }
}
