package io.waveline.flow.decoding;

import io.waveline.flow.Datagram;

/**
 * Follows a NetFlow v9 stream whose source port a proxy changes. RFC 3954 identifies a stream by
 * its address and source id alone, but two processes on one address may share a source id and
 * define different templates. Only one stream's sequence numbers continue from port to port. A
 * constant number cannot tell the two apart, so a port then uses another's templates only until it
 * has its own.
 */
final class Netflow9Stream {
  /** Two processes that start together repeat a number once. */
  private static final int MIN_CONSTANT_REPEATS = 2;

  private static final int MAX_LOST_MESSAGES = 4096;
  private static final int MAX_REORDERED_MESSAGES = 16;

  // The score rises by 1 with each change of port that continues the sequence.
  private static final int MAX_SCORE = 24;
  private static final int REORDER_PENALTY = 8;
  private static final int SEPARATE_PROCESSES_SCORE = -64;

  /**
   * Two processes step back once for each step forward, and must not end at the same score. The
   * first step back is exempt, because a proxy's former port can deliver its last datagram late.
   */
  private static final int MIN_REORDER_PENALTY = 2;

  /** From this score on, the stream's newest templates replace even those of the port itself. */
  private static final int MIN_OVERRIDING_SCORE = 12;

  /**
   * From this score on, the stream is known to change its port often, so it may do so in a loss.
   */
  private static final int MIN_PROXY_SCORE = 2;

  final SetNumbering setNumbering = new SetNumbering();

  private int lastSequence;
  private int lastPort;
  private int templatePort;
  private int score;
  private boolean hasSteppedBack;

  /** How often {@link #lastSequence} was repeated; -1 before the first message. */
  private long repeatCount = -1;

  /** The difference between the next message's number and {@link #lastSequence}. */
  private int lastIncrement = 1;

  /** The number after the highest one that has arrived. */
  private int endSequence;

  /** Bit i is set if the number {@code endSequence - 1 - i} was skipped and has not arrived. */
  private long skippedNumbers;

  Netflow9Stream(int port, int sequence) {
    endSequence = sequence;
    lastSequence = sequence;
    lastPort = port;
    templatePort = port;
  }

  /**
   * Returns the port whose templates decode a message from {@code port}.
   *
   * @param isRecorded whether {@link #recordMessage} has had the message, and possibly later ones
   */
  int selectTemplatePort(int port, int sequence, boolean hasOwnTemplates, boolean isRecorded) {
    int presentScore = isRecorded ? score : computeScore(port, sequence);
    return presentScore >= (hasOwnTemplates ? MIN_OVERRIDING_SCORE : 1)
            || (!hasOwnTemplates && countRepeats(sequence) >= MIN_CONSTANT_REPEATS)
        ? templatePort
        : port;
  }

  /**
   * Returns the sequence increment of the message.
   *
   * @param hasNewestTemplates whether the message defined templates or used its port's
   */
  int recordMessage(
      Datagram datagram, int sequence, int setCount, int recordCount, boolean hasNewestTemplates) {
    int port = datagram.sourcePort;
    templatePort = hasNewestTemplates ? port : templatePort;
    score = computeScore(port, sequence);
    hasSteppedBack |= port != lastPort && sequence - lastSequence < 0;
    repeatCount = countRepeats(sequence);
    setNumbering.recordMessage(sequence - lastSequence, setCount, recordCount);
    lastSequence = sequence;
    lastPort = port;
    lastIncrement = setNumbering.getIncrement(setCount);
    recordNumbers(sequence, lastIncrement);
    return lastIncrement;
  }

  private void recordNumbers(int sequence, int count) {
    int gap = sequence - endSequence;
    if (gap < 0 && gap >= -MAX_REORDERED_MESSAGES) {
      skippedNumbers &= ~getBits(-gap - count, -gap);
      return;
    }
    long shift = (long) gap + count;
    skippedNumbers =
        gap < 0 || shift >= Long.SIZE ? 0 : skippedNumbers << shift | getBits(count, (int) shift);
    endSequence = sequence + count;
  }

  /** {@code end} is exclusive, and at most 63. */
  private static long getBits(int start, int end) {
    return (1L << end) - (1L << Math.max(0, start));
  }

  /**
   * A late datagram of one stream has a skipped number, whereas a second process repeats numbers.
   * One whose numbers are ahead skips some too, so until the proxy is known, the late datagram must
   * directly follow its successor.
   */
  private boolean isReordered(int sequence) {
    int distance = endSequence - sequence;
    if (distance <= 0 || distance > MAX_REORDERED_MESSAGES) {
      return false;
    }
    return (skippedNumbers & 1L << (distance - 1)) != 0
        && (score >= MIN_PROXY_SCORE || sequence + 1 == lastSequence);
  }

  private long countRepeats(int sequence) {
    return sequence == lastSequence ? repeatCount + 1 : 0;
  }

  private int computeScore(int port, int sequence) {
    if (lastPort == port || isReordered(sequence)) {
      return score;
    }
    int gap = sequence - lastSequence;
    if (gap > MAX_LOST_MESSAGES || gap < -MAX_REORDERED_MESSAGES) {
      // An established stream has restarted; any other is two processes.
      return score >= MIN_OVERRIDING_SCORE ? 1 : SEPARATE_PROCESSES_SCORE;
    }
    if (gap > lastIncrement && score < MIN_PROXY_SCORE) {
      // A proxy after a loss, or a second process whose numbers are ahead.
      return Math.min(0, score);
    }
    if (gap > 0) {
      return Math.min(MAX_SCORE, score + 1);
    }
    int minScore = Math.min(0, gap < 0 && hasSteppedBack ? score - MIN_REORDER_PENALTY : score);
    return Math.max(SEPARATE_PROCESSES_SCORE, Math.max(minScore, score - REORDER_PENALTY));
  }
}
