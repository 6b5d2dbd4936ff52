package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Finds the templates whose exporter has restarted since this process received them. A restarted
 * exporter may give their ids to other definitions (RFC 3954, section 7), in a datagram that is
 * lost. The restart shows when a template's data pauses and resumes with much lower numbers, and in
 * NetFlow v9 with an uptime that began in the pause. Keys are those of {@link TemplateValidity}.
 */
final class TemplateRestarts {
  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** Export times have whole seconds, so a smaller difference shows no pause. */
  private static final int MIN_PAUSE_SECONDS = 2;

  private static final int MIN_COUNTER_RANGE = 1 << 16;

  /** The export second of the latest data in the high half, and its sequence number. */
  private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();

  private final LongSet restartedKeys = new LongOpenHashSet();

  /**
   * The last number before a restart. It outlasts the next definition, to reveal a second counter.
   */
  private final Long2LongOpenHashMap formerSequences = new Long2LongOpenHashMap();

  /** The templates that several counters share, so that their numbers show no restart. */
  private final LongSet interleavedKeys = new LongOpenHashSet();

  void recordDefinition(long key, int sequence) {
    restartedKeys.remove(key);
    if (Integer.compareUnsigned(sequence, (int) positions.get(key)) < 0) {
      positions.remove(key);
    }
  }

  /** {@code uptimeMs} is 0 for IPFIX, whose header has none. */
  void recordData(long key, int sequence, long exportSecond, long uptimeMs) {
    if (positions.size() + interleavedKeys.size() >= MAX_ENTRY_COUNT) {
      positions.clear();
      interleavedKeys.clear();
      formerSequences.keySet().retainAll(restartedKeys);
    }
    long previous =
        positions.put(key, exportSecond << Integer.SIZE | Integer.toUnsignedLong(sequence));
    if (!formerSequences.isEmpty() && formerSequences.containsKey(key)) {
      int formerSequence = (int) formerSequences.get(key);
      if (Integer.compareUnsigned(sequence, formerSequence) >= 0) {
        if (isFarBelow((int) previous, formerSequence)) {
          restartedKeys.remove(key);
          interleavedKeys.add(key);
        }
        if (!hasRestarted(key)) {
          formerSequences.remove(key);
        }
      }
    }
    long pauseSeconds = exportSecond - (previous >>> Integer.SIZE);
    // An uptime that began in the pause tells a reboot from a wrap.
    if ((uptimeMs > 0 ? hasFallen(sequence, (int) previous) : isFarBelow(sequence, (int) previous))
        && pauseSeconds >= MIN_PAUSE_SECONDS
        && uptimeMs / 1000 <= pauseSeconds + MIN_PAUSE_SECONDS
        && !interleavedKeys.contains(key)
        && formerSequences.size() < MAX_ENTRY_COUNT
        && restartedKeys.add(key)) {
      formerSequences.put(key, previous);
    }
  }

  private static boolean isFarBelow(int sequence, int other) {
    return hasFallen(sequence, other) && !isWrap(sequence, other);
  }

  private static boolean hasFallen(int sequence, int other) {
    return Integer.compareUnsigned(sequence, other) < 0
        && !SampleSources.isReordered(sequence, other);
  }

  /** Returns whether the fall is a step of at most 1/256 of the range of a counter that wraps. */
  private static boolean isWrap(int sequence, int previous) {
    long range = 2 * Long.highestOneBit(Integer.toUnsignedLong(previous));
    return range >= MIN_COUNTER_RANGE
        && range + Integer.toUnsignedLong(sequence) - Integer.toUnsignedLong(previous)
            <= range / 256;
  }

  boolean hasRestarted(long key) {
    return !restartedKeys.isEmpty() && restartedKeys.contains(key);
  }

  LongSet getRestartedKeys() {
    return restartedKeys;
  }
}
