package io.waveline.flow.decoding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.flow.BigEndian;
import io.waveline.flow.Datagram;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.IntStream;

/**
 * Tracks whether exporters still use the templates that this decoder has. An exporter can redefine
 * a template while a relay is stopped, or in a datagram that is lost.
 */
final class TemplateValidity {
  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /**
   * NetFlow v9 requires a lifetime (RFC 3954, section 9), unlike IPFIX. This one exceeds any usual
   * refresh period.
   */
  private static final long LIFETIME_US = 86_400_000_000L;

  private static final int NETFLOW9_VERSION = 9;

  /** Shorter padding is not zero at every exporter. */
  private static final int MIN_CHECKED_PADDING_BYTES = 4;

  /** This excess of possible over impossible records, or the reverse, ends their inspection. */
  static final int DECISIVE_RECORD_COUNT = 32;

  /** Up to this excess of impossible records, they are taken for any exporter's own. */
  static final int MAX_ODD_RECORD_COUNT = 3;

  /** What is known of one definition. Receiving it again makes it {@link #CONFIRMED}. */
  enum State {
    CONFIRMED,
    /** Saved by an earlier process. */
    RESTORED,
    /** Restored, and it has since decoded several records to possible values. */
    PLAUSIBLE,
    /** Received by this process, but a later data set did not fit it. */
    MISMATCHED,
    /** Expired, or restored and a data set did not fit it. It decodes nothing. */
    STALE
  }

  private final Long2ObjectMap<State> states = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap refreshTimesUs = new Long2LongOpenHashMap();
  private final Long2IntMap plausibleBalances = new Long2IntOpenHashMap();
  private State defaultState = State.CONFIRMED;
  private long earliestTimeUs = Long.MAX_VALUE;

  void markAllRestored() {
    defaultState = State.RESTORED;
  }

  void confirmTemplate(Datagram datagram, long domain, Template template) {
    long key = computeKey(datagram, domain, template);
    setState(key, State.CONFIRMED);
    refreshTimesUs.put(key, datagram.captureTimeUs);
    earliestTimeUs = Math.min(earliestTimeUs, datagram.captureTimeUs);
    if (refreshTimesUs.size() >= MAX_ENTRY_COUNT) {
      refreshTimesUs.clear();
      earliestTimeUs = datagram.captureTimeUs;
    }
  }

  /** Returns the template's state after the data set from {@code offset} to {@code limit}. */
  State checkDataSet(Datagram datagram, long domain, Template template, int offset, int limit) {
    State state =
        states.isEmpty()
            ? defaultState
            : states.getOrDefault(computeKey(datagram, domain, template), defaultState);
    if (isExpired(datagram, domain, template)) {
      return State.STALE;
    }
    if (state != State.MISMATCHED
        && state != State.STALE
        && hasPartialRecord(template, datagram.data, offset, limit)) {
      state = state == State.CONFIRMED ? State.MISMATCHED : State.STALE;
      setState(computeKey(datagram, domain, template), state);
    }
    return state;
  }

  /**
   * Returns whether a restored template may still be in use.
   *
   * @param recordCount the further records that it has decoded to possible values; negative for
   *     impossible ones
   * @param maxExcess the excess of impossible records that the exporter may have by itself
   */
  boolean addPlausibility(long key, int recordCount, int maxExcess) {
    int balance = Math.max(-DECISIVE_RECORD_COUNT, plausibleBalances.remove(key) + recordCount);
    if (balance >= DECISIVE_RECORD_COUNT) {
      setState(key, State.PLAUSIBLE);
    } else {
      plausibleBalances.put(key, balance);
    }
    return balance >= -maxExcess;
  }

  /** A restored template counts as refreshed at the first data set of this process. */
  private boolean isExpired(Datagram datagram, long domain, Template template) {
    earliestTimeUs = Math.min(earliestTimeUs, datagram.captureTimeUs);
    long limitUs = datagram.captureTimeUs - LIFETIME_US;
    return earliestTimeUs < limitUs
        && BigEndian.getUnsignedShort(datagram.data, datagram.offset) == NETFLOW9_VERSION
        && refreshTimesUs.getOrDefault(computeKey(datagram, domain, template), earliestTimeUs)
            < limitUs;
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

  static long computeKey(Datagram datagram, long domain, Template template) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(
            datagram.sourceHigh,
            datagram.sourceLow,
            domain << 32 | Integer.toUnsignedLong(template.hashCode()));
  }
}
