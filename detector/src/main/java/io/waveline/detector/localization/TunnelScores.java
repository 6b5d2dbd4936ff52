package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CableStatistic;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.TunnelCells;
import io.waveline.detector.topology.TunnelFabric;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntLongBiConsumer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Scores the outer records of VXLAN between switches. Inner records show a fault and the sizes and
 * durations of its slow flows, but not which of the sibling links they took. An outer record has
 * its link, and counts as slow if it resembles those flows. That definition is the same for all
 * siblings. See journal/decisions/vxlan-between-switches.md.
 */
final class TunnelScores {
  /**
   * A cell is slow, or deeply slow, if a faulty link would have this multiple of a sibling's
   * records in it.
   */
  private static final double OUTLIER_RATIO = 1.5;

  private static final double DEEP_OUTLIER_RATIO = 4;

  /** The outer IPv4, UDP and VXLAN headers, and the inner Ethernet header. */
  private static final int TUNNEL_OCTETS = 50;

  private final Observation observation;
  private final Topology topology;
  private final TunnelFabric tunnels;
  private final ReportedHops reportedHops;

  /** The selected causes between two transit switches. */
  private final BitSet transitCauses = new BitSet();

  TunnelScores(List<WindowEvidence> evidences, ReportedHops reportedHops, Observation observation) {
    this.observation = observation;
    this.reportedHops = reportedHops;
    topology = observation.getTopology();
    tunnels = TunnelFabric.of(topology);
    for (WindowEvidence evidence : evidences) {
      transitCauses.set(
          evidence.link, evidence.isSelected() && tunnels.getSiblings(evidence.link).length > 0);
    }
  }

  /** Replaces the cable counts of a fitted candidate wherever outer records tell more. */
  void countCables(WindowEvidence evidence) {
    if (topology.isHostLink(evidence.link)) {
      return;
    }
    int[] siblings = tunnels.getSiblings(evidence.link);
    CableCounts counts = siblings.length == 0 ? evidence.cables : new CableCounts(siblings);
    for (int direction = 0; direction < 2 && counts.links.length > 0; direction++) {
      counts.preferOuterRecords(direction, scoreRecords(evidence, counts, direction));
      if (counts.hasOuterRecords[direction]) {
        evidence.cables = counts;
      }
    }
  }

  /** Returns the {@link CableStatistic}s of each member of {@code siblings}. */
  private double[][] scoreRecords(WindowEvidence evidence, CableCounts siblings, int direction) {
    int memberCount = siblings.links.length;
    CounterMap reports = reportedHops.getReports(evidence.link);
    double[][] totalsByObserver = {
      sumCells(siblings, direction, 0, reports), sumCells(siblings, direction, 1, reports)
    };
    // Only the sending switch has the flows that the link blocks.
    int observer = 2 * sumValues(totalsByObserver[0]) >= sumValues(totalsByObserver[1]) ? 0 : 1;
    double[] totals = totalsByObserver[observer];
    double totalCount = sumValues(totals);
    double[] slowRates = new double[TunnelCells.COUNT];
    double[] otherCauseRates = new double[TunnelCells.COUNT];
    addInnerFlows(evidence, siblings, direction, slowRates, otherCauseRates);

    double[][] counts = new double[memberCount][CableStatistic.COUNT];
    IntToDoubleFunction getRatio =
        cell -> {
          double slowShare = Math.min(1, slowRates[cell] * totalCount / totals[cell]);
          return 1 + memberCount * slowShare / (1 - slowShare);
        };
    for (int member = 0; member < memberCount; member++) {
      double[] sums = counts[member];
      visitCells(
          2 * siblings.links[member] + direction,
          observer,
          reports,
          (cell, count) -> {
            sums[CableStatistic.TESTED.index] += (double) count;
            addSlowRecords(sums, getRatio.applyAsDouble(cell), (double) count);
          });
    }
    double[] otherCauseCounts = new double[CableStatistic.COUNT];
    for (int cell = 0; cell < totals.length; cell++) {
      addSlowRecords(
          otherCauseCounts, getRatio.applyAsDouble(cell), otherCauseRates[cell] * totalCount);
    }
    subtractOtherCauses(counts, siblings.findMember(evidence.link), otherCauseCounts);
    return counts;
  }

  /**
   * Adds, by cell, the share of the link's inner flows that any cause slows, and that one beyond
   * the siblings does.
   */
  private void addInnerFlows(
      WindowEvidence evidence,
      CableCounts siblings,
      int direction,
      double[] slowRates,
      double[] otherCauseRates) {
    for (Member member : evidence.members) {
      OutlierFlow record = member.flow.record;
      if (member.channel != direction + (record.hasFlag(OutlierFlow.ACK_ONLY) ? 2 : 0)) {
        continue;
      }
      double rate =
          member.getWeight()
              * evidence.getScale(member)
              / Math.max(1, evidence.getTestedCount(member.getCell()));
      double healthyShare =
          (1 - member.responsibility)
              * observation.model().getBandRate(evidence.link, record.getBand())
              / member.getBackground();
      int cell =
          TunnelCells.computeCell(
              (long) record.octets() + (long) TUNNEL_OCTETS * record.packets(),
              record.packets(),
              Math.round(1000.0 * record.durationMs()),
              getRegion(record.sourceHost()) != getRegion(record.destinationHost()));
      slowRates[cell] += rate * Math.max(0, 1 - healthyShare);
      if (Arrays.stream(record.hops())
          .anyMatch(hop -> transitCauses.get(hop >> 2) && !siblings.containsLink(hop >> 2))) {
        otherCauseRates[cell] += rate * (1 - member.unexplainedShare);
      }
    }
  }

  private int getRegion(int host) {
    return topology.getRegionIndex(topology.getAttachedSwitch(host));
  }

  private static void addSlowRecords(double[] sums, double ratio, double count) {
    sums[CableStatistic.OUTLIERS.index] += ratio >= OUTLIER_RATIO ? count : 0;
    sums[CableStatistic.DEEP_OUTLIERS.index] += ratio >= DEEP_OUTLIER_RATIO ? count : 0;
  }

  /**
   * Siblings lead to different switches, so all slow flows of a further cause may take the
   * candidate. They are taken from its excess over the siblings.
   */
  private static void subtractOtherCauses(
      double[][] counts, int ownMember, double[] otherCauseCounts) {
    double[] own = counts[ownMember];
    double[] siblingSums = new double[CableStatistic.COUNT];
    Arrays.setAll(
        siblingSums,
        index ->
            Arrays.stream(counts).mapToDouble(row -> row[index]).reduce(0, Double::sum)
                - own[index]);
    double scale =
        own[CableStatistic.TESTED.index] / Math.max(1, siblingSums[CableStatistic.TESTED.index]);
    for (int index :
        new int[] {CableStatistic.OUTLIERS.index, CableStatistic.DEEP_OUTLIERS.index}) {
      own[index] -= Math.clamp(own[index] - scale * siblingSums[index], 0, otherCauseCounts[index]);
    }
  }

  private static double[] sumCells(
      CableCounts siblings, int direction, int observer, CounterMap reports) {
    double[] totals = new double[TunnelCells.COUNT];
    for (int link : siblings.links) {
      visitCells(
          2 * link + direction, observer, reports, (cell, count) -> totals[cell] += (double) count);
    }
    return totals;
  }

  private static double sumValues(double[] values) {
    return Arrays.stream(values).reduce(0, Double::sum);
  }

  private static void visitCells(
      int directedLink, int observer, CounterMap reports, IntLongBiConsumer visitor) {
    long firstKey = ReportKeys.getTunnelKey(directedLink, observer);
    int end = reports.findCeilingIndex(firstKey + TunnelCells.COUNT);
    for (int index = reports.findCeilingIndex(firstKey); index < end; index++) {
      visitor.accept((int) (reports.getKeyAt(index) - firstKey), reports.getCountAt(index));
    }
  }
}
