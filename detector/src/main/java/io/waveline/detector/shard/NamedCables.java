package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;

/** Counts {@link Statistic#NAMED_CABLE}. */
final class NamedCables {
  private final Topology topology;
  private final int[] exporters;
  private final RecordTraits traits;
  private final MeteringPoints points;
  private final TracedRecords traced;

  /** By directed link; empty if no link is redundant. */
  private final int[] recordCounts;

  NamedCables(
      Topology topology,
      RecordChunks chunks,
      RecordTraits traits,
      MeteringPoints points,
      TracedRecords traced) {
    exporters = chunks.exporters;
    this.traits = traits;
    this.topology = topology;
    this.points = points;
    this.traced = traced;
    recordCounts = new int[topology.hasCableChoices() ? topology.getDirectedLinkCount() : 0];
  }

  void scanChunk() {
    for (int flow = 0; recordCounts.length > 0 && flow < traced.batch.size(); flow++) {
      int row = traced.rows[flow];
      int ingressCable = traced.findIngressCable(row);
      if (ingressCable == Topology.NONE && points.isSourceSwitch(row)) {
        ingressCable = findOnlyCable(traits.sourceHosts[row], exporters[row]);
      }
      countRecord(ingressCable);
      countRecord(traced.findEgressCable(row));
    }
  }

  void addStatistics(CounterMap statistics) {
    for (int link = 0; link < recordCounts.length; link++) {
      statistics.add(Statistic.NAMED_CABLE.getKey(link), recordCounts[link]);
    }
  }

  /** A switch that has one cable to {@code host} names it by exporting the host's record. */
  private int findOnlyCable(int host, int exporter) {
    int cable = Topology.NONE;
    for (int port = 0; port < topology.getPortCount(host); port++) {
      int egress = topology.getEgressLink(host, port);
      if (topology.getTargetDevice(egress) == exporter) {
        if (cable != Topology.NONE) {
          return Topology.NONE;
        }
        cable = egress;
      }
    }
    return cable;
  }

  private void countRecord(int directedLink) {
    if (directedLink != Topology.NONE && topology.isRedundantLink(directedLink >> 1)) {
      recordCounts[directedLink]++;
    }
  }
}
