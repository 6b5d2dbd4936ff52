package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.BitSet;
import java.util.List;

/**
 * The operation of one log entry: proposals, and what the leader knew when it wrote them.
 *
 * @param elapsedMs the advance of log time
 * @param witnessedIndex a committed index that all of {@code witnessedIds} had synced
 * @param silentIds the members that did not answer the leader
 * @param founders the first membership; ignored once there is one
 */
record Batch(
    int elapsedMs,
    long witnessedIndex,
    BitSet witnessedIds,
    BitSet silentIds,
    List<Member> founders,
    List<Proposal> proposals) {
  static Batch readFrom(BinaryReader reader) {
    return new Batch(
        reader.readVarInt(),
        reader.readVarLong(),
        BitSet.valueOf(reader.readBytes()),
        BitSet.valueOf(reader.readBytes()),
        reader.readList(Member::readFrom),
        reader.readList(Proposal::readFrom));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(elapsedMs)
        .writeVarLong(witnessedIndex)
        .writeBytes(witnessedIds.toByteArray())
        .writeBytes(silentIds.toByteArray())
        .writeList(founders, Member::writeTo)
        .writeList(proposals, Proposal::writeTo);
  }
}
