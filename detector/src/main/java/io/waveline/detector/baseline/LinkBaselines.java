package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.LinkCounts;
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

  static final int SCORED = 0;
  static final int UNSCORED = 1;
  static final int ARRIVALS = 2;
  static final int UTILIZATION = 3;
  static final int OUTLIERS = 4;
  private static final int COLUMN_COUNT = OUTLIERS + BAND_COUNT;

  /** Extends the range of a half-precision float to a million records per window. */
  static final float SCALE = 16;

  /** The directed links that are processed together; their temporary columns stay in the cache. */
  static final int CHUNK_ROWS = 2048;

  /** By link: the cumulative sums of {@link CandidateFilter}. */
  final byte[] filterStatistics;

  /** By column and directed link, so that the passes over all links are vectorized. */
  private final short[][] means;

  final byte[] ages;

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
        (startRow, endRow) ->
            new BaselineLearner(this, topology, counts, model, frozenLinks)
                .learnRows(startRow, endRow));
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

  /** Reads the means over {@link #SCALE}. */
  void decodeMeans(int columnIndex, int firstRow, int rowCount, float[] chunk) {
    short[] column = means[columnIndex];
    for (int index = 0; index < rowCount; index++) {
      chunk[index] = Float.float16ToFloat(column[firstRow + index]);
    }
  }

  void encodeMeans(int columnIndex, int firstRow, int rowCount, float[] chunk) {
    short[] column = means[columnIndex];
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
