package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The records in a lost message of one stream whose sequence numbers count messages. No number
 * states them, except sFlow's sample numbers. Queues and policers drop by bytes, so the loss of a
 * message is taken as proportional to its size. A path with too small an MTU drops all large
 * messages, which shows when they cease while at least half as many are lost.
 */
final class LostMessageSize {
  /** Random loss among templates and counter samples alone stays below this many for each one. */
  private static final int MAX_LOST_PER_EMPTY_MESSAGE = 4;

  /** Bounds the weight of earlier windows in {@link #weightedSize}, in records. */
  private static final int MAX_WEIGHT = 256;

  /** The mean, over its recent records, of the size of their message. */
  private float weightedSize;

  private int weight;
 static final double FS=Double.parseDouble(System.getProperty("fs","0"));

  /** Its largest recent message, and the share of the messages that were about as large. */
  private int fullSize;

  private float largeShare;

  /**
   * Learns from {@code tally}, and returns the records in each of the {@code lostCount} messages
   * that it lacks.
   *
   * @param defaultSize applies to a stream that has never delivered records
   */
  double learnWindow(StreamTally tally, double lostCount, double defaultSize) {
    MessageSizes sizes = tally.sizes;
    if (tally.recordCount == 0) {
      return weight > 0 || showsLostRecords(tally, lostCount) ? getSize(defaultSize) : 0;
    }
    double totalWeight = (double) weight + (double) tally.recordCount;
    weightedSize = (float) ((weight * (double) weightedSize + (double) sizes.squareSum) / totalWeight);
    weight = (int) Math.min(MAX_WEIGHT, totalWeight);
    double expectedLargeCount = largeShare * (tally.messageCount + lostCount);
    double size = weightedSize;
    if (sizes.countLarge(fullSize) == 0 && lostCount >= Math.max(1, expectedLargeCount / 2)) {
      size += (fullSize - size) * Math.min(1, 2 * expectedLargeCount / lostCount);
    } else {
      double learningWeight = MessageSizes.isLarge(fullSize, sizes.maxSize) ? SourceModel.BASE_WEIGHT : 1;
      fullSize = learningWeight == 1 || expectedLargeCount < 0.25 ? sizes.maxSize : fullSize;
      largeShare +=
          (float)
              (learningWeight * (sizes.countLarge(fullSize) / (double) tally.messageCount - largeShare));
    }
    if (tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS) size = Math.max(size, FS * fullSize);
    size = Math.max(size, weightedSize) * tally.activeMessageCount / tally.messageCount;
    if (lostCount <= 0 || tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS) {
      return size;
    }
    // A data source shows its part of a gap only with its next sample.
    double unmeasuredCount = Math.max(0, lostCount - tally.getGapDatagrams());
    double measuredSize =
        (double) tally.gapSampleCount / Math.max(1, tally.getGapDatagrams());
    double lostSize =
        ((double) tally.gapSampleCount + unmeasuredCount * Math.max(size, measuredSize))
            / (tally.getGapDatagrams() + unmeasuredCount);
    return Math.max(lostSize, (double) tally.provenLostSampleCount / lostCount);
  }

  boolean isFull(int size, StreamTally tally) {
    return MessageSizes.isLarge(size, Math.max(fullSize, tally.sizes.maxSize));
  }

  double getSize(double defaultSize) {
    return weight > 0 ? weightedSize : defaultSize;
  }

  /** Returns whether a stream of messages without records has lost some with records. */
  static boolean showsLostRecords(StreamTally tally, double lostCount) {
    return lostCount > MAX_LOST_PER_EMPTY_MESSAGE * (double) tally.messageCount;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(weight);
    if (weight > 0) {
      writer.writeFloat(weightedSize).writeVarLong(fullSize).writeFloat(largeShare);
    }
  }

  void readState(BinaryReader reader) {
    weight = reader.readVarInt();
    if (weight > 0) {
      weightedSize = reader.readFloat();
      fullSize = reader.readVarInt();
      largeShare = reader.readFloat();
    }
  }

  /** Reads the large messages of versions 7 to 9 of the section {@code streams}. */
  void readLargeMessages(BinaryReader reader) {
    fullSize = reader.readVarInt();
    if (fullSize > 0) {
      largeShare = reader.readFloat();
      reader.skipBytes(Float.BYTES);
      reader.skipBytes(reader.readBoolean() ? 2 * Float.BYTES : 0);
    }
  }
}
