package io.waveline.coverage;

import io.waveline.common.OrderStatistics;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Estimates the loss of exporters with a constant sequence number from the others' loss and from
 * their usual volume.
 *
 * <p>Null model: such an exporter loses datagrams at the others' rate, and misses its forecast by
 * no more than they do in the window. A further shortfall is loss if it is significant by itself,
 * or if the sum over all such exporters is.
 */
final class HiddenLoss {
  /** Volumes have heavier tails than a normal distribution. */
  static final double MIN_STANDARD_SCORE = 5;

  /** The least standard deviation of a volume relative to its forecast, besides Poisson noise. */
  private static final double MIN_RELATIVE_DEVIATION = 0.05;

  /** The standard deviation of a normal distribution over its median absolute deviation. */
  private static final double DEVIATION_FACTOR = 1.48;

  /**
   * The traffic of fewer exporters can fall by chance, so their shortfall must last two windows.
   */
  private static final int MIN_IMMEDIATE_EXPORTER_COUNT = 5;

  private record Shortfall(
      ActivityModel exporter, ExporterObservation observation, double records, double variance) {}

  private HiddenLoss() {}

  /**
   * Adds the loss of the null model, and sets {@link ExporterObservation#hiddenLossRecords}, given
   * each expected volume.
   */
  static void estimateAll(
      List<ActivityModel> exporters, List<ExporterObservation> observations, long windowSecond) {
    if (observations.stream().noneMatch(ExporterObservation::hidesLoss)) {
      exporters.forEach(exporter -> exporter.hasShortfall = false);
      return;
    }
    DoubleArrayList measuredScores = new DoubleArrayList();
    DoubleArrayList constantScores = new DoubleArrayList();

    List<Shortfall> shortfalls = new ArrayList<>();
    double totalRecords = 0;
    double totalVariance = 0;
    for (int index = 0; index < exporters.size(); index++) {
      ExporterObservation observation = observations.get(index);
      if (observation.hidesLoss()) {
        // TailEstimate has the datagrams after the last one that arrived.
        observation.missingRecords +=
            observation.recordCount
                * observation.lossRate
                / (1 - observation.lossRate)
                * observation.messageCount
                / (observation.messageCount + 1);
      }
      double expected = exporters.get(index).predictRecords(observation, windowSecond);
      if (expected > 0) {
        double records = expected - (double) observation.recordCount - observation.missingRecords;
        double variance = computeMinVariance(expected);
        (observation.hidesLoss() ? constantScores : measuredScores)
            .add(records / Math.sqrt(variance));
        if (observation.hidesLoss()) {
          shortfalls.add(new Shortfall(exporters.get(index), observation, records, variance));
          totalRecords += records;
          totalVariance += variance;
        }
      }
    }
    double minScore =
        computeMinScore(
            DoubleStream.concat(listDeviations(measuredScores), listDeviations(constantScores)));
    boolean isWidespread = totalRecords > minScore * Math.sqrt(totalVariance);
    shortfalls.removeIf(
        shortfall ->
            !isWidespread && shortfall.records <= minScore * Math.sqrt(shortfall.variance));
    for (Shortfall shortfall : shortfalls) {
      if (shortfall.exporter.hasShortfall || shortfalls.size() >= MIN_IMMEDIATE_EXPORTER_COUNT) {
        shortfall.observation.hiddenLossRecords = shortfall.records;
      }
    }
    exporters.forEach(exporter -> exporter.hasShortfall = false);
    shortfalls.forEach(shortfall -> shortfall.exporter.hasShortfall = true);
  }

  static double computeMinVariance(double expected) {
    return expected * (1 + expected * MIN_RELATIVE_DEVIATION * MIN_RELATIVE_DEVIATION);
  }

  /** Returns the least significant score, given the scores' deviations from their median. */
  static double computeMinScore(DoubleStream deviations) {
    return MIN_STANDARD_SCORE * Math.max(1, DEVIATION_FACTOR * findMedian(deviations));
  }

  private static DoubleStream listDeviations(DoubleArrayList scores) {
    double median = findMedian(scores.doubleStream());
    return scores.doubleStream().map(score -> Math.abs(score - median));
  }

  static double findMedian(DoubleStream values) {
    return OrderStatistics.selectMedian(values.toArray());
  }
}
