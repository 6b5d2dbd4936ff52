package io.waveline.detector.shard;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;
import static io.waveline.detector.rounds.LinkRows.COLUMN_COUNT;

import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FixedBundles;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.Tracer;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Encodes {@link HopCounters} as the link rows of a summary. Each bundle's counts are spread over
 * its links with integer weights, so that sums are exact.
 */
final class HopEncoder {
  /** The columns of a block of weighted rows are followed by the squares of data and of ACKs. */
  private static final int SPREAD_COLUMN_COUNT = COLUMN_COUNT + 2;

  private static final int SQUARED_COLUMNS = 1 << LinkRows.SCORED | 1 << LinkRows.ACK_SCORED;

  private final Topology topology;
  private final HopCounters counters;
  private final Tracer tracer;
  private final FixedBundles fixed;
  private final int directedLinkCount;
  private final long[][] columns = new long[COLUMN_COUNT][BLOCK_ROWS];
  private final long[][] squareColumns = new long[COLUMN_COUNT][BLOCK_ROWS];

  /** By role: its column of {@link #squareColumns}. */
  private final long[][] squares = {
    squareColumns[LinkRows.SCORED], squareColumns[LinkRows.ACK_SCORED]
  };

  private final long[] rowBits = new long[BLOCK_ROWS];
  private final int[] usedRows = new int[BLOCK_ROWS];

  /** By first link of a block: the shares of {@link #spreadBundle}, by row and then by column. */
  private final Int2ObjectOpenHashMap<long[]> spreadBlocks = new Int2ObjectOpenHashMap<>();

  HopEncoder(Topology topology, HopCounters counters, Tracer tracer) {
    this.counters = counters;
    this.tracer = tracer;
    fixed = tracer.getFixedBundles();
    directedLinkCount = topology.getDirectedLinkCount();
    this.topology = topology;
  }

  /** Moves the counts into a summary, so that a later one has only what was added since. */
  CountSummary createSummary(CounterMap statistics, GroupHistograms histograms) {
    counters.drainIncrements();
    for (int hop : counters.listCarriedHops(directedLinkCount)) {
      spreadBundle(hop);
    }
    for (int hop = fixed.getEndHop(); hop < directedLinkCount + tracer.getBundleCount(); hop++) {
      spreadBundle(hop);
    }
    LinkRows weightedRows = new LinkRows();
    LinkRows squaredRows = new LinkRows();
    if (tracer.getBundleCount() > 0) {
      encodeBundleRows(weightedRows, squaredRows);
    }
    return new CountSummary(
        statistics,
        histograms,
        encodeExactRows(),
        weightedRows.toByteArray(),
        squaredRows.toByteArray());
  }

  private void encodeBundleRows(LinkRows weightedRows, LinkRows squaredRows) {
    BundleShares shares = BundleShares.of(topology);
    for (int firstLink = 0; firstLink < directedLinkCount; firstLink += BLOCK_ROWS) {
      int columnMask = gatherBlock(firstLink, shares);
      moveBlock(firstLink, columns, columnMask, weightedRows);
      moveBlock(firstLink, squareColumns, columnMask & SQUARED_COLUMNS, squaredRows);
    }
    counters.clearHops(directedLinkCount, fixed.getEndHop());
  }

  private byte[] encodeExactRows() {
    LinkRows rows = new LinkRows();
    for (int firstHop = 0; firstHop < directedLinkCount; firstHop += BLOCK_ROWS) {
      int endHop = Math.min(directedLinkCount, firstHop + BLOCK_ROWS);
      rows.addBlock(firstHop, counters.takeBlock(firstHop, endHop, columns), columns);
    }
    return rows.toByteArray();
  }

  /** Moves the counts of one bundle to {@link #spreadBlocks}. */
  private void spreadBundle(int hop) {
    if (counters.takeBlock(hop, hop + 1, columns) == 0) {
      return;
    }
    LinkBundle bundle = tracer.getBundle(hop);
    for (int member = 0; member < bundle.directedLinks().length; member++) {
      int link = bundle.directedLinks()[member];
      long[] block =
          spreadBlocks.computeIfAbsent(
              link & -BLOCK_ROWS, _ -> new long[BLOCK_ROWS * SPREAD_COLUMN_COUNT]);
      int offset = link % BLOCK_ROWS * SPREAD_COLUMN_COUNT;
      long weight = BundleShares.computeWeight(bundle.probabilities()[member]);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        block[offset + column] += weight * columns[column][0];
      }
      block[offset + COLUMN_COUNT] +=
          BundleShares.squareWeight(weight) * columns[LinkRows.SCORED][0];
      block[offset + COLUMN_COUNT + 1] +=
          BundleShares.squareWeight(weight) * columns[LinkRows.ACK_SCORED][0];
    }
    for (long[] column : columns) {
      column[0] = 0;
    }
  }

  /**
   * Fills {@link #columns} and {@link #squares} with all rows of one block, and returns the mask of
   * the columns that may have a count.
   */
  private int gatherBlock(int firstLink, BundleShares shares) {
    long[] block = spreadBlocks.remove(firstLink);
    for (int column = 0; block != null && column < SPREAD_COLUMN_COUNT; column++) {
      long[] values = column < COLUMN_COUNT ? columns[column] : squares[column - COLUMN_COUNT];
      for (int row = 0; row < BLOCK_ROWS; row++) {
        values[row] = block[row * SPREAD_COLUMN_COUNT + column];
      }
    }
    int columnMask = block == null ? 0 : (1 << COLUMN_COUNT) - 1;
    for (BundleShares.Layer layer : shares.getLayers(firstLink)) {
      columnMask |= counters.addWeightedRows(layer, columns, squares);
    }
    return columnMask;
  }

  /**
   * Appends the rows of {@code blockColumns} that have a count, and clears them. The columns
   * outside {@code columnMask} must be empty.
   */
  private void moveBlock(int firstLink, long[][] blockColumns, int columnMask, LinkRows rows) {
    if (columnMask == 0) {
      return;
    }
    Arrays.fill(rowBits, 0);
    for (int mask = columnMask; mask != 0; mask &= mask - 1) {
      long[] values = blockColumns[Integer.numberOfTrailingZeros(mask)];
      for (int row = 0; row < BLOCK_ROWS; row++) {
        rowBits[row] |= values[row];
      }
    }
    long rowMask = 0;
    int rowCount = 0;
    for (int row = 0; row < BLOCK_ROWS; row++) {
      long bit = -rowBits[row] >>> 63;
      rowMask |= bit << row;
      usedRows[rowCount] = row;
      rowCount += (int) bit;
    }
    for (int mask = rowCount == BLOCK_ROWS ? 0 : columnMask; mask != 0; mask &= mask - 1) {
      compactRows(blockColumns[Integer.numberOfTrailingZeros(mask)], rowCount);
    }
    rows.addBlock(firstLink, rowMask, blockColumns);
  }

  private void compactRows(long[] values, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      values[index] = values[usedRows[index]];
    }
    Arrays.fill(values, rowCount, BLOCK_ROWS, 0);
  }
}
