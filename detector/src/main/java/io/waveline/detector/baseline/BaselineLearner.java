package io.waveline.detector.baseline;

import static io.waveline.detector.baseline.LinkBaselines.CHUNK_ROWS;
import static io.waveline.detector.baseline.LinkBaselines.SCALE;

import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Adds one window to a range of {@link LinkBaselines}. Each step is a loop over a chunk without a
 * branch, because the compiler vectorizes only those.
 */
final class BaselineLearner {
  /** An outlier mean below this is forgotten, which keeps the columns of rare bands sparse. */
  private static final float MIN_OUTLIER_MEAN = 0.3f / FabricRates.MEMORY_WINDOWS;

  /**
   * Below 1, so that a lasting change of the fabric's traffic becomes the baseline in about an
   * hour.
   */
  private static final double RELATIVE_TRAFFIC_SHARE = 0.85;

  private static final double MIN_TRAFFIC_FACTOR = 0.1;
  private static final int MIN_RELATIVE_AGE = 8;
  private static final int MIN_SURGE_AGE = 2;
  private static final float SURGE_FACTOR = 1.5f;
  private static final float SURGE_SLACK = 10;

  private final LinkBaselines baselines;
  private final Topology topology;
  private final LinkCounts counts;
  private final BitSet frozenLinks;

  // Traffic is learned relative to the fabric's, so that frozen baselines stay comparable in a
  // surge.
  private final float arrivalScale;
  private final float loadScale;

  // By row of the chunk.
  private final float[] rates = new float[CHUNK_ROWS];
  private final float[] surgeWeights = new float[CHUNK_ROWS];
  private final float[] arrivalScales = new float[CHUNK_ROWS];
  private final float[] utilizationScales = new float[CHUNK_ROWS];
  private final float[] recordCounts = new float[CHUNK_ROWS];
  private final float[] values = new float[CHUNK_ROWS];
  private final float[] means = new float[CHUNK_ROWS];

  BaselineLearner(
      LinkBaselines baselines,
      Topology topology,
      LinkCounts counts,
      NullModel model,
      BitSet frozenLinks) {
    this.baselines = baselines;
    this.topology = topology;
    this.counts = counts;
    this.frozenLinks = frozenLinks;
    arrivalScale = computeScale(model.getArrivalFactor());
    loadScale = computeScale(model.getLoadFactor());
  }

  void learnLinks(IndexRange links) {
    for (int link = links.start(); link < links.end(); link += CHUNK_ROWS / 2) {
      int linkCount = Math.min(CHUNK_ROWS / 2, links.end() - link);
      advanceAges(link, linkCount);
      learnChunk(baselines.index.getRow(2 * link), 2 * linkCount);
    }
  }

  private static float computeScale(double trafficFactor) {
    return (float)
        StrictMath.pow(Math.max(MIN_TRAFFIC_FACTOR, trafficFactor), -RELATIVE_TRAFFIC_SHARE);
  }

  private void learnChunk(int firstRow, int rowCount) {

    System.arraycopy(counts.getColumn(LinkRows.SCORED), firstRow, recordCounts, 0, rowCount);
    loadCounts(LinkRows.UNSCORED, firstRow, rowCount);
    addValues(recordCounts, values);
    baselines.decodeMeans(LinkBaselines.SCORED, firstRow, rowCount, means);
    baselines.decodeMeans(LinkBaselines.UNSCORED, firstRow, rowCount, values);
    addValues(means, values);
    lowerSurgeRates();

    loadCounts(LinkRows.SCORED, firstRow, rowCount);
    learnValues(LinkBaselines.SCORED, firstRow, rowCount, 0);
    loadCounts(LinkRows.UNSCORED, firstRow, rowCount);
    learnValues(LinkBaselines.UNSCORED, firstRow, rowCount, MIN_OUTLIER_MEAN);
    for (int band = 0; band < Severity.BAND_COUNT; band++) {
      loadCounts(LinkRows.OUTLIERS + band, firstRow, rowCount);
      learnValues(LinkBaselines.OUTLIERS + band, firstRow, rowCount, MIN_OUTLIER_MEAN);
    }
    loadCounts(LinkRows.NON_ARRIVALS, firstRow, rowCount);
    convertToArrivals();
    learnValues(LinkBaselines.ARRIVALS, firstRow, rowCount, 0);
    loadCounts(LinkRows.LOAD, firstRow, rowCount);
    convertToUtilizations();
    learnValues(LinkBaselines.UTILIZATION, firstRow, rowCount, 0);
  }

  /**
   * Sets what depends on a link's age and speed, for each run of equal ones. A frozen link gets a
   * rate of 0 and keeps its age.
   */
  private void advanceAges(int firstLink, int linkCount) {
    int endLink = firstLink + linkCount;
    for (int start = firstLink, end; start < endLink; start = end) {
      end = findRunEnd(start, endLink);
      int age = baselines.getAge(start);
      boolean isFrozen = frozenLinks.get(start);
      boolean isRelative = age >= MIN_RELATIVE_AGE;
      int from = 2 * (start - firstLink);
      int to = 2 * (end - firstLink);
      Arrays.fill(rates, from, to, isFrozen ? 0 : FabricRates.getLearningRate(age));
      Arrays.fill(surgeWeights, from, to, age < MIN_SURGE_AGE ? 0 : 1);
      Arrays.fill(arrivalScales, from, to, isRelative ? arrivalScale : 1);
      Arrays.fill(
          utilizationScales,
          from,
          to,
          (isRelative ? loadScale : 1)
              / (float) LinkBaselines.getWindowCapacityBytes(topology, start));
      if (!isFrozen && age < FabricRates.MEMORY_WINDOWS) {
        int slot = baselines.index.getSlot(start);
        Arrays.fill(baselines.ages, slot, slot + end - start, (byte) (age + 1));
      }
    }
  }

  private int findRunEnd(int start, int endLink) {
    int age = baselines.getAge(start);
    double speedGbps = topology.getSpeedGbps(start);
    boolean isFrozen = frozenLinks.get(start);
    int end = start + 1;
    while (end < endLink
        && baselines.getAge(end) == age
        && topology.getSpeedGbps(end) == speedGbps
        && frozenLinks.get(end) == isFrozen) {
      end++;
    }
    return end;
  }

  private void loadCounts(int column, int firstRow, int rowCount) {
    System.arraycopy(counts.getColumn(column), firstRow, values, 0, rowCount);
  }

  static void addValues(float[] sums, float[] addends) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      sums[index] += addends[index];
    }
  }

  /** A surge would outweigh all earlier windows, so its window is learned at a lower rate. */
  private void lowerSurgeRates() {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      float usualCount = SURGE_FACTOR * (means[index] * SCALE) + SURGE_SLACK;
      float surge = Math.max(1, surgeWeights[index] * recordCounts[index] / usualCount);
      rates[index] /= surge * surge;
    }
  }

  private void convertToArrivals() {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      values[index] =
          LinkCounts.countArrivals(recordCounts[index], values[index]) * arrivalScales[index];
    }
  }

  private void convertToUtilizations() {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      values[index] = values[index] * LinkCounts.BYTES_PER_LOAD_UNIT * utilizationScales[index];
    }
  }

  private void learnValues(int column, int firstRow, int rowCount, float minMean) {
    baselines.decodeMeans(column, firstRow, rowCount, means);
    updateMeans(minMean);
    baselines.encodeMeans(column, firstRow, rowCount, means);
  }

  private void updateMeans(float minMean) {
    for (int index = 0; index < CHUNK_ROWS; index++) {
      float mean = means[index] * SCALE;
      mean += rates[index] * (values[index] - mean);
      // Zero below minMean.
      float excess = mean - minMean;
      float limit = (excess + Math.abs(excess)) * 0x1p39f;
      means[index] = Math.min(Math.min(mean, limit) / SCALE, 65_000);
    }
  }
}
