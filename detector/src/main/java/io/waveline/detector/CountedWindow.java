package io.waveline.detector;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.links.CountReply;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics;
import org.jspecify.annotations.Nullable;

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

  /** {@code observation} is null for an {@link UnusableWindow}. */
  Diagnostics createDiagnostics(
      WindowScope scope,
      LinkBaselines baselines,
      Capacities capacities,
      @Nullable Observation observation) {
    DetectorState state = scope.getState();
    return DiagnosticsBuilder.createDiagnostics(
        context,
        state,
        baselines,
        capacities,
        scope.getExporters().getReports(),
        scope.getExporters().getCoverage().recordCount() > 0,
        observation,
        observation == null ? new CounterMap() : statistics,
        prepared.listSlowHostLinks(),
        state.hashes().createReport(getTopology()),
        query.thresholds(),
        state.isWarmingUp());
  }
}
