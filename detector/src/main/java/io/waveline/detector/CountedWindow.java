package io.waveline.detector;

import io.waveline.detector.diagnostics.LinkReport;
import io.waveline.detector.links.CountReply;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics;

/** The localizer's part of a window's counts. */
record CountedWindow(
    WindowContext context,
    PreparedWindow prepared,
    CountQuery query,
    CounterMap statistics,
    GroupHistograms histograms,
    HeaderSummary headers,
    CountReply links) {

  Topology getTopology() {
    return context.topology();
  }

  /** {@code isAnalyzed} is false for an {@link UnusableWindow}. */
  Diagnostics createDiagnostics(
      WindowScope scope, LinkReport report, Capacities capacities, boolean isAnalyzed) {
    DetectorState state = scope.getState();
    return DiagnosticsBuilder.createDiagnostics(
        context,
        state,
        report,
        capacities,
        scope.getExporters().getReports(),
        isAnalyzed,
        isAnalyzed ? statistics : new CounterMap(),
        prepared.listSlowHostLinks(),
        state.hashes().createReport(getTopology()));
  }
}
