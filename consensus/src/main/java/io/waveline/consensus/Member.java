package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.runtime.Endpoint;

/**
 * An analyzer's entry in the membership.
 *
 * @param id unique in the cluster, from 0 to {@link #MAX_ID}; never reused after a removal
 * @param zone the failure domain, across which copies of a segment are spread
 */
public record Member(
    int id, String zone, Endpoint peerAddress, Endpoint ingestAddress, Endpoint httpAddress) {
  public static final int MAX_ID = 9_999;

  public Member {
    if (id < 0 || id > MAX_ID) {
      throw new IllegalArgumentException("member id " + id + " is outside 0 to " + MAX_ID);
    }
  }

  static Member readFrom(BinaryReader reader) {
    return new Member(
        reader.readVarInt(),
        reader.readString(),
        new Endpoint(reader.readString(), reader.readVarInt()),
        new Endpoint(reader.readString(), reader.readVarInt()),
        new Endpoint(reader.readString(), reader.readVarInt()));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(id).writeString(zone);
    for (Endpoint address : new Endpoint[] {peerAddress, ingestAddress, httpAddress}) {
      writer.writeString(address.host()).writeVarLong(address.port());
    }
  }
}
