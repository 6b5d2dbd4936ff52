package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.PortCheck;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.topology.ParallelLinks;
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
  private final MeteringPoints points;
  private final TracedRecords traced;
  private final ReportedPorts ports;
  private final HopReports reports;
  private final AttachmentScan attachments;
  private final boolean hasOpaqueSwitch;
  private final int[] outlierFlows = new int[FlowBatch.CAPACITY];

  /** By {@link PortCheck#getIndex}. */
  private final int[] checkCounts;

  /** By exporter: {@link Statistic#REPORTED_MEMBERS}. Empty without bundles. */
  private final int[] memberCounts;

  InterfaceScan(
      Topology topology,
      RecordChunks chunks,
      RecordTraits traits,
      RecordScorer scorer,
      MeteringPoints points,
      TracedRecords traced,
      ReportedPorts ports,
      HopReports reports) {
    this.topology = topology;
    this.chunks = chunks;
    this.traits = traits;
    this.scorer = scorer;
    this.points = points;
    this.traced = traced;
    this.ports = ports;
    this.reports = reports;
    attachments = new AttachmentScan(topology);
    hasOpaqueSwitch =
        topology.hasCableChoices()
            || IntStream.range(0, topology.getSwitchCount()).anyMatch(traced.tracer::isOpaque);
    memberCounts = new int[topology.getBundles().isEmpty() ? 0 : topology.getSwitchCount()];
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
        if (memberCounts.length > 0
            && (isMember(ports.findEgressCable(row)) || isMember(ports.findIngressCable(row)))) {
          memberCounts[chunks.exporters[row]]++;
        }
      }
    }
    for (int position = 0; position < points.laterRowCount; position++) {
      int row = points.laterRows[position];
      // The sampled rows give an uplink several senders even if one host has all outliers.
      if (scorer.levels[row] > 0 || chunks.sampledRows.get(row)) {
        checkRemoteIngress(row, chunks.exporters[row]);
      }
    }
    for (int flow = 0; hasOpaqueSwitch && flow < traced.batch.size(); flow++) {
      int row = traced.rows[flow];
      if (chunks.exporters[row] != Topology.NONE) {
        countRecord(flow, ports.findEgressCable(row));
        countRecord(flow, ports.findIngressCable(row));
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
    for (int device = 0; device < memberCounts.length; device++) {
      if (memberCounts[device] > 0) {
        statistics.add(Statistic.REPORTED_MEMBERS.getKey(device), memberCounts[device]);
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
    // With cable choices, the records of the opposite direction lack the hops of an exact path.
    boolean isOpaque =
        status == TraceStatus.OPAQUE
            || status == TraceStatus.OPAQUE_CHANGED
            || topology.hasCableChoices();
    int egressLink = ports.findEgressCable(row);
    if (hasAlternatives(egressLink)
        && (isOpaque || traced.tracer.isOpaque(chunks.exporters[row]))) {
      reportHop(row, egressLink);
    }
    int ingressLink = ports.findIngressCable(row);
    if (isOpaque && hasAlternatives(ingressLink)) {
      reportHop(row, ingressLink);
    }
  }

  private void checkRemoteIngress(int row, int exporter) {
    int ifindex = chunks.columns.ingressIfindex[row];
    if (ifindex != 0
        && exporter != Topology.NONE
        && !points.isSourceSwitch(row)
        && traits.hasTrait(row, RecordTraits.KNOWN_HOSTS)
        && points.isDestinationSwitch(row)
        && ports.findIngressLeader(row) < 2 * topology.getHostLinkCount()) {
      attachments.addRemoteIngress(exporter, ifindex, getSourceLink(row));
    }
  }

  private int getSourceLink(int row) {
    return (traits.hasTrait(row, RecordTraits.ACK_ONLY) ? traits.receiverLinks : traits.senderLinks)
            [row]
        >> 1;
  }

  private void checkPorts(int flow, int row, int exporter) {

    PathColumns paths = traced.batch.getDataPaths();
    TraceStatus status = paths.getStatus(flow);
    if (paths.getHopCount(flow) == 0) {
      return;
    }
    boolean isAckOnly = traits.hasTrait(row, RecordTraits.ACK_ONLY);
    boolean isSourceSwitch = points.isSourceSwitch(row);
    boolean isDestinationSwitch = points.isDestinationSwitch(row);
    int ingressLink = ports.findIngressLeader(row);
    int egressLink = traced.batch.getPinnedLink(flow);
    if (chunks.columns.egressIfindex[row] != 0 && !isDestinationSwitch) {
      checkCounts[
          PortCheck.CORE_EGRESS.getIndex(
              exporter,
              egressLink != Topology.NONE || topology.getBundles().hasMultiChassisLag(exporter))]++;
    }
    int sourceLink = getSourceLink(row);
    boolean isFromSource =
        ingressLink == 2 * sourceLink
            || (ingressLink != Topology.NONE
                && topology.getSourceDevice(ingressLink) == traits.sourceHosts[row]);
    if (!isSourceSwitch && !isDestinationSwitch) {
      int destinationLink = (isAckOnly ? traits.senderLinks : traits.receiverLinks)[row] >> 1;
      attachments.addRemoteEnd(exporter, sourceLink, ingressLink);
      attachments.addRemoteEnd(exporter, destinationLink, egressLink);
    } else if (isSourceSwitch && chunks.columns.ingressIfindex[row] != 0 && !isFromSource) {
      attachments.addWrongIngress(sourceLink, ingressLink);
    }
    if (ingressLink == Topology.NONE) {
      return;
    }
    if (isSourceSwitch) {
      checkCounts[PortCheck.HOST_INGRESS.getIndex(exporter, isFromSource)]++;
    } else if (status == TraceStatus.EXACT) {
      checkCounts[
          PortCheck.CORE_INGRESS.getIndex(exporter, containsBundle(paths, flow, ingressLink))]++;
    }
  }

  private boolean isMember(int directedLink) {
    return directedLink != Topology.NONE
        && topology.getBundles().findBundle(directedLink) != Topology.NONE;
  }

  private boolean hasAlternatives(int directedLink) {
    return directedLink != Topology.NONE && ParallelLinks.hasSet(topology, directedLink >> 1);
  }

  /** Returns whether the path has {@code ingressLink}, or another link of the LAG at its target. */
  private boolean containsBundle(PathColumns paths, int flow, int ingressLink) {
    for (int member : topology.getBundles().expandLink(ingressLink ^ 1)) {
      if (paths.containsHop(flow, member ^ 1)) {
        return true;
      }
    }
    return false;
  }

  private void countRecord(int flow, int directedLink) {
    if (hasAlternatives(directedLink)) {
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
