package io.waveline.detector.deficit;

import io.waveline.common.IpAddress;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import java.util.BitSet;

/**
 * Samples a worker's records, in any order. A record's priority is its flow's hash divided by its
 * packets, so all switches select the same flows, and prefer those that would show a loss.
 */
public final class DeficitSampler {
  static final long MAX_PRIORITY = 1L << 40;

  private static final int HASH_SHIFT = Long.numberOfLeadingZeros(MAX_PRIORITY - 1);
  private static final int MAX_PACKET_WEIGHT = 256;
  private static final int FOCUS_WEIGHT = 64;
  private static final int SYN_AND_FIN = 0x03;
  private static final int UNUSABLE_FLAGS =
      FlowRecord.MISSING_COUNTERS
          | FlowRecord.HAS_TCP_SEQUENCE
          | FlowRecord.NOT_FORWARDED
          | FlowRecord.UNKNOWN_SAMPLING;

  private final Topology topology;
  private final FabricLayout layout;
  private final BitSet focusedSwitches = new BitSet();
  private final DeficitSample sample;
  private long priorityLimit;

  public DeficitSampler(Topology topology, DeficitQuery query) {
    this.topology = topology;
    layout = FabricLayout.of(topology);
    query.focusedSwitches().forEach(focusedSwitches::set);
    sample = new DeficitSample(query.maxRecordCount());
    priorityLimit = query.priorityLimit();
  }

  /**
   * Offers every row of {@code columns}.
   *
   * @param exporters by row: the switch, or {@link Topology#NONE}
   * @param flowHashes by row: a hash of the flow that is the same at every switch
   */
  public void addRecords(RecordColumns columns, int[] exporters, long[] flowHashes) {
    long hashLimit =
        priorityLimit * MAX_PACKET_WEIGHT * (focusedSwitches.isEmpty() ? 1 : FOCUS_WEIGHT);
    for (int row = 0; row < columns.size; row++) {
      long hash = flowHashes[row] >>> HASH_SHIFT;
      if (hash <= hashLimit && exporters[row] != Topology.NONE) {
        long weight =
            Math.min(columns.packets[row], MAX_PACKET_WEIGHT)
                * (focusedSwitches.get(exporters[row]) ? FOCUS_WEIGHT : 1);
        if (hash <= priorityLimit * weight && hasExactPayloadCount(columns, row, exporters[row])) {
          addRecord(columns, row, exporters[row], Math.ceilDiv(hash, weight));
        }
      }
    }
  }

  public DeficitSample getSample() {
    return sample;
  }

  private boolean hasExactPayloadCount(RecordColumns columns, int row, int exporter) {
    int statedInterval = columns.samplingInterval[row];
    int interval = statedInterval > 0 ? statedInterval : layout.getSamplingInterval(exporter);
    return (layout.testPacketSampling(exporter) == 0 || interval == 1)
        && (columns.flags[row] & UNUSABLE_FLAGS) == 0
        && columns.timeResolutionUs[row] != 0
        && columns.packets[row] > 0
        && columns.octets[row] / columns.packets[row] > MeteredFlow.MAX_HEADER_OCTETS;
  }

  private void addRecord(RecordColumns columns, int row, int exporter, long priority) {
    FlowKey key =
        new FlowKey(
            new IpAddress(columns.sourceHigh[row], columns.sourceLow[row]),
            new IpAddress(columns.destinationHigh[row], columns.destinationLow[row]),
            columns.sourcePort[row],
            columns.destinationPort[row],
            columns.protocol[row]);
    MeteredFlow record =
        new MeteredFlow(
            priority,
            key,
            exporter,
            topology.findIngressLink(exporter, columns.ingressIfindex[row]),
            topology.findEgressLink(exporter, columns.egressIfindex[row]),
            columns.startUs[row] / 1000,
            (columns.endUs[row] - columns.startUs[row]) / 1000,
            columns.packets[row],
            columns.octets[row],
            (columns.tcpFlags[row] & SYN_AND_FIN) == SYN_AND_FIN);
    priorityLimit = Math.min(priorityLimit, sample.addRecord(record));
  }
}
