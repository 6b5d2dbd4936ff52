package io.waveline.analysis.coverage;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Predicts an exporter's present volume from the exporters of its region and tier that reported.
 *
 * <p>A surge multiplies every volume, an incast adds the same to each, and when either ends the
 * volumes return to their long-term means. A ridge regression over the peers finds this window's
 * mixture of the three.
 */
final class VolumeForecast {
  private static final int MIN_PEER_COUNT = 3;

  /** Prior variance of the two coefficients. */
  private static final double PRIOR_VARIANCE = 0.15;

  /** Keeps the equations solvable when the peers fit exactly. */
  private static final double MIN_RIDGE = 1e-9;

  private final Topology topology;
  private final double fabricChange;
  private final Int2ObjectMap<Regression> groups = new Int2ObjectOpenHashMap<>();

  VolumeForecast(
      Topology topology, List<ActivityModel> exporters, List<ExporterObservation> observations) {
    this.topology = topology;
    double presentVolume = 1;
    double recentVolume = 1;
    // The volume of an exporter with a constant sequence number may lack lost records.
    boolean hasMeasuredPeers =
        observations.stream().filter(peer -> peer.messageCount > 0 && !peer.hidesLoss()).count()
            >= MIN_PEER_COUNT;
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      if (observation.messageCount > 0
          && exporter.recordsPerActiveSecond > 0
          && !(hasMeasuredPeers && observation.hidesLoss())) {
        double volume = observation.getVolume();
        presentVolume += volume;
        recentVolume += exporter.recordsPerActiveSecond;
        groups
            .computeIfAbsent(getGroup(observation), (int _) -> new Regression())
            .addPeer(exporter, volume);
      }
    }
    fabricChange = presentVolume / recentVolume;
  }

  /** Returns the records that {@code exporter} is expected to send in an active second. */
  double predictVolume(ActivityModel exporter, ExporterObservation observation) {
    Regression group = groups.get(getGroup(observation));
    return group != null && group.count >= MIN_PEER_COUNT
        ? group.predictVolume(exporter)
        : exporter.recordsPerActiveSecond * fabricChange;
  }

  private int getGroup(ExporterObservation observation) {
    int device = observation.device;
    return device == Topology.NONE
        ? -1
        : topology.getTier(device) * topology.getRegionCount() + topology.getRegionIndex(device);
  }

  /** Sums of products of a peer's recent, long-term and present volume, and the constant 1. */
  private static final class Regression {
    private static final int RECENT = 0;
    private static final int LONG_TERM = 1;
    private static final int PRESENT = 2;
    private static final int CONSTANT = 3;

    private final double[][] moments = new double[4][4];
    private int count;
    private double[] coefficients = {};

    void addPeer(ActivityModel exporter, double volume) {
      double[] values = {exporter.recordsPerActiveSecond, exporter.longTermRecords, volume, 1};
      for (int row = 0; row < values.length; row++) {
        for (int column = 0; column < values.length; column++) {
          moments[row][column] += values[row] * values[column];
        }
      }
      count++;
    }

    double predictVolume(ActivityModel exporter) {
      if (coefficients.length == 0) {
        coefficients = fitCoefficients();
      }
      return Math.max(
          0,
          coefficients[RECENT] * exporter.recordsPerActiveSecond
              + coefficients[LONG_TERM] * exporter.longTermRecords
              + coefficients[CONSTANT]);
    }

    /** Fits what is left after scaling the recent volumes to two features whose mean is zero. */
    private double[] fitCoefficients() {
      double[] sums = moments[CONSTANT];
      double change = sums[PRESENT] / sums[RECENT];
      double[] residual = {-change, 0, 1, 0};
      double[] toMean = {-change, 0, 0, sums[PRESENT] / sums[CONSTANT]};
      double[] toLongTerm = {-change, sums[PRESENT] / sums[LONG_TERM], 0, 0};
      double ridge =
          MIN_RIDGE * (moments[PRESENT][PRESENT] + 1)
              + multiply(residual, residual) / count / PRIOR_VARIANCE;
      double meanSquare = multiply(toMean, toMean) + ridge;
      double longTermSquare = multiply(toLongTerm, toLongTerm) + ridge;
      double cross = multiply(toMean, toLongTerm);
      double determinant = meanSquare * longTermSquare - cross * cross;
      double meanProduct = multiply(toMean, residual);
      double longTermProduct = multiply(toLongTerm, residual);
      double meanWeight = (meanProduct * longTermSquare - longTermProduct * cross) / determinant;
      double longTermWeight = (longTermProduct * meanSquare - meanProduct * cross) / determinant;
      return new double[] {
        change * (1 - meanWeight - longTermWeight),
        longTermWeight * toLongTerm[LONG_TERM],
        0,
        meanWeight * toMean[CONSTANT]
      };
    }

    /** Returns the sum over the peers of the product of two linear combinations. */
    private double multiply(double[] left, double[] right) {
      double sum = 0;
      for (int row = 0; row < left.length; row++) {
        for (int column = 0; column < right.length; column++) {
          sum += left[row] * moments[row][column] * right[column];
        }
      }
      return sum;
    }
  }
}
