package io.waveline.analysis.detection.attribution.causes;

import io.waveline.analysis.detection.attribution.model.Parameter;
import io.waveline.analysis.detection.rounds.Codecs;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The sizes of the fabric's full queues, learned from the delay of congestion whose load was
 * exported. Switches have few buffer sizes, whereas a faulty link can add any delay.
 */
public final class QueueDepths {
  private static final double MIN_MEGABYTES = 0.1;
  private static final double LOG_BIN_RATIO = FastLog.log(1.25);
  private static final int BIN_COUNT = 48;

  /** A size is known if this many windows of congestion, and this share of all, were near it. */
  private static final float MIN_WINDOW_COUNT = 4;

  private static final float MIN_SHARE = 0.15f;

  /** The counts are halved at this total, so that a change of the hardware is followed. */
  private static final float MAX_WINDOW_COUNT = 10_000;

  private final float[] windowCounts = new float[BIN_COUNT];

  /** Learns from one window of a link that congestion explains. */
  public void addCongestion(LinkFault fault, double speedGbps) {
    double delayMs = fault.pathFit().harm().getValue(Parameter.DELAY_MS);
    if (delayMs >= PathHarms.MIN_NOTABLE_DELAY_MS) {
      windowCounts[findBin(delayMs, speedGbps)]++;
    }
    if (sumCounts(0, BIN_COUNT - 1) > MAX_WINDOW_COUNT) {
      for (int bin = 0; bin < BIN_COUNT; bin++) {
        windowCounts[bin] /= 2;
      }
    }
  }

  /** Returns whether full queues of this fabric are known to add {@code delayMs}. */
  boolean isKnownDelay(double delayMs, double speedGbps) {
    if (delayMs < PathHarms.MIN_NOTABLE_DELAY_MS) {
      return false;
    }
    int bin = findBin(delayMs, speedGbps);
    return sumCounts(bin - 1, bin + 1)
        >= Math.max(MIN_WINDOW_COUNT, MIN_SHARE * sumCounts(0, BIN_COUNT - 1));
  }

  private static int findBin(double delayMs, double speedGbps) {
    double megabytes = delayMs * speedGbps / 8;
    return Math.clamp(
        Math.round(FastLog.log(megabytes / MIN_MEGABYTES) / LOG_BIN_RATIO), 0, BIN_COUNT - 1);
  }

  private float sumCounts(int firstBin, int lastBin) {
    float sum = 0;
    for (int bin = Math.max(0, firstBin); bin <= Math.min(BIN_COUNT - 1, lastBin); bin++) {
      sum += windowCounts[bin];
    }
    return sum;
  }

  public void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, windowCounts);
  }

  public void readFrom(BinaryReader reader) {
    Codecs.readFloats(reader, windowCounts);
  }
}
