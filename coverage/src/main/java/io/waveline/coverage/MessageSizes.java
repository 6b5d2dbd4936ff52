package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.function.IntUnaryOperator;

/**
 * What the sizes of one stream's messages in one window show of its exporter. A size is a number of
 * records. An exporter sends a message when it is full, or at a tick of its timer. Less traffic
 * makes the messages of the ticks smaller, and only loss makes them fewer.
 */
final class MessageSizes {
  private static final int LAST_SECOND = WINDOW_SECONDS - 1;

  /** With fewer ticks a second, a cut after the last one can decide a window's status. */
  private static final int MIN_TICK_COUNT = 4;

  int maxSize;

  /** The messages that are {@link #isLarge large} relative to {@link #maxSize}. */
  private int largeCount;

  // By second: the messages with records, and those of them that are smaller than maxSize.
  private final int[] messageCounts = new int[WINDOW_SECONDS];
  private final int[] tickCounts = new int[WINDOW_SECONDS];

  /** Sets all fields from {@code count} messages. Both functions take the index of one. */
  void summarizeMessages(int count, IntUnaryOperator getSize, IntUnaryOperator getSecond) {
    for (int index = 0; index < count; index++) {
      maxSize = Math.max(maxSize, getSize.applyAsInt(index));
    }
    for (int index = 0; index < count; index++) {
      int size = getSize.applyAsInt(index);
      largeCount += isLarge(size, maxSize) ? 1 : 0;
      messageCounts[getSecond.applyAsInt(index)] += size > 0 ? 1 : 0;
      tickCounts[getSecond.applyAsInt(index)] += size > 0 && size < maxSize ? 1 : 0;
    }
  }

  /** Adds another part of the same stream. */
  void addSizes(MessageSizes other) {
    int mergedMaxSize = Math.max(maxSize, other.maxSize);
    largeCount = countLarge(mergedMaxSize) + other.countLarge(mergedMaxSize);
    maxSize = mergedMaxSize;
    Arrays.setAll(messageCounts, second -> messageCounts[second] + other.messageCounts[second]);
    Arrays.setAll(tickCounts, second -> tickCounts[second] + other.tickCounts[second]);
  }

  /** Full messages differ in size if their records do. */
  static boolean isLarge(int size, int maxSize) {
    return 8L * size > 7L * maxSize;
  }

  /** Returns {@link #largeCount}, or 0 if no message is large relative to {@code fullSize}. */
  int countLarge(int fullSize) {
    return isLarge(maxSize, fullSize) ? largeCount : 0;
  }

  /** Returns whether the window's last second has as many ticks as any other. */
  boolean hasAllLastTicks() {
    return tickCounts[LAST_SECOND] >= MIN_TICK_COUNT
        && tickCounts[LAST_SECOND] >= summarizeEarlierSeconds(tickCounts).getMax();
  }

  /** Returns the messages that the last second lacks, if the others have one for each tick. */
  int countMissedTicks() {
    if (messageCounts[0] < MIN_TICK_COUNT) {
      return 0;
    }
    IntSummaryStatistics earlier = summarizeEarlierSeconds(messageCounts);
    int missedCount = earlier.getMin() - messageCounts[LAST_SECOND];
    // The count varies by 1 if the timer's period does not divide a second.
    return missedCount > 1
            && earlier.getMin() >= Math.max(MIN_TICK_COUNT, earlier.getMax() - 1)
            && 2 * summarizeEarlierSeconds(tickCounts).getMin() >= earlier.getMin()
        ? missedCount
        : 0;
  }

  private static IntSummaryStatistics summarizeEarlierSeconds(int[] counts) {
    return Arrays.stream(counts, 0, LAST_SECOND).summaryStatistics();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(maxSize).writeVarLong(largeCount);
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      writer.writeVarLong(messageCounts[second]).writeVarLong(tickCounts[second]);
    }
  }

  void readState(BinaryReader reader) {
    maxSize = reader.readVarInt();
    largeCount = reader.readVarInt();
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      messageCounts[second] = reader.readVarInt();
      tickCounts[second] = reader.readVarInt();
    }
  }
}
