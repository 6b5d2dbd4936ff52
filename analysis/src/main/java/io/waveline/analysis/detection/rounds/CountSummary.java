package io.waveline.analysis.detection.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * The summary of {@link Round#COUNT}.
 *
 * @param statistics keyed by {@link Statistic}
 * @param exactRows {@link LinkRows} of the hops that are certain
 * @param weightedRows {@link LinkRows} of the other hops, in units of 1 / {@link
 *     LinkRows#FULL_WEIGHT}
 * @param squaredRows the scored records of those hops with squared weights, in the same units
 */
public record CountSummary(
    CounterMap statistics, byte[] exactRows, byte[] weightedRows, byte[] squaredRows) {
  private static final int ROW_SET_COUNT = 3;

  public byte[] encode() {
    BinaryWriter writer = Round.COUNT.createWriter();
    statistics.writeTo(writer);
    return writer.writeRaw(squaredRows).writeRaw(weightedRows).writeRaw(exactRows).toByteArray();
  }

  /**
   * Reads the sum of the statistics, which leaves {@code readers} at the input of {@link
   * LinkCounts}.
   */
  public static CounterMap readStatistics(List<BinaryReader> readers) {
    CounterMap statistics = new CounterMap();
    readers.forEach(statistics::addFrom);
    return statistics;
  }

  /** Writes the encoding of the sum of the summaries that {@code readers} read. */
  public static void merge(List<BinaryReader> readers, BinaryWriter writer) {
    readStatistics(readers).writeTo(Round.COUNT.writeTo(writer));
    for (int rowSet = 0; rowSet < ROW_SET_COUNT; rowSet++) {
      LinkRows.merge(readers, writer);
    }
  }
}
