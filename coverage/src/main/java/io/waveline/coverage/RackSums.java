package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The sums of {@link RemoteRecords} by rack switch. A worker's records name mostly the racks of a
 * few regions, so the table has pages that are allocated on first use.
 */
final class RackSums {
  // The columns of a rack.
  static final int SAMPLE_COUNT = 0;
  static final int MIN_KEY = 1;
  static final int WEIGHT = 2;
  static final int SQUARED_WEIGHT = 3;

  private static final int COLUMN_COUNT = 4;
  private static final int PAGE_SHIFT = 8;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  private long[][] pages = {};

  /** The racks with a sample. */
  private final BitSet racks = new BitSet();

  void addSums(int rack, long sampleCount, long minKey, long weight, long squaredWeight) {
    int pageIndex = rack >> PAGE_SHIFT;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new long[COLUMN_COUNT << PAGE_SHIFT];
    }
    long[] page = pages[pageIndex];
    int offset = COLUMN_COUNT * (rack & PAGE_MASK);
    page[offset + MIN_KEY] =
        page[offset + SAMPLE_COUNT] == 0 ? minKey : Math.min(minKey, page[offset + MIN_KEY]);
    page[offset + SAMPLE_COUNT] += sampleCount;
    page[offset + WEIGHT] += weight;
    page[offset + SQUARED_WEIGHT] += squaredWeight;
    racks.set(rack);
  }

  boolean containsRack(int rack) {
    return rack >= 0 && racks.get(rack);
  }

  /** Requires {@link #containsRack}. */
  long getValue(int rack, int column) {
    return pages[rack >> PAGE_SHIFT][COLUMN_COUNT * (rack & PAGE_MASK) + column];
  }

  /** Writes the racks from {@code firstRack} up to the exclusive {@code endRack}. */
  void writeTo(BinaryWriter writer, int firstRack, int endRack) {
    int previousRack = -1;
    for (int rack = racks.nextSetBit(firstRack);
        rack >= 0 && rack < endRack;
        rack = racks.nextSetBit(rack + 1)) {
      writer
          .writeVarLong(rack - previousRack)
          .writeVarLong(getValue(rack, SAMPLE_COUNT))
          .writeLong(getValue(rack, MIN_KEY))
          .writeVarLong(getValue(rack, WEIGHT))
          .writeVarLong(getValue(rack, SQUARED_WEIGHT));
      previousRack = rack;
    }
    writer.writeVarLong(0);
  }

  void addFrom(BinaryReader reader) {
    int rack = -1;
    for (int distance = reader.readVarInt(); distance != 0; distance = reader.readVarInt()) {
      rack += distance;
      addSums(
          rack,
          reader.readVarLong(),
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong());
    }
  }
}
