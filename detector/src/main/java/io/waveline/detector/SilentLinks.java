package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.BitSet;

/**
 * For each link, a counter of two bits: the periods that have begun since its last record. It
 * saturates after 45 to 60 s.
 */
record SilentLinks(BitSet lowBits, BitSet highBits) {
  private static final long PERIOD_MS = 20_000;

  SilentLinks() {
    this(new BitSet(), new BitSet());
  }

  static SilentLinks readFrom(BinaryReader reader) {
    return new SilentLinks(BitSet.valueOf(reader.readBytes()), BitSet.valueOf(reader.readBytes()));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBytes(lowBits.toByteArray()).writeBytes(highBits.toByteArray());
  }

  void addWindow(int link, long startMs, boolean hasRecords) {
    if (hasRecords) {
      lowBits.clear(link);
      highBits.clear(link);
    } else if (startMs % PERIOD_MS == 0 && !isSilent(link)) {
      highBits.set(link, lowBits.get(link) || highBits.get(link));
      lowBits.flip(link);
    }
  }

  boolean isSilent(int link) {
    return lowBits.get(link) && highBits.get(link);
  }
}
