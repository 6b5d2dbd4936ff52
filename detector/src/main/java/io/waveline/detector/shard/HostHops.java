package io.waveline.detector.shard;

import static io.waveline.detector.shard.RecordTraits.ACK_ONLY;
import static io.waveline.detector.shard.RecordTraits.KNOWN_HOSTS;
import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.Tracer;

/**
 * Finds the cables on which the records of a chunk count at multihomed hosts. Only the path of a
 * connection's data tells them, so a record outside the trace sample is walked in that direction
 * alone, and its other hops are not counted.
 */
final class HostHops {
  private final RecordTraits traits;
  private final FlowLoader loader;
  private final Tracer tracer;
  private final FlowBatch batch = new FlowBatch();
  private final RowSelection selection = new RowSelection();

  /** By row: a directed link, or a bundle of possible ones. */
  final int[] senderHops = new int[CAPACITY];

  final int[] receiverHops = new int[CAPACITY];

  HostHops(RecordTraits traits, FlowLoader loader, Tracer tracer) {
    this.traits = traits;
    this.loader = loader;
    this.tracer = tracer;
  }

  /**
   * @param tracedRows the rows of the flows in {@code tracedBatch}
   * @param tracedCounts by row: 1 if it is among them, and otherwise 0
   */
  void findHops(FlowBatch tracedBatch, int[] tracedRows, int[] tracedCounts) {
    int rowCount = traits.columns.size;
    System.arraycopy(traits.senderLinks, 0, senderHops, 0, rowCount);
    System.arraycopy(traits.receiverLinks, 0, receiverHops, 0, rowCount);
    PathColumns[] pathsByRole = {tracedBatch.getDataPaths(), tracedBatch.getAckPaths()};
    for (int flow = 0; flow < tracedBatch.size(); flow++) {
      int row = tracedRows[flow];
      readHops(pathsByRole[traits.testTrait(row, ACK_ONLY)], flow, row);
    }
    walkUntracedRows(tracedCounts, 0);
    walkUntracedRows(tracedCounts, 1);
  }

  /** Walks the records of ACKs if {@code ackOnlyCount} is 1, and the others if it is 0. */
  private void walkUntracedRows(int[] tracedCounts, int ackOnlyCount) {
    int rowCount = traits.columns.size;
    for (int row = 0; row < rowCount; row++) {
      selection.marks[row] =
          (byte)
              (traits.testTrait(row, KNOWN_HOSTS)
                  & ~(tracedCounts[row] | (traits.testTrait(row, ACK_ONLY) ^ ackOnlyCount)));
    }
    int flowCount = selection.selectMarkedRows(rowCount);
    loader.loadFlows(batch, selection.rows, flowCount);
    if (ackOnlyCount == 0) {
      loader.reportLinks(batch, selection.rows);
    }
    PathColumns paths = tracer.traceHostHops(batch, ackOnlyCount == 1);
    for (int flow = 0; flow < flowCount; flow++) {
      readHops(paths, flow, selection.rows[flow]);
    }
  }

  private void readHops(PathColumns paths, int flow, int row) {
    senderHops[row] = paths.getHop(flow, 0);
    receiverHops[row] = paths.getHop(flow, paths.getHopCount(flow) - 1);
  }
}
