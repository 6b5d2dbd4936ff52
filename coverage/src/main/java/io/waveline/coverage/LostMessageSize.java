package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The records in a lost message of one stream whose sequence numbers count messages. No number
 * states them, except sFlow's sample numbers.
 *
 * <p>An outage loses messages of the mean size. Queues, policers and a small MTU drop the large
 * ones first, so a message in a short gap counts as {@link #MIN_SHARE} of the window's largest. It
 * counts as the largest of earlier windows if those have ceased while at least half as many
 * messages are lost.
 */
final class LostMessageSize {
  /**
   * Above 5/7, so that a window that lacks 7% of its records is incomplete. A larger share makes
   * more windows incomplete under light loss.
   */
  private static final double MIN_SHARE = 0.85;

  /** Random loss among templates and counter samples alone stays below this many for each one. */
  private static final int MAX_LOST_PER_EMPTY_MESSAGE = 4;

  /** Bounds the weight of earlier windows in {@link #meanSize}. */
  private static final int MAX_MESSAGE_COUNT = 32;

  /** Once fewer large messages are expected in a window, the stream has only smaller ones. */
  private static final double MIN_LARGE_COUNT = 0.25;

  // The mean records in its recent messages with records, and the number of those.
  private float meanSize;
  private int messageCount;

  // Its largest recent message, and the share of the messages that were about as large.
  private int fullSize;
  private float largeShare;

  /**
   * Learns from {@code tally}, and returns the records in each of the {@code lostCount} messages
   * that it lacks.
   *
   * @param defaultSize applies to a stream that has never delivered records
   */
  double learnWindow(StreamTally tally, double lostCount, double defaultSize) {
    if (tally.recordCount == 0) {
      return messageCount > 0 || showsLostRecords(tally, lostCount)
          ? getSize(lostCount, defaultSize)
          : 0;
    }
    int count = messageCount + tally.activeMessageCount;
    meanSize = (float) ((messageCount * (double) meanSize + (double) tally.recordCount) / count);
    messageCount = Math.min(MAX_MESSAGE_COUNT, count);
    double largeCount = largeShare * (tally.messageCount + lostCount);
    boolean hasLostLarge =
        tally.sizes.countLarge(fullSize) == 0 && lostCount >= Math.max(1, largeCount / 2);
    if (!hasLostLarge) {
      learnLargeMessages(tally, largeCount);
    }
    boolean hasSampleNumbers = tally.unit == StreamTally.SequenceUnit.UNTIMED_DATAGRAMS;
    double size =
        hasSampleNumbers ? meanSize : boundSize(lostCount / tally.runs.size(), tally.sizes.maxSize);
    size +=
        hasLostLarge ? Math.max(0, fullSize - size) * Math.min(1, 2 * largeCount / lostCount) : 0;
    size *= (double) tally.activeMessageCount / tally.messageCount;
    if (lostCount <= 0 || !hasSampleNumbers) {
      return size;
    }
    // A data source shows its part of a gap only with its next sample.
    double unmeasuredCount = Math.max(0, lostCount - tally.getGapDatagrams());
    double lostSize =
        ((double) tally.gapSampleCount + unmeasuredCount * size)
            / (tally.getGapDatagrams() + unmeasuredCount);
    return Math.max(lostSize, (double) tally.provenLostSampleCount / lostCount);
  }

  private void learnLargeMessages(StreamTally tally, double expectedCount) {
    boolean isNew =
        !MessageSizes.isLarge(fullSize, tally.sizes.maxSize) || expectedCount < MIN_LARGE_COUNT;
    fullSize = isNew ? tally.sizes.maxSize : fullSize;
    double share = (double) tally.sizes.countLarge(fullSize) / tally.messageCount;
    largeShare += (float) ((isNew ? 1 : SourceModel.BASE_WEIGHT) * (share - largeShare));
  }

  /** Returns the records in each of {@code gapCount} messages that follow the delivered ones. */
  double getSize(double gapCount, double defaultSize) {
    if (messageCount == 0) {
      return gapCount > MAX_LOST_PER_EMPTY_MESSAGE ? defaultSize : 0;
    }
    return boundSize(gapCount, fullSize);
  }

  private double boundSize(double gapCount, int maxSize) {
    return gapCount > StreamTally.MAX_RANDOM_GAP_MESSAGES
        ? meanSize
        : Math.max(meanSize, MIN_SHARE * maxSize);
  }

  boolean isFull(int size, StreamTally tally) {
    return MessageSizes.isLarge(size, Math.max(fullSize, tally.sizes.maxSize));
  }

  /** Returns whether a stream of messages without records has lost some with records. */
  static boolean showsLostRecords(StreamTally tally, double lostCount) {
    return lostCount > MAX_LOST_PER_EMPTY_MESSAGE * (double) tally.messageCount;
  }

  void writeLargeMessages(BinaryWriter writer) {
    writer.writeVarLong(fullSize);
    if (fullSize > 0) {
      writer.writeFloat(largeShare);
    }
  }

  void writeMeanSize(BinaryWriter writer) {
    writer.writeFloat(meanSize).writeByte(messageCount);
  }

  /** Versions 7 to 9 of the section {@code streams} have three further fields. */
  void readLargeMessages(BinaryReader reader, int version) {
    fullSize = reader.readVarInt();
    largeShare = fullSize > 0 ? reader.readFloat() : 0;
    if (fullSize > 0 && version < 10) {
      reader.skipBytes(Float.BYTES);
      reader.skipBytes(reader.readBoolean() ? 2 * Float.BYTES : 0);
    }
  }

  void readMeanSize(BinaryReader reader) {
    meanSize = reader.readFloat();
    messageCount = reader.readByte();
  }
}
