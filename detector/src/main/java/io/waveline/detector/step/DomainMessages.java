package io.waveline.detector.step;

import io.waveline.coverage.StreamKey;
import io.waveline.coverage.StreamTally;
import io.waveline.coverage.StreamTally.SequenceUnit;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The distinct messages of one observation domain. Most arrive in ascending order of sequence
 * number, so they are no copies, and a binary search finds them later. Only the others need an
 * index of their identities. Messages are tallied at the freeze, from what was noted on their
 * arrival.
 */
final class DomainMessages {
  static final int NO_COPY = -1;

  /** Of the messages with one sequence number, those that do not advance it were sent first. */
  private static final Comparator<FlowMessage> EMISSION_ORDER =
      Comparator.comparingLong(FlowMessage::getExportTimeMs)
          .thenComparingInt(FlowMessage::getSequenceIncrement)
          .thenComparingLong(FlowMessage::getPayloadHash)
          .thenComparingLong(FlowMessage::hashId);

  // The fields of an entry. A pair has the first value in its high half.
  private static final int MESSAGE_INDEX = 0;
  private static final int SEQUENCE = 1;
  private static final int MAX_DISTANCE = 2;
  private static final int PORT_AND_SECOND = 3;
  private static final int INCREMENT_AND_RECORDS = 4;
  private static final int UNDECODED_AND_DROPPED = 5;
  private static final int COUNTER_ID = 6;
  private static final int ENTRY_LENGTH = 7;

  private static final int INITIAL_ENTRY_COUNT = 16;

  final StreamKey key;
  final int exporterSwitch;

  private final long windowStartMs;
  private final MessageList messages;
  private final ExportProtocol protocol;

  private final SequenceUnit unit;

  /** By position in the order of arrival: the fields above. */
  private int[] entries = {};

  private int size;

  /** The sequence number of the first message, and the greatest distance of a later one from it. */
  private int firstSequence;

  private int maxDistance = -1;

  /** The positions of the messages that did not raise {@link #maxDistance}. */
  private @Nullable Long2IntMap positionsByIdentity;

  DomainMessages(StreamKey key, WindowContext context, MessageList messages) {
    this.key = key;
    this.messages = messages;
    windowStartMs = context.startMs();
    exporterSwitch = context.topology().findSwitch(key.exporter());

    protocol = ExportProtocol.fromCode(key.protocol());
    unit =
        protocol.countsRecords()
            ? SequenceUnit.RECORDS
            : protocol == ExportProtocol.SFLOW5
                ? SequenceUnit.UNTIMED_DATAGRAMS
                : SequenceUnit.DATAGRAMS;
  }

  /** Returns the index of an earlier copy of {@code message}, or adds it and returns NO_COPY. */
  int addIfAbsent(FlowMessage message) {
    if (size == 0) {
      firstSequence = (int) message.getSequence();
    }
    int distance = (int) message.getSequence() - firstSequence;
    if (distance > maxDistance) {
      maxDistance = distance;
    } else {
      int position = findCopyOrReserve(message, distance);
      if (position != NO_COPY) {
        return getField(position, MESSAGE_INDEX);
      }
    }
    appendEntry();
    writeTallyFields(size - 1, message);
    messages.addMessage(message, exporterSwitch);
    return NO_COPY;
  }

  /**
   * Replaces the message at {@code index}, which {@link #addIfAbsent} returned for {@code copy}.
   */
  void replaceMessage(int index, FlowMessage copy) {
    messages.replaceMessage(index, copy);
    writeTallyFields(findPosition(MESSAGE_INDEX, index), copy);
  }

  static StreamKey createKey(FlowMessage message) {
    return new StreamKey(
        message.getExporter(), message.getProtocol().getCode(), message.getDomain(), 0);
  }

  /** Returns the message indexes in sequence order. */
  int[] listMessageIndexes() {
    return Arrays.stream(sortEntries())
        .mapToInt(sortKey -> getField((int) sortKey, MESSAGE_INDEX))
        .toArray();
  }

  /** Returns the number of records in the messages whose indexes {@code isCounted} accepts. */
  long countRecords(IntPredicate isCounted) {
    long recordCount = 0;
    for (int position = 0; position < size; position++) {
      if (isCounted.test(getField(position, MESSAGE_INDEX))) {
        recordCount += getField(position, INCREMENT_AND_RECORDS) & 0xffff;
      }
    }
    return recordCount;
  }

  boolean isDomainOf(FlowMessage message) {
    return key.exporter().low() == message.getExporterLow()
        && key.exporter().high() == message.getExporterHigh()
        && key.domain() == message.getDomain()
        && protocol == message.getProtocol();
  }

  boolean isSflow() {
    return unit == SequenceUnit.UNTIMED_DATAGRAMS;
  }

  /**
   * Passes the message indexes to {@code isCounted} in sequence order, and tallies those it
   * accepts.
   */
  Collection<StreamTally> computeTallies(IntPredicate isCounted) {
    // They say nothing about the export of flows.
    if (protocol == ExportProtocol.POLLED_COUNTERS) {
      return List.of();
    }
    Int2ObjectMap<StreamTally> talliesByPort = new Int2ObjectOpenHashMap<>(2);
    for (long sortKey : sortEntries()) {
      if (isCounted.test(getField((int) sortKey, MESSAGE_INDEX))) {
        tallyEntry((int) sortKey, talliesByPort);
      }
    }
    return talliesByPort.values();
  }

  /** Returns the position of a copy, or NO_COPY after indexing the message at the next position. */
  private int findCopyOrReserve(FlowMessage message, int distance) {
    int orderedPosition = findPosition(MAX_DISTANCE, distance);
    if (getField(orderedPosition, SEQUENCE) == (int) message.getSequence()
        && message.hasSameId(getMessage(orderedPosition))) {
      return orderedPosition;
    }
    if (positionsByIdentity == null) {
      positionsByIdentity = new Long2IntOpenHashMap(2);
      positionsByIdentity.defaultReturnValue(NO_COPY);
    }
    // Distinct messages with one hash take consecutive keys.
    for (long hash = message.hashId(); ; hash++) {
      int position = positionsByIdentity.putIfAbsent(hash, size);
      if (position == NO_COPY || message.hasSameId(getMessage(position))) {
        return position;
      }
    }
  }

  /** Returns the first position at which an ascending field reaches {@code value}. */
  private int findPosition(int field, int value) {
    int start = 0;
    for (int end = size - 1; start < end; ) {
      int middle = (start + end) >>> 1;
      if (getField(middle, field) < value) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }

  private void appendEntry() {
    int offset = size++ * ENTRY_LENGTH;
    if (offset == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(INITIAL_ENTRY_COUNT * ENTRY_LENGTH, 2 * offset));
    }
    entries[offset + MESSAGE_INDEX] = messages.size();
    entries[offset + MAX_DISTANCE] = maxDistance;
  }

  private void writeTallyFields(int position, FlowMessage message) {
    int offset = position * ENTRY_LENGTH;
    // An sFlow agent numbers its datagrams whatever port they leave from.
    int port = isSflow() ? 0 : message.getSourcePort();
    entries[offset + COUNTER_ID] = message.getCounterId();
    entries[offset + SEQUENCE] = (int) message.getSequence();
    entries[offset + PORT_AND_SECOND] =
        port << 16 | (int) (message.getExportTimeMs() - windowStartMs) / 1000;
    entries[offset + INCREMENT_AND_RECORDS] =
        message.getSequenceIncrement() << 16 | message.getRecordCount();
    entries[offset + UNDECODED_AND_DROPPED] =
        message.getUndecodedBytes() << 16 | message.getDroppedSampleCount();
  }

  private void tallyEntry(int position, Int2ObjectMap<StreamTally> talliesByPort) {
    int port = getField(position, PORT_AND_SECOND) >>> 16;
    StreamTally tally = talliesByPort.get(port);
    if (tally == null) {
      tally = new StreamTally(key.withSourcePort(port), unit);
      talliesByPort.put(port, tally);
    }
    int sizes = getField(position, INCREMENT_AND_RECORDS);
    int shortfalls = getField(position, UNDECODED_AND_DROPPED);
    tally.addMessage(
        getField(position, SEQUENCE),
        sizes >>> 16,
        getField(position, PORT_AND_SECOND) & 0xffff,
        sizes & 0xffff,
        shortfalls >>> 16);
    tally.addToCounter(
        getField(position, COUNTER_ID),
        getField(position, SEQUENCE),
        sizes >>> 16,
        getField(position, PORT_AND_SECOND) & 0xffff);
    if (isSflow()) {
      tally.addDroppedSamples(shortfalls & 0xffff);
      tally.addSampleGap(getMessage(position).getSampleGap());
    }
  }

  /**
   * Returns keys of a sequence number and a position, in signed order if the numbers wrap at 2^32,
   * and in unsigned order otherwise.
   */
  private long[] sortEntries() {
    long[] sorted = new long[size];
    for (int position = 0; position < size; position++) {
      sorted[position] = (long) getField(position, SEQUENCE) << Integer.SIZE | position;
    }
    Arrays.sort(sorted);
    if (getSequence(sorted[sorted.length - 1]) - getSequence(sorted[0]) > Integer.MAX_VALUE) {
      LongArrays.quickSort(sorted, Long::compareUnsigned);
    }
    for (int start = 0, end = 0; start < sorted.length; start = end) {
      while (end < sorted.length && getSequence(sorted[end]) == getSequence(sorted[start])) {
        end++;
      }
      if (end - start > 1) {
        LongArrays.quickSort(
            sorted,
            start,
            end,
            (left, right) ->
                EMISSION_ORDER.compare(getMessage((int) left), getMessage((int) right)));
      }
    }
    return sorted;
  }

  private FlowMessage getMessage(int position) {
    return messages.getMessage(getField(position, MESSAGE_INDEX), new FlowMessage());
  }

  private int getField(int position, int field) {
    return entries[position * ENTRY_LENGTH + field];
  }

  private static long getSequence(long entry) {
    return entry >> Integer.SIZE;
  }
}
