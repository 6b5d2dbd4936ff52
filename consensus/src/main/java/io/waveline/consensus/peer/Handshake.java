package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;

/**
 * The first frame of a connection, sent by the node that opened it.
 *
 * @param reversed whether the receiver requested this connection, and sends a handshake on it next
 */
record Handshake(
    String clusterId,
    long historyId,
    int senderId,
    Endpoint senderAddress,
    int receiverId,
    Channel channel,
    boolean reversed) {
  private static final int VERSION = 6;

  byte[] encode() {
    return new BinaryWriter()
        .writeByte(VERSION)
        .writeString(clusterId)
        .writeLong(historyId)
        .writeVarLong(senderId)
        .writeString(senderAddress.toString())
        .writeVarLong(receiverId)
        .writeString(channel.name())
        .writeBoolean(reversed)
        .writeBytes(Frames.createPadding(channel))
        .toByteArray();
  }

  static Handshake decode(byte[] frame) {
    BinaryReader reader = new BinaryReader(frame).requireVersion("peer protocol", VERSION);
    try {
      return new Handshake(
          reader.readString(),
          reader.readLong(),
          reader.readVarInt(),
          Endpoint.parse(reader.readString()),
          reader.readVarInt(),
          Channel.readFrom(reader),
          reader.readBoolean());
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException("invalid peer handshake: " + failure.getMessage());
    }
  }

  void requireReceiver(String localClusterId, int localId) {
    if (!clusterId.equals(localClusterId) || receiverId != localId) {
      throw new InvalidInputException(
          "refused node %d at %s: it expects node %d of cluster '%s', but this is node %d of '%s'"
              .formatted(senderId, senderAddress, receiverId, clusterId, localId, localClusterId));
    }
  }
}
