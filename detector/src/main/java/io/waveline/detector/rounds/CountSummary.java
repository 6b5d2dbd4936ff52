package io.waveline.detector.rounds;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.scoring.GroupHistograms;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The summary of {@link Round#COUNT}.
 *
 * @param statistics keyed by {@link Statistic}
 * @param histograms of the scored records that are not masked
 * @param exactRows {@link LinkRows} of the hops that are certain
 * @param weightedRows {@link LinkRows} of the other hops, in units of 1 / {@link
 *     LinkRows#FULL_WEIGHT}
 * @param squaredRows the scored records of those hops with squared weights, in the same units
 */
public record CountSummary(
    CounterMap statistics,
    GroupHistograms histograms,
    byte[] exactRows,
    byte[] weightedRows,
    byte[] squaredRows) {
  private static final int ROW_SET_COUNT = 3;

  /** Leaves out the {@link LinkRows#DEFERRED_COLUMNS}. */
  public byte[] encode() {
    BinaryWriter writer = Round.COUNT.writeTo(new BinaryWriter(exactRows.length));
    statistics.writeTo(writer);
    histograms.writeTo(writer);
    for (byte[] rows : List.of(squaredRows, weightedRows, exactRows)) {
      RowBlocks.copyColumns(rows, ~LinkRows.DEFERRED_COLUMNS, writer);
    }
    return writer.toByteArray();
  }

  /** Returns the summary that cancels this one's rows in a merge. */
  public CountSummary negateRows() {
    return new CountSummary(
        new CounterMap(),
        new GroupHistograms(),
        LinkRows.negateRows(exactRows),
        LinkRows.negateRows(weightedRows),
        LinkRows.negateRows(squaredRows));
  }

  /** Adds the deferred columns of the sorted {@code links} to {@code target}. */
  public void addDeferredCounts(int[] links, CounterMap target) {
    addDeferredCounts(exactRows, false, links, target);
    addDeferredCounts(weightedRows, true, links, target);
  }

  static long getDeferredKey(int directedLink, int column, boolean isWeighted) {
    return 2 * ((long) directedLink * LinkRows.COLUMN_COUNT + column) + (isWeighted ? 1 : 0);
  }

  private static void addDeferredCounts(
      byte[] rows, boolean isWeighted, int[] links, CounterMap target) {
    RowBlocks blocks = new RowBlocks(List.of(new BinaryReader(rows)));
    int firstRow = -BLOCK_ROWS;
    for (int link : links) {
      if (2 * link - firstRow >= BLOCK_ROWS) {
        firstRow = (2 * link) & -BLOCK_ROWS;
        Arrays.fill(blocks.values, 0);
        blocks.readBlockOfRow(firstRow);
      }
      for (int columns = LinkRows.DEFERRED_COLUMNS; columns != 0; columns &= columns - 1) {
        int column = Integer.numberOfTrailingZeros(columns);
        for (int row = 2 * link; row < 2 * link + 2; row++) {
          target.add(
              getDeferredKey(row, column, isWeighted),
              blocks.values[column * BLOCK_ROWS + row - firstRow]);
        }
      }
    }
  }

  /** Reads the sum of the statistics, which are the first part of a summary. */
  public static CounterMap readStatistics(List<BinaryReader> readers) {
    CounterMap statistics = new CounterMap();
    readers.forEach(statistics::addFrom);
    return statistics;
  }

  /** Reads the sum of the histograms, which leaves {@code readers} at the row sets. */
  public static GroupHistograms readHistograms(List<BinaryReader> readers) {
    GroupHistograms histograms = new GroupHistograms();
    readers.forEach(histograms::addFrom);
    return histograms;
  }

  /**
   * Consumes the histograms and the row sets, which follow the statistics, and returns the input of
   * {@link LinkCounts#sumParts} for each link partition. {@code localizerPart} gets the histograms
   * and empty row sets, so that it can still be merged.
   */
  public static List<byte[]> splitRows(
      BinaryReader reader, PartitionLayout layout, BinaryWriter localizerPart) {
    int start = reader.getPosition();
    readHistograms(List.of(reader));
    localizerPart.writeRaw(reader.getBuffer(), start, reader.getPosition() - start);
    boolean hasOpaqueFlows = RowBlocks.hasBlock(reader);
    int capacity = reader.getRemaining() / layout.getLinkPartitionCount();
    List<BinaryWriter> writers =
        Stream.generate(() -> new BinaryWriter(capacity).writeBoolean(hasOpaqueFlows))
            .limit(layout.getLinkPartitionCount())
            .toList();
    for (int rowSet = 0; rowSet < ROW_SET_COUNT; rowSet++) {
      RowBlocks.splitBlocks(reader, layout, writers);
      RowBlocks.writeEnd(localizerPart);
    }
    return writers.stream().map(BinaryWriter::toByteArray).toList();
  }

  /** Returns the sum of one link partition's results of {@link #splitRows}. */
  public static byte[] mergeRowParts(List<byte[]> parts) {
    List<BinaryReader> readers = parts.stream().map(BinaryReader::new).toList();
    boolean hasOpaqueFlows = false;
    for (BinaryReader reader : readers) {
      hasOpaqueFlows |= reader.readBoolean();
    }
    BinaryWriter writer =
        new BinaryWriter(parts.stream().mapToInt(part -> part.length).sum())
            .writeBoolean(hasOpaqueFlows);
    for (int rowSet = 0; rowSet < ROW_SET_COUNT; rowSet++) {
      LinkRows.merge(readers, writer);
    }
    return writer.toByteArray();
  }

  /** Advances past the row sets of the localizer's parts. */
  public static void skipEmptyRows(List<BinaryReader> readers) {
    for (int rowSet = 0; rowSet < ROW_SET_COUNT; rowSet++) {
      if (new RowBlocks(readers).readBlock()) {
        throw new IllegalArgumentException("the localizer's part of a summary has link rows");
      }
    }
  }

  /** Writes the encoding of the sum of the summaries that {@code readers} read. */
  public static void merge(List<BinaryReader> readers, BinaryWriter writer) {
    readStatistics(readers).writeTo(Round.COUNT.writeTo(writer));
    readHistograms(readers).writeTo(writer);
    for (int rowSet = 0; rowSet < ROW_SET_COUNT; rowSet++) {
      LinkRows.merge(readers, writer);
    }
  }
}
