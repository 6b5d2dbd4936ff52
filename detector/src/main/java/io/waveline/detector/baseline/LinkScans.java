package io.waveline.detector.baseline;

import static io.waveline.detector.baseline.LinkBaselines.CHUNK_ROWS;
import static io.waveline.detector.baseline.LinkBaselines.SCALE;

import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Vectorized searches in a link partition for the few directed links that can meet a condition.
 * They err toward finding a link, and callers test each one exactly. Results are in ascending
 * order.
 */
public final class LinkScans {
  /** Covers the rounding errors of single precision. */
  private static final float TOLERANCE = 1.01f;

  private final LinkBaselines baselines;

  // By row of the chunk. A link is found if its margin is positive.
  private final float[] margins = new float[CHUNK_ROWS];
  private final float[] means = new float[CHUNK_ROWS];
  private final float[] values = new float[CHUNK_ROWS];

  private int firstRow;
  private int rowCount;

  private LinkScans(LinkBaselines baselines) {
    this.baselines = baselines;
  }

  /** Finds those with at least {@code minCount} arrivals, and {@code factor} times their mean. */
  public static IntStream findSurges(
      LinkBaselines baselines, LinkCounts counts, double factor, double minCount) {
    return scanRows(
        baselines,
        scan -> {
          scan.loadRecordCounts(counts);
          scan.loadCounts(counts, LinkRows.NON_ARRIVALS, scan.margins);
          scan.loadMeans(LinkBaselines.ARRIVALS, scan.means);
          scan.testSurges((float) factor * SCALE, (float) minCount);
        });
  }

  /**
   * Finds those with under {@code share} of their mean records, if those are at least {@code
   * minMean}.
   */
  public static IntStream findDrops(
      LinkBaselines baselines, LinkCounts counts, double share, double minMean) {
    return scanRows(
        baselines,
        scan -> {
          scan.loadMeans(LinkBaselines.SCORED, scan.means);
          scan.addUnscoredMeans();
          scan.loadRecordCounts(counts);
          scan.testDrops((float) share, (float) minMean);
        });
  }

  /** Finds those whose mean utilization at the stated speed is at least {@code minUtilization}. */
  public static IntStream findBusyLinks(LinkBaselines baselines, double minUtilization) {
    return scanRows(
        baselines,
        scan -> {
          scan.loadMeans(LinkBaselines.UTILIZATION, scan.means);
          scan.testMeans((float) minUtilization);
        });
  }

  /**
   * Finds those whose learned outliers of any band, less one, exceed {@code bandRates} with a
   * Gaussian evidence of over {@code minEvidence} nats.
   */
  static IntStream findExcesses(LinkBaselines baselines, double[] bandRates, double minEvidence) {
    return scanRows(
        baselines,
        scan -> {
          // The evidence grows with the age.
          int age = scan.findMaxAge();
          Arrays.fill(scan.margins, 0);
          scan.loadMeans(LinkBaselines.SCORED, scan.means);
          for (int band = 0; band < Severity.BAND_COUNT; band++) {
            if (band == Severity.STALLED) {
              scan.addUnscoredMeans();
            }
            scan.loadMeans(LinkBaselines.OUTLIERS + band, scan.values);
            scan.testExcesses(age * SCALE, (float) bandRates[band], (float) minEvidence);
          }
        });
  }

  private static IntStream scanRows(LinkBaselines baselines, Consumer<LinkScans> computeMargins) {
    RangeIndex links = baselines.getLinks();
    LinkScans scan = new LinkScans(baselines);
    IntList rows = new IntArrayList();
    int endRow = 2 * links.getLinkCount();
    for (scan.firstRow = 0; scan.firstRow < endRow; scan.firstRow += CHUNK_ROWS) {
      scan.rowCount = Math.min(CHUNK_ROWS, endRow - scan.firstRow);
      computeMargins.accept(scan);
      scan.collectRows(rows);
    }
    return rows.intStream().map(row -> 2 * links.getLink(row >> 1) + (row & 1));
  }

  private void collectRows(IntList rows) {
    for (int index = findMargin(0); index < rowCount; index = findMargin(index + 1)) {
      rows.add(firstRow + index);
    }
  }

  private int findMargin(int start) {
    for (int index = start; index < rowCount; index++) {
      if (margins[index] > 0) {
        return index;
      }
    }
    return rowCount;
  }

  private int findMaxAge() {
    int age = 0;
    for (int slot = firstRow / 2; slot < (firstRow + rowCount) / 2; slot++) {
      age = Math.max(age, baselines.ages[slot]);
    }
    return age;
  }

  private void loadMeans(int column, float[] target) {
    baselines.decodeMeans(column, firstRow, rowCount, target);
  }

  private void loadCounts(LinkCounts counts, int column, float[] target) {
    System.arraycopy(counts.getColumn(column), firstRow, target, 0, rowCount);
  }

  private void addUnscoredMeans() {
    loadMeans(LinkBaselines.UNSCORED, values);
    BaselineLearner.addValues(means, values);
  }

  private void loadRecordCounts(LinkCounts counts) {
    loadCounts(counts, LinkRows.SCORED, values);
    loadCounts(counts, LinkRows.UNSCORED, margins);
    BaselineLearner.addValues(values, margins);
  }

  private void testSurges(float factor, float minCount) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      float arrivalCount = TOLERANCE * (values[index] - margins[index]);
      margins[index] =
          keepPositive(arrivalCount - minCount) * (arrivalCount - factor * means[index]);
    }
  }

  private void testDrops(float share, float minMean) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      float mean = TOLERANCE * SCALE * means[index];
      margins[index] = keepPositive(mean - minMean) * (share * mean - values[index]);
    }
  }

  private void testMeans(float minMean) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      margins[index] = TOLERANCE * SCALE * means[index] - minMean;
    }
  }

  private void testExcesses(float scale, float rate, float minEvidence) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      float expected = scale * rate * means[index];
      float surplus = keepPositive(TOLERANCE * scale * values[index] - 1 - expected);
      margins[index] += keepPositive(surplus * surplus - 2 * minEvidence * expected);
    }
  }

  private static float keepPositive(float value) {
    return (value + Math.abs(value)) / 2;
  }
}
