package io.waveline.detector.scoring;

import static io.waveline.detector.scoring.LogThroughput.BIN_COUNT;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_BIN;

import java.util.Arrays;

/** The healthy distribution of a peer group's {@link LogThroughput}. */
public final class ThroughputDistribution {
  private final float[] sharesBelow = new float[BIN_COUNT + 1];
  private final int shift;

  /** {@code density} has a positive weight for each bin, and is moved by {@code shift} units. */
  public ThroughputDistribution(float[] density, int shift) {
    this.shift = shift;
    float total = LogThroughput.sumCounts(density);
    float sum = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      sum += density[bin];
      sharesBelow[bin + 1] = sum / total;
    }
  }

  public float getShareBelow(int value) {
    int position = Math.min(Math.max(value - shift, 0), BIN_COUNT * UNITS_PER_BIN - 1);
    int bin = position / UNITS_PER_BIN;
    return sharesBelow[bin]
        + (sharesBelow[bin + 1] - sharesBelow[bin]) * (position % UNITS_PER_BIN) / UNITS_PER_BIN;
  }

  /** Returns the value below which {@code share} of the flows lie, to half a bin. */
  public int findQuantile(float share) {
    int index = Arrays.binarySearch(sharesBelow, share);
    return (index < 0 ? ~index * UNITS_PER_BIN - UNITS_PER_BIN / 2 : index * UNITS_PER_BIN) + shift;
  }
}
