package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import java.util.List;

/**
 * An unbroken series of one agent's datagrams as one clock dates them. A restart of the agent,
 * another agent at its address, and a receiver with another clock or delay each get a lease of
 * their own. That keeps each {@link CountedSet} narrow; a wrong assignment only causes refusals.
 */
final class SflowLease {
  /** Of the numbers of consecutive datagrams, through loss and reordering. */
  private static final int MAX_SEQUENCE_JITTER = 64;

  /** Of the difference between capture time and uptime in consecutive datagrams. */
  private static final long MAX_DELAY_JITTER_MS = 5_000;

  /** During a silence, the numbers may advance this many times faster than on average. */
  private static final int MAX_RATE_FACTOR = 4;

  /** An agent sends at least its counters this often. */
  private static final long MAX_FIRST_INTERVAL_MS = 60_000;

  /** The capture time may drift from the uptime by this, and by a thousandth of the lease's age. */
  private static final long MAX_CLOCK_STEP_MS = 30_000;

  private static final int MAX_DRIFT_DIVISOR = 1_000;

  // The bits of the flags in the encoding.
  private static final int REUSED = 1;
  private static final int SUCCESSOR = 2;
  private static final int CONFLICT = 4;

  final CountedSet counted;

  /** Whether another series is known to repeat the numbers of this one. */
  boolean isReused;

  /** Whether this series is known to repeat the numbers of another one. */
  boolean isSuccessor;

  /**
   * Whether a hash has shown a datagram of another series since {@link #head} last advanced. A
   * datagram after a gap in numbers or in time can then belong to that series.
   */
  private boolean hasConflict;

  /** How many hashes {@link AgentLeases#limitSize} retains by their age. It is not stored. */
  int agedCount;

  private final SflowDatagram first;

  /** The datagram with the highest number. */
  private SflowDatagram head;

  /** The end of the latest window that counted a datagram. */
  private long endMs;

  SflowLease(SflowDatagram first, CountedSet counted, long endMs) {
    this.first = first;
    this.counted = counted;
    this.endMs = endMs;
    head = first;
  }

  long getStartMs() {
    return first.captureMs();
  }

  long getEndMs() {
    return endMs;
  }

  /** Returns whether {@code datagram} continues the series, and is certainly not yet part of it. */
  boolean isRenewedBy(SflowDatagram datagram) {
    return fitsSeries(datagram)
        && (!counted.hasHashOf(datagram.getSequence()) || hasConstantSequence(datagram))
        && counted.findPossibleCountMs(datagram) == CountedSet.NOT_COUNTED;
  }

  /**
   * Returns whether {@code datagram} has the number and the uptime that this series has reached, by
   * the series' clock or by that of a receiver that takes over. A delayed copy of another series
   * has those only by chance. A takeover explains a late capture time, but not a late token, which
   * does not depend on the receiver's clock.
   */
  boolean isContinuedBy(SflowDatagram datagram) {
    long ageMs = Math.abs(datagram.captureMs() - first.captureMs());
    long gap = datagram.getSequence() - head.getSequence();
    if (hasConflict && gap > MAX_SEQUENCE_JITTER) {
      return false;
    }
    if (isRenewedBy(datagram)) {
      // Otherwise, copies that are sent again at a high rate would move the head step by step.
      return measureDelayChangeMs(first, datagram) <= MAX_CLOCK_STEP_MS + ageMs / MAX_DRIFT_DIVISOR;
    }
    long meanIntervalMs =
        (head.captureMs() - first.captureMs())
            / Math.max(1, head.getSequence() - first.getSequence());
    int uptimeStepMs = (int) (datagram.uptimeMs() - head.uptimeMs());
    return !isReused
        && !hasConflict
        && datagram.tokenMs() <= head.captureMs() + uptimeStepMs
        && gap > 0
        && gap <= MAX_SEQUENCE_JITTER
        && uptimeStepMs >= 0
        && uptimeStepMs <= MAX_DELAY_JITTER_MS + meanIntervalMs
        && datagram.captureMs() - head.captureMs() - uptimeStepMs > MAX_DELAY_JITTER_MS;
  }

  /** Returns whether {@code datagram} can follow the head once those between them have counted. */
  boolean canReach(SflowDatagram datagram) {
    return datagram.getSequence() > head.getSequence() && haveEqualDelays(head, datagram);
  }

  /**
   * Records what {@code datagram}, which does not count, shows of another series. If that series
   * fits this one, only hashes tell them apart, so this one is no successor until the next
   * differing hash.
   *
   * @param isEarlierCopy whether a reused lease has the fingerprint of {@code datagram}
   */
  void recordUncountedDatagram(SflowDatagram datagram, boolean isEarlierCopy) {
    boolean hasHash = counted.hasHashOf(datagram.getSequence());
    if ((hasHash || isEarlierCopy) && !counted.hasFingerprint(datagram.fingerprint())) {
      hasConflict = true;
      isSuccessor &= !fitsSeries(datagram);
    }
  }

  /**
   * Like {@link CountedSet#findPossibleCountMs}. A span can last for hours, so the uptime dates a
   * datagram more exactly.
   */
  long findPossibleCountMs(SflowDatagram datagram) {
    long countMs = counted.findPossibleCountMs(datagram);
    int earlierMs = (int) (head.uptimeMs() - datagram.uptimeMs());
    return datagram.uptimeMs() == 0 || head.uptimeMs() == 0 || earlierMs < 0
        ? countMs
        : Math.min(countMs, head.captureMs() - earlierMs + MAX_DELAY_JITTER_MS + Windows.LENGTH_MS);
  }

  /** Returns whether the numbers are low, and all their hashes are still retained. */
  boolean isNewBoot() {
    return head.getSequence() <= SflowHistory.MAX_RECENT_COUNT && !counted.hasSpans();
  }

  private boolean fitsSeries(SflowDatagram datagram) {
    long gap = datagram.getSequence() - head.getSequence();
    double expectedGap =
        (double) (head.getSequence() - first.getSequence())
            * (double) Math.max(0, datagram.captureMs() - head.captureMs())
            / (double) Math.max(MAX_DELAY_JITTER_MS, head.captureMs() - first.captureMs());
    // Without uptimes, only a steady advance tells the series from a delayed one with its numbers.
    boolean hasUptimes = datagram.uptimeMs() != 0 && head.uptimeMs() != 0;
    boolean isSteady =
        first.getSequence() == head.getSequence()
            ? datagram.captureMs() - head.captureMs() <= MAX_FIRST_INTERVAL_MS
            : gap + MAX_RATE_FACTOR >= expectedGap / MAX_RATE_FACTOR;
    return gap >= -MAX_SEQUENCE_JITTER
        && gap <= MAX_SEQUENCE_JITTER + MAX_RATE_FACTOR * expectedGap
        && (hasUptimes || isSteady)
        && measureDelayChangeMs(datagram) <= MAX_DELAY_JITTER_MS;
  }

  /** Returns 0 if an uptime is unknown. */
  long measureDelayChangeMs(SflowDatagram datagram) {
    return measureDelayChangeMs(head, datagram);
  }

  boolean hasBootTimeOf(SflowLease other) {
    return haveEqualDelays(head, other.head);
  }

  static boolean haveEqualDelays(SflowDatagram earlier, SflowDatagram later) {
    return measureDelayChangeMs(earlier, later) <= MAX_DELAY_JITTER_MS;
  }

  private static long measureDelayChangeMs(SflowDatagram earlier, SflowDatagram later) {
    // The uptime wraps at 2^32.
    return later.uptimeMs() == 0 || earlier.uptimeMs() == 0
        ? 0
        : Math.abs(
            (long)
                (int)
                    (later.captureMs()
                        - earlier.captureMs()
                        - (later.uptimeMs() - earlier.uptimeMs())));
  }

  long measureSequenceGap(SflowDatagram datagram) {
    return Math.abs(datagram.getSequence() - head.getSequence() - 1);
  }

  void addDatagram(SflowDatagram datagram) {
    counted.addDatagram(datagram);
    if (datagram.getSequence() >= head.getSequence()) {
      head = datagram;
      hasConflict = false;
    }
    endMs = datagram.getWindowEndMs();
  }

  private boolean hasConstantSequence(SflowDatagram datagram) {
    return first.getSequence() == head.getSequence()
        && datagram.getSequence() == head.getSequence();
  }

  void writeTo(BinaryWriter writer) {
    SflowDatagram.writeAll(List.of(first, head), writer);
    counted.writeTo(writer);
    writer
        .writeVarLong(endMs)
        .writeByte(
            (isReused ? REUSED : 0) | (isSuccessor ? SUCCESSOR : 0) | (hasConflict ? CONFLICT : 0));
  }

  static SflowLease readFrom(BinaryReader reader) {
    List<SflowDatagram> ends = SflowDatagram.readAll(reader);
    SflowLease lease =
        new SflowLease(ends.getFirst(), CountedSet.readFrom(reader), reader.readVarLong());
    lease.head = ends.getLast();
    int flags = reader.readByte();
    lease.isReused = (flags & REUSED) != 0;
    lease.isSuccessor = (flags & SUCCESSOR) != 0;
    lease.hasConflict = (flags & CONFLICT) != 0;
    return lease;
  }
}
