package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.RoutePayload;
import io.waveline.common.Windows;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.window.verdict.WindowLine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class RouteFeedTimeoutTest {
  private static final List<String> REGIONS = List.of("east", "west");

  private final PipelineCluster cluster =
      new PipelineCluster(3, 3, 64 << 20, PipelineCluster.RETENTION);

  /** The running senders, with the number of windows that each has sent. */
  private final Map<TestSender, Integer> senders = new LinkedHashMap<>();

  /** The running feeds by their regions. Each maps the time to its watermark. */
  private final Map<List<String>, LongUnaryOperator> feeds = new LinkedHashMap<>();

  private final TestSender westSender = cluster.startSender("west", 32, TestFabric.RACK_COUNT);

  RouteFeedTimeoutTest() {
    senders.put(cluster.startSender("east", 0, 32), 0);
    senders.put(westSender, 0);
    REGIONS.forEach(region -> feeds.put(List.of(region), LongUnaryOperator.identity()));
  }

  @Test
  void regionalOutageDelaysWindowsOnceByTheTimeout() {
    runSeconds(40);
    feeds.remove(List.of("west"));
    senders.remove(westSender);
    cluster.simulation.getMachine("west").cutPower();
    cluster.getMachine(cluster.getLeaderId()).cutPower();

    // The window that ends at 40 s has lacked its routes for 2 s already.
    runSeconds(42);
    assertThat(getState().getExpiredRouteFeeds()).isEmpty();
    runSeconds(12);
    assertThat(getState().getExpiredRouteFeeds()).containsOnlyKeys("west");
    assertThat(runSeconds(60)).isLessThanOrEqualTo(8_000);
    assertThat(getState().getLastWindow().line().status()).isEqualTo(WindowLine.Status.INCOMPLETE);

    feeds.put(List.of("west"), LongUnaryOperator.identity());
    assertThat(runSeconds(10)).isLessThanOrEqualTo(8_000);
    assertThat(getState().getExpiredRouteFeeds()).isEmpty();
  }

  @Test
  void newAttemptsDoNotRestartTheTimer() {
    runSeconds(20);
    feeds.remove(List.of("west"));
    for (int restart = 0; restart < 4; restart++) {
      int localizerId = cluster.getLocalizerId();
      cluster.getMachine(localizerId).kill();
      cluster.startNode(localizerId);
      runSeconds(15);
    }

    assertThat(getState().getExpiredRouteFeeds()).containsOnlyKeys("west");
  }

  @Test
  void newAttemptDuringTheWaitForAFeedAwaitsNoUnknownSenders() {
    senders.keySet().forEach(sender -> sender.sender.setLiveWatermarkSource(this::getTimeMs));
    runSeconds(40);
    feeds.remove(List.of("west"));
    runSeconds(42);
    assertThat(getState().getExpiredRouteFeeds()).isEmpty();
    long nextWindowStartMs = getState().getNextWindowStartMs();
    cluster.getMachine(cluster.getLocalizerId()).kill();

    runSeconds(10);

    assertThat(getState().getNextWindowStartMs()).isGreaterThan(nextWindowStartMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void feedExpiresAfterClocksStepBackAndNoFutureWindowIsPublished(int wrongClockCount) {
    runSeconds(20);
    feeds.clear();
    for (int index = 0; index < wrongClockCount; index++) {
      cluster.getMachine((cluster.getLocalizerId() + index) % 3).jumpWallClock(-600_000);
    }

    assertThat(runSeconds(90)).isBetween(45_000L, 60_000L);

    senders.keySet().forEach(sender -> sender.advanceWatermark(1_000));
    senders.clear();
    runSeconds(30);
    assertThat(getState().getNextWindowStartMs()).isBetween(getTimeMs() - 15_000, getTimeMs());
  }

  @Test
  void withoutAnyFeedSendersStillExpireAndNoFutureWindowIsPublished() {
    feeds.clear();
    feeds.put(List.of(), LongUnaryOperator.identity());
    runSeconds(20);
    feeds.clear();
    runSeconds(55);
    assertThat(runSeconds(20)).isLessThanOrEqualTo(8_000);

    senders.remove(westSender);
    cluster.simulation.getMachine("west").cutPower();
    senders.keySet().forEach(sender -> sender.advanceWatermark(1_000));
    senders.clear();
    runSeconds(30);

    assertThat(getState().getNextWindowStartMs()).isBetween(getTimeMs() - 8_000, getTimeMs());
    assertThat(cluster.verifyWindow(0, 12).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void newClusterWaitsForEveryRegionUntilTheTimeout() {
    feeds.clear();
    feeds.put(List.of("east"), LongUnaryOperator.identity());
    runSeconds(43);
    assertThat(getState().getLastWindow()).isNull();
    runSeconds(10);

    assertThat(runSeconds(10)).isLessThanOrEqualTo(8_000);
  }

  @Test
  void feedThatCatchesUpIsAwaitedButOneThatFallsBehindIsNot() {
    long startMs = getTimeMs();
    feeds.put(List.of("west"), timeMs -> Math.min(timeMs, 2 * timeMs - startMs - 100_000));
    runSeconds(90);
    assertThat(getState().getRoutingWatermarkMs()).isLessThan(getTimeMs() - 9_000);
    runSeconds(10);

    long slowFromMs = getTimeMs();
    feeds.put(List.of("west"), timeMs -> (slowFromMs + timeMs) / 2);

    assertThat(runSeconds(150)).isBetween(40_000L, 60_000L);
    assertThat(getState().getExpiredRouteFeeds()).containsOnlyKeys("west");
  }

  @ParameterizedTest
  @ValueSource(strings = {"east,west", "node1,node2"})
  void timeWithoutSendersOrWithoutAMajorityDoesNotCount(String pausedHosts) {
    runSeconds(20);
    feeds.clear();
    long watermarkMs = getState().getRoutingWatermarkMs();
    List<SimulatedMachine> machines =
        Stream.of(pausedHosts.split(",")).map(cluster.simulation::getMachine).toList();
    machines.forEach(SimulatedMachine::pause);
    cluster.simulation.runFor(100_000);
    machines.forEach(SimulatedMachine::resume);
    runSeconds(35);

    assertThat(getState().getRoutingWatermarkMs()).isEqualTo(watermarkMs);
  }

  @Test
  void newClusterPublishesWithUnknownRoutesIfNoFeedStarts() {
    feeds.clear();

    runSeconds(120);

    assertThat(getState().getLastWindow()).as("last window after 120 s").isNotNull();
    assertThat(getState().getExpiredRouteFeeds()).isNotEmpty();

    feeds.put(List.of(), LongUnaryOperator.identity());
    assertThat(runSeconds(10)).isLessThanOrEqualTo(8_000);
    assertThat(getState().getExpiredRouteFeeds()).isEmpty();
  }

  /** Returns the greatest age of the latest window's end. */
  private long runSeconds(int secondCount) {
    long maxLagMs = 0;
    for (int second = 0; second < secondCount; second++) {
      int endWindow = (int) ((getTimeMs() - getWindowStartMs(0)) / Windows.LENGTH_MS);
      senders.forEach((sender, sentCount) -> sender.sendWindows(sentCount, endWindow));
      senders.replaceAll((_, _) -> endWindow);
      feeds.forEach(
          (regions, clock) ->
              getAnalyzer()
                  .getStateLog()
                  .propose(
                      new Command.AppendRoutes(
                          clock.applyAsLong(getTimeMs()),
                          new RoutePayload.Empty(),
                          regions,
                          regions.isEmpty() ? regions : REGIONS),
                      _ -> {}));
      cluster.simulation.runFor(1_000);
      maxLagMs = Math.max(maxLagMs, getTimeMs() - Math.max(0, getState().getNextWindowStartMs()));
    }
    return maxLagMs;
  }

  private long getTimeMs() {
    return Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs();
  }

  private Analyzer getAnalyzer() {
    return cluster.getAnalyzer(cluster.listRunningIds().getFirst());
  }

  private ClusterState getState() {
    return getAnalyzer().getState();
  }
}
