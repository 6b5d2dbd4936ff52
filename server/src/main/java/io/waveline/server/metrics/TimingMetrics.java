package io.waveline.server.metrics;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.TimingLog;
import io.waveline.cluster.timing.Headroom;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.cluster.timing.Timings;

/** The metrics of where the windows' time goes. */
final class TimingMetrics {
  private TimingMetrics() {}

  static void collect(MetricSet metrics, ClusterState state) {
    TimingLog timings = state.getTimings();
    metrics.addCounter(
        "waveline_timed_windows", "Windows with recorded stage times.", timings.getWindowCount());
    timings
        .getTotalsMs()
        .forEach(
            (stage, totalMs) ->
                metrics.addCounter(
                    "waveline_stage_seconds",
                    "Time that a stage added to the delay, summed over those windows.",
                    totalMs / 1e3,
                    "stage",
                    stage));
    timings.findLatestTiming().ifPresent(timing -> collectLatest(metrics, timing));
    timings
        .computeHeadroom(state.getNextWindowStartMs())
        .ifPresent(headroom -> collectHeadroom(metrics, headroom));
  }

  private static void collectLatest(MetricSet metrics, WindowTiming timing) {
    metrics.addGauge(
        "waveline_window_delay_seconds",
        "Time from the watermark of the latest timed window to its commit.",
        Timings.computeDelayMs(timing) / 1e3);
  }

  private static void collectHeadroom(MetricSet metrics, Headroom headroom) {
    metrics.addGauge(
        "waveline_headroom_ratio",
        "Share of real time that the step and the busiest owner leave unused.",
        headroom.ratio());
    metrics.addGauge(
        "waveline_step_seconds", "Mean time of the latest steps.", headroom.stepMs() / 1e3);
    metrics.addGauge(
        "waveline_owner_work_seconds",
        "Mean time that the busiest owner needed for the records of the latest windows.",
        headroom.ownerWorkMs() / 1e3);
  }
}
