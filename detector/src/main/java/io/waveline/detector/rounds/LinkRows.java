package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Writes sparse rows of non-negative counters in ascending order of directed link, in the
 * bit-packed blocks of {@link RowBlocks}.
 *
 * <p>A host link has no ACK columns, because they equal the data columns of its other direction.
 */
public final class LinkRows {
  public static final int SCORED = 0;

  /** Octets times the sampling interval, in KiB. */
  public static final int LOAD = 1;

  public static final int ACK_SCORED = 2;
  public static final int UNSCORED = 3;
  public static final int ACK_UNSCORED = 4;

  /** Of a host link: the estimated scored records that a trace would have found ambiguous. */
  public static final int UNTRACED_AMBIGUOUS = ACK_UNSCORED;

  /**
   * Records that are not the arrival of a short flow: long, stalled or already counted elsewhere.
   */
  public static final int NON_ARRIVALS = 5;

  /** The sampling variance of {@link #LOAD}, in square MiB. */
  public static final int LOAD_VARIANCE = 6;

  /** The first of one column for each severity band. */
  public static final int OUTLIERS = 7;

  public static final int ACK_OUTLIERS = 11;

  public static final int COLUMN_COUNT = 15;

  /** The row length of dense tables. */
  public static final int STRIDE = COLUMN_COUNT;

  /**
   * The weight of a certain hop. A link behind an opaque hash gets its probability's share of it.
   */
  public static final int FULL_WEIGHT = 4096;

  public static final int BLOCK_ROWS = Long.SIZE;

  /**
   * The mask of the columns that only candidates need. They would be much of the count round's
   * bytes, so a worker keeps them for the evidence round.
   */
  static final int DEFERRED_COLUMNS = 1 << LOAD_VARIANCE;

  private final BinaryWriter writer;

  private final byte[] packedColumns = new byte[RowBlocks.MAX_BLOCK_BYTES];
  private final long[] openBlock = new long[COLUMN_COUNT * BLOCK_ROWS];
  private final long[] openMasks = new long[COLUMN_COUNT];
  private int openFirstRow;
  private int previousBlock = -1;

  public LinkRows() {
    this(new BinaryWriter());
  }

  private LinkRows(BinaryWriter writer) {
    this.writer = writer;
  }

  /** Appends the row at {@code offset}, and clears it. */
  public void moveRow(int directedLink, long[] values, int offset) {
    if (directedLink - openFirstRow >= BLOCK_ROWS) {
      moveBlock(openFirstRow, openBlock, openMasks);
      openFirstRow = directedLink & -BLOCK_ROWS;
    }
    int row = directedLink - openFirstRow;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      long value = values[offset + column];
      openBlock[column * BLOCK_ROWS + row] = value;
      openMasks[column] |= (-value >>> 63) << row;
      values[offset + column] = 0;
    }
  }

  /**
   * Appends the block that begins at {@code firstRow}, a multiple of {@link #BLOCK_ROWS}. An
   * encoding uses either this method or {@link #moveRow}.
   *
   * @param columns by column, one value for each set bit of {@code rowMask}; they are cleared
   */
  public void addBlock(int firstRow, long rowMask, long[][] columns) {
    int rowCount = Long.bitCount(rowMask);
    int columnMask = 0;
    int size = 0;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      long mask = findNonzeroValues(columns[column], rowCount);
      if (mask != 0) {
        size =
            RowBlocks.moveColumn(columns[column], 0, mask, -1L >>> -rowCount, packedColumns, size);
        columnMask |= 1 << column;
      }
    }
    if (columnMask != 0) {
      writeBlock(firstRow, rowMask, columnMask, size);
    }
  }

  /** Ends the encoding and returns it. */
  public byte[] toByteArray() {
    moveBlock(openFirstRow, openBlock, openMasks);
    RowBlocks.writeEnd(writer);
    return writer.toByteArray();
  }

  /** Reads one encoding from each of {@code readers}, and writes that of their sum. */
  static void merge(List<BinaryReader> readers, BinaryWriter writer) {
    LinkRows merged = new LinkRows(writer);
    for (RowBlocks blocks = new RowBlocks(readers); blocks.readBlock(); ) {
      merged.moveBlock(blocks.getFirstRow(), blocks.values, blocks.masks);
    }
    RowBlocks.writeEnd(writer);
  }

  /** Returns the encoding whose sum with {@code rows} is zero, modulo 2^64. */
  static byte[] negateRows(byte[] rows) {
    LinkRows negated = new LinkRows();
    RowBlocks blocks = new RowBlocks(List.of(new BinaryReader(rows)));
    while (blocks.readBlock()) {
      Arrays.setAll(blocks.values, index -> -blocks.values[index]);
      negated.moveBlock(blocks.getFirstRow(), blocks.values, blocks.masks);
    }
    return negated.toByteArray();
  }

  /** Appends and clears a block in the layout of {@link RowBlocks#values} and its masks. */
  private void moveBlock(int firstRow, long[] block, long[] masks) {
    long rowMask = 0;
    for (long mask : masks) {
      rowMask |= mask;
    }
    if (rowMask == 0) {
      return;
    }
    int columnMask = 0;
    int size = 0;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      if (masks[column] != 0) {
        size =
            RowBlocks.moveColumn(
                block, column * BLOCK_ROWS, masks[column], rowMask, packedColumns, size);
        columnMask |= 1 << column;
        masks[column] = 0;
      }
    }
    writeBlock(firstRow, rowMask, columnMask, size);
  }

  private static long findNonzeroValues(long[] values, int count) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index];
    }
    long mask = 0;
    for (int index = usedBits == 0 ? -1 : count - 1; index >= 0; index--) {
      mask = 2 * mask + (-values[index] >>> 63);
    }
    return mask;
  }

  private void writeBlock(int firstRow, long rowMask, int columnMask, int size) {
    writer
        .writeVarLong(firstRow / BLOCK_ROWS - previousBlock)
        .writeLong(rowMask)
        .writeVarLong(columnMask)
        .writeRaw(packedColumns, 0, size);
    previousBlock = firstRow / BLOCK_ROWS;
  }
}
