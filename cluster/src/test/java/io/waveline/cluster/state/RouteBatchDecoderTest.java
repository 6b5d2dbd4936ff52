package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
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
    RouteBatch logged = decodeLoggedBatch(MARKS);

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

  @Test
  void logsARowForEachPrefixBeforeAnalysisVersion17() {
    Prefix first = Prefix.parse("10.0.1.0/24");
    Prefix second = Prefix.parse("10.0.2.0/24");
    int[] nextHops = {1};

    RouteBatch logged =
        decodeLoggedBatch(
            List.of(
                new RouteUpdate(1_000, "t1", PrefixSet.of(List.of(first, second)), nextHops),
                RouteUpdate.createMark(Kind.MERGED_TIMES, 1_000, "t1")));

    assertThat(logged.getUpdates())
        .containsExactly(
            new RouteUpdate(1_000, "t1", first, nextHops),
            new RouteUpdate(1_000, "t1", second, nextHops));
  }

  @SuppressWarnings("NullAway") // The state has no topology, so the decoder loads none.
  private static RouteBatch decodeLoggedBatch(List<RouteUpdate> updates) {
    Simulation simulation = new Simulation(1);
    EventLoop loop = simulation.getMachine("node").start().loop();
    ClusterState state = new ClusterState();
    RouteSubmission submission =
        new RouteSubmission(
            _ -> RouteBatch.of(updates, 2_000), 0, List.of(), RouteSubmission.Source.STREAM, null);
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
