package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.Windows;
import io.waveline.coverage.CountedSequences;
import io.waveline.coverage.StreamKey;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts what the checkpoints of earlier releases know of counted sFlow datagrams to leases. */
final class SflowMigration {
  static final int FIRST_VERSION_WITH_LEASES = 3;

  /** The counted datagrams between two restarts of an agent's numbering. */
  private record Epoch(
      SequenceRanges sequences, long headSequence, long idleMs, List<Fingerprint> hashes) {
    static Epoch readFrom(BinaryReader reader) {
      SequenceRanges sequences = SequenceRanges.readFrom(reader);
      long headSequence = reader.readVarLong();
      long idleMs = Windows.LENGTH_MS * (reader.readVarLong() - 1);
      // Its age in windows, and a reused number.
      var _ = reader.readVarLong() + reader.readSignedVarLong();
      return new Epoch(sequences, headSequence, idleMs, Fingerprint.readAll(reader));
    }

    SflowLease toLease(long headCaptureMs, long headUptimeMs, long checkpointEndMs) {
      long endMs = Math.min(checkpointEndMs, checkpointEndMs - idleMs);
      CountedSet counted = new CountedSet();
      for (Fingerprint fingerprint : hashes) {
        counted.addDatagram(new SflowDatagram(fingerprint, endMs - 1, 0, SflowDatagram.NO_TOKEN));
      }
      sequences.forEachRange(
          (first, last) -> counted.addSpan(CountedSpan.ofUnknownUptime(first, last, endMs)));
      Fingerprint head = new Fingerprint(headSequence, 0);
      return new SflowLease(
          new SflowDatagram(head, headCaptureMs, headUptimeMs, SflowDatagram.NO_TOKEN),
          counted,
          endMs);
    }
  }

  private SflowMigration() {}

  /** Reads version 3 of the section, which marks no successors and retains no hashes by age. */
  static SflowHistory readLeases(BinaryReader reader) {
    SflowHistory history = new SflowHistory();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StreamKey key = StreamKey.readFrom(reader);
      // The end of the latest window and the need for more hashes follow from the leases.
      var _ = reader.readVarLong() + reader.readByte();
      AgentLeases agent = AgentLeases.decode(reader.readBytes());
      agent.inferSuccessors();
      history.putAgent(key, agent);
    }
    return history;
  }

  /** Reads version 1 or 2 of the section, of a checkpoint that ends at {@code endMs}. */
  static SflowHistory readEpochs(BinaryReader reader, long endMs) {
    SflowHistory history = new SflowHistory();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StreamKey key = StreamKey.readFrom(reader);
      BinaryReader stream = new BinaryReader(reader.readBytes());
      AgentLeases agent = new AgentLeases();
      List<Epoch> epochs = stream.readList(Epoch::readFrom);
      for (Epoch epoch : epochs) {
        // Version 2 appends a flag and the times of each epoch's latest datagram.
        boolean hasTimes = stream.getRemaining() > 0;
        var _ = stream.skipBytes(hasTimes ? 1 : 0);
        SflowLease lease =
            agent.addLease(
                hasTimes
                    ? epoch.toLease(stream.readSignedVarLong(), stream.readSignedVarLong(), endMs)
                    : epoch.toLease(endMs - epoch.idleMs, 0, endMs));
        lease.isReused = epochs.stream().anyMatch(other -> other.idleMs < epoch.idleMs);
      }
      agent.inferSuccessors();
      history.putAgent(key, agent);
    }
    return history;
  }

  /** Converts the numbers of a checkpoint without the section, which ends at {@code endMs}. */
  static SflowHistory convertSequences(CountedSequences counted, long endMs) {
    SortedMap<StreamKey, SequenceRanges> streams = new TreeMap<>();
    counted.forEachSequence(
        (key, sequence) ->
            streams.computeIfAbsent(key, _ -> new SequenceRanges()).addSequence(sequence));
    SflowHistory history = new SflowHistory();
    streams.forEach(
        (key, sequences) -> {
          AgentLeases agent = new AgentLeases();
          agent.addLease(
              new Epoch(sequences, sequences.getMaximum(), 0, List.of()).toLease(endMs, 0, endMs));
          history.putAgent(key, agent);
        });
    return history;
  }
}
