package io.waveline.detector.localization;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.MeteringMode;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/** The true hops of flows behind opaque hashes, from the interfaces in their other records. */
public final class ReportedHops {
  private final CounterMap linkReports;
  private final long[] reportKeys;

  /** The {@link MeteringMode}s that the counts of any cable have. */
  private final int[] modes;

  private final Topology topology;
  private final ParallelLinks parallelLinks;
  private final Set<Integer> contradictedSwitches;

  /**
   * Ignores the links of {@code contradictedSwitches}, whose interfaces the inventory misstates.
   */
  public ReportedHops(
      CounterMap linkReports, Set<Integer> contradictedSwitches, Topology topology) {
    this.contradictedSwitches = contradictedSwitches;
    this.topology = topology;
    parallelLinks = ParallelLinks.of(topology);
    this.linkReports = linkReports;
    modes =
        IntStream.range(0, 1 << MeteringMode.BITS)
            .filter(mode -> linkReports.get(ReportKeys.getModeKey(mode)) > 0)
            .toArray();
    reportKeys =
        Arrays.stream(linkReports.getSortedKeys())
            .filter(key -> ReportKeys.isOutlierKey(key) && isTrusted(ReportKeys.getHop(key) >> 2))
            .toArray();
  }

  /** Returns the counts of {@code link} and its siblings; none if their ports are contradicted. */
  CableCounts countCables(int link) {
    return topology.isRedundantLink(link)
        ? new CableCounts(topology.listRedundantLinks(link), modes, getReports(link))
        : CableCounts.NONE;
  }

  /** Returns the counts of all reports, or none if the ports of {@code link} are contradicted. */
  CounterMap getReports(int link) {
    return isTrusted(link) ? linkReports : new CounterMap();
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
    int[] reportedHops = new int[end - first];
    int roleMask = record.sourceHost() < record.destinationHost() ? 0 : 2;
    Arrays.setAll(reportedHops, index -> ReportKeys.getHop(reportKeys[first + index]) ^ roleMask);
    for (int index = 0; index < hops.length && first < end; index++) {
      if (weights[index] != LinkRows.FULL_WEIGHT) {
        weights[index] = narrowWeight(hops[index], weights[index], reportedHops);
      }
    }
    return weights;
  }

  private int narrowWeight(int hop, int weight, int[] reportedHops) {
    int link = ReportKeys.getDirectedLink(hop);
    for (int reportedHop : reportedHops) {
      int reportedLink = ReportKeys.getDirectedLink(reportedHop);
      if (reportedHop == hop) {
        return LinkRows.FULL_WEIGHT;
      } else if (getStep(reportedHop) == getStep(hop)) {
        weight = 0;
      } else if (weight > 0 && ((reportedHop ^ hop) & 2) == 0) {
        weight = narrowNextLink(link, weight, reportedLink);
        weight = narrowNextLink(link ^ 1, weight, reportedLink ^ 1);
      }
    }
    return weight;
  }

  /**
   * A switch with one link onward fixes the next hop too. A flow can be an outlier at only one of
   * two such hops, which would otherwise seem to carry different flows.
   */
  private int narrowNextLink(int link, int weight, int reportedLink) {
    int source = topology.getSourceDevice(link);
    int reportedSwitch = topology.getTargetDevice(reportedLink);
    if (!parallelLinks.isSoleLink(link) || !parallelLinks.areAlternatives(source, reportedSwitch)) {
      return weight;
    }
    return source == reportedSwitch ? LinkRows.FULL_WEIGHT : 0;
  }

  /**
   * Returns the link's share of the records that were reported on its parallel links, over its
   * share under an even hash. It is 1 if no record reports the link.
   */
  double computeImbalance(int link, int channel, LinkCounts counts) {
    double reportedSum = 0;
    double exposureSum = 0;
    for (int parallel : parallelLinks.getSet(2 * link + (channel & 1))) {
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
