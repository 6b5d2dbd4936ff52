package io.waveline.detector;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.exporters.ExporterReports;
import io.waveline.detector.localization.Positions;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.ThresholdTable;
import io.waveline.detector.sensitivity.LinkSensitivity;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Diagnostics.Contradiction;
import io.waveline.window.verdict.Diagnostics.LongTimeout;
import io.waveline.window.verdict.Diagnostics.RecordCounts;
import io.waveline.window.verdict.Diagnostics.UncoveredLink;
import io.waveline.window.verdict.HashReport;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.Rounding;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects what limits the detector in a window, for {@code waveline doctor}. */
final class DiagnosticsBuilder {
  private static final int MAX_LIST_LENGTH = 20;

  private DiagnosticsBuilder() {}

  static Diagnostics createDiagnostics(
      WindowContext context,
      DetectorState state,
      LinkBaselines baselines,
      Capacities capacities,
      ExporterReports exporters,
      boolean hasRecords,
      @Nullable Observation observation,
      CounterMap statistics,
      BitSet slowHostLinks,
      @Nullable HashReport hashes,
      ThresholdTable thresholds,
      boolean isWarmingUp) {
    Topology topology = context.topology();
    RecordCounts records =
        new RecordCounts(
            statistics.get(Statistic.SCORED.getKey()),
            statistics.get(Statistic.UNSCORABLE.getKey())
                - statistics.get(Statistic.EXCLUDED.getKey()),
            statistics.get(Statistic.REDUNDANT.getKey()),
            statistics.get(Statistic.UNKNOWN_HOST.getKey()),
            statistics.get(Statistic.UNTRACEABLE.getKey()),
            statistics.get(Statistic.AMBIGUOUS.getKey()),
            statistics.get(Statistic.OPAQUE.getKey()));
    Map<Integer, Double> shares = state.exports().getContradictionShares();
    List<Contradiction> contradictions =
        shares.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(MAX_LIST_LENGTH)
            .map(
                entry ->
                    new Contradiction(
                        topology.getDeviceName(entry.getKey()),
                        Rounding.roundFigure(entry.getValue())))
            .toList();
    List<LongTimeout> longTimeouts = exporters.listLongTimeouts();
    InputProblem.Collector problems = new InputProblem.Collector();
    exporters.addProblems(problems);
    IntStream.range(0, topology.getSwitchCount())
        .filter(
            device ->
                context.routing().hasUnknownRoute(device)
                    && !context.getMaintainedLinks().containsDevice(device))
        .forEach(
            device ->
                problems.addSubject(
                    InputProblem.Kind.UNKNOWN_ROUTES, topology.getDeviceName(device), 0));
    capacities.addProblems(problems);
    state.watchlist().switches.ports.addProblems(topology, problems);
    Positions positions =
        new Positions(
            context.routing(),
            state.exports().findDistrustedSwitches(),
            state.watchlist().ports,
            state.attachments(),
            statistics,
            new BitSet());
    if (observation != null) {
      positions.addProblems(problems);
    }
    LinkSensitivity sensitivity =
        observation == null || isWarmingUp
            ? null
            : new LinkSensitivity(
                observation,
                thresholds,
                directedLink ->
                    state.watchlist().switches.estimateSampledLoss(directedLink, observation),
                state.rotation());
    IntPredicate showsLoss = link -> sensitivity != null && sensitivity.isMonitored(link);

    int uncoveredCount = 0;
    // The links with the fewest records, each as its rate in thousandths and its index.
    LongSortedSet sparsestLinks = new LongRBTreeSet();
    for (int link = 0; link < topology.getLinkCount() && !isWarmingUp; link++) {
      double rate = LinkClassifier.getRecordsPerMinute(baselines, link);
      if (rate < LinkClassifier.MIN_RECORDS_PER_MINUTE
          && context.routing().isRouted(2 * link)
          && !showsLoss.test(link)) {
        long packed = (long) (rate * 1000) << Integer.SIZE | link;
        if (++uncoveredCount <= MAX_LIST_LENGTH) {
          sparsestLinks.add(packed);
        } else if (packed < sparsestLinks.lastLong()) {
          sparsestLinks.remove(sparsestLinks.lastLong());
          sparsestLinks.add(packed);
        }
      }
    }
    List<UncoveredLink> uncoveredLinks =
        sparsestLinks
            .longStream()
            .mapToObj(
                packed ->
                    new UncoveredLink(
                        topology.getLinkId((int) packed), (packed >> Integer.SIZE) / 1000.0))
            .toList();
    List<String> slowHosts =
        slowHostLinks.stream()
            .limit(MAX_LIST_LENGTH)
            .mapToObj(link -> topology.getDeviceName(topology.getSourceDevice(2 * link)))
            .toList();
    return new Diagnostics(
        isWarmingUp,
        records,
        exporters.getTimeoutSeconds(),
        shares.size(),
        contradictions,
        longTimeouts.size(),
        longTimeouts.stream().limit(MAX_LIST_LENGTH).toList(),
        uncoveredCount,
        uncoveredLinks,
        slowHostLinks.cardinality(),
        slowHosts,
        problems.listProblems(),
        capacities.findUnverifiedLoad(),
        LinkClassifier.classifyLinks(
            topology, hasRecords, observation, records, state, positions, showsLoss),
        hashes,
        sensitivity == null ? null : sensitivity.createReport());
  }
}
