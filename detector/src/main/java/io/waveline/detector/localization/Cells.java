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
}
