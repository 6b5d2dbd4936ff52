package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.BitSet;
import java.util.List;

/**
 * The means per window of each directed link's data flows, as half-precision floats, and the state
 * of its filter. The ACK flows of a direction use the baseline of the opposite direction's data,
 * which comes from the same hosts.
 */
public final class LinkBaselines {
  static final int FILTER_STATISTIC_COUNT = 2 * LinkCounts.CHANNEL_COUNT;

  /** The passes over all links are divided among threads in ranges of this length. */
  static final int LINKS_PER_TASK = 1 << 15;

  private static final int SCORED = 0;
  private static final int UNSCORED = 1;
  private static final int ARRIVALS = 2;
  private static final int UTILIZATION = 3;
  private static final int OUTLIERS = 4;
  private static final int COLUMN_COUNT = OUTLIERS + BAND_COUNT;

  /** Extends the range of a half-precision float to a million records per window. */
  private static final float SCALE = 16;

  /** An outlier mean below this is forgotten, which keeps the columns of rare bands sparse. */
  private static final float MIN_OUTLIER_MEAN = 0.3f / FabricRates.MEMORY_WINDOWS;

  /**
   * Below 1, so that a lasting change of the fabric's traffic becomes the baseline in about an
   * hour.
   */
  private static final double RELATIVE_TRAFFIC_SHARE = 0.85;

  private static final double MIN_TRAFFIC_FACTOR = 0.1;
  private static final int MIN_RELATIVE_AGE = 8;
  private static final float SURGE_FACTOR = 1.5f;
  private static final float SURGE_SLACK = 10;

  /** The directed links that are learned together; their temporary columns stay in the L1 cache. */
  private static final int CHUNK_ROWS = 512;

  /** By link: the cumulative sums of {@link CandidateFilter}. */
  final byte[] filterStatistics;

  /** By column and directed link, so that the passes over all links are vectorized. */
  private final short[][] means;

  private final byte[] ages;

  public LinkBaselines(int linkCount) {
    filterStatistics = new byte[linkCount * FILTER_STATISTIC_COUNT];
    means = new short[COLUMN_COUNT][2 * linkCount];
    ages = new byte[linkCount];
  }

  public static double getWindowCapacityBytes(Topology topology, int link) {
    return LinkSpeeds.getSpeedGbps(topology, link) * (1e9 / 8 * Windows.LENGTH_MS / 1000);
  }

  /** Returns the number of windows learned, up to the memory of the baseline. */
  public int getAge(int link) {
    return ages[link];
  }

  public float getMeanExposure(int directedLink, int band) {
    return getMean(directedLink, SCORED)
        + (band == Severity.STALLED ? getMean(directedLink, UNSCORED) : 0);
  }

  public float getMeanOutlierCount(int directedLink, int band) {
    return getMean(directedLink, OUTLIERS + band);
  }

  public float getMeanArrivalCount(int directedLink) {
    return getMean(directedLink, ARRIVALS);
  }

  public float getMeanUtilization(int directedLink) {
    return getMean(directedLink, UTILIZATION);
  }

  /** Learns one window for every link but {@code frozenLinks}. */
  public void learnWindow(
      Topology topology,
      LinkCounts counts,
      NullModel model,
      BitSet frozenLinks,
      Parallelism parallelism) {
    parallelism.forEachRange(
        2 * ages.length,
        2 * LINKS_PER_TASK,
        (startRow, endRow) -> learnRows(topology, counts, model, frozenLinks, startRow, endRow));
  }

  private void learnRows(
      Topology topology,
      LinkCounts counts,
      NullModel model,
      BitSet frozenLinks,
      int startRow,
      int endRow) {
    // Traffic is learned relative to the fabric's, so that frozen baselines stay comparable in a
    // surge.
    float arrivalScale =
        (float)
            StrictMath.pow(
                Math.max(MIN_TRAFFIC_FACTOR, model.getArrivalFactor()), -RELATIVE_TRAFFIC_SHARE);
    float loadScale =
        (float)
            StrictMath.pow(
                Math.max(MIN_TRAFFIC_FACTOR, model.getLoadFactor()), -RELATIVE_TRAFFIC_SHARE);
    float[] rates = new float[CHUNK_ROWS];
    float[] chunk = new float[CHUNK_ROWS];
    float[][] values = new float[COLUMN_COUNT][CHUNK_ROWS];
    for (int firstRow = startRow; firstRow < endRow; firstRow += CHUNK_ROWS) {
      int rowCount = Math.min(CHUNK_ROWS, endRow - firstRow);
      gatherCounts(counts, firstRow, rowCount, values);
      for (int index = 0; index < rowCount; index += 2) {
        int link = (firstRow + index) >> 1;
        boolean isRelative = ages[link] >= MIN_RELATIVE_AGE;
        scaleTraffic(
            values,
            index,
            isRelative ? arrivalScale : 1,
            (isRelative ? loadScale : 1) / (float) getWindowCapacityBytes(topology, link));
      }
      advanceAges(values, firstRow, rowCount, frozenLinks, rates);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        float minMean = column == UNSCORED || column >= OUTLIERS ? MIN_OUTLIER_MEAN : 0;
        decodeMeans(means[column], firstRow, rowCount, chunk);
        updateMeans(chunk, values[column], rates, minMean);
        encodeMeans(chunk, means[column], firstRow, rowCount);
      }
    }
  }

  private static void gatherCounts(
      LinkCounts counts, int firstRow, int rowCount, float[][] values) {
    counts.copyColumn(LinkRows.SCORED, firstRow, rowCount, values[SCORED]);
    counts.copyColumn(LinkRows.UNSCORED, firstRow, rowCount, values[UNSCORED]);
    for (int band = 0; band < BAND_COUNT; band++) {
      counts.copyColumn(LinkRows.OUTLIERS + band, firstRow, rowCount, values[OUTLIERS + band]);
    }
    float[] arrivals = values[ARRIVALS];
    float[] loads = values[UTILIZATION];
    for (int index = 0; index < rowCount; index++) {
      arrivals[index] = counts.getArrivalCount(firstRow + index);
      loads[index] = counts.getLoadBytes(firstRow + index);
    }
  }

  private static void scaleTraffic(
      float[][] values, int index, float arrivalScale, float utilizationScale) {
    for (int direction = 0; direction < 2; direction++) {
      values[ARRIVALS][index + direction] *= arrivalScale;
      values[UTILIZATION][index + direction] *= utilizationScale;
    }
  }

  /** Sets the learning rates of a chunk, which are 0 for frozen links, and ages the others. */
  private void advanceAges(
      float[][] values, int firstRow, int rowCount, BitSet frozenLinks, float[] rates) {
    for (int index = 0; index < rowCount; index++) {
      int link = (firstRow + index) >> 1;
      int age = ages[link];
      // A surge would outweigh all earlier windows, so its window is learned at a lower rate.
      float usualCount =
          SURGE_FACTOR * getMeanExposure(firstRow + index, Severity.STALLED) + SURGE_SLACK;
      float recordCount = values[SCORED][index] + values[UNSCORED][index];
      float surge = age < 2 || recordCount <= usualCount ? 1 : recordCount / usualCount;
      boolean isFrozen = frozenLinks.get(link);
      rates[index] = isFrozen ? 0 : FabricRates.getLearningRate(age) / (surge * surge);
      if (!isFrozen && age < FabricRates.MEMORY_WINDOWS) {
        ages[link] += (byte) (index & 1);
      }
    }
  }

  /** Copies the baseline of {@code sourceLink}, exchanging its directions if {@code isReversed}. */
  public void copyLink(LinkBaselines source, int sourceLink, int targetLink, boolean isReversed) {
    ages[targetLink] = source.ages[sourceLink];
    for (int direction = 0; direction < 2; direction++) {
      int targetDirection = isReversed ? 1 - direction : direction;
      for (int column = 0; column < COLUMN_COUNT; column++) {
        means[column][2 * targetLink + targetDirection] =
            source.means[column][2 * sourceLink + direction];
      }
    }
  }

  double getOutlierRate(int directedLink, int band) {
    float exposure = getMeanExposure(directedLink, band);
    return exposure > 0 ? getMeanOutlierCount(directedLink, band) / exposure : 0;
  }

  /** Lowers the outlier rates of {@code link} to {@code maxRates}, by direction and band. */
  void limitOutliers(int link, double[][] maxRates) {
    for (int direction = 0; direction < 2; direction++) {
      for (int band = 0; band < BAND_COUNT; band++) {
        limitMean(
            2 * link + direction,
            OUTLIERS + band,
            maxRates[direction][band] * getMeanExposure(2 * link + direction, band));
      }
    }
  }

  /**
   * Lowers the arrivals and the load of {@code link} to those of the only link of {@code
   * reference}.
   */
  void limitTraffic(int link, LinkBaselines reference) {
    for (int direction = 0; direction < 2; direction++) {
      limitMean(2 * link + direction, ARRIVALS, reference.getMean(direction, ARRIVALS));
      limitMean(2 * link + direction, UTILIZATION, reference.getMean(direction, UTILIZATION));
    }
  }

  private void limitMean(int directedLink, int column, double maxMean) {
    means[column][directedLink] =
        Float.floatToFloat16((float) Math.min(getMean(directedLink, column), maxMean) / SCALE);
  }

  private float getMean(int directedLink, int column) {
    return Float.float16ToFloat(means[column][directedLink]) * SCALE;
  }

  /** The compiler vectorizes the conversions and the update only as separate loops. */
  private static void decodeMeans(short[] column, int firstRow, int rowCount, float[] chunk) {
    for (int index = 0; index < rowCount; index++) {
      chunk[index] = Float.float16ToFloat(column[firstRow + index]);
    }
  }

  private static void updateMeans(float[] chunk, float[] values, float[] rates, float minMean) {
    for (int index = 0; index < chunk.length; index++) {
      float mean = chunk[index] * SCALE;
      mean += rates[index] * (values[index] - mean);
      // Zero below minMean, without a branch, which would prevent vectorization.
      float limit = Math.max(0, (mean - minMean) * 0x1p40f);
      chunk[index] = Math.min(Math.min(mean, limit) / SCALE, 65_000);
    }
  }

  private static void encodeMeans(float[] chunk, short[] column, int firstRow, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      column[firstRow + index] = Float.floatToFloat16(chunk[index]);
    }
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getEncodedSize() {
    return Integer.BYTES
        + ages.length * (1 + FILTER_STATISTIC_COUNT + 2 * COLUMN_COUNT * Short.BYTES);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeInt(ages.length).writeRaw(ages).writeRaw(filterStatistics);
    for (short[] column : means) {
      Codecs.writeShorts(writer, column);
    }
  }

  public static LinkBaselines readFrom(BinaryReader reader) {
    LinkBaselines baselines = new LinkBaselines(reader.readInt());
    for (byte[] target : List.of(baselines.ages, baselines.filterStatistics)) {
      System.arraycopy(
          reader.getBuffer(), reader.skipBytes(target.length), target, 0, target.length);
    }
    for (short[] column : baselines.means) {
      Codecs.readShorts(reader, column);
    }
    return baselines;
  }
}
