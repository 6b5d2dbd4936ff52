package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutsideTraffic;
import io.waveline.detector.rounds.Statistic;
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
  private final RecordChunks chunks;
  private final RecordTraits traits;
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

  OutsideScan(Topology topology, RecordChunks chunks, RecordTraits traits) {
    this.topology = topology;
    this.chunks = chunks;
    this.traits = traits;
  }

  void addRecord(int row) {
    int exporter = chunks.exporters[row];
    if (traits.sourceHosts[row] >= topology.getSwitchCount()) {
      addLoad(
          row,
          OutsideTraffic.FROM_HOSTS,
          topology.listPossibleSwitches(traits.sourceHosts[row], exporter));
    } else if (traits.destinationHosts[row] >= topology.getSwitchCount()) {
      int[] racks = topology.listPossibleSwitches(traits.destinationHosts[row], exporter);
      addLoad(row, OutsideTraffic.TO_HOSTS, racks);
      if (exporter != Topology.NONE && exporter != racks[0] && topology.getTier(exporter) == 1) {
        addLoad(row, OutsideTraffic.ENTERING, exporter);
      }
    } else if (exporter != Topology.NONE) {
      addLoad(row, OutsideTraffic.TRANSIT, exporter);
    }
    addHostLoad(row, 0, traits.sourceHosts[row], chunks.columns.ingressIfindex[row]);
    addHostLoad(row, 1, traits.destinationHosts[row], chunks.columns.egressIfindex[row]);
  }

  void addStatistics(CounterMap statistics) {
    counts.forEach((long key, long count) -> statistics.add(key, count));
  }

  /** Divides the record's load evenly among {@code devices}. */
  private void addLoad(int row, OutsideTraffic kind, int... devices) {
    long squaredLoad = Math.ceilDiv(traits.computeSquaredLoad(row), devices.length);
    for (int device : devices) {
      counts.addTo(
          Statistic.OUTSIDE_LOAD_KIB.getKey(
              kind.getCounterIndex(device, findMeteringPoint(row, device))),
          Math.ceilDiv(traits.getLoadKibibytes(row), devices.length));
      if (squaredLoad > 0 && kind != OutsideTraffic.TO_HOSTS) {
        counts.addTo(Statistic.OUTSIDE_SQUARED_LOAD.getKey(2 * device), squaredLoad);
      }
      if (squaredLoad > 0 && kind != OutsideTraffic.FROM_HOSTS) {
        counts.addTo(Statistic.OUTSIDE_SQUARED_LOAD.getKey(2 * device + 1), squaredLoad);
      }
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
          findMeteringPoint(row, topology.listPossibleSwitches(device, chunks.exporters[row])[0]);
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

  private int findMeteringPoint(int row, int device) {
    int exporter = chunks.exporters[row];
    int tier =
        exporter == Topology.NONE || exporter == device
            ? 0
            : Math.clamp(topology.getTier(exporter), 1, MAX_TIER);
    return 2 * tier + ((chunks.columns.flags[row] & FlowRecord.EGRESS) == 0 ? 0 : 1);
  }
}
