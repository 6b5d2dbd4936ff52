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

  final CounterWraps wraps = new CounterWraps();

  /** The export second of the latest data in the high half, and its sequence number. */
  private final PositionMap positions = new PositionMap();

  private final LongSet restartedKeys = new LongOpenHashSet();

  /**
   * The last number before a restart. It outlasts the next definition, to reveal a second counter.
   */
  private final Long2LongOpenHashMap formerSequences = new Long2LongOpenHashMap();

  /** The templates that several counters share, so that their numbers show no restart. */
  private final LongSet interleavedKeys = new LongOpenHashSet();

  /** Starts the cache misses of {@link #recordData}. */
  void prefetchTemplate(long key) {
    positions.prefetchSlot(key);
  }

  void recordDefinition(long key, int sequence) {
    restartedKeys.remove(key);
    if (Integer.compareUnsigned(sequence, (int) positions.get(key)) < 0) {
      positions.remove(key);
    }
  }

  /** {@code uptimeMs} is 0 for IPFIX, whose header has none. */
  void recordData(long streamKey, long key, int sequence, long exportSecond, long uptimeMs) {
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
    if (hasFallen(sequence, (int) previous)
        && (uptimeMs > 0
            || !CounterWraps.mayBeWrap(sequence, (int) previous)
            || !wraps.hasWrappedSince(streamKey, previous >>> Integer.SIZE))
        && pauseSeconds >= MIN_PAUSE_SECONDS
        && uptimeMs / 1000 <= pauseSeconds + MIN_PAUSE_SECONDS
        && !interleavedKeys.contains(key)
        && formerSequences.size() < MAX_ENTRY_COUNT
        && restartedKeys.add(key)) {
      formerSequences.put(key, previous);
    }
  }

  private static boolean isFarBelow(int sequence, int other) {
    return hasFallen(sequence, other) && !CounterWraps.mayBeWrap(sequence, other);
  }

  private static boolean hasFallen(int sequence, int other) {
    return Integer.compareUnsigned(sequence, other) < 0
        && !SampleSources.isReordered(sequence, other);
  }

  boolean hasRestarted(long key) {
    return !restartedKeys.isEmpty() && restartedKeys.contains(key);
  }

  LongSet getRestartedKeys() {
    return restartedKeys;
  }
}
