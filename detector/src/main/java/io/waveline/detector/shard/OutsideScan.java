package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutsideTraffic;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** Sums by switch the load of the records that cannot be traced, because a host is unknown. */
final class OutsideScan {
  private static final int MAX_TIER = OutsideTraffic.METERING_POINT_COUNT / 2 - 1;

  private final Topology topology;
  private final RecordChunks chunks;
  private final RecordTraits traits;
  private final Int2LongOpenHashMap bytesByIndex = new Int2LongOpenHashMap();

  OutsideScan(Topology topology, RecordChunks chunks, RecordTraits traits) {
    this.topology = topology;
    this.chunks = chunks;
    this.traits = traits;
  }

  void addRecord(int row) {
    int exporter = chunks.exporters[row];
    if (traits.sourceHosts[row] >= topology.getSwitchCount()) {
      addLoad(row, OutsideTraffic.FROM_HOSTS, topology.getAttachedSwitch(traits.sourceHosts[row]));
    } else if (traits.destinationHosts[row] >= topology.getSwitchCount()) {
      int rack = topology.getAttachedSwitch(traits.destinationHosts[row]);
      addLoad(row, OutsideTraffic.TO_HOSTS, rack);
      if (exporter != Topology.NONE && exporter != rack && topology.getTier(exporter) == 1) {
        addLoad(row, OutsideTraffic.ENTERING, exporter);
      }
    } else if (exporter != Topology.NONE) {
      addLoad(row, OutsideTraffic.TRANSIT, exporter);
    }
  }

  void addStatistics(CounterMap statistics) {
    bytesByIndex.forEach(
        (int index, long bytes) ->
            statistics.add(Statistic.OUTSIDE_LOAD_BYTES.getKey(index), bytes));
  }

  private void addLoad(int row, OutsideTraffic kind, int device) {
    int exporter = chunks.exporters[row];
    int tier =
        exporter == Topology.NONE || exporter == device
            ? 0
            : Math.clamp(topology.getTier(exporter), 1, MAX_TIER);
    int meteringPoint = 2 * tier + ((chunks.columns.flags[row] & FlowRecord.EGRESS) == 0 ? 0 : 1);
    bytesByIndex.addTo(
        kind.getCounterIndex(device, meteringPoint), (long) traits.getSummedBytes(row));
  }
}
