package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.List;

/** Identifies a datagram within its sFlow stream. */
record Fingerprint(long sequence, int hash) implements Comparable<Fingerprint> {
  static Fingerprint of(FlowMessage message) {
    return new Fingerprint(message.getSequence(), (int) message.hashId());
  }

  @Override
  public int compareTo(Fingerprint other) {
    return sequence != other.sequence
        ? Long.compare(sequence, other.sequence)
        : Integer.compare(hash, other.hash);
  }

  static void writeAll(List<Fingerprint> fingerprints, BinaryWriter writer) {
    writer.writeVarLong(fingerprints.size());
    long previousSequence = 0;
    for (Fingerprint fingerprint : fingerprints) {
      writer.writeSignedVarLong(fingerprint.sequence - previousSequence).writeInt(fingerprint.hash);
      previousSequence = fingerprint.sequence;
    }
  }

  static List<Fingerprint> readAll(BinaryReader reader) {
    List<Fingerprint> fingerprints = new ArrayList<>();
    long sequence = 0;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      sequence += reader.readSignedVarLong();
      fingerprints.add(new Fingerprint(sequence, reader.readInt()));
    }
    return fingerprints;
  }
}
