package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.LongStream;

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

  /** This many records of a restored template are searched for {@link RecordDefects}. */
  private static final int INSPECTED_RECORD_COUNT = 32;

  /** What is known of one definition. Receiving it again makes it {@link #CONFIRMED}. */
  enum State {
    CONFIRMED,
    /** Saved by an earlier process. */
    RESTORED,
    /** Received by this process; a later data set had possible values and a partial record. */
    MISMATCHED,
    /** Contradicted by data or by a restart of the exporter. It decodes nothing. */
    STALE
  }

  private final Long2ObjectMap<State> states = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap refreshTimesUs = new Long2LongOpenHashMap();
  private final Long2IntOpenHashMap inspectedCounts = new Long2IntOpenHashMap();

  /**
   * By definition: whether all its confirmed data was impossible, so that such data shows no
   * change.
   */
  private final Int2ObjectOpenHashMap<Boolean> constantDefects = new Int2ObjectOpenHashMap<>();

  final TemplateRestarts restarts = new TemplateRestarts();

  private State defaultState = State.CONFIRMED;
  private long earliestTimeUs = Long.MAX_VALUE;

  static long computeKey(long streamKey, Template template) {
    return streamKey + HashCommon.murmurHash3((long) template.hashCode());
  }

  void markAllRestored() {
    defaultState = State.RESTORED;
  }

  void confirmTemplate(long key, int sequence, long captureTimeUs) {
    restarts.recordDefinition(key, sequence);
    setState(key, State.CONFIRMED);
    refreshTimesUs.put(key, captureTimeUs);
    earliestTimeUs = Math.min(earliestTimeUs, captureTimeUs);
    if (refreshTimesUs.size() >= MAX_ENTRY_COUNT) {
      refreshTimesUs.clear();
      earliestTimeUs = captureTimeUs;
    }
  }

  State getState(long key) {
    if (restarts.hasRestarted(key)) {
      return State.STALE;
    }
    return states.isEmpty() ? defaultState : states.getOrDefault(key, defaultState);
  }

  void setState(long key, State state) {
    if (states.size() == MAX_ENTRY_COUNT) {
      states.clear();
    }
    if (state == defaultState) {
      states.remove(key);
    } else {
      states.put(key, state);
    }
  }

  /** Returns whether further sets of {@code template} must be recorded too. */
  boolean recordConfirmedSet(Template template, FlowLayout layout, DataSet set) {
    boolean mayHaveDefect = constantDefects.getOrDefault(template.hashCode(), Boolean.TRUE);
    if (set.recordCount > 0 && mayHaveDefect) {
      constantDefects.put(
          template.hashCode(),
          Boolean.valueOf(RecordDefects.countImpossibleRecords(layout, set) == set.recordCount));
    }
    return mayHaveDefect;
  }

  /** Counts a set of a restored template, and returns whether it is one of its first. */
  boolean selectForInspection(long key, Template template, int recordCount) {
    if (hasConstantDefect(template.hashCode())
        || inspectedCounts.get(key) >= INSPECTED_RECORD_COUNT) {
      return false;
    }
    inspectedCounts.addTo(key, recordCount);
    return true;
  }

  /**
   * For NetFlow v9. A restored template counts as refreshed at the first data set of this process.
   */
  boolean isExpired(long key, long captureTimeUs) {
    earliestTimeUs = Math.min(earliestTimeUs, captureTimeUs);
    long limitUs = captureTimeUs - LIFETIME_US;
    return earliestTimeUs < limitUs && refreshTimesUs.getOrDefault(key, earliestTimeUs) < limitUs;
  }

  /** Writes the stale templates, so that a further restart does not make them usable. */
  void writeTo(BinaryWriter writer) {
    writer.writeList(
        LongStream.concat(states.keySet().longStream(), restarts.getRestartedKeys().longStream())
            .filter(key -> getState(key) == State.STALE)
            .boxed()
            .toList(),
        (key, _) -> writer.writeLong(key));
    writer.writeList(listDefectiveTemplateHashes(), (hash, _) -> writer.writeInt(hash));
  }

  List<Integer> listDefectiveTemplateHashes() {
    return constantDefects.keySet().intStream().filter(this::hasConstantDefect).boxed().toList();
  }

  void readEntries(BinaryReader reader) {
    reader.readList(BinaryReader::readLong).forEach(key -> setState(key, State.STALE));
    reader.readList(BinaryReader::readInt).forEach(this::acceptDefects);
  }

  /**
   * Exempts a restored definition from inspection, until confirmed data without a defect arrives.
   */
  void acceptDefects(int templateHash) {
    constantDefects.put(templateHash, Boolean.TRUE);
  }

  private boolean hasConstantDefect(int templateHash) {
    return constantDefects.getOrDefault(templateHash, Boolean.FALSE);
  }
}
