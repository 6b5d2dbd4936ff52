package io.waveline.detector.localization;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

/** The index of a link's counts by channel and severity band. */
public final class Cells {
  public static final int COUNT = CHANNEL_COUNT * BAND_COUNT;

  private Cells() {}

  public static int getCell(int channel, int band) {
    return channel * BAND_COUNT + band;
  }

  /** Sums the existing bands from {@code firstBand} through {@code lastBand} at {@code offset}. */
  static double sumBands(double[] values, int offset, int firstBand, int lastBand) {
    double sum = 0;
    for (int band = Math.max(0, firstBand); band <= Math.min(BAND_COUNT - 1, lastBand); band++) {
      sum += values[offset + band];
    }
    return sum;
  }
}
