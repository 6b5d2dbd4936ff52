package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.Topology;
import io.waveline.flow.RecordColumns;

/**
 * The directed links at the interfaces that the records of a chunk report. Each is {@link
 * Topology#NONE} if the interface is absent or unknown. With cable choices every record needs them,
 * so they are looked up once for the whole chunk.
 */
final class ReportedPorts {
  // By row, and only with cable choices: the cables by which the record entered and left.
  final int[] ingressCables = new int[CAPACITY];
  final int[] egressCables = new int[CAPACITY];

  private final Bundles lags;
  private final boolean hasColumns;
  private final RecordColumns columns;
  private final int[] exporters;

  ReportedPorts(Topology topology, RecordChunks chunks) {
    lags = topology.getBundles();
    hasColumns = topology.hasCableChoices();
    columns = chunks.columns;
    exporters = chunks.exporters;
  }

  void readChunk() {
    if (hasColumns) {
      searchCables(columns.ingressIfindex, 1, ingressCables);
      searchCables(columns.egressIfindex, 0, egressCables);
    }
  }

  int findIngressCable(int row) {
    return hasColumns ? ingressCables[row] : searchCable(row, columns.ingressIfindex[row], 1);
  }

  int findEgressCable(int row) {
    return hasColumns ? egressCables[row] : searchCable(row, columns.egressIfindex[row], 0);
  }

  /** Returns the reverse of the exporter's leader at the ingress interface. */
  int findIngressLeader(int row) {
    int leader = findLeader(row, reverseLink(findIngressCable(row), 1), columns.ingressIfindex);
    return reverseLink(leader, 1);
  }

  int findEgressLeader(int row) {
    return findLeader(row, findEgressCable(row), columns.egressIfindex);
  }

  private int findLeader(int row, int outwardCable, int[] ifindexes) {
    if (outwardCable != Topology.NONE) {
      return lags.getLeader(outwardCable);
    }
    return exporters[row] == Topology.NONE || ifindexes[row] == 0
        ? Topology.NONE
        : lags.findReportedLeader(exporters[row], ifindexes[row]);
  }

  private void searchCables(int[] ifindexes, int direction, int[] cables) {
    for (int row = 0, rowCount = columns.size; row < rowCount; row++) {
      cables[row] = searchCable(row, ifindexes[row], direction);
    }
  }

  private int searchCable(int row, int ifindex, int direction) {
    return exporters[row] == Topology.NONE || ifindex == 0
        ? Topology.NONE
        : reverseLink(lags.findReportedCable(exporters[row], ifindex), direction);
  }

  /** Reverses {@code link} if {@code direction} is 1. NONE stays. */
  private static int reverseLink(int link, int direction) {
    return (link ^ direction) | link >> 31;
  }
}
