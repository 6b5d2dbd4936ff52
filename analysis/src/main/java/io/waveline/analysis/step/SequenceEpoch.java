package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The counted datagrams of an sFlow stream between two restarts of its numbering: all their
 * sequence numbers, and the fingerprints of the newest and of a logarithmic number of the others.
 */
final class SequenceEpoch {
  private static final int MAX_RANGE_COUNT = 16;

  /** Retained at the start of a range, where the numbers of a restarted agent enter it. */
  private static final int RANGE_START_FINGERPRINT_COUNT = 2;

  /** The fewest fingerprints for each doubling of the distance from number 0, and from the head. */
  private static final int FINGERPRINTS_PER_OCTAVE = 4;

  final SequenceRanges sequences;

  /** The highest number. */
  long headSequence;

  /** The windows since a datagram was added. */
  int idleWindowCount;

  /** The latest of its numbers that a later epoch used again, as after a restart; or -1. */
  long lastReusedSequence = -1;

  /** The windows since the first datagram was added. */
  int windowCount;

  /** Of the datagram that was sent last. */
  private AgentTime latestTime = AgentTime.UNKNOWN;

  /** Whether a copy has seemed to follow a reboot since {@link #latestTime}. */
  boolean hasLateCopy;

  /** Sorted, except between {@link #addDatagram} and {@link #limitSize}. */
  private List<Fingerprint> fingerprints = new ArrayList<>();

  SequenceEpoch(SequenceRanges sequences) {
    this.sequences = sequences;
  }

  boolean hasFingerprint(Fingerprint datagram) {
    return Collections.binarySearch(fingerprints, datagram) >= 0;
  }

  /** Returns whether the fingerprint of a datagram with the same number is retained. */
  boolean canCompare(Fingerprint datagram) {
    return Collections.binarySearch(
            fingerprints, datagram, Comparator.comparingLong(Fingerprint::sequence))
        >= 0;
  }

  /** Returns the first retained fingerprint that is not less than {@code datagram}. */
  Optional<Fingerprint> findNextFingerprint(Fingerprint datagram) {
    int result = Collections.binarySearch(fingerprints, datagram);
    int index = result < 0 ? -result - 1 : result;
    return index < fingerprints.size() ? Optional.of(fingerprints.get(index)) : Optional.empty();
  }

  long measureDistance(long sequence) {
    return Math.abs(sequence - headSequence);
  }

  /**
   * Returns whether the times of {@code datagram} show a reboot after this epoch. A number above
   * the uptime in milliseconds shows that the uptime has only wrapped.
   */
  boolean precedesBootOf(SflowDatagram datagram) {
    return !hasLateCopy
        && datagram.getSequence() <= datagram.time().uptimeMs()
        && datagram.time().isBootedAfter(latestTime);
  }

  /**
   * Returns whether the times of {@code datagram} show that it was sent after all of this epoch.
   */
  boolean precedesDatagram(SflowDatagram datagram) {
    return datagram.time().isInSameBootAfter(latestTime) || precedesBootOf(datagram);
  }

  /** A datagram that was sent later than all others must have the highest number. */
  boolean canAddDatagram(SflowDatagram datagram) {
    return !sequences.contains(datagram.getSequence())
        && !precedesBootOf(datagram)
        && (datagram.getSequence() > headSequence
            || datagram.time().measureUptimeSince(latestTime) <= 0);
  }

  boolean isLateCopy(SflowDatagram datagram) {
    return precedesBootOf(datagram) && hasFingerprint(datagram.fingerprint());
  }

  AgentTime getLatestTime() {
    return latestTime;
  }

  /** Estimates how many windows ago {@code sequence} was counted, at a constant rate. */
  double estimateAgeWindows(long sequence) {
    double share =
        (double) (headSequence - sequence) / (double) (headSequence - sequences.getMinimum() + 1);
    return idleWindowCount + share * (windowCount - idleWindowCount);
  }

  void addSequence(long sequence) {
    sequences.addSequence(sequence);
    headSequence = Math.max(headSequence, sequence);
    idleWindowCount = 0;
  }

  void addDatagram(SflowDatagram datagram) {
    int elapsedMs = datagram.time().measureUptimeSince(latestTime);
    // A datagram without uptime may be the latest, so it makes the time unknown.
    boolean isLatest =
        latestTime.isKnown() ? elapsedMs >= 0 : datagram.getSequence() >= headSequence;
    if (isLatest) {
      latestTime = datagram.time();
      hasLateCopy &= elapsedMs == 0;
    }
    addSequence(datagram.getSequence());
    fingerprints.add(datagram.fingerprint());
  }

  /** Retains all fingerprints only within {@code recentCount} numbers of the head. */
  void limitSize(int recentCount) {
    sequences.limitRangeCount(MAX_RANGE_COUNT, headSequence);
    fingerprints.removeIf(fingerprint -> !isRetained(fingerprint.sequence(), recentCount));
    Collections.sort(fingerprints);
  }

  private boolean isRetained(long sequence, int recentCount) {
    long distance = measureDistance(sequence);
    // The denser they are, the sooner a restart is proven after lost datagrams.
    int restartDensity = Math.max(FINGERPRINTS_PER_OCTAVE, recentCount / 8);
    long stride =
        Long.highestOneBit(Math.min(sequence / restartDensity, distance / FINGERPRINTS_PER_OCTAVE));
    return distance < recentCount
        || sequence % Math.max(1, stride) == 0
        || sequence - sequences.getRangeStart(sequence) < RANGE_START_FINGERPRINT_COUNT;
  }

  void writeTo(BinaryWriter writer) {
    sequences.writeTo(writer);
    Fingerprint.writeAll(
        fingerprints,
        writer
            .writeVarLong(headSequence)
            .writeVarLong(idleWindowCount)
            .writeVarLong(windowCount)
            .writeSignedVarLong(lastReusedSequence));
  }

  void writeTime(BinaryWriter writer) {
    latestTime.writeTo(writer.writeBoolean(hasLateCopy), AgentTime.UNKNOWN);
  }

  void readTime(BinaryReader reader) {
    hasLateCopy = reader.readBoolean();
    latestTime = AgentTime.readFrom(reader, AgentTime.UNKNOWN);
  }

  static SequenceEpoch readFrom(BinaryReader reader) {
    SequenceEpoch epoch = new SequenceEpoch(SequenceRanges.readFrom(reader));
    epoch.headSequence = reader.readVarLong();
    epoch.idleWindowCount = reader.readVarInt();
    epoch.windowCount = reader.readVarInt();
    epoch.lastReusedSequence = reader.readSignedVarLong();
    epoch.fingerprints = Fingerprint.readAll(reader);
    return epoch;
  }
}
