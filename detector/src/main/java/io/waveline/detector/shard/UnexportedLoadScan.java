package io.waveline.detector.shard;

import static io.waveline.detector.rounds.Statistic.ASSUMED_UNEXPORTED_KIB;
import static io.waveline.detector.rounds.Statistic.MAX_UNEXPORTED_KIB;
import static io.waveline.detector.shard.RecordTraits.KNOWN_HOSTS;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnexportedLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.shard.SwitchShares.Share;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Counts the {@link UnexportedLoad}, which only the assessment of drains uses. */
final class UnexportedLoadScan {
  private final Topology topology;
  private final FabricLayout layout;
  private final SwitchShares shares;
  private final RecordChunks chunks;
  private final RecordTraits traits;
  private final MeteringPoints points;
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

  UnexportedLoadScan(
      Topology topology,
      SwitchShares shares,
      RecordChunks chunks,
      RecordTraits traits,
      MeteringPoints points) {
    this.topology = topology;
    layout = FabricLayout.of(topology);
    this.shares = shares;
    this.chunks = chunks;
    this.traits = traits;
    this.points = points;
  }

  /** Requires that the record counts as load, on its path or as outside traffic. */
  void addRecord(int row) {
    int source = traits.sourceHosts[row];
    int exporter = chunks.exporters[row];
    if (source < topology.getSwitchCount()) {
      addOutsideEnd(row, 0, chunks.columns.ingressIfindex[row]);
    } else if (topology.getAttachmentGroup(source) >= topology.getSwitchCount()
        && (exporter == Topology.NONE || !topology.isAttached(source, exporter))) {
      addMultihomedSource(row, source, exporter);
    }
    if (traits.destinationHosts[row] < topology.getSwitchCount()) {
      addOutsideEnd(row, 1, chunks.columns.egressIfindex[row]);
    }
  }

  void addStatistics(CounterMap statistics) {
    counts.forEach((long key, long count) -> statistics.add(key, count));
  }

  /** Without the exporter's interface, an outside address may be behind any rack below it. */
  private void addOutsideEnd(int row, int direction, int ifindex) {
    int exporter = chunks.exporters[row];
    int neighbor = findNeighbor(row, ifindex);
    if (neighbor != Topology.NONE
        && topology.getTier(neighbor) == 1
        && !layout.isExporting(neighbor)) {
      addLoad(row, MAX_UNEXPORTED_KIB, neighbor, direction, traits.getLoadKibibytes(row));
    } else if (neighbor == Topology.NONE
        && exporter != Topology.NONE
        && topology.getTier(exporter) > 1) {
      int column = OutsideScan.findMeteringPoint(topology, chunks, row, exporter);
      counts.addTo(
          MAX_UNEXPORTED_KIB.getKey(UnexportedLoad.getCounterIndex(exporter, direction, column)),
          traits.getLoadKibibytes(row));
    }
  }

  /**
   * Other counts divide the flow evenly among the switches of {@code source}, but an active/standby
   * host sends everything to one. That may be any of them, unless the ingress interface shows it.
   */
  private void addMultihomedSource(int row, int source, int exporter) {
    long load = traits.getLoadKibibytes(row);
    int neighbor = findNeighbor(row, chunks.columns.ingressIfindex[row]);
    boolean isReported = neighbor != Topology.NONE && topology.isAttached(source, neighbor);
    if (isReported) {
      addLoad(row, MAX_UNEXPORTED_KIB, neighbor, 0, load);
    }
    for (Share share : shares.listShares(source, 0, exporter)) {
      if (traits.hasTrait(row, KNOWN_HOSTS)
          && topology.isAttached(traits.destinationHosts[row], share.device())) {
        // The trace ends this share at its first switch, although the flow has left that tier.
        addLoad(row, MAX_UNEXPORTED_KIB, share.device(), 1, share.scaleLoad(load));
      } else {
        addLoad(row, ASSUMED_UNEXPORTED_KIB, share.device(), 0, share.scaleLoad(load));
        addLoad(row, MAX_UNEXPORTED_KIB, share.device(), 0, isReported ? 0 : load);
      }
    }
  }

  private int findNeighbor(int row, int ifindex) {
    int exporter = chunks.exporters[row];
    int link =
        exporter == Topology.NONE || ifindex == 0
            ? Topology.NONE
            : topology.getBundles().findReportedLeader(exporter, ifindex);
    return link == Topology.NONE ? Topology.NONE : topology.getTargetDevice(link);
  }

  /** The own records of a switch that exports its outbound flows give the load that it sends. */
  private void addLoad(int row, Statistic kind, int device, int direction, long kibibytes) {
    if (direction == 1 || !points.exportsOutboundFlows(device, row)) {
      int column =
          traits.hasTrait(row, KNOWN_HOSTS)
              ? UnexportedLoad.KNOWN_HOSTS_COLUMN
              : OutsideScan.findMeteringPoint(topology, chunks, row, device);
      counts.addTo(
          kind.getKey(UnexportedLoad.getCounterIndex(device, direction, column)), kibibytes);
    }
  }
}
