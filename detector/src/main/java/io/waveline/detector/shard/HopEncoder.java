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

  private final HopCounters counters;
  private final Tracer tracer;
  private final FixedBundles fixed;
  private final int directedLinkCount;
  private final int firstUncertainLink;
  private final long[][] columns = new long[COLUMN_COUNT][BLOCK_ROWS];
  private final long[][] squareColumns = new long[COLUMN_COUNT][BLOCK_ROWS];

  private final long[] rowBits = new long[BLOCK_ROWS];

  // By position among a link's fixed bundles, and by row of a block.
  private final int[][] hops = new int[FixedBundles.MAX_COUNT_PER_LINK][BLOCK_ROWS];
  private final long[][] weights = new long[FixedBundles.MAX_COUNT_PER_LINK][BLOCK_ROWS];
  private final long[][] squaredWeights = new long[FixedBundles.MAX_COUNT_PER_LINK][BLOCK_ROWS];

  // By position among one link's fixed bundles.
  private final int[] linkHops = new int[FixedBundles.MAX_COUNT_PER_LINK];
  private final float[] linkProbabilities = new float[FixedBundles.MAX_COUNT_PER_LINK];

  /** By first link of a block: the shares of {@link #spreadBundle}, by row and then by column. */
  private final Int2ObjectOpenHashMap<long[]> spreadBlocks = new Int2ObjectOpenHashMap<>();

  HopEncoder(Topology topology, HopCounters counters, Tracer tracer) {
    this.counters = counters;
    this.tracer = tracer;
    fixed = tracer.getFixedBundles();
    directedLinkCount = topology.getDirectedLinkCount();
    firstUncertainLink = topology.hasMultihomedHosts() ? 0 : 2 * topology.getHostLinkCount();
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
    for (int firstLink = firstUncertainLink & -BLOCK_ROWS;
        firstLink < directedLinkCount && tracer.getBundleCount() > 0;
        firstLink += BLOCK_ROWS) {
      gatherBlock(firstLink);
      moveBlock(firstLink, columns, weightedRows);
      moveBlock(firstLink, squareColumns, squaredRows);
    }
    counters.clearHops(directedLinkCount, fixed.getEndHop());
    return new CountSummary(
        statistics,
        histograms,
        encodeExactRows(),
        weightedRows.toByteArray(),
        squaredRows.toByteArray());
  }

  static int getWeight(float probability) {
    return Math.clamp(Math.round(probability * LinkRows.FULL_WEIGHT), 1, LinkRows.FULL_WEIGHT - 1);
  }

  private static int squareWeight(int weight) {
    return (weight * weight + LinkRows.FULL_WEIGHT - 1) / LinkRows.FULL_WEIGHT;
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
      int weight = getWeight(bundle.probabilities()[member]);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        block[offset + column] += weight * columns[column][0];
      }
      block[offset + COLUMN_COUNT] += squareWeight(weight) * columns[LinkRows.SCORED][0];
      block[offset + COLUMN_COUNT + 1] += squareWeight(weight) * columns[LinkRows.ACK_SCORED][0];
    }
    for (long[] column : columns) {
      column[0] = 0;
    }
  }

  /** Fills {@link #columns} and {@link #squareColumns} with all rows of one block. */
  private void gatherBlock(int firstLink) {
    long[][] squares = {squareColumns[LinkRows.SCORED], squareColumns[LinkRows.ACK_SCORED]};
    long[] block = spreadBlocks.remove(firstLink);
    for (int column = 0; block != null && column < SPREAD_COLUMN_COUNT; column++) {
      long[] values = column < COLUMN_COUNT ? columns[column] : squares[column - COLUMN_COUNT];
      for (int row = 0; row < BLOCK_ROWS; row++) {
        values[row] = block[row * SPREAD_COLUMN_COUNT + column];
      }
    }
    int rowCount = Math.min(BLOCK_ROWS, directedLinkCount - firstLink);
    int maxCount =
        fixed.getEndHop() > directedLinkCount ? listFixedBundles(firstLink, rowCount) : 0;
    for (int index = 0; index < maxCount; index++) {
      counters.addWeightedRows(
          hops[index], weights[index], squaredWeights[index], rowCount, columns, squares);
      Arrays.fill(weights[index], 0);
    }
  }

  /** Fills {@link #hops} and their weights, and returns the most bundles that a link has. */
  private int listFixedBundles(int firstLink, int rowCount) {
    int maxCount = 0;
    float probability = 0;
    int weight = 0;
    for (int row = 0; row < rowCount; row++) {
      int count = fixed.listBundles(firstLink + row, linkHops, linkProbabilities);
      for (int index = 0; index < count; index++) {
        // Neighboring links nearly always have equal probabilities.
        if (linkProbabilities[index] != probability) {
          probability = linkProbabilities[index];
          weight = getWeight(probability);
        }
        hops[index][row] = linkHops[index];
        weights[index][row] = weight;
        squaredWeights[index][row] = squareWeight(weight);
      }
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  /** Appends the rows of {@code blockColumns} that have a count, and clears them. */
  private void moveBlock(int firstLink, long[][] blockColumns, LinkRows rows) {
    Arrays.fill(rowBits, 0);
    for (long[] values : blockColumns) {
      for (int row = 0; row < BLOCK_ROWS; row++) {
        rowBits[row] |= values[row];
      }
    }
    long rowMask = 0;
    for (int row = 0; row < BLOCK_ROWS; row++) {
      rowMask |= -rowBits[row] >>> 63 << row;
    }
    if (rowMask == 0) {
      return;
    }
    for (int column = 0; rowMask != -1 && column < COLUMN_COUNT; column++) {
      compactRows(blockColumns[column], rowMask);
    }
    rows.addBlock(firstLink, rowMask, blockColumns);
  }

  private static void compactRows(long[] values, long rowMask) {
    long bits = 0;
    for (long value : values) {
      bits |= value;
    }
    int count = 0;
    for (long rows = bits == 0 ? 0 : rowMask; rows != 0; rows &= rows - 1) {
      values[count++] = values[Long.numberOfTrailingZeros(rows)];
    }
    Arrays.fill(values, count, bits == 0 ? 0 : BLOCK_ROWS, 0);
  }
}
