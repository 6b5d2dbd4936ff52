package io.waveline.detector.shard;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;
import static io.waveline.detector.rounds.LinkRows.COLUMN_COUNT;

import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.Tracer;
import java.util.Arrays;

/** Encodes {@link HopCounters} as the link rows of a summary. */
final class HopEncoder {
  private final HopCounters counters;
  private final Tracer tracer;
  private final int directedLinkCount;
  private final int firstUncertainLink;
  private final long[][] columns = new long[COLUMN_COUNT][BLOCK_ROWS];

  HopEncoder(Topology topology, HopCounters counters, Tracer tracer) {
    this.counters = counters;
    this.tracer = tracer;
    directedLinkCount = topology.getDirectedLinkCount();
    firstUncertainLink = topology.hasMultihomedHosts() ? 0 : 2 * topology.getHostLinkCount();
  }

  /** Moves the counts into a summary, so that a later one has only what was added since. */
  CountSummary createSummary(CounterMap statistics, GroupHistograms histograms) {
    counters.drainIncrements();
    int rowCount = tracer.getBundleCount() == 0 ? 0 : directedLinkCount - firstUncertainLink;
    long[] weighted = new long[rowCount * LinkRows.STRIDE];
    long[] squared = new long[2 * rowCount];
    spreadBundles(weighted, squared);
    return new CountSummary(
        statistics,
        histograms,
        encodeExactRows(),
        encodeUncertainRows(weighted),
        encodeSquares(squared));
  }

  static int getWeight(LinkBundle bundle, int member) {
    return Math.clamp(
        Math.round(bundle.probabilities()[member] * LinkRows.FULL_WEIGHT),
        1,
        LinkRows.FULL_WEIGHT - 1);
  }

  private byte[] encodeExactRows() {
    LinkRows rows = new LinkRows();
    for (int firstHop = 0; firstHop < directedLinkCount; firstHop += BLOCK_ROWS) {
      int endHop = Math.min(directedLinkCount, firstHop + BLOCK_ROWS);
      rows.addBlock(firstHop, counters.takeBlock(firstHop, endHop, columns), columns);
    }
    return rows.toByteArray();
  }

  /** Spreads each bundle's counts over its links, with integer weights so that sums are exact. */
  private void spreadBundles(long[] weighted, long[] squared) {
    long[] row = new long[COLUMN_COUNT];
    for (int hop = directedLinkCount; hop < directedLinkCount + tracer.getBundleCount(); hop++) {
      if (counters.takeBlock(hop, hop + 1, columns) != 0) {
        Arrays.setAll(row, column -> columns[column][0]);
        spreadRow(row, tracer.getBundle(hop), weighted, squared);
      }
    }
  }

  private byte[] encodeUncertainRows(long[] table) {
    LinkRows rows = new LinkRows();
    for (int row = 0; row < table.length / LinkRows.STRIDE; row++) {
      rows.moveRow(firstUncertainLink + row, table, row * LinkRows.STRIDE);
    }
    return rows.toByteArray();
  }

  /** {@code squares} has two elements for each link: of data and of ACKs. */
  private byte[] encodeSquares(long[] squares) {
    LinkRows rows = new LinkRows();
    long[] row = new long[COLUMN_COUNT];
    for (int index = 0; index < squares.length / 2; index++) {
      row[LinkRows.SCORED] = squares[2 * index];
      row[LinkRows.ACK_SCORED] = squares[2 * index + 1];
      if ((squares[2 * index] | squares[2 * index + 1]) != 0) {
        rows.moveRow(firstUncertainLink + index, row, 0);
      }
    }
    return rows.toByteArray();
  }

  private void spreadRow(long[] row, LinkBundle bundle, long[] weighted, long[] squared) {
    for (int member = 0; member < bundle.directedLinks().length; member++) {
      int index = bundle.directedLinks()[member] - firstUncertainLink;
      int offset = index * LinkRows.STRIDE;
      int weight = getWeight(bundle, member);
      int squaredWeight = Math.ceilDiv(weight * weight, LinkRows.FULL_WEIGHT);
      squared[2 * index] += squaredWeight * row[LinkRows.SCORED];
      squared[2 * index + 1] += squaredWeight * row[LinkRows.ACK_SCORED];
      for (int column = 0; column < COLUMN_COUNT; column++) {
        weighted[offset + column] += weight * row[column];
      }
    }
  }
}
