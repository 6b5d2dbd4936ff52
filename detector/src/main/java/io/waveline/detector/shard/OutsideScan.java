package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutsideTraffic;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.shard.SwitchShares.Share;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Sums by switch and by host the load of the records that cannot be traced, because a host is
 * unknown.
 */
final class OutsideScan {
  private static final int MAX_TIER = OutsideTraffic.METERING_POINT_COUNT / 2 - 1;

  private final Topology topology;
  private final SwitchShares shares;
  private final RecordChunks chunks;
  private final RecordTraits traits;
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

  OutsideScan(Topology topology, SwitchShares shares, RecordChunks chunks, RecordTraits traits) {
    this.topology = topology;
    this.shares = shares;
    this.chunks = chunks;
    this.traits = traits;
  }

  void addRecord(int row) {
    int exporter = chunks.exporters[row];
    int destination = traits.destinationHosts[row];
    if (traits.sourceHosts[row] >= topology.getSwitchCount()) {
      shares
          .listShares(traits.sourceHosts[row], 0, exporter)
          .forEach(share -> addLoad(row, OutsideTraffic.FROM_HOSTS, share));
    } else if (destination >= topology.getSwitchCount()) {
      shares
          .listShares(destination, 1, exporter)
          .forEach(share -> addLoad(row, OutsideTraffic.TO_HOSTS, share));
      if (exporter != Topology.NONE
          && !topology.isAttached(destination, exporter)
          && topology.getTier(exporter) == 1) {
        addLoad(row, OutsideTraffic.ENTERING, new Share(exporter, 1));
      }
    } else if (exporter != Topology.NONE) {
      addLoad(row, OutsideTraffic.TRANSIT, new Share(exporter, 1));
    }
    addHostLoad(row, 0, traits.sourceHosts[row], chunks.columns.ingressIfindex[row]);
    addHostLoad(row, 1, traits.destinationHosts[row], chunks.columns.egressIfindex[row]);
  }

  void addStatistics(CounterMap statistics) {
    counts.forEach((long key, long count) -> statistics.add(key, count));
  }

  private void addLoad(int row, OutsideTraffic kind, Share share) {
    int device = share.device();
    counts.addTo(
        Statistic.OUTSIDE_LOAD_KIB.getKey(
            kind.getCounterIndex(device, findMeteringPoint(topology, chunks, row, device))),
        share.scaleLoad(traits.getLoadKibibytes(row)));
    long squaredLoad = share.scaleLoad(traits.computeSquaredLoad(row));
    if (squaredLoad > 0 && kind != OutsideTraffic.TO_HOSTS) {
      counts.addTo(Statistic.OUTSIDE_SQUARED_LOAD.getKey(2 * device), squaredLoad);
    }
    if (squaredLoad > 0 && kind != OutsideTraffic.FROM_HOSTS) {
      counts.addTo(Statistic.OUTSIDE_SQUARED_LOAD.getKey(2 * device + 1), squaredLoad);
    }
  }

  /**
   * Adds the load to the host at one end of the record. An outside address can be behind a host, as
   * behind a gateway, and then only the exporter's port {@code ifindex} identifies that host.
   */
  private void addHostLoad(int row, int direction, int addressedDevice, int ifindex) {
    int device =
        addressedDevice >= topology.getSwitchCount()
            ? addressedDevice
            : findNeighbor(chunks.exporters[row], ifindex);
    if (device >= topology.getSwitchCount()) {
      int meteringPoint =
          findMeteringPoint(
              topology,
              chunks,
              row,
              shares.listShares(device, direction, chunks.exporters[row]).getFirst().device());
      counts.addTo(
          Statistic.OUTSIDE_HOST_LOAD_KIB.getKey(
              OutsideTraffic.getHostCounterIndex(device, direction, meteringPoint)),
          traits.getLoadKibibytes(row));
    }
  }

  private int findNeighbor(int exporter, int ifindex) {
    int cable =
        exporter == Topology.NONE || ifindex == 0
            ? Topology.NONE
            : topology.getBundles().findReportedCable(exporter, ifindex);
    return cable == Topology.NONE ? Topology.NONE : topology.getTargetDevice(cable);
  }

  static int findMeteringPoint(Topology topology, RecordChunks chunks, int row, int device) {
    int exporter = chunks.exporters[row];
    int tier =
        exporter == Topology.NONE || exporter == device
            ? 0
            : Math.clamp(topology.getTier(exporter), 1, MAX_TIER);
    return 2 * tier + ((chunks.columns.flags[row] & FlowRecord.EGRESS) == 0 ? 0 : 1);
  }
}
