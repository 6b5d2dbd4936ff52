package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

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

  long measureDistance(long sequence) {
    return Math.abs(sequence - headSequence);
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

  void addDatagram(Fingerprint datagram) {
    addSequence(datagram.sequence());
    fingerprints.add(datagram);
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
