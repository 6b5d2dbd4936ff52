package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonValue;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Base64;
import java.util.BitSet;

/**
 * Any number of links, by their indexes in the topology of the verdict's window.
 *
 * @param runs Base64 of varints: for each run of members, the gap before it and its length
 */
public record LinkSet(@JsonValue String runs) {
  public static LinkSet encodeLinks(BitSet links) {
    BinaryWriter writer = new BinaryWriter();
    int end = 0;
    for (int start = links.nextSetBit(0); start >= 0; start = links.nextSetBit(end)) {
      writer.writeVarLong(start - end);
      end = links.nextClearBit(start);
      writer.writeVarLong(end - start);
    }
    return new LinkSet(Base64.getEncoder().encodeToString(writer.toByteArray()));
  }

  public BitSet decodeLinks() {
    BinaryReader reader = new BinaryReader(Base64.getDecoder().decode(runs));
    BitSet links = new BitSet();
    while (reader.getRemaining() > 0) {
      int start = links.length() + reader.readVarInt();
      links.set(start, start + reader.readVarInt());
    }
    return links;
  }
}
