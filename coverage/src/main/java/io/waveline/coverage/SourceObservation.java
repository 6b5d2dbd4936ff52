package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import java.util.Arrays;

/**
 * One {@link Source}'s deliveries and sequence gaps in one window, summed over its streams. Seconds
 * count from the window's start.
 */
final class SourceObservation {
  /** The time between two consecutive messages, of which one lies outside the window. */
  static final class Edge {
    int fromSecond;
    int toSecond;

    /** Whether sequence numbers state {@link #records}. */
    boolean isClosed;

    double records;

    boolean isGapless() {
      return isClosed && records <= 0;
    }
  }

  final Edge leading = new Edge();

  /** It spans the whole window if that has no message. */
  final Edge trailing = new Edge();

  /** Whether any message arrived, also one without records. */
  boolean isReporting;

  /** Whether a message arrived whose number speaks for the whole source. */
  boolean hasEdges;

  /** The messages with records. */
  int messageCount;

  long recordCount;
  long droppedSampleCount;

  /** See {@link StreamTally#refusedRecordCount}. */
  long refusedRecordCount;

  /** The records that are undecoded, or in gaps between two messages of the window. */
  double missingRecords;

  /** The messages in gaps, with the leading one unless that is an outage. */
  double lostMessages;

  /** Bit i is set if records were exported in second i. */
  int activeSeconds;

  /** Bit i is set if a gap ends after the start of second i, and not after the next second. */
  int gapEndSeconds;

  final long[] recordsBySecond = new long[WINDOW_SECONDS];

  /** {@link #missingRecords}, divided among the seconds of their gaps. */
  final double[] gapRecords = new double[WINDOW_SECONDS];

  /** Whether a stream never changes its sequence number. */
  boolean hasConstantSequence;

  /** Whether the numbers of a stream have never followed a {@link SequenceRule}. */
  boolean hasIrregularSequence;

  /** Whether a stream with records lacks {@link StreamTally#hasWholeLastSecond}. */
  boolean mayBeTruncated;

  /** See {@link StreamTally#estimateAbsentRecords}. */
  double absentMessageRecords;

  /** Whether the last message is about as large as any, so that its flush may have gone on. */
  boolean endsWithFullMessage;

  /** The records of one message for each of the {@link SeparateCounters} that sent any. */
  double counterRecords;

  /** Whether the source's period was known before the window, and with it the unit of its rate. */
  boolean hadTimer;

  /** The second of the last records before the window. */
  int previousRecordSecond;

  /** The records a second that it has emitted since then, or 0 if that is unknown. */
  double rate;

  /** Returns whether a datagram can be lost without leaving a gap that counts. */
  boolean hidesLoss() {
    return hasConstantSequence || hasIrregularSequence;
  }

  /** Returns whether a second has several messages, so that a part of it can be lost. */
  boolean hasDivisibleSeconds() {
    return messageCount > Integer.bitCount(activeSeconds);
  }

  /** Returns the records of {@code second} that arrived or left a gap within the window. */
  double getEmittedRecords(int second) {
    return (double) recordsBySecond[second] + gapRecords[second];
  }

  double sumEmittedRecords(int fromSecond, int toSecond) {
    double sum = 0;
    for (int second = Math.max(0, fromSecond);
        second <= Math.min(WINDOW_SECONDS - 1, toSecond);
        second++) {
      sum += getEmittedRecords(second);
    }
    return sum;
  }

  void addTally(StreamTally tally) {
    isReporting = true;
    messageCount += tally.activeMessageCount;
    recordCount += tally.recordCount;
    droppedSampleCount += tally.droppedSampleCount;
    refusedRecordCount += tally.refusedRecordCount;
    activeSeconds |= tally.activeSeconds;
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      recordsBySecond[second] += tally.recordsBySecond[second];
    }
  }

  /** Narrows the edges to the messages of one stream, which may continue its earlier numbers. */
  void addMessages(int firstSecond, int lastSecond, boolean isContinued) {
    leading.toSecond = hasEdges ? Math.min(leading.toSecond, firstSecond) : firstSecond;
    leading.isClosed |= isContinued;
    trailing.fromSecond = Math.max(trailing.fromSecond, Math.max(firstSecond, lastSecond));
    hasEdges = true;
  }

  /**
   * Adds a gap between two messages of the window, so that the volumes of its seconds become as
   * even as possible. Requires the {@link #recordsBySecond} of its stream.
   */
  void addInnerGap(int fromSecond, int toSecond, double records) {
    missingRecords += records;
    if (records <= 0) {
      return;
    }
    gapEndSeconds |= 1 << toSecond;
    // The level is the least mean of any set of seconds that takes all of the records.
    double[] volumes = new double[Math.max(0, toSecond - fromSecond) + 1];
    Arrays.setAll(volumes, index -> getEmittedRecords(fromSecond + index));
    Arrays.sort(volumes);
    double sum = records;
    double level = Double.POSITIVE_INFINITY;
    for (int index = 0; index < volumes.length; index++) {
      sum += volumes[index];
      level = Math.min(level, sum / (index + 1));
    }
    for (int index = 0; index < volumes.length; index++) {
      gapRecords[fromSecond + index] += Math.max(0, level - getEmittedRecords(fromSecond + index));
    }
  }

  /** Returns the last second with records, or -1. */
  int getLastActiveSecond() {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(activeSeconds);
  }
}
