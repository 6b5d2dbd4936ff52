package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.storage.erasure.ErasureCode;
import java.util.List;

/**
 * One fragment of a dispersed blob.
 *
 * @param votersHash identifies the voters over which the blob was dispersed
 */
@SuppressWarnings("ArrayRecordComponent")
record Fragment(
    ContentHash blobHash, long votersHash, ErasureCode code, int index, byte[] content) {
  private static final int VERSION = 1;
  private static final int MAX_HEADER_BYTES = 64;

  /** The fields by which a node finds its fragments. */
  record Header(ContentHash blobHash, long votersHash) {
    static Header readFrom(BinaryReader reader) {
      return new Header(
          ContentHash.readFrom(reader.requireVersion("blob fragment", VERSION)), reader.readLong());
    }
  }

  static List<Integer> listVoterIds(Membership membership) {
    return membership.getMembers().stream().map(Member::id).filter(membership::isVoter).toList();
  }

  static long hashVoters(List<Integer> voterIds) {
    return ContentHash.of(
            new BinaryWriter()
                .writeList(voterIds, (id, writer) -> writer.writeInt(id))
                .toByteArray())
        .low();
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter(MAX_HEADER_BYTES + content.length).writeByte(VERSION);
    blobHash.writeTo(writer);
    return writer
        .writeLong(votersHash)
        .writeVarLong(code.dataCount())
        .writeVarLong(code.contentLength())
        .writeVarLong(index)
        .writeBytes(content)
        .toByteArray();
  }

  static Fragment decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    Header header = Header.readFrom(reader);
    return new Fragment(
        header.blobHash(),
        header.votersHash(),
        new ErasureCode(reader.readVarInt(), reader.readVarInt()),
        reader.readVarInt(),
        reader.readBytes());
  }
}
