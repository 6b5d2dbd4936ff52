package io.waveline.simulator.traffic;

import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;
import java.util.function.DoubleUnaryOperator;
import org.apache.commons.statistics.distribution.LogNormalDistribution;

/**
 * The sizes of the transfers that sampling selects: a log-normal body with a Pareto tail above the
 * 95th percentile, weighted by the probability of selection. Drawing from it directly costs nothing
 * for the flows that are never exported.
 */
final class SizeDistribution {
  private static final int BIN_COUNT = 256;
  private static final int GUIDE_LENGTH = 2048;
  private static final double MIN_BYTES = 40;
  private static final double TAIL_PROBABILITY = 0.05;

  private final double[] edges = new double[BIN_COUNT + 1];
  private final double[] cumulative = new double[BIN_COUNT];
  private final short[] guide = new short[GUIDE_LENGTH];
  private double meanBytes;
  private double selectedFraction;

  SizeDistribution(ServiceSpec service, double scale, DoubleUnaryOperator selectionProbability) {
    LogNormalDistribution body =
        LogNormalDistribution.of(StrictMath.log(service.medianBytes()), service.sizeSigma());
    double tailStart = body.inverseSurvivalProbability(TAIL_PROBABILITY);
    double maxBytes = Math.max(service.maxBytes() * scale, 2 * MIN_BYTES);
    double previousSurvival = 1;
    edges[0] = MIN_BYTES;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      edges[bin + 1] = MIN_BYTES * StrictMath.pow(maxBytes / MIN_BYTES, (bin + 1.0) / BIN_COUNT);
      double unscaled = edges[bin + 1] / scale;
      double survival =
          unscaled < tailStart
              ? body.survivalProbability(unscaled)
              : TAIL_PROBABILITY * StrictMath.pow(unscaled / tailStart, -service.tailIndex());
      double probability = previousSurvival - (bin == BIN_COUNT - 1 ? 0 : survival);
      double bytes = (edges[bin] + edges[bin + 1]) / 2;
      meanBytes += probability * bytes;
      selectedFraction += probability * selectionProbability.applyAsDouble(bytes);
      cumulative[bin] = selectedFraction;
      previousSurvival = survival;
    }
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      cumulative[bin] /= selectedFraction;
    }
    short bin = 0;
    for (int index = 0; index < GUIDE_LENGTH; index++) {
      while (cumulative[bin] <= (double) index / GUIDE_LENGTH) {
        bin++;
      }
      guide[index] = bin;
    }
  }

  /** Returns the mean size before sampling. */
  double getMeanBytes() {
    return meanBytes;
  }

  double getSelectedFraction() {
    return selectedFraction;
  }

  double drawBytes(SeededRandom random) {
    double draw = random.nextDouble();
    int bin = guide[(int) (draw * GUIDE_LENGTH)];
    while (cumulative[bin] <= draw) {
      bin++;
    }
    return Math.ceil(edges[bin] + (edges[bin + 1] - edges[bin]) * random.nextDouble());
  }
}
