package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;

/** The long-term utilization that each port counts, which includes traffic without flow records. */
final class UsualLoads {
  private static final double RISE_TIME_MS = 500_000;

  /** A mean that began during congestion must not hide the next one. */
  private static final double FALL_TIME_MS = 100_000;

  /** By port: input, then output, as half-precision floats. 0 if unknown. */
  private final short[] means;

  UsualLoads(int portCount) {
    means = new short[2 * portCount];
  }

  /** Learns the interval between two {@link CompactReading}s of {@code port}. */
  void learnInterval(int port, long earlier, long later) {
    double intervalMs = (double) CompactReading.subtractTimesMs(earlier, later);
    if (earlier == CompactReading.NONE || intervalMs == 0) {
      return;
    }
    for (int index = 2 * port; index < 2 * port + 2; index++) {
      double utilization =
          Math.clamp(CompactReading.computeUtilization(earlier, later, (index & 1) == 1), 1e-3, 1);
      double mean = getMean(index);
      double rate =
          mean == 0
              ? 1
              : Math.min(1, intervalMs / (utilization > mean ? RISE_TIME_MS : FALL_TIME_MS));
      means[index] = Float.floatToFloat16((float) (mean + rate * (utilization - mean)));
    }
  }

  /** Returns the higher mean of the sending and the receiving port, or 0 if both are unknown. */
  double getUtilization(int directedLink) {
    return Math.max(getMean(2 * directedLink + 1), getMean(2 * (directedLink ^ 1)));
  }

  /** Returns the mean that {@code port} counts of {@code directedLink}, or 0 if it is unknown. */
  double getPortUtilization(int port, int directedLink) {
    return getMean(2 * port + (port == directedLink ? 1 : 0));
  }

  private double getMean(int index) {
    return index < means.length ? Float.float16ToFloat(means[index]) : 0;
  }

  void copyPort(UsualLoads source, int sourcePort, int targetPort) {
    System.arraycopy(source.means, 2 * sourcePort, means, 2 * targetPort, 2);
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeShorts(writer, means);
  }

  void readFrom(BinaryReader reader) {
    Codecs.readShorts(reader, means);
  }
}
