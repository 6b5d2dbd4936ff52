package io.waveline.simulator.traffic;

/** One in {@code interval} flows or packets. */
public record Sampling(boolean isPerPacket, int interval, int mssBytes) {
  /** Returns the packets of a transfer of {@code bytes}, or of its delayed ACKs. */
  double countPackets(double bytes, boolean isAckOnly) {
    return Math.ceil(bytes / (isAckOnly ? 2 * mssBytes : mssBytes));
  }

  /** Returns the probability that a transfer of {@code bytes} appears in any record. */
  public double getSelectionProbability(double bytes, boolean isAckOnly) {
    return isPerPacket
        ? -StrictMath.expm1(-countPackets(bytes, isAckOnly) / interval)
        : 1.0 / interval;
  }
}
