package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.BitSet;

/**
 * For the slot of each link, a counter of two bits: the periods that have begun since its last
 * record. It saturates after 45 to 60 s.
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

  void addWindow(int slot, long startMs, boolean hasRecords) {
    if (hasRecords) {
      lowBits.clear(slot);
      highBits.clear(slot);
    } else if (startMs % PERIOD_MS == 0 && !isSilent(slot)) {
      highBits.set(slot, lowBits.get(slot) || highBits.get(slot));
      lowBits.flip(slot);
    }
  }

  boolean isSilent(int slot) {
    return lowBits.get(slot) && highBits.get(slot);
  }

  void copyLink(SilentLinks source, int sourceSlot, int slot) {
    lowBits.set(slot, source.lowBits.get(sourceSlot));
    highBits.set(slot, source.highBits.get(sourceSlot));
  }
}
