package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * A stream's sequence numbers, keyed by the counter id that its messages state. Most exporters
 * number all messages with one counter. In a window, at most one id can then continue its own last
 * message without a gap, so two that do prove that each has a counter of its own.
 */
final class SeparateCounters {
  private static final int MAX_COUNTER_COUNT = 1_024;

  /** Behind a proxy, each sFlow datagram can have another id. */
  private static final int MAX_UNPROVEN_COUNTER_COUNT = 32;

  private static final int TIMEOUT_SECONDS = 3_600;

  /** Bounds the windows after which a replaced exporter's numbering is learned. */
  private static final int MAX_EVIDENCE = 4;

  /**
   * What one window lacks if each id has its own counter.
   *
   * @param leadingUnits the numbers missing before each id's first message
   * @param innerUnits the numbers missing between its messages
   * @param continuedCount the ids that continue an earlier window, with or without a gap
   * @param gaplessCount those of them without a gap
   */
  record Gaps(long leadingUnits, long innerUnits, int continuedCount, int gaplessCount) {}

  /**
   * @param second of the last message, relative to the present window's start
   */
  private record Position(int nextSequence, int second) {}

  private final TreeMap<Integer, Position> positions = new TreeMap<>();

  /** The windows that proved separate counters, less the later ones that fit one counter better. */
  private int evidence;

  /** Whether an earlier window left positions. */
  private boolean hadPositions;

  /**
   * Advances the counters by one window.
   *
   * @param maxRate a gap of more units a second is a reset
   * @param isUntimed whether a delayed datagram counts in a later window than its successors
   */
  Gaps advanceCounters(Collection<CounterTally> tallies, double maxRate, boolean isUntimed) {
    hadPositions = !positions.isEmpty();
    long leadingUnits = 0;
    long innerUnits = 0;
    int continuedCount = 0;
    int gaplessCount = 0;
    long unassignedUnits = 0;
    for (CounterTally tally : tallies) {
      int id = tally.id() == CounterTally.NO_ID ? findContinuedId(tally) : tally.id();
      if (id == CounterTally.NO_ID) {
        unassignedUnits += tally.receivedUnits();
        continue;
      }
      Position previous = positions.put(id, new Position(tally.endSequence(), tally.lastSecond()));
      int gap = previous == null ? -1 : tally.startSequence() - previous.nextSequence;
      if (previous != null && gap >= 0 && gap <= maxRate * (WINDOW_SECONDS - previous.second)) {
        leadingUnits += gap;
        continuedCount++;
        gaplessCount += gap == 0 && previous.second < 0 ? 1 : 0;
      }
      long missingUnits = tally.countMissingUnits();
      if (isUntimed
          && previous != null
          && gap < 0
          && tally.endSequence() - previous.nextSequence > 0) {
        // The numbers that follow a delayed datagram were counted or missed in the window before.
        missingUnits = Math.max(0, missingUnits + gap + 1);
        continuedCount++;
      }
      innerUnits += missingUnits <= maxRate * WINDOW_SECONDS ? missingUnits : 0;
    }
    while (positions.size() > (evidence > 0 ? MAX_COUNTER_COUNT : MAX_UNPROVEN_COUNTER_COUNT)) {
      positions
          .values()
          .remove(Collections.min(positions.values(), Comparator.comparingInt(Position::second)));
    }
    return new Gaps(
        Math.clamp(leadingUnits + innerUnits - unassignedUnits, 0, leadingUnits),
        Math.max(0, innerUnits - unassignedUnits),
        continuedCount,
        gaplessCount);
  }

  boolean isProven() {
    return evidence > 0;
  }

  /** Returns the numbers that are missing before {@code headers}, or -1 if none continues an id. */
  long sumTrailingGaps(List<ClosingHeaders.Header> headers, double maxGap) {
    long sum = -1;
    for (ClosingHeaders.Header header : headers) {
      Position position = positions.get(header.counterId());
      int gap = position == null ? -1 : header.sequence() - position.nextSequence;
      sum = gap >= 0 && gap <= maxGap ? Math.max(0, sum) + gap : sum;
    }
    return sum;
  }

  /** A message that has only templates may take the next number of any counter. */
  private int findContinuedId(CounterTally tally) {
    for (var entry : positions.entrySet()) {
      if (entry.getValue().nextSequence == tally.startSequence()
          && tally.countMissingUnits() == 0) {
        return entry.getKey();
      }
    }
    return CounterTally.NO_ID;
  }

  /**
   * Learns from a window, and returns whether {@code gaps} apply to it.
   *
   * @param sharedUnits the numbers that are missing if all ids share one counter
   * @param isOrdered whether one counter could have given the numbers without a reset
   */
  boolean learnNumbering(Gaps gaps, long sharedUnits, boolean isOrdered) {
    boolean fitsSharedCounter = sharedUnits < gaps.leadingUnits + gaps.innerUnits;
    if (isOrdered && fitsSharedCounter) {
      evidence = Math.max(0, evidence - 1);
    } else if (gaps.gaplessCount > 1) {
      evidence = Math.min(MAX_EVIDENCE, evidence + 1);
    }
    boolean isSeparate = evidence > 0 || (positions.size() > 1 && !isOrdered && !fitsSharedCounter);
    // Under a shared counter, the checkpoint must not depend on whether a sender states ids.
    if (!isSeparate && (fitsSharedCounter || !hadPositions)) {
      positions.clear();
    }
    return isSeparate;
  }

  /** Moves the time origin to the next window's start. */
  void advanceWindow() {
    if (positions.isEmpty()) {
      return;
    }
    positions.replaceAll(
        (_, position) -> new Position(position.nextSequence, position.second - WINDOW_SECONDS));
    positions.values().removeIf(position -> position.second < -TIMEOUT_SECONDS);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeByte(evidence)
        .writeList(
            positions.entrySet(),
            (entry, _) ->
                writer
                    .writeVarLong(entry.getKey())
                    .writeInt(entry.getValue().nextSequence)
                    .writeSignedVarLong(entry.getValue().second));
  }

  void readPositions(BinaryReader reader) {
    evidence = reader.readByte();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      positions.put(
          reader.readVarInt(), new Position(reader.readInt(), (int) reader.readSignedVarLong()));
    }
  }
}
