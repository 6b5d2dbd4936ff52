package io.waveline.detector.shard;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.TunnelCells;
import io.waveline.detector.topology.TunnelFabric;
import io.waveline.fabric.Topology;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps the {@link TunnelCells} of the outer records of VXLAN between switches, by the links that
 * their interfaces report. The inner records have the same flows, so the outer ones count neither
 * as load nor as outliers.
 */
final class TunnelScan {
  private final Topology topology;
  private final TunnelFabric tunnels;
  private final RecordChunks chunks;
  private final int stride;

  /** For each report: its directed link, then its observer in one bit, then its cell in a short. */
  private final LongArrayList reports = new LongArrayList();

  /** One in {@code stride} outer flows is kept. */
  TunnelScan(Topology topology, RecordChunks chunks, int stride) {
    this.topology = topology;
    this.chunks = chunks;
    this.stride = stride;
    tunnels = TunnelFabric.of(topology);
  }

  /** Returns false, and ignores the record, unless both of its addresses are VTEPs. */
  boolean addRecord(int row, int flowHash) {
    RecordColumns columns = chunks.columns;
    int source =
        tunnels.findEndpoint(new IpAddress(columns.sourceHigh[row], columns.sourceLow[row]));
    int destination =
        tunnels.findEndpoint(
            new IpAddress(columns.destinationHigh[row], columns.destinationLow[row]));
    if (source == Topology.NONE || destination == Topology.NONE) {
      return false;
    }
    int exporter = chunks.exporters[row];
    if (exporter != Topology.NONE && columns.packets[row] > 1 && flowHash % stride == 0) {
      int cell =
          TunnelCells.computeCell(
              columns.octets[row],
              columns.packets[row],
              columns.endUs[row] - columns.startUs[row],
              topology.getRegionIndex(source) != topology.getRegionIndex(destination));
      addReport(exporter, columns.egressIfindex[row], 0, cell);
      addReport(exporter, columns.ingressIfindex[row], 1, cell);
    }
    return true;
  }

  /**
   * Returns the histograms of {@code links} and of their siblings. Call this before any record is
   * added again.
   */
  CounterMap collectHistograms(int[] links) {
    CounterMap histograms = new CounterMap();
    if (reports.isEmpty()) {
      return histograms;
    }
    BitSet selectedLinks = new BitSet();
    for (int link : links) {
      Arrays.stream(tunnels.getSiblings(link)).forEach(selectedLinks::set);
      if (topology.isRedundantLink(link)) {
        Arrays.stream(topology.listRedundantLinks(link)).forEach(selectedLinks::set);
      }
    }
    reports.forEach(
        (long report) -> {
          int directedLink = (int) (report >> Short.SIZE >> 1);
          if (selectedLinks.get(directedLink >> 1)) {
            histograms.add(
                ReportKeys.getTunnelKey(directedLink, (int) (report >> Short.SIZE) & 1)
                    + (short) report,
                1);
          }
        });
    return histograms;
  }

  private void addReport(int exporter, int ifindex, int observer, int cell) {
    int cable =
        ifindex == 0 ? Topology.NONE : topology.getBundles().findReportedCable(exporter, ifindex);
    if (cable != Topology.NONE) {
      reports.add((2L * (cable ^ observer) + observer) << Short.SIZE | cell);
    }
  }
}
