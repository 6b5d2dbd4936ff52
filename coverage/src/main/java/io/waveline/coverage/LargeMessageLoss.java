package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Recognizes a path that has begun to drop a stream's large messages, as one with too small an MTU
 * does. Those messages stop arriving, and the loss rises by about their number. Less traffic stops
 * them too, but adds no loss, and random loss lets most of them through.
 */
final class LargeMessageLoss {
  /** Fewer absent large messages, or additional lost ones, may be chance. */
  private static final double MIN_COUNT = 3;

  /**
   * Large messages come in bursts, so their number can differ from the usual one by this factor.
   */
  private static final double MAX_COUNT_FACTOR = 3;

  /** The weight of the evidence of earlier windows, for each window since. */
  private static final float DECAY = 0.9f;

  /** Once fewer large messages are expected in a window, the stream has only smaller ones. */
  private static final double MIN_USUAL_COUNT = 0.25;

  /** The largest recent message. */
  private int fullSize;

  // The usual shares of the large and of the lost messages.
  private float largeShare;
  private float lostShare;

  // While most large messages are absent: the absent ones, and the loss beyond lostShare.
  private float absentCount;
  private float excessCount;

  /**
   * Learns from a window, and returns the records in each of the {@code lostCount} messages that
   * {@code tally} lacks, or 0 if nothing shows that they are large.
   */
  double estimateRecords(StreamTally tally, double lostCount) {
    if (tally.activeMessageCount == 0) {
      return 0;
    }
    double emittedCount = tally.messageCount + lostCount;
    double usualCount = largeShare * tally.messageCount;
    int largeCount = tally.sizes.countLarge(fullSize);
    double excess = lostCount - lostShare * emittedCount;
    if (largeCount < usualCount / 2) {
      absentCount = (float) (DECAY * absentCount + usualCount - largeCount);
      excessCount = (float) (DECAY * excessCount + excess);
    } else {
      absentCount = 0;
      excessCount = 0;
    }
    if (Math.min(absentCount, excessCount)
        < Math.max(MIN_COUNT, Math.max(absentCount, excessCount) / MAX_COUNT_FACTOR)) {
      learnShares(tally, lostCount, usualCount);
      return 0;
    }
    double size = tally.estimateRecordsPerMessage();
    double largeLostCount = Math.clamp(excess, 0, MAX_COUNT_FACTOR * usualCount);
    return size + (fullSize - size) * largeLostCount / Math.max(1, lostCount);
  }

  private void learnShares(StreamTally tally, double lostCount, double usualCount) {
    double weight = ActivityModel.LONG_TERM_WEIGHT;
    double lossRate = lostCount / (tally.messageCount + lostCount);
    lostShare += (float) ((fullSize > 0 ? weight : 1) * (lossRate - lostShare));
    int maxSize = tally.sizes.maxSize;
    if (!MessageSizes.isLarge(fullSize, maxSize) || usualCount < MIN_USUAL_COUNT) {
      fullSize = maxSize;
      weight = 1;
      absentCount = 0;
      excessCount = 0;
    }
    double share = (double) tally.sizes.countLarge(fullSize) / tally.messageCount;
    largeShare += (float) (weight * (share - largeShare));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(fullSize);
    if (fullSize > 0) {
      writer.writeFloat(largeShare).writeFloat(lostShare).writeBoolean(absentCount > 0);
    }
    if (absentCount > 0) {
      writer.writeFloat(absentCount).writeFloat(excessCount);
    }
  }

  void readState(BinaryReader reader) {
    fullSize = reader.readVarInt();
    if (fullSize > 0) {
      largeShare = reader.readFloat();
      lostShare = reader.readFloat();
      if (reader.readBoolean()) {
        absentCount = reader.readFloat();
        excessCount = reader.readFloat();
      }
    }
  }
}
