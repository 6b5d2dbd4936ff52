package io.waveline.detector.rounds;

import io.waveline.detector.scoring.FastLog;
import io.waveline.flow.FlowRecord;

/**
 * The settings of an exporter that decide whether a slow flow becomes an outlier: the resolution of
 * its timestamps, and its interval of packet sampling. A mode is an integer of {@link #BITS} bits.
 */
public final class MeteringMode {
  public static final int BITS = 7;

  /** The mode of counts that are not those of single records. */
  public static final int UNKNOWN = (1 << BITS) - 1;

  private static final int RESOLUTION_CLASS_COUNT = 3;
  private static final int MAX_INTERVAL_CLASS = UNKNOWN / RESOLUTION_CLASS_COUNT - 1;

  /** Intervals are rounded to half octaves, so that 1,000 and 1,024 are alike. */
  private static final double CLASSES_PER_NAT = 2 / StrictMath.log(2);

  private MeteringMode() {}

  /**
   * A record without usable times counts as one of milliseconds, the usual resolution.
   *
   * @param packetInterval 1 unless packets are sampled
   */
  public static int encodeMode(int timeResolutionUs, int packetInterval) {
    long intervalClass =
        packetInterval <= 1 ? 0 : Math.round(CLASSES_PER_NAT * FastLog.log(packetInterval));
    int resolutionClass =
        ((timeResolutionUs == 0 || timeResolutionUs >= FlowRecord.MILLISECONDS) ? 1 : 0)
            + (timeResolutionUs >= FlowRecord.SECONDS ? 1 : 0);
    return RESOLUTION_CLASS_COUNT * (int) Math.min(intervalClass, MAX_INTERVAL_CLASS)
        + resolutionClass;
  }
}
