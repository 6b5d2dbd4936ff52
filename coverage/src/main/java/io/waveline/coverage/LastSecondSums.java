package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Finds the continuous sources that were cut off within the window's last second, which leaves
 * neither a gap nor an overdue message.
 *
 * <p>Null model: a source's last second has the volume of its earlier ones, or more if that of the
 * median source rises. A shortfall is loss if it is significant by itself, or if that of the sum
 * is. A surge that ends at the base rate is no loss.
 */
final class LastSecondSums {
  private static final int LAST_SECOND = WINDOW_SECONDS - 1;

  /** The share of a second whose loss makes a window incomplete. */
  private static final double MIN_SHARE =
      WINDOW_SECONDS * (1 - WindowCoverage.MIN_COMPLETE_COVERAGE);

  /** For the sum, in deviations of its earlier seconds. */
  private static final double MIN_SCORE = 3;

  /** The histogram has rises up to a factor of 22. */
  private static final double RISE_STEP = 1.05;

  private static final int RISE_COUNT = 64;

  private static final int BASE_RATE = 0;
  private static final int VARIANCE = 1;
  private static final int SQUARE = 2;

  private final long[] records = new long[WINDOW_SECONDS];

  /** Of each source: its base rate, its variance over the earlier seconds, their mean's square. */
  private final long[] moments = new long[3];

  /** The sources by the logarithm of their last second over their earlier mean; falls are at 0. */
  private final long[] riseCounts = new long[RISE_COUNT];

  // The results of testSums.
  private double fabricMean;
  private double medianRise;
  private double dispersion;
  private boolean isWidespread;
  private boolean isEndOfSurge;

  void addSource(SourceModel model) {
    SourceObservation observation = model.observation;
    if (!model.timer.isContinuous()
        || model.isSilent
        || model.timer.lastSecond < LAST_SECOND - model.timer.getTimeoutSeconds()) {
      return;
    }
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      records[second] += Math.round(observation.getEmittedRecords(second));
    }
    double mean = computeEarlierMean(observation);
    moments[BASE_RATE] += Math.round((double) model.baseRate);
    moments[VARIANCE] += Math.round(computeVariance(observation::getEmittedRecords, _ -> mean));
    moments[SQUARE] += Math.round(mean * mean);
    double rise = observation.getEmittedRecords(LAST_SECOND) / mean;
    long index = rise > 1 ? (long) (StrictMath.log(rise) / StrictMath.log(RISE_STEP)) : 0;
    riseCounts[Math.clamp(index, 0, RISE_COUNT - 1)]++;
  }

  void addAll(LastSecondSums other) {
    CoverageSums.addArray(other.records, records);
    CoverageSums.addArray(other.moments, moments);
    CoverageSums.addArray(other.riseCounts, riseCounts);
  }

  /** Returns the records that the last second of a source lacks. The result is signed. */
  double estimateRecords(SourceModel model) {
    SourceObservation observation = model.observation;
    double mean = computeEarlierMean(observation);
    double last = observation.getEmittedRecords(LAST_SECOND);
    if (isEndOfSurge || (!isWidespread && isEndOfSurge(mean, last, model.baseRate))) {
      return 0;
    }
    double variance =
        computeVariance(
            observation::getEmittedRecords, second -> mean * (double) records[second] / fabricMean);
    double shortfall = medianRise * mean - last;
    variance =
        Math.max(
            medianRise * medianRise * variance,
            dispersion * CoverageSums.computeVariance(medianRise * mean));
    boolean isTruncated =
        (observation.mayBeTruncated || observation.getLastActiveSecond() < LAST_SECOND)
            && (isWidespread
                || (observation.hasDivisibleSeconds()
                    && CoverageSums.isShortfall(shortfall, variance)));
    double absentRecords = observation.absentMessageRecords - observation.gapRecords[LAST_SECOND];
    double lostRecords = isTruncated ? shortfall : 0;
    return observation.absentMessageRecords > 0
        ? Math.max(lostRecords, absentRecords)
        : lostRecords;
  }

  /** Returns a copy on which {@link #estimateRecords} may be called. */
  LastSecondSums testSums() {
    LastSecondSums tested = new LastSecondSums();
    tested.addAll(this);
    int index = 0;
    for (long remaining = Arrays.stream(riseCounts).sum() / 2 - riseCounts[0];
        remaining > 0 && index < RISE_COUNT - 1;
        remaining -= riseCounts[index]) {
      index++;
    }
    tested.medianRise = StrictMath.pow(RISE_STEP, index);
    double mean = (double) Arrays.stream(records, 0, LAST_SECOND).sum() / LAST_SECOND;
    tested.fabricMean = Math.max(1, mean);
    double variance = computeVariance(second -> (double) records[second], _ -> mean);
    // Four seconds estimate one source's variance poorly. This is the mean one, less the fabric's.
    double squares = (double) moments[SQUARE];
    tested.dispersion =
        Math.max(
            1,
            ((double) moments[VARIANCE] - squares * variance / (mean * mean + 1))
                / (1
                    + mean
                    + squares
                        * CoverageSums.MIN_RELATIVE_DEVIATION
                        * CoverageSums.MIN_RELATIVE_DEVIATION));
    double last = (double) records[LAST_SECOND];
    tested.isEndOfSurge = isEndOfSurge(mean, last, (double) moments[BASE_RATE]);
    tested.isWidespread =
        mean - last > Math.max(MIN_SHARE * mean, MIN_SCORE * Math.sqrt(variance))
            && CoverageSums.isShortfall(mean - last, mean * (1 + 1.0 / LAST_SECOND));
    return tested;
  }

  private static boolean isEndOfSurge(double mean, double last, double baseRate) {
    return mean > SourceModel.SURGE_FACTOR * baseRate
        && !CoverageSums.isShortfall(
            Math.abs(last - baseRate), CoverageSums.computeVariance(baseRate));
  }

  private static double computeVariance(
      IntToDoubleFunction getRecords, IntToDoubleFunction getExpected) {
    double sum = 0;
    for (int second = 0; second < LAST_SECOND; second++) {
      double deviation = getRecords.applyAsDouble(second) - getExpected.applyAsDouble(second);
      sum += deviation * deviation;
    }
    return sum / (LAST_SECOND - 1);
  }

  private static double computeEarlierMean(SourceObservation observation) {
    return Math.max(1, observation.sumEmittedRecords(0, LAST_SECOND - 1)) / LAST_SECOND;
  }

  void writeTo(BinaryWriter writer) {
    CoverageSums.writeArray(records, writer);
    CoverageSums.writeArray(moments, writer);
    CoverageSums.writeArray(riseCounts, writer);
  }

  void readSums(BinaryReader reader) {
    CoverageSums.readArray(reader, records);
    CoverageSums.readArray(reader, moments);
    CoverageSums.readArray(reader, riseCounts);
  }
}
