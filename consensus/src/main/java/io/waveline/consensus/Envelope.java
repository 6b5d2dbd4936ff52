package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * What the sender of a Raft message adds to it.
 *
 * @param echo from a leader, a time on the receiver's clock. Neither the message nor the leader's
 *     last contact with a majority is older than that, however long the message waited in a queue.
 *     From a follower, the stamp of the latest request of its leader; earlier releases send none.
 * @param slow see {@link ComputeMonitor}
 * @param ready whether the sender is ready; a leader is so only with a majority
 * @param lastIndex the end of the sender's log
 * @param witnessedIndex the index that the sender knows the receiver to have synced
 * @param completeGroupIndex the sender's {@link CopyTracker#getCompleteGroupIndex}
 * @param requestedPassIndex the sender's {@link CopyTracker#getRequestedPassIndex}
 */
record Envelope(
    Stamp stamp,
    Stamp echo,
    int coreCount,
    int analysisVersion,
    boolean slow,
    boolean ready,
    long lastIndex,
    long witnessedIndex,
    long completeGroupIndex,
    long requestedPassIndex) {
  /** A process and a reading of its monotonic clock. */
  record Stamp(long incarnation, long timeMs) {
    static final Stamp NONE = new Stamp(0, 0);

    static Stamp readFrom(BinaryReader reader) {
      return new Stamp(reader.readLong(), reader.readSignedVarLong());
    }

    void writeTo(BinaryWriter writer) {
      writer.writeLong(incarnation).writeSignedVarLong(timeMs);
    }
  }

  static Envelope readFrom(BinaryReader reader) {
    return new Envelope(
        Stamp.readFrom(reader),
        Stamp.readFrom(reader),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong());
  }

  void writeTo(BinaryWriter writer) {
    stamp.writeTo(writer);
    echo.writeTo(writer);
    writer
        .writeVarLong(coreCount)
        .writeVarLong(analysisVersion)
        .writeBoolean(slow)
        .writeBoolean(ready)
        .writeVarLong(lastIndex)
        .writeVarLong(witnessedIndex)
        .writeSignedVarLong(completeGroupIndex)
        .writeVarLong(requestedPassIndex);
  }
}
