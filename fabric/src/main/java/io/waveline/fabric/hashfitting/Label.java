package io.waveline.fabric.hashfitting;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.HashInput;

/** A flow and the rank of the member that a record reports for it. */
public record Label(HashInput input, int rank) {
  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(2L * rank + (input.isIpv4() ? 0 : 1));
    if (input.isIpv4()) {
      writer.writeInt((int) input.sourceLow()).writeInt((int) input.destinationLow());
    } else {
      writer
          .writeLong(input.sourceHigh())
          .writeLong(input.sourceLow())
          .writeLong(input.destinationHigh())
          .writeLong(input.destinationLow());
    }
    writer
        .writeInt(input.ports())
        .writeVarLong(input.protocol())
        .writeSignedVarLong(input.ingressIfindex());
  }

  public static Label readFrom(BinaryReader reader) {
    int header = reader.readVarInt();
    boolean isIpv4 = header % 2 == 0;
    return new Label(
        new HashInput(
            isIpv4 ? 0 : reader.readLong(),
            readLowHalf(reader, isIpv4),
            isIpv4 ? 0 : reader.readLong(),
            readLowHalf(reader, isIpv4),
            reader.readInt(),
            reader.readVarInt(),
            (int) reader.readSignedVarLong()),
        header / 2);
  }

  private static long readLowHalf(BinaryReader reader, boolean isIpv4) {
    return isIpv4
        ? IpAddress.IPV4_PREFIX | Integer.toUnsignedLong(reader.readInt())
        : reader.readLong();
  }
}
