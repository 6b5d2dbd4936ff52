package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * What a node tells a peer about its own disk and about the peer's.
 *
 * @param unused whether the sender has never taken part in an election
 * @param membersHash a hash of the sender's configured member ids
 * @param founderDiskId the disk id with which the receiver founded the cluster, or 0 if unknown
 * @param witnessedIndex the index that the sender knows the receiver to have synced
 * @param backupHash the sender's {@link ControlConfig#backupHash}
 * @param groupIndex the log index of the sender's committed Raft group if it votes there, or 0
 * @param foundingRequested whether an operator has asked the sender to found a cluster
 * @param awaitedIds some members whose reports the sender lacks, if it coordinates a founding
 */
record DiskReport(
    long diskId,
    boolean unused,
    int membersHash,
    long founderDiskId,
    long witnessedIndex,
    long backupHash,
    long groupIndex,
    boolean foundingRequested,
    List<Integer> awaitedIds) {
  static DiskReport readFrom(BinaryReader reader) {
    return new DiskReport(
        reader.readLong(),
        reader.readBoolean(),
        reader.readInt(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(BinaryReader::readVarInt));
  }

  byte[] encode() {
    return new BinaryWriter()
        .writeLong(diskId)
        .writeBoolean(unused)
        .writeInt(membersHash)
        .writeLong(founderDiskId)
        .writeVarLong(witnessedIndex)
        .writeLong(backupHash)
        .writeVarLong(groupIndex)
        .writeBoolean(foundingRequested)
        .writeList(awaitedIds, (id, writer) -> writer.writeVarLong(id))
        .toByteArray();
  }
}
