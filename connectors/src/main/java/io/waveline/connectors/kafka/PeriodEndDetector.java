package io.waveline.connectors.kafka;

/**
 * Decides when a partition has no more datagrams of a period. Neither one capture time nor a Kafka
 * timestamp shows that, because an inlet can write late or have a fast clock.
 */
final class PeriodEndDetector {
  private final long endUs;
  private final long lookaheadS;
  private long latestUs = Long.MIN_VALUE;

  /** The ascending capture seconds since the last datagram before {@code endUs}. */
  private long laterSecondCount;

  PeriodEndDetector(long endUs, long lookaheadS) {
    this.endUs = endUs;
    this.lookaheadS = lookaheadS;
  }

  void addCaptureTime(long timeUs) {
    if (timeUs < endUs) {
      latestUs = timeUs;
      laterSecondCount = 0;
    } else if (timeUs > latestUs) {
      latestUs = timeUs;
      laterSecondCount++;
    }
  }

  boolean hasEnded() {
    return laterSecondCount >= lookaheadS;
  }
}
