package io.waveline.flow.decoding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.flow.Datagram;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.IntStream;

/**
 * Tracks whether exporters still use the templates that this decoder has. An exporter can redefine
 * a template while a relay is stopped, or in a datagram that is lost.
 */
final class TemplateValidity {
  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** Shorter padding is not zero at every exporter. */
  private static final int MIN_CHECKED_PADDING_BYTES = 4;

  /** What is known of one definition. Receiving it again makes it {@link #CONFIRMED}. */
  enum State {
    CONFIRMED,
    /** Saved by an earlier process. */
    RESTORED,
    /** Received by this process, but a later data set did not fit it. */
    MISMATCHED,
    /** Restored, and a data set did not fit it. It decodes nothing. */
    STALE
  }

  private final Long2ObjectMap<State> states = new Long2ObjectOpenHashMap<>();
  private State defaultState = State.CONFIRMED;

  void markAllRestored() {
    defaultState = State.RESTORED;
  }

  void confirmTemplate(Datagram datagram, long domain, Template template) {
    setState(computeKey(datagram, domain, template), State.CONFIRMED);
  }

  /** Returns the template's state after the data set from {@code offset} to {@code limit}. */
  State checkDataSet(Datagram datagram, long domain, Template template, int offset, int limit) {
    State state =
        states.isEmpty()
            ? defaultState
            : states.getOrDefault(computeKey(datagram, domain, template), defaultState);
    if ((state == State.CONFIRMED || state == State.RESTORED)
        && hasPartialRecord(template, datagram.data, offset, limit)) {
      state = state == State.RESTORED ? State.STALE : State.MISMATCHED;
      setState(computeKey(datagram, domain, template), state);
    }
    return state;
  }

  private void setState(long key, State state) {
    if (states.size() == MAX_ENTRY_COUNT) {
      states.clear();
    }
    if (state == defaultState) {
      states.remove(key);
    } else {
      states.put(key, state);
    }
  }

  private static boolean hasPartialRecord(Template template, byte[] data, int offset, int limit) {
    int paddingBytes =
        template.hasVariableLength() ? 0 : (limit - offset) % template.minRecordLength;
    return paddingBytes >= MIN_CHECKED_PADDING_BYTES
        && IntStream.range(limit - paddingBytes, limit).anyMatch(index -> data[index] != 0);
  }

  private static long computeKey(Datagram datagram, long domain, Template template) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(
            datagram.sourceHigh,
            datagram.sourceLow,
            domain << 32 | Integer.toUnsignedLong(template.hashCode()));
  }
}
