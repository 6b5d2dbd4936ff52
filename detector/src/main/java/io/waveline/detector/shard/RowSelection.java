package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.common.LittleEndian;
import java.util.Arrays;

/**
 * Lists the rows of a chunk that a vectorized loop has marked. The marks are read 64 at a time, so
 * the cost is mostly that of the selected rows.
 */
final class RowSelection {
  /** Moves the lowest bit of each of eight bytes to the highest byte. */
  private static final long PACKING_MULTIPLIER = 0x0102040810204080L;

  /** By row: 1 to select it, and otherwise 0. */
  final byte[] marks = new byte[CAPACITY];

  /** The selected rows in ascending order, up to {@link #count}. */
  final int[] rows = new int[CAPACITY];

  int count;

  /** Selects the marked rows among the first {@code rowCount}, and returns their number. */
  int selectMarkedRows(int rowCount) {
    Arrays.fill(marks, rowCount, Math.ceilDiv(rowCount, Long.SIZE) * Long.SIZE, (byte) 0);
    int position = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      for (long bits = packMarks(firstRow); bits != 0; bits &= bits - 1) {
        rows[position++] = firstRow + Long.numberOfTrailingZeros(bits);
      }
    }
    count = position;
    return position;
  }

  private long packMarks(int firstRow) {
    long bits = 0;
    for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
      long word = LittleEndian.getLong(marks, firstRow + offset);
      bits |= (word * PACKING_MULTIPLIER) >>> -Byte.SIZE << offset;
    }
    return bits;
  }
}
