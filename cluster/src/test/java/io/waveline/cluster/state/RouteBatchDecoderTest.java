package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log has only what the analyzers of the active analysis version apply alike. */
final class RouteBatchDecoderTest {
  private static final List<RouteUpdate> MARKS =
      List.of(
          RouteUpdate.createMark(Kind.PARTIAL_SNAPSHOT, 1_000, "t1"),
          RouteUpdate.createMark(Kind.FIRST_ROUTES, 1_000, "t2"));

  @Test
  void logsFormat3BeforeAnalysisVersion12() {
    RouteBatch logged = decodeLoggedBatch();

    assertThat(logged.getFormat().version()).isEqualTo(3);
    assertThat(logged.getUpdates())
        .containsExactly(RouteUpdate.createMark(Kind.UNKNOWN, 999, "t1").withTimeMs(1_000));
  }

  @Test
  void format4KeepsFirstRoutesButNoPartialSnapshot() {
    RouteBatch logged =
        RouteBatch.decode(
            RouteBatch.of(MARKS, 2_000).convertForLog(/* requiresVersion3= */ false).encode());

    assertThat(logged.getFormat().version()).isEqualTo(4);
    assertThat(logged.getUpdates())
        .extracting(RouteUpdate::kind)
        .containsExactly(Kind.UNKNOWN, Kind.FIRST_ROUTES);
  }

  @SuppressWarnings("NullAway") // The state has no topology, so the decoder loads none.
  private static RouteBatch decodeLoggedBatch() {
    Simulation simulation = new Simulation(1);
    EventLoop loop = simulation.getMachine("node").start().loop();
    ClusterState state = new ClusterState();
    RouteSubmission submission =
        new RouteSubmission(
            _ -> RouteBatch.of(MARKS, 2_000), 0, List.of(), RouteSubmission.Source.STREAM, null);
    List<RouteBatchDecoder.Decoded> results = new ArrayList<>();
    new RouteBatchDecoder(
            loop,
            state,
            /* topologies= */ null,
            submission,
            results::add,
            outcome -> fail(outcome.toString()))
        .decodeBatch(_ -> {});
    simulation.runFor(1_000);
    return RouteBatch.decode(results.getFirst().encoded());
  }
}
