package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Fabric-wide means over the learned windows: outlier rates of healthy links, and their dispersion.
 */
public final class FabricRates {
  /** The memory of every baseline, in windows. */
  public static final int MEMORY_WINDOWS = 100;

  /** No level is treated as rarer than this, whatever has been observed. */
  static final double MIN_RATE = 1e-5;

  private static final float MAX_DISPERSION = 8;
  private static final float MAX_DISPERSION_STEP = 2;

  /** A disturbed window has this multiple of the usual medium and severe outliers. */
  private static final double DISTURBANCE_FACTOR = 1.6;

  private static final double DISTURBANCE_EVIDENCE = 5;

  /** A disturbance that outlasts the deadline for naming its faults is learned as normal. */
  private static final int MAX_DISTURBED_WINDOWS = 30;

  /** The rates are still settling before this many windows. */
  private static final int MIN_DISTURBED_AGE = 12;

  private final float[] outlierMeans = new float[Severity.LEVEL_COUNT];

  /** The mean exposure of the tail levels, then of the stalled level. */
  private final float[] exposureMeans = new float[2];

  /** Variance over mean of the outlier counts by band: of host links, then of other links. */
  private final float[] dispersions = new float[2 * Severity.BAND_COUNT];

  /** Drift must show within the first minutes, and hosts are many enough for a short memory. */
  final Heterogeneity hostHeterogeneity = new Heterogeneity(0.9f);

  final Heterogeneity coreHeterogeneity = new Heterogeneity(0.97f);

  private int age;
  private int disturbedWindowCount;

  public FabricRates() {
    Arrays.fill(dispersions, 1);
  }

  /** Returns the weight of a new window in a mean that has learned {@code age} windows. */
  public static float getLearningRate(int age) {
    return Math.max(1f / MEMORY_WINDOWS, 1.5f / (age + 1.5f));
  }

  /** Returns the number of windows with scored records that have been learned. */
  public int getAge() {
    return age;
  }

  double getLevelRate(int level) {
    double exposure = exposureMeans[level == Severity.STALLED_LEVEL ? 1 : 0];
    if (exposure == 0) {
      return Math.max(MIN_RATE, Severity.getTailProbability(level));
    }
    return Math.max(
        MIN_RATE, (outlierMeans[level] + 1.0 / Math.min(age, MEMORY_WINDOWS)) / exposure);
  }

  double getBandRate(int band) {
    return getLevelRate(2 * band + 1) + (band == Severity.STALLED ? 0 : getLevelRate(2 * band + 2));
  }

  public double[] listBandRates() {
    return IntStream.range(0, Severity.BAND_COUNT).mapToDouble(this::getBandRate).toArray();
  }

  public float getDispersion(boolean isHostLink, int band) {
    return dispersions[(isHostLink ? 0 : Severity.BAND_COUNT) + band];
  }

  /**
   * Returns whether a window has far more deep outliers than usual outside the suspected links.
   * Many faults at once do that before any is suspected, and their flows must not be learned.
   */
  public boolean trackDisturbance(double[] outlierCounts, double scoredCount) {
    double count = 0;
    for (int level = 2 * Severity.MEDIUM + 1; level <= Severity.TAIL_LEVEL_COUNT; level++) {
      count += outlierCounts[level];
    }
    double expected = scoredCount * (getBandRate(Severity.MEDIUM) + getBandRate(Severity.SEVERE));
    boolean isDisturbed =
        age >= MIN_DISTURBED_AGE
            && FastLog.computeExcessEvidence(count, DISTURBANCE_FACTOR * expected)
                >= DISTURBANCE_EVIDENCE;
    disturbedWindowCount =
        Math.clamp(disturbedWindowCount + (isDisturbed ? 1 : -1), 0, MAX_DISTURBED_WINDOWS);
    return isDisturbed && disturbedWindowCount < MAX_DISTURBED_WINDOWS;
  }

  /** Learns the outliers by level among one window's flows that crossed no suspected link. */
  public void learnRates(double[] outlierCounts, double scoredCount, double recordCount) {
    float rate = getLearningRate(age);
    for (int level = 1; level < Severity.LEVEL_COUNT; level++) {
      outlierMeans[level] += (float) (rate * (outlierCounts[level] - outlierMeans[level]));
    }
    exposureMeans[0] += (float) (rate * (scoredCount - exposureMeans[0]));
    exposureMeans[1] += (float) (rate * (recordCount - exposureMeans[1]));
    age = Math.min(age + 1, Short.MAX_VALUE);
  }

  void learnDispersion(boolean isHostLink, int band, double observed) {
    int index = (isHostLink ? 0 : Severity.BAND_COUNT) + band;
    // A rare band expects so few outliers that one window with a fault would dominate the mean.
    float limited = (float) Math.min(observed, MAX_DISPERSION_STEP * dispersions[index]);
    float updated = dispersions[index] + getLearningRate(age + 4) * (limited - dispersions[index]);
    dispersions[index] = Math.clamp(updated, 1, MAX_DISPERSION);
  }

  public void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer.writeVarLong(age).writeVarLong(disturbedWindowCount), outlierMeans);
    Codecs.writeFloats(writer, exposureMeans);
    Codecs.writeFloats(writer, dispersions);
    hostHeterogeneity.writeTo(writer);
    coreHeterogeneity.writeTo(writer);
  }

  public static FabricRates readFrom(BinaryReader reader) {
    FabricRates rates = new FabricRates();
    rates.age = reader.readVarInt();
    rates.disturbedWindowCount = reader.readVarInt();
    Codecs.readFloats(reader, rates.outlierMeans);
    Codecs.readFloats(reader, rates.exposureMeans);
    Codecs.readFloats(reader, rates.dispersions);
    rates.hostHeterogeneity.readFrom(reader);
    rates.coreHeterogeneity.readFrom(reader);
    return rates;
  }
}
