package io.waveline.detector.scoring;

import static io.waveline.detector.scoring.LogThroughput.BIN_COUNT;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_BIN;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_OCTAVE;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The severity level of a peer group's records as a step function of log throughput. Throughputs
 * are ranked by the ratio of their density among slowed flows to that among healthy flows, which is
 * the most powerful order (Neyman-Pearson). The gap between a group's main mode and a mode of paced
 * flows therefore has a higher level than the slower mode itself.
 *
 * @param shift the fall of the group's median in the latest window, which the steps include
 * @param median without the shift
 * @param steps in descending order: a throughput times 8, plus the level that begins below it
 */
public record LevelSteps(int shift, int median, int[] steps) {
  /** For a group that has no healthy distribution yet. */
  public static final LevelSteps NONE = new LevelSteps(0, 0, new int[0]);

  public static final int LEVEL_BITS = 3;
  public static final int LEVEL_MASK = (1 << LEVEL_BITS) - 1;

  /** The least distance of each level from the median, in octaves, however narrow the group is. */
  private static final double[] MIN_DEPTHS = {0, 0.35, 0.55, 0.75, 0.9, 1.05, 1.2};

  /**
   * A fault slows a flow by at least this many bins, with a probability that falls about inversely
   * with the distance: the sum of two exponentials with these decays per bin and this weight ratio.
   */
  private static final int MIN_SLOWDOWN_BINS = 3;

  private static final int MIN_PACED_DEPTH = 3 * UNITS_PER_OCTAVE / 2;

  private static final float NEAR_DECAY = 0.75f;
  private static final float FAR_DECAY = 0.96f;
  private static final float FAR_WEIGHT = 0.4f;

  /** An entry of a ranking has its bin in place of the lowest bits of its ratio. */
  private static final int BIN_MASK = 0xff;

  /** {@code density} is the positive healthy probability of each bin, without the shift. */
  static LevelSteps rankThroughputs(float[] density, int median, int shift) {
    int binCount = Math.clamp(median / UNITS_PER_BIN, 0, BIN_COUNT - 1);
    float[] masses = widenForShift(density, binCount, -shift / UNITS_PER_BIN);
    int[] ranking = new int[binCount];
    float near = 0;
    float far = 0;
    for (int bin = BIN_COUNT - 1; bin >= 0; bin--) {
      float source = bin + MIN_SLOWDOWN_BINS < BIN_COUNT ? density[bin + MIN_SLOWDOWN_BINS] : 0;
      near = NEAR_DECAY * near + source;
      far = FAR_DECAY * far + source;
      if (bin < binCount) {
        float inverseRatio = masses[bin] / (near + FAR_WEIGHT * far);
        insertEntry(ranking, bin, (Float.floatToRawIntBits(inverseRatio) & ~BIN_MASK) | bin);
      }
    }
    double[] precedingMasses = new double[binCount];
    double mass = 0;
    for (int entry : ranking) {
      precedingMasses[entry & BIN_MASK] = mass;
      mass += masses[entry & BIN_MASK];
    }
    return new LevelSteps(shift, median, createSteps(masses, precedingMasses, median, shift));
  }

  /** Sorts {@code entry} into the entries after {@code start}. Most arrive in descending order. */
  private static void insertEntry(int[] ranking, int start, int entry) {
    int index = start;
    for (; index + 1 < ranking.length && ranking[index + 1] < entry; index++) {
      ranking[index] = ranking[index + 1];
    }
    ranking[index] = entry;
  }

  /** A general slowdown may spare paced flows, which then lie higher relative to the median. */
  private static float[] widenForShift(float[] density, int binCount, int shiftBins) {
    float[] masses = Arrays.copyOf(density, binCount);
    for (int bin = 0; bin < binCount; bin++) {
      for (int source = Math.max(0, bin - shiftBins); source < bin; source++) {
        masses[bin] = Math.max(masses[bin], density[source]);
      }
    }
    return masses;
  }

  /** A level that ends within a bin gets the bin's slower part, so that its share is exact. */
  private static int[] createSteps(
      float[] masses, double[] precedingMasses, int median, int shift) {
    IntArrayList steps = new IntArrayList();
    int level = 0;
    for (int bin = masses.length - 1; bin >= 0; bin--) {
      int top = (bin + 1) * UNITS_PER_BIN;
      boolean keepsLevel =
          precedingMasses[bin] >= Severity.getTailProbability(level + 1)
              && precedingMasses[bin] + masses[bin] <= Severity.getTailProbability(level)
              && top <= median - MIN_DEPTHS[level] * UNITS_PER_OCTAVE;
      while (!keepsLevel && top > bin * UNITS_PER_BIN) {
        int next = Severity.TAIL_LEVEL_COUNT;
        int end = bin * UNITS_PER_BIN;
        for (; next > 0; next--) {
          double share = (Severity.getTailProbability(next) - precedingMasses[bin]) / masses[bin];
          int limit =
              (int)
                  Math.min(
                      (bin + Math.clamp(share, 0, 1)) * UNITS_PER_BIN + 0.5,
                      median - MIN_DEPTHS[next] * UNITS_PER_OCTAVE);
          if (limit >= top) {
            break;
          }
          end = Math.max(end, limit);
        }
        if (next != level) {
          level = next;
          steps.add((top + shift) << LEVEL_BITS | level);
        }
        top = end;
      }
    }
    return steps.toIntArray();
  }

  /** Returns the throughput from which on the level is 0. */
  public int getFirstThreshold() {
    return steps.length == 0 ? Integer.MIN_VALUE : steps[0] >> LEVEL_BITS;
  }

  /**
   * Returns the level of a throughput from which the hosts' offsets were subtracted. A paced flow
   * is no slower on a slow host, so a flow far below the median is also ranked as it was measured.
   */
  public int findLevel(int value, int measuredValue) {
    int level = findLevel(value);
    return level > 0 && measuredValue < getPacedThreshold()
        ? Math.min(level, findLevel(measuredValue))
        : level;
  }

  /** Returns the measured throughput below which {@link #findLevel(int, int)} ranks that too. */
  public int getPacedThreshold() {
    return median + shift - MIN_PACED_DEPTH;
  }

  int findLevel(int value) {
    int index = 0;
    while (index < steps.length && value < steps[index] >> LEVEL_BITS) {
      index++;
    }
    return index == 0 ? 0 : steps[index - 1] & LEVEL_MASK;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeSignedVarLong(shift).writeVarLong(median).writeVarLong(steps.length);
    int previous = median << LEVEL_BITS;
    for (int step : steps) {
      writer.writeVarLong(previous - step);
      previous = step;
    }
  }

  static LevelSteps readFrom(BinaryReader reader) {
    int shift = (int) reader.readSignedVarLong();
    int median = reader.readVarInt();
    int[] steps = new int[reader.readVarInt()];
    int previous = median << LEVEL_BITS;
    for (int index = 0; index < steps.length; index++) {
      previous -= reader.readVarInt();
      steps[index] = previous;
    }
    return new LevelSteps(shift, median, steps);
  }
}
