package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.RouteSubmission;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Changes the state of a simulated cluster, and waits for each result. */
record ClusterWrites(PipelineCluster cluster) {
  void setTopology(Topology topology, long fromMs) {
    EncodedTopology encoded = EncodedTopology.of(topology);
    Command command = new Command.SetTopology(encoded.blobHash(), fromMs);
    assertAccepted(
        callback ->
            cluster
                .getAnalyzer(0)
                .getStateLog()
                .proposeWithBlob(command, encoded.blob(), callback));
  }

  CommandResult submitRoutes(int id, RouteBatch batch, boolean isFutureDataset, String... regions) {
    Analyzer target = cluster.getAnalyzer(id);
    return awaitResult(
        callback ->
            target
                .getStateLog()
                .createRouteAdmission(target.getRouting())
                .appendRoutes(
                    new RouteSubmission(
                        _ -> batch,
                        0,
                        List.of(regions),
                        isFutureDataset
                            ? RouteSubmission.Source.FUTURE_DATASET
                            : RouteSubmission.Source.REQUEST,
                        null),
                    outcome -> callback.accept(outcome.result())));
  }

  void commit(Command command) {
    assertAccepted(callback -> cluster.getAnalyzer(0).getStateLog().propose(command, callback));
  }

  private void assertAccepted(Consumer<Consumer<CommandResult>> operation) {
    assertThat(awaitResult(operation)).isEqualTo(CommandResult.ACCEPTED);
  }

  private CommandResult awaitResult(Consumer<Consumer<CommandResult>> operation) {
    List<CommandResult> results = new ArrayList<>();
    operation.accept(results::add);
    cluster.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
