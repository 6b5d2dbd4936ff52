package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamKey;
import io.waveline.flow.FlowMessage;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The messages of a frozen window that must not be acknowledged, because the step neither counted
 * their records nor knows that an earlier step did.
 */
public final class RejectedMessages {
  private final SortedMap<StreamKey, SequenceRanges> unknownSequences = new TreeMap<>();
  private final SortedSet<Long> conflictingRecordHashes = new TreeSet<>();

  /** The identities of counted datagrams that share a number with a possible copy. */
  private final SortedSet<Long> exemptIdHashes = new TreeSet<>();

  /**
   * Returns whether {@code message} is an sFlow datagram that an earlier window may have counted.
   */
  public boolean isPossibleCopy(FlowMessage message) {
    SequenceRanges sequences =
        unknownSequences.isEmpty() ? null : unknownSequences.get(DomainMessages.createKey(message));
    return sequences != null
        && sequences.contains(message.getSequence())
        && !exemptIdHashes.contains(message.hashId());
  }

  /**
   * Returns whether a provisional copy with other records was counted instead of {@code message},
   * or none because its copies conflict.
   */
  public boolean isConflictingCopy(FlowMessage message) {
    return !conflictingRecordHashes.isEmpty()
        && (conflictingRecordHashes.contains(message.hashRecords())
            || conflictingRecordHashes.contains(message.hashId()));
  }

  public boolean isEmpty() {
    return unknownSequences.isEmpty() && conflictingRecordHashes.isEmpty();
  }

  void addPossibleCopy(StreamKey key, long sequence) {
    unknownSequences.computeIfAbsent(key, _ -> new SequenceRanges()).addSequence(sequence);
  }

  void addAllCopies(FlowMessage message) {
    conflictingRecordHashes.add(message.hashId());
  }

  /** States that {@code message} was counted. It must follow {@link #addPossibleCopy}. */
  void exemptDatagram(FlowMessage message) {
    if (isPossibleCopy(message)) {
      exemptIdHashes.add(message.hashId());
    }
  }

  void addConflictingCopy(FlowMessage message) {
    conflictingRecordHashes.add(message.hashRecords());
  }

  /** Adds the messages of other exporters. */
  void addAll(RejectedMessages other) {
    unknownSequences.putAll(other.unknownSequences);
    exemptIdHashes.addAll(other.exemptIdHashes);
    conflictingRecordHashes.addAll(other.conflictingRecordHashes);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        unknownSequences.entrySet(),
        (entry, _) -> {
          entry.getKey().writeTo(writer);
          entry.getValue().writeTo(writer);
        });
    writer.writeList(conflictingRecordHashes, (hash, _) -> writer.writeLong(hash));
    writer.writeList(exemptIdHashes, (hash, _) -> writer.writeLong(hash));
  }

  public static RejectedMessages readFrom(BinaryReader reader) {
    RejectedMessages rejected = readWithoutExemptions(reader);
    rejected.exemptIdHashes.addAll(reader.readList(BinaryReader::readLong));
    return rejected;
  }

  /** Reads the encoding of version 3 of a window's manifest. */
  public static RejectedMessages readWithoutExemptions(BinaryReader reader) {
    RejectedMessages rejected = new RejectedMessages();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      rejected.unknownSequences.put(StreamKey.readFrom(reader), SequenceRanges.readFrom(reader));
    }
    rejected.conflictingRecordHashes.addAll(reader.readList(BinaryReader::readLong));
    return rejected;
  }
}
