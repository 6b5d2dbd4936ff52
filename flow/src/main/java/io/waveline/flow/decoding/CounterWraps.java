package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Finds the streams whose sequence number has wrapped at a power of two. A restart can make the
 * number fall from just below one too, so a wrap must lead from one message to the next. Only at
 * 2^32, where every counter wraps and a restart is least likely, may it skip lost messages.
 */
final class CounterWraps {
  private static final int MAX_ENTRY_COUNT = 1 << 20;
  private static final int MIN_COUNTER_RANGE = 1 << 16;

  /** No flow record is shorter, so a message's length bounds the step of its numbers. */
  private static final int MIN_RECORD_BYTES = 16;

  /** The further step for messages that are lost or have only options. */
  private static final int MAX_EXTRA_STEP = 16;

  /** By stream: its latest number just below a power of two, and in the high half its length. */
  private final Long2LongOpenHashMap highPositions = new Long2LongOpenHashMap();

  /** By stream: the export second of the first message after its latest wrap. */
  private final Long2LongOpenHashMap wrapSeconds = new Long2LongOpenHashMap();

  /** By stream: its first number just below 2^32. A wrap may skip as many as it has had since. */
  private final Long2IntOpenHashMap firstSequences = new Long2IntOpenHashMap();

  void recordMessage(long streamKey, int sequence, int length, long exportSecond) {
    if (mayBeWrap(0, sequence)) {
      if (highPositions.size() + wrapSeconds.size() >= MAX_ENTRY_COUNT) {
        highPositions.clear();
        wrapSeconds.clear();
        firstSequences.clear();
      }
      if (sequence < 0) {
        firstSequences.putIfAbsent(streamKey, sequence);
      }
      highPositions.put(
          streamKey, (long) length << Integer.SIZE | Integer.toUnsignedLong(sequence));
    } else if (!highPositions.isEmpty() && highPositions.containsKey(streamKey)) {
      long position = highPositions.get(streamKey);
      long maxStep =
          Math.max(length, position >>> Integer.SIZE) / MIN_RECORD_BYTES + MAX_EXTRA_STEP;
      if (firstSequences.containsKey(streamKey)) {
        int firstSequence = firstSequences.remove(streamKey);
        maxStep += (int) position < 0 ? Math.max(0, (int) position - firstSequence) : 0;
      }
      if (measureWrapStep(sequence, (int) position) <= maxStep) {
        wrapSeconds.put(streamKey, exportSecond);
        highPositions.remove(streamKey);
      } else if (Integer.compareUnsigned(sequence, (int) position) > 0) {
        highPositions.remove(streamKey);
      }
    }
  }

  boolean hasWrappedSince(long streamKey, long exportSecond) {
    return wrapSeconds.containsKey(streamKey) && wrapSeconds.get(streamKey) >= exportSecond;
  }

  /** Returns whether the fall is a step of at most 1/256 of the range of a counter that wraps. */
  static boolean mayBeWrap(int sequence, int previous) {
    long range = computeRange(previous);
    return range >= MIN_COUNTER_RANGE && measureWrapStep(sequence, previous) <= range / 256;
  }

  private static long measureWrapStep(int sequence, int previous) {
    return computeRange(previous)
        + Integer.toUnsignedLong(sequence)
        - Integer.toUnsignedLong(previous);
  }

  private static long computeRange(int sequence) {
    return 2 * Long.highestOneBit(Integer.toUnsignedLong(sequence));
  }
}
