package io.waveline.analysis.detection.localization;

import io.waveline.analysis.detection.inference.ParallelLinks;
import io.waveline.analysis.detection.rounds.CounterMap;
import io.waveline.analysis.detection.rounds.LinkCounts;
import io.waveline.analysis.detection.rounds.LinkRows;
import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.analysis.detection.rounds.ReportKeys;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.Set;

/** The true hops of flows behind opaque hashes, from the interfaces in their other records. */
public final class ReportedHops {
  private final CounterMap linkReports;
  private final long[] reportKeys;
  private final Topology topology;
  private final Set<Integer> contradictedSwitches;

  /**
   * Ignores the links of {@code contradictedSwitches}, whose interfaces the inventory misstates.
   */
  public ReportedHops(
      CounterMap linkReports, Set<Integer> contradictedSwitches, Topology topology) {
    this.contradictedSwitches = contradictedSwitches;
    this.topology = topology;
    this.linkReports = linkReports;
    reportKeys =
        Arrays.stream(linkReports.getSortedKeys())
            .filter(key -> isTrusted(ReportKeys.getHop(key) >> 2))
            .toArray();
  }

  private boolean isTrusted(int link) {
    return !contradictedSwitches.contains(topology.getSourceDevice(2 * link))
        && !contradictedSwitches.contains(topology.getTargetDevice(2 * link));
  }

  /**
   * Returns the hop weights given that a reported hop excludes the others between the same tiers.
   */
  public int[] narrowWeights(OutlierFlow record) {
    long flowKey =
        ReportKeys.getFlowKey(record.hash(), record.sourceHost(), record.destinationHost());
    int position = Arrays.binarySearch(reportKeys, flowKey);
    int first = position < 0 ? ~position : position;
    int end = first;
    while (end < reportKeys.length && ReportKeys.hasFlow(reportKeys[end], flowKey)) {
      end++;
    }
    int[] hops = record.hops();
    int[] weights = first == end ? record.weights() : record.weights().clone();
    for (int index = 0; index < hops.length && first < end; index++) {
      int step = getStep(hops[index]);
      for (int report = first; report < end && weights[index] != LinkRows.FULL_WEIGHT; report++) {
        int reportedHop =
            ReportKeys.getHop(reportKeys[report])
                ^ (record.sourceHost() < record.destinationHost() ? 0 : 2);
        if (getStep(reportedHop) == step) {
          weights[index] = reportedHop == hops[index] ? LinkRows.FULL_WEIGHT : 0;
        }
      }
    }
    return weights;
  }

  /**
   * Returns the link's share of the records that were reported on its parallel links, over its
   * share under an even hash. It is 1 if no record reports the link.
   */
  double computeImbalance(int link, int channel, LinkCounts counts) {
    double reportedSum = 0;
    double exposureSum = 0;
    for (int parallel : ParallelLinks.of(topology).getSet(2 * link + (channel & 1))) {
      int hop = ReportKeys.encodeHop(parallel, channel >> 1);
      reportedSum += (double) linkReports.get(ReportKeys.getRecordCountKey(hop));
      exposureSum += counts.getExposure(hop >> 2, hop & 3, Severity.STALLED);
    }
    double reportedCount =
        (double) linkReports.get(ReportKeys.getRecordCountKey(link << 2 | channel));
    return reportedCount == 0
        ? 1
        : reportedCount
            / reportedSum
            * exposureSum
            / counts.getExposure(link, channel, Severity.STALLED);
  }

  /** Packs what the alternatives of one hop share: region, both tiers, and data or ACK path. */
  private int getStep(int hop) {
    int directedLink = ReportKeys.getDirectedLink(hop);
    int source = topology.getSourceDevice(directedLink);
    return topology.getRegionIndex(source) << 18
        | topology.getTier(source) << 10
        | topology.getTier(topology.getTargetDevice(directedLink)) << 2
        | (hop & 2);
  }
}
