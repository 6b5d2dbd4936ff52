package io.waveline.detector.shard;

import static io.waveline.detector.shard.Predicates.testLess;

import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.flow.RecordColumns;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;

/** Turns rows of a chunk into flows for the tracer, with their spans and reported links. */
final class FlowLoader {
  /** With this time between packets, a flow may still be backing off from an earlier path. */
  private static final long BACKOFF_PACKET_GAP_US = 30_000;

  private static final long BACKOFF_MS = 15_000;

  private final Topology topology;
  private final AnalysisSettings settings;
  private final long uncertaintyMs;
  private final RecordChunks chunks;
  private final RecordColumns columns;
  private final RecordTraits traits;
  private final MeteringPoints points;
  private final ReportedPorts ports;

  FlowLoader(
      WindowContext context,
      RecordChunks chunks,
      RecordTraits traits,
      MeteringPoints points,
      ReportedPorts ports) {
    topology = context.topology();
    settings = context.settings();
    uncertaintyMs = settings.computeRouteUncertaintyMs();
    this.chunks = chunks;
    columns = chunks.columns;
    this.traits = traits;
    this.points = points;
    this.ports = ports;
  }

  /** Replaces the flows of {@code batch} with the first {@code flowCount} of {@code rows}. */
  void loadFlows(FlowBatch batch, int[] rows, int flowCount) {
    batch.setFlows(
        columns.sourceHigh,
        columns.sourceLow,
        columns.destinationHigh,
        columns.destinationLow,
        columns.sourcePort,
        columns.destinationPort,
        columns.protocol,
        rows,
        flowCount);
    batch.setHosts(
        traits.sourceBlocks,
        traits.sourceHosts,
        traits.destinationBlocks,
        traits.destinationHosts,
        rows);
    for (int flow = 0; flow < flowCount; flow++) {
      int row = rows[flow];
      long toMs =
          Math.min(
              settings.getTracedToMs(chunks.exportTimesMs[row]),
              (columns.endUs[row] + columns.timeResolutionUs[row]) / 1000 + uncertaintyMs);
      batch.setSpan(flow, Math.min(toMs, computeEarliestMs(row)), toMs);
    }
  }

  /** Follows {@link #loadFlows}, if the paths in the direction of the records are needed. */
  void reportLinks(FlowBatch batch, int[] rows) {
    int firstCoreLink = 2 * topology.getHostLinkCount();
    for (int flow = 0; flow < batch.size(); flow++) {
      int link = ports.findEgressLeader(rows[flow]);
      batch.pinLink(flow, link | ((link - firstCoreLink) >> 31));
    }
    for (int flow = 0; topology.hasCableChoices() && flow < batch.size(); flow++) {
      int row = rows[flow];
      batch.reportCables(
          flow,
          points.isSourceSwitch(row) ? chunks.exporters[row] : Topology.NONE,
          ports.ingressCables[row],
          ports.egressCables[row]);
    }
  }

  /** Returns the earliest time at which the state of its path can have affected a record. */
  private long computeEarliestMs(int row) {
    long startUs = columns.startUs[row];
    // Every packet of a stalled record was lost on the path that it took during the record.
    long backoffMs =
        BACKOFF_MS
            * (testLess(BACKOFF_PACKET_GAP_US * columns.packets[row], columns.endUs[row] - startUs)
                & ~traits.testTrait(row, RecordTraits.STALLED));
    return startUs / 1000 - uncertaintyMs - backoffMs;
  }

  /**
   * The same for an outage of an unchanged path. Any record may be a later slice of a flow that is
   * still backing off, and to test only the slow ones would make the path seem healthy.
   */
  long computeEarliestOutageMs(int row) {
    return columns.startUs[row] / 1000 - uncertaintyMs - BACKOFF_MS;
  }

  /**
   * The same for one link of an ECMP group, which most of the group's records did not cross. Only a
   * record without a SYN and with the packet gaps of a backoff is taken for such a slice.
   */
  long computeEarliestEcmpOutageMs(int row) {
    return (columns.tcpFlags[row] & RecordTraits.SYN) == 0
        ? computeEarliestMs(row)
        : columns.startUs[row] / 1000 - uncertaintyMs;
  }
}
