package io.waveline.simulator.traffic;

import io.waveline.simulator.scenario.SeededRandom;

/**
 * One in {@code interval} flows or packets.
 *
 * @param switchCount the most switches on a route that sample the packets of both directions
 *     independently; 0 if all switches select the same flows or packets
 */
public record Sampling(boolean isPerPacket, int interval, int mssBytes, int switchCount) {
  /** Bounds a connection's packets: segments, retransmissions and ACKs; and those without data. */
  private static final double MAX_PACKETS_PER_SEGMENT = 2.2;

  private static final int MAX_CONTROL_PACKET_COUNT = 12;

  /** Returns the packets of a transfer of {@code bytes}, or of its delayed ACKs. */
  double countPackets(double bytes, boolean isAckOnly) {
    return Math.ceil(bytes / (isAckOnly ? 2 * mssBytes : mssBytes));
  }

  /**
   * Returns the probability that a transfer of {@code bytes} is generated. No other one appears in
   * any record.
   */
  public double getSelectionProbability(double bytes, boolean isAckOnly) {
    if (switchCount > 0) {
      return 1 - Math.exp(countMaxTrials(bytes) * getLogSkipProbability());
    }
    return isPerPacket
        ? -StrictMath.expm1(-countPackets(bytes, isAckOnly) / interval)
        : 1.0 / interval;
  }

  /** Returns an upper bound on the packets of a transfer, summed over the sampling switches. */
  double countMaxTrials(double bytes) {
    return switchCount
        * Math.ceil(
            MAX_PACKETS_PER_SEGMENT * countPackets(bytes, false) + MAX_CONTROL_PACKET_COUNT);
  }

  /** Draws the number of packets between two samples. */
  long drawSkipCount(SeededRandom random) {
    return drawSkipCount(1, random);
  }

  /**
   * Draws the packets before the first sample of a flow that was generated with {@code
   * selectionProbability}.
   */
  long drawSkipCount(double selectionProbability, SeededRandom random) {
    return (long)
        (Math.log(1 - selectionProbability * random.nextDouble()) / getLogSkipProbability());
  }

  private double getLogSkipProbability() {
    return Math.log(1 - 1.0 / interval);
  }
}
