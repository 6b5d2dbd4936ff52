package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.PortCheck;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import java.util.stream.IntStream;

/**
 * Reads the interfaces in a chunk's outliers, which are all traced and mostly healthy flows. They
 * confirm or contradict the ports of the inventory. Behind opaque hashes, they and the reference
 * sample get their true hops.
 */
final class InterfaceScan {
  private final Topology topology;
  private final RecordChunks chunks;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final TracedRecords traced;
  private final HopReports reports;
  private final AttachmentScan attachments;
  private final boolean hasOpaqueSwitch;
  private final int[] outlierFlows = new int[FlowBatch.CAPACITY];

  /** By {@link PortCheck#getIndex}. */
  private final int[] checkCounts;

  InterfaceScan(
      Topology topology,
      RecordChunks chunks,
      RecordTraits traits,
      RecordScorer scorer,
      TracedRecords traced,
      HopReports reports) {
    this.topology = topology;
    this.chunks = chunks;
    this.traits = traits;
    this.scorer = scorer;
    this.traced = traced;
    this.reports = reports;
    attachments = new AttachmentScan(topology);
    hasOpaqueSwitch =
        IntStream.range(0, topology.getSwitchCount()).anyMatch(traced.tracer::isOpaque);
    checkCounts = new int[topology.getSwitchCount() * PortCheck.COUNTER_COUNT];
  }

  /** Call this before the scores of redundant records are discarded. */
  void scanChunk() {
    int outlierCount = selectOutliers(traced.batch.size());
    for (int position = 0; position < outlierCount; position++) {
      int flow = outlierFlows[position];
      int row = traced.rows[flow];
      if (chunks.exporters[row] != Topology.NONE) {
        checkPorts(flow, row, chunks.exporters[row]);
      }
    }
    for (int flow = 0; hasOpaqueSwitch && flow < traced.batch.size(); flow++) {
      int row = traced.rows[flow];
      if (chunks.exporters[row] != Topology.NONE) {
        countRecord(flow, traced.pinnedLinks[flow]);
        countRecord(flow, findIngressLink(row));
        if (scorer.levels[row] > 0 || traced.testReference(row) != 0) {
          reportHops(flow, row);
        }
      }
    }
  }

  /** Adds the counts of the checks to {@code statistics}, and returns it. */
  CounterMap addStatistics(CounterMap statistics) {
    for (int index = 0; index < checkCounts.length; index++) {
      if (checkCounts[index] > 0) {
        statistics.add(Statistic.PORT_CHECK.getKey(index), checkCounts[index]);
      }
    }
    attachments.addStatistics(statistics);
    return statistics;
  }

  private int selectOutliers(int flowCount) {
    int count = 0;
    for (int flow = 0; flow < flowCount; flow++) {
      int isOutlier = Predicates.testLess(0, scorer.levels[traced.rows[flow]]);
      outlierFlows[count] = flow;
      count += isOutlier;
    }
    return count;
  }

  private void reportHops(int flow, int row) {
    TraceStatus status = traced.batch.getDataPaths().getStatus(flow);
    boolean isOpaque = status == TraceStatus.OPAQUE || status == TraceStatus.OPAQUE_CHANGED;
    int egressLink = traced.pinnedLinks[flow];
    if (egressLink != Topology.NONE
        && (isOpaque || traced.tracer.isOpaque(chunks.exporters[row]))) {
      reportHop(row, egressLink);
    }
    int ingressLink = findIngressLink(row);
    if (isOpaque && ingressLink >= 2 * topology.getHostLinkCount()) {
      reportHop(row, ingressLink);
    }
  }

  private void checkPorts(int flow, int row, int exporter) {

    PathColumns paths = traced.batch.getDataPaths();
    TraceStatus status = paths.getStatus(flow);
    if (paths.getHopCount(flow) == 0) {
      return;
    }
    boolean isAckOnly = traits.hasTrait(row, RecordTraits.ACK_ONLY);
    int sourceSwitch =
        HostProfile.getSwitch((isAckOnly ? scorer.receiverProfiles : scorer.senderProfiles)[row]);
    int destinationSwitch =
        HostProfile.getSwitch((isAckOnly ? scorer.senderProfiles : scorer.receiverProfiles)[row]);
    int ingressLink = findIngressLink(row);
    int egressLink = traced.pinnedLinks[flow];
    if (chunks.columns.egressIfindex[row] != 0 && exporter != destinationSwitch) {
      checkCounts[PortCheck.CORE_EGRESS.getIndex(exporter, egressLink != Topology.NONE)]++;
    }
    int sourceLink = (isAckOnly ? traits.receiverLinks : traits.senderLinks)[row] >> 1;
    if (exporter != sourceSwitch && exporter != destinationSwitch) {
      int destinationLink = (isAckOnly ? traits.senderLinks : traits.receiverLinks)[row] >> 1;
      attachments.addRemoteEnd(exporter, sourceLink, ingressLink);
      attachments.addRemoteEnd(exporter, destinationLink, egressLink);
    } else if (exporter == sourceSwitch
        && chunks.columns.ingressIfindex[row] != 0
        && ingressLink != 2 * sourceLink) {
      attachments.addWrongIngress(sourceLink, ingressLink);
    }
    if (ingressLink == Topology.NONE) {
      return;
    }
    if (exporter == sourceSwitch) {
      checkCounts[
          PortCheck.HOST_INGRESS.getIndex(exporter, ingressLink == paths.getHop(flow, 0))]++;
    } else if (status == TraceStatus.EXACT) {
      checkCounts[
          PortCheck.CORE_INGRESS.getIndex(exporter, paths.containsHop(flow, ingressLink))]++;
    }
  }

  private int findIngressLink(int row) {
    int ifindex = chunks.columns.ingressIfindex[row];
    return ifindex == 0 ? Topology.NONE : topology.findIngressLink(chunks.exporters[row], ifindex);
  }

  private void countRecord(int flow, int directedLink) {
    if (directedLink >= 2 * topology.getHostLinkCount()) {
      reports.addRecords(
          topology,
          ReportKeys.encodeHop(
              directedLink, traits.testTrait(traced.rows[flow], RecordTraits.ACK_ONLY)),
          traced.weights[flow]);
    }
  }

  private void reportHop(int row, int directedLink) {
    int sender = traits.senderLinks[row] >> 1;
    int receiver = traits.receiverLinks[row] >> 1;
    int role = traits.testTrait(row, RecordTraits.ACK_ONLY) ^ (sender < receiver ? 0 : 1);
    reports.addReport(
        ReportKeys.getOutlierKey(
            ReportKeys.getFlowKey(traits.getFlowHash(row), sender, receiver),
            ReportKeys.encodeHop(directedLink, role)),
        scorer.levels[row]);
  }
}
