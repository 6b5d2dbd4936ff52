package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;

/**
 * The lossless encoding of some rows of a column of counts, most of which are zero or small
 * integers. Each group of 32 slots is a mask of its nonzero rows and their values. A value is twice
 * its integer as a varint, or 1 and a float. Padding ends the column.
 *
 * <p>Which rows are zero and how long the values are is unpredictable, so neither takes a branch.
 */
final class CountColumns {
  private static final int GROUP_SLOT_COUNT = Long.SIZE / 2;
  private static final int FLOAT_MARKER = 1;

  /** A mask, values of up to five bytes, and the word that the last of them overwrites. */
  private static final int MAX_GROUP_BYTES = 2 * Long.BYTES + Long.SIZE * (1 + Float.BYTES);

  private static final long PAYLOAD_BITS = 0x7f7f7f7f7fL;
  private static final long CONTINUATION_BITS = 0x8080808080L;

  private CountColumns() {}

  /** Writes both rows of each of {@code slots}. */
  static void writeRows(BinaryWriter writer, float[] column, int[] slots) {
    byte[] group = new byte[MAX_GROUP_BYTES];
    for (int start = 0; start < slots.length; start += GROUP_SLOT_COUNT) {
      writer.writeRaw(group, 0, encodeGroup(column, slots, start, group));
    }
    writer.writeLong(0);
  }

  /** The rows of {@code slots} must be zero. */
  static void readRows(BinaryReader reader, float[] column, int[] slots) {
    int position = reader.getPosition();
    for (int start = 0; start < slots.length; start += GROUP_SLOT_COUNT) {
      position = decodeGroup(reader.getBuffer(), position, column, slots, start);
    }
    reader.skipBytes(position + Long.BYTES - reader.getPosition());
  }

  /** Returns the length of the group that begins at {@code slots[start]}. */
  private static int encodeGroup(float[] column, int[] slots, int start, byte[] target) {
    long mask = 0;
    for (int index = Math.min(slots.length, start + GROUP_SLOT_COUNT) - 1;
        index >= start;
        index--) {
      int row = 2 * slots[index];
      mask = mask << 2 | testNonzero(column[row + 1]) << 1 | testNonzero(column[row]);
    }
    LittleEndian.putLong(target, 0, mask);
    int position = Long.BYTES;
    for (; mask != 0; mask &= mask - 1) {
      float value = column[getRow(slots, start, mask)];
      int integer = (int) value;
      if (integer > 0 && integer < Integer.MAX_VALUE && value == (float) integer) {
        long payload = Long.expand(2L * integer, PAYLOAD_BITS);
        int lastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(payload)) / Byte.SIZE;
        LittleEndian.putLong(
            target, position, payload | (CONTINUATION_BITS & ((1L << (Byte.SIZE * lastByte)) - 1)));
        position += lastByte + 1;
      } else {
        LittleEndian.putLong(
            target, position, (long) Float.floatToRawIntBits(value) << Byte.SIZE | FLOAT_MARKER);
        position += 1 + Float.BYTES;
      }
    }
    return position;
  }

  /** Returns the end of the group at {@code groupPosition}. */
  private static int decodeGroup(
      byte[] source, int groupPosition, float[] column, int[] slots, int start) {
    int position = groupPosition + Long.BYTES;
    for (long mask = LittleEndian.getLong(source, groupPosition); mask != 0; mask &= mask - 1) {
      long word = LittleEndian.getLong(source, position);
      int row = getRow(slots, start, mask);
      if ((byte) word == FLOAT_MARKER) {
        column[row] = Float.intBitsToFloat((int) (word >>> Byte.SIZE));
        position += 1 + Float.BYTES;
      } else {
        int bitCount = Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) + 1;
        column[row] = (float) (Long.compress(word & ((1L << bitCount) - 1), PAYLOAD_BITS) >> 1);
        position += bitCount / Byte.SIZE;
      }
    }
    return position;
  }

  private static long testNonzero(float value) {
    return -(long) (Float.floatToRawIntBits(value) & Integer.MAX_VALUE) >>> 63;
  }

  private static int getRow(int[] slots, int start, long mask) {
    int bit = Long.numberOfTrailingZeros(mask);
    return 2 * slots[start + (bit >> 1)] + (bit & 1);
  }
}
