package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Finds the templates whose exporter has restarted since this process received them. A restarted
 * exporter may give their ids to other definitions (RFC 3954, section 7), in a datagram that is
 * lost. The restart shows when a template's data pauses and resumes with much lower numbers. Keys
 * are those of {@link TemplateValidity}.
 */
final class TemplateRestarts {
  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** Export times have whole seconds, so a smaller difference shows no pause. */
  private static final int MIN_PAUSE_SECONDS = 2;

  /** A fall of the unsigned number that is a smaller step forward is a wrap. */
  private static final int MAX_WRAP_STEP = 1 << 24;

  /** The export second of the latest data in the high half, and its sequence number. */
  private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();

  /** Of the templates with a restart: the last number before it. */
  private final Long2LongOpenHashMap formerSequences = new Long2LongOpenHashMap();

  /** The templates that several counters share, so that their numbers show no restart. */
  private final LongSet interleavedKeys = new LongOpenHashSet();

  void recordDefinition(long key, int sequence) {
    formerSequences.remove(key);
    if (Integer.compareUnsigned(sequence, (int) positions.get(key)) < 0) {
      positions.remove(key);
    }
  }

  void recordData(long key, int sequence, long exportSecond) {
    if (positions.size() + interleavedKeys.size() >= MAX_ENTRY_COUNT) {
      positions.clear();
      interleavedKeys.clear();
    }
    long previous =
        positions.put(key, exportSecond << Integer.SIZE | Integer.toUnsignedLong(sequence));
    if (hasRestarted(key)) {
      int formerSequence = (int) formerSequences.get(key);
      if (Integer.compareUnsigned(sequence, formerSequence) >= 0
          && isFarBelow((int) previous, formerSequence)) {
        formerSequences.remove(key);
        interleavedKeys.add(key);
      }
    } else if (isFarBelow(sequence, (int) previous)
        && exportSecond - (previous >>> Integer.SIZE) >= MIN_PAUSE_SECONDS
        && !interleavedKeys.contains(key)
        && formerSequences.size() < MAX_ENTRY_COUNT) {
      formerSequences.put(key, previous);
    }
  }

  private static boolean isFarBelow(int sequence, int other) {
    return Integer.compareUnsigned(sequence, other) < 0
        && Integer.compareUnsigned(sequence - other, MAX_WRAP_STEP) > 0
        && !SampleSources.isReordered(sequence, other);
  }

  boolean hasRestarted(long key) {
    return !formerSequences.isEmpty() && formerSequences.containsKey(key);
  }

  LongSet getRestartedKeys() {
    return formerSequences.keySet();
  }
}
