package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The lossless encoding of some rows of a column of counts, most of which are zero or small
 * integers. Each group of 32 slots is a mask of its nonzero rows and their values. A value is twice
 * its integer as a varint, or 1 and a float.
 */
final class CountColumns {
  private static final int GROUP_SLOT_COUNT = Long.SIZE / 2;
  private static final int FLOAT_MARKER = 1;

  private static final float MAX_INTEGER = 0x1p40f;

  private CountColumns() {}

  /** Writes both rows of each of {@code slots}. */
  static void writeRows(BinaryWriter writer, float[] column, int[] slots) {
    for (int start = 0; start < slots.length; start += GROUP_SLOT_COUNT) {
      long mask = 0;
      for (int index = Math.min(slots.length, start + GROUP_SLOT_COUNT) - 1;
          index >= start;
          index--) {
        int row = 2 * slots[index];
        mask = mask << 2 | testNonzero(column[row + 1]) << 1 | testNonzero(column[row]);
      }
      writer.writeLong(mask);
      for (; mask != 0; mask &= mask - 1) {
        float value = column[getRow(slots, start, mask)];
        if (Math.abs(value) < MAX_INTEGER && value == (float) (long) value) {
          writer.writeVarLong(2 * (long) value);
        } else {
          writer.writeVarLong(FLOAT_MARKER).writeFloat(value);
        }
      }
    }
  }

  /** The rows of {@code slots} must be zero. */
  static void readRows(BinaryReader reader, float[] column, int[] slots) {
    for (int start = 0; start < slots.length; start += GROUP_SLOT_COUNT) {
      for (long mask = reader.readLong(); mask != 0; mask &= mask - 1) {
        long code = reader.readVarLong();
        column[getRow(slots, start, mask)] =
            code == FLOAT_MARKER ? reader.readFloat() : (float) (code >> 1);
      }
    }
  }

  /** Returns 1 or 0 without a branch, which sparse columns would mispredict. */
  private static long testNonzero(float value) {
    return -(long) (Float.floatToRawIntBits(value) & Integer.MAX_VALUE) >>> 63;
  }

  private static int getRow(int[] slots, int start, long mask) {
    int bit = Long.numberOfTrailingZeros(mask);
    return 2 * slots[start + (bit >> 1)] + (bit & 1);
  }
}
