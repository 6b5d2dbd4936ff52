package io.waveline.detector.rounds;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;

import io.waveline.common.BinaryReader;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * One window's counts for every link. A link has four channels: 0 and 1 are the flows whose data
 * crosses it in that direction, 2 and 3 the flows whose ACKs cross it in direction 0 and 1.
 * Channels 2 and 3 of a host link are empty, because they would repeat channels 1 and 0.
 */
public final class LinkCounts {
  public static final int CHANNEL_COUNT = 4;

  /** See {@link LinkRows#LOAD}. */
  public static final float BYTES_PER_LOAD_UNIT = 0x1p10f;

  private static final float WEIGHT_SCALE = 1f / LinkRows.FULL_WEIGHT;

  /** The length of a column, in whole blocks. */
  private final int rowCount;

  /** By column of {@link LinkRows} and directed link. The deferred columns are empty. */
  private final float[][] table = new float[LinkRows.COLUMN_COUNT][];

  /**
   * The scored records with squared weights, of data and then of ACKs; empty without opaque hashes.
   */
  private final float[] squares;

  private int[] candidateLinks = {};
  private CounterMap deferredCounts = new CounterMap();

  private final int traceStride;
  private final int mildStride;

  /** {@link LinkRows#UNTRACED_AMBIGUOUS}, by directed host link. */
  private final float[] untracedAmbiguousCounts;

  /** Adds the rows that follow {@link CountSummary#readHistograms} in each of {@code readers}. */
  public LinkCounts(Topology topology, List<BinaryReader> readers, TraceSample sample) {
    traceStride = sample.stride();
    mildStride = sample.mildStride();
    rowCount = Math.ceilDiv(topology.getDirectedLinkCount(), BLOCK_ROWS) * BLOCK_ROWS;
    Arrays.setAll(
        table, column -> new float[(LinkRows.DEFERRED_COLUMNS >> column & 1) == 0 ? rowCount : 0]);
    RowBlocks blocks = new RowBlocks(readers);
    squares = new float[blocks.readBlock() ? 2 * rowCount : 0];
    for (boolean hasBlock = squares.length > 0; hasBlock; hasBlock = blocks.readBlock()) {
      addSquares(blocks, WEIGHT_SCALE);
      Arrays.fill(blocks.values, 0);
    }
    for (blocks = new RowBlocks(readers); blocks.readBlock(); ) {
      moveBlock(blocks, WEIGHT_SCALE);
    }
    for (blocks = new RowBlocks(readers); blocks.readBlock(); ) {
      if (squares.length > 0) {
        addSquares(blocks, 1);
      }
      moveBlock(blocks, 1);
    }
    untracedAmbiguousCounts =
        Arrays.copyOf(table[LinkRows.UNTRACED_AMBIGUOUS], 2 * topology.getHostLinkCount());
    Arrays.fill(table[LinkRows.UNTRACED_AMBIGUOUS], 0, untracedAmbiguousCounts.length, 0);
    if (traceStride > 1) {
      addUntracedRecords(2 * topology.getHostLinkCount(), LinkRows.SCORED, 0);
      addUntracedRecords(2 * topology.getHostLinkCount(), LinkRows.ACK_SCORED, rowCount);
    }
  }

  /**
   * Above 1, the records of core links other than outliers are estimates: see {@link TraceSample}.
   */
  public int getTraceStride() {
    return traceStride;
  }

  /** See {@link TraceSample#mildStride}. */
  public int getMildStride() {
    return mildStride;
  }

  /** Returns the number of records that could have been outliers of {@code band}. */
  public float getExposure(int link, int channel, int band) {
    int row = getRow(link, channel);
    float scored = getValue(row, channel < 2 ? LinkRows.SCORED : LinkRows.ACK_SCORED);
    return band == Severity.STALLED
        ? scored + getValue(row, channel < 2 ? LinkRows.UNSCORED : LinkRows.ACK_UNSCORED)
        : scored;
  }

  /**
   * Returns an unbiased estimate of a directed host link's scored records, which can be negative.
   * {@link #getExposure} is too high during a route change: it lacks every outlier with an
   * ambiguous path, but of the other such records only the traced ones.
   */
  public float estimateHostExposure(int directedLink) {
    return getValue(directedLink, LinkRows.SCORED) - untracedAmbiguousCounts[directedLink];
  }

  public boolean hasOpaqueFlows() {
    return squares.length > 0;
  }

  /** Returns how many flows contribute to one counted flow: more than 1 behind an opaque hash. */
  public float getMultiplicity(int link, int channel) {
    int index = (channel >> 1) * rowCount + getRow(link, channel);
    return squares.length == 0 || squares[index] == 0
        ? 1
        : getExposure(link, channel, Severity.MILD) / squares[index];
  }

  public float getOutlierCount(int link, int channel, int band) {
    return getValue(
        getRow(link, channel), (channel < 2 ? LinkRows.OUTLIERS : LinkRows.ACK_OUTLIERS) + band);
  }

  public float getArrivalCount(int directedLink) {
    return countArrivals(
        getValue(directedLink, LinkRows.SCORED) + getValue(directedLink, LinkRows.UNSCORED),
        getValue(directedLink, LinkRows.NON_ARRIVALS));
  }

  public static float countArrivals(float recordCount, float nonArrivalCount) {
    return Math.max(0, recordCount - nonArrivalCount);
  }

  public float getLoadBytes(int directedLink) {
    return getValue(directedLink, LinkRows.LOAD) * BYTES_PER_LOAD_UNIT;
  }

  /**
   * Returns the standard error of {@link #getLoadBytes} due to sampling. Only for the links of
   * {@link #setDeferredCounts}.
   */
  public double getLoadErrorBytes(int directedLink) {
    return Math.sqrt(getDeferredValue(directedLink, LinkRows.LOAD_VARIANCE)) * 0x1p20;
  }

  /**
   * Returns a column of {@link LinkRows} by directed link, for a pass over many. Callers do not
   * modify it.
   */
  public float[] getColumn(int column) {
    return table[column];
  }

  /** Takes the {@link EvidenceSummary#getDeferredCounts} of the sorted candidate {@code links}. */
  public void setDeferredCounts(int[] links, CounterMap counts) {
    candidateLinks = links;
    deferredCounts = counts;
  }

  private float getDeferredValue(int directedLink, int column) {
    if (Arrays.binarySearch(candidateLinks, directedLink >> 1) < 0) {
      throw new IllegalArgumentException(
          "column %d was not fetched for directed link %d, which is no candidate"
              .formatted(column, directedLink));
    }
    return WEIGHT_SCALE
            * deferredCounts.get(CountSummary.getDeferredKey(directedLink, column, true))
        + deferredCounts.get(CountSummary.getDeferredKey(directedLink, column, false));
  }

  private float getValue(int directedLink, int column) {
    return table[column][directedLink];
  }

  private static int getRow(int link, int channel) {
    return 2 * link + (channel & 1);
  }

  /**
   * Turns the estimates into posterior means under a flat prior. A sparse link whose sample happens
   * to hold only outliers would otherwise seem to slow all of its flows.
   */
  private void addUntracedRecords(int firstRow, int column, int squaresOffset) {
    float[] values = table[column];
    for (int row = firstRow; row < rowCount; row++) {
      float scored = values[row];
      if (scored > 0) {
        float probability = squares.length == 0 ? 1 : squares[squaresOffset + row] / scored;
        values[row] += (traceStride - 1) * probability;
        if (squares.length > 0) {
          squares[squaresOffset + row] += (traceStride - 1) * probability * probability;
        }
      }
    }
  }

  private void addSquares(RowBlocks blocks, float scale) {
    addColumn(blocks, LinkRows.SCORED, scale, squares, 0);
    addColumn(blocks, LinkRows.ACK_SCORED, scale, squares, rowCount);
  }

  private void moveBlock(RowBlocks blocks, float scale) {
    for (int column = 0; column < LinkRows.COLUMN_COUNT; column++) {
      blocks.moveValues(column, scale, table[column]);
    }
  }

  private static void addColumn(
      RowBlocks blocks, int column, float scale, float[] target, int columnOffset) {
    long[] values = blocks.values;
    int offset = columnOffset + blocks.getFirstRow();
    for (int row = 0; row < BLOCK_ROWS; row++) {
      target[offset + row] += scale * values[column * BLOCK_ROWS + row];
    }
  }
}
