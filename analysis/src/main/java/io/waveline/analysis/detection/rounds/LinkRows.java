package io.waveline.analysis.detection.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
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

  /**
   * Records that are not the arrival of a short flow: long, stalled or already counted elsewhere.
   */
  public static final int NON_ARRIVALS = 5;

  /** The sampling variance of {@link #LOAD}, in square MiB. */
  public static final int LOAD_VARIANCE = 6;

  /** The first of one column for each severity band. */
  public static final int OUTLIERS = 7;

  public static final int ACK_OUTLIERS = 11;

  /** The part of {@link #LOAD} in long records, in MiB. */
  public static final int LONG_LOAD = 15;

  public static final int COLUMN_COUNT = 16;

  /** The row length of dense tables. */
  public static final int STRIDE = 16;

  /**
   * The weight of a certain hop. A link behind an opaque hash gets its probability's share of it.
   */
  public static final int FULL_WEIGHT = 4096;

  public static final int BLOCK_ROWS = Long.SIZE;

  private final BinaryWriter writer;
  private final long[] columnRows = new long[COLUMN_COUNT];
  private final byte[] packedColumns = new byte[RowBlocks.MAX_BLOCK_BYTES];
  private final long[] openBlock = new long[COLUMN_COUNT * BLOCK_ROWS];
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
      moveBlock(openFirstRow, openBlock);
      openFirstRow = directedLink & -BLOCK_ROWS;
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      openBlock[column * BLOCK_ROWS + directedLink - openFirstRow] = values[offset + column];
      values[offset + column] = 0;
    }
  }

  /**
   * Appends and clears the rows from {@code firstRow}, a multiple of {@link #BLOCK_ROWS}. One
   * instance takes either rows or blocks.
   *
   * @param block the values, at {@code column * BLOCK_ROWS + directedLink - firstRow}
   */
  public void moveBlock(int firstRow, long[] block) {
    moveColumns(firstRow, block, (1 << COLUMN_COUNT) - 1);
  }

  /** Ends the encoding and returns it. */
  public byte[] toByteArray() {
    moveBlock(openFirstRow, openBlock);
    RowBlocks.writeEnd(writer);
    return writer.toByteArray();
  }

  /** Reads one encoding from each of {@code readers}, and writes that of their sum. */
  static void merge(List<BinaryReader> readers, BinaryWriter writer) {
    LinkRows merged = new LinkRows(writer);
    for (RowBlocks blocks = new RowBlocks(readers); blocks.readBlock(); ) {
      merged.moveColumns(blocks.getFirstRow(), blocks.values, blocks.getColumnMask());
    }
    RowBlocks.writeEnd(writer);
  }

  /** The columns outside {@code possibleColumns} must be zero. */
  private void moveColumns(int firstRow, long[] block, int possibleColumns) {
    long rowMask = 0;
    int columnMask = 0;
    for (int columns = possibleColumns; columns != 0; columns &= columns - 1) {
      int column = Integer.numberOfTrailingZeros(columns);
      columnRows[column] = RowBlocks.findNonzeroRows(block, column * BLOCK_ROWS);
      rowMask |= columnRows[column];
      columnMask |= columnRows[column] == 0 ? 0 : 1 << column;
    }
    if (rowMask == 0) {
      return;
    }
    int size = 0;
    for (int columns = columnMask; columns != 0; columns &= columns - 1) {
      int column = Integer.numberOfTrailingZeros(columns);
      size =
          RowBlocks.moveColumn(
              block, column * BLOCK_ROWS, columnRows[column], rowMask, packedColumns, size);
    }
    writer
        .writeVarLong(firstRow / BLOCK_ROWS - previousBlock)
        .writeLong(rowMask)
        .writeVarLong(columnMask)
        .writeRaw(packedColumns, 0, size);
    previousBlock = firstRow / BLOCK_ROWS;
  }
}
