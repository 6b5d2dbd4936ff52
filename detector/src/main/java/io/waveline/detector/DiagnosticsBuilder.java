package io.waveline.detector;

import io.waveline.detector.diagnostics.LinkDiagnostics;
import io.waveline.detector.diagnostics.LinkReport;
import io.waveline.detector.exporters.ExporterReports;
import io.waveline.detector.localization.Positions;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Diagnostics.Contradiction;
import io.waveline.window.verdict.Diagnostics.LongTimeout;
import io.waveline.window.verdict.HashReport;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.Rounding;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects what limits the detector in a window, for {@code waveline doctor}. */
final class DiagnosticsBuilder {
  private static final int MAX_LIST_LENGTH = 20;

  private DiagnosticsBuilder() {}

  static Diagnostics createDiagnostics(
      WindowContext context,
      DetectorState state,
      LinkReport links,
      Capacities capacities,
      ExporterReports exporters,
      boolean isAnalyzed,
      CounterMap statistics,
      BitSet slowHostLinks,
      @Nullable HashReport hashes) {
    Topology topology = context.topology();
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
    if (isAnalyzed) {
      new Positions(
              context.routing(),
              state.exports().findDistrustedSwitches(),
              state.watchlist().ports,
              state.attachments(),
              statistics,
              new BitSet())
          .addProblems(problems);
    }
    List<String> slowHosts =
        slowHostLinks.stream()
            .limit(MAX_LIST_LENGTH)
            .mapToObj(link -> topology.getDeviceName(topology.getSourceDevice(2 * link)))
            .toList();
    return new Diagnostics(
        state.isWarmingUp(),
        LinkDiagnostics.countRecords(statistics),
        exporters.getTimeoutSeconds(),
        shares.size(),
        contradictions,
        longTimeouts.size(),
        longTimeouts.stream().limit(MAX_LIST_LENGTH).toList(),
        links.uncoveredCount(),
        links.uncoveredLinks(),
        slowHostLinks.cardinality(),
        slowHosts,
        problems.listProblems(),
        capacities.findUnverifiedLoad(),
        links.unmonitoredLinks(),
        hashes,
        links.detectableLosses());
  }
}
