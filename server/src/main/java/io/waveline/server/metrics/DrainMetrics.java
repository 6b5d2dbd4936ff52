package io.waveline.server.metrics;

import io.waveline.drain.state.Drain;
import java.util.List;

/** The metrics of the drains that the cluster retains. */
final class DrainMetrics {
  private DrainMetrics() {}

  static void collect(MetricSet metrics, List<Drain> drains) {
    for (Drain.State state : Drain.State.values()) {
      metrics.addGauge(
          "waveline_drains",
          "Retained drains in each state.",
          (double) drains.stream().filter(drain -> drain.state() == state).count(),
          "state",
          state.getLabel());
    }
    for (Drain.Result result : Drain.Result.values()) {
      metrics.addGauge(
          "waveline_drained_links",
          "Links that are drained under a grant, by the drain's effect on their traffic.",
          (double)
              drains.stream()
                  .filter(
                      drain ->
                          drain.state() == Drain.State.DRAINED
                              && drain.outcome() != null
                              && drain.outcome().result() == result)
                  .count(),
          "result",
          result.getLabel());
    }
  }
}
