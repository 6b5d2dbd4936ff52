package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.RouteSubmission;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes over the routes of the fabric and pauses. Once a real feed has fenced it, it sends its next
 * batch, with a wrong table that must have no effect.
 */
record StaleRouteWriter(SimulatedCluster cluster, AnalyzerHost host) {
  private static final long MIN_PAUSE_MS = 8_000;

  boolean takeOver(long pauseMs) {
    requestStatus(
        status ->
            submitBatch(
                new WriterStamp("stale", status.epoch() + 1, 1),
                List.of(),
                outcome -> {
                  if (outcome.result() == CommandResult.ACCEPTED) {
                    cluster.trace("FAULT stale route writer on " + host);
                    cluster.simulation.schedule(
                        MIN_PAUSE_MS + pauseMs, () -> sendWrongTable(status.epoch() + 1));
                  }
                }));
    return host.isReady();
  }

  private void sendWrongTable(long epoch) {
    requestStatus(
        status -> {
          if (status.epoch() > epoch) {
            RouteUpdate emptyTable =
                RouteUpdate.createMark(RouteUpdate.Kind.SNAPSHOT, cluster.getTimeMs(), "spine0");
            submitBatch(new WriterStamp("stale", epoch, 2), List.of(emptyTable), _ -> {});
          }
        });
  }

  private void requestStatus(Consumer<WriterStatus> callback) {
    submitBatch(
        new WriterStamp("stale", 0, 0),
        List.of(),
        outcome -> {
          if (outcome.writerStatus() != null) {
            callback.accept(outcome.writerStatus());
          }
        });
  }

  private void submitBatch(
      WriterStamp stamp, List<RouteUpdate> updates, Consumer<RouteAdmission.Outcome> callback) {
    if (!host.isReady()) {
      return;
    }
    Analyzer analyzer = host.getAnalyzer();
    RouteBatch batch = RouteBatch.of(updates, analyzer.getState().getRoutingWatermarkMs());
    analyzer
        .getStateLog()
        .createRouteAdmission(analyzer.getRouting())
        .appendRoutes(
            new RouteSubmission(_ -> batch, 0, List.of(), RouteSubmission.Source.STREAM, stamp),
            callback);
  }
}
