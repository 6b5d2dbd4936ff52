package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.HistoryExport;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.WindowContext;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The unknown spans of the spine when a topology moves it to a feed that has not stated it. */
final class RouteFeedMoveTest {
  private static final String SOURCE_FEED = "source";
  private static final String TARGET_FEED = "";

  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
  private final ClusterWrites writes = new ClusterWrites(cluster);
  private final Analyzer node = cluster.getAnalyzer(0);
  private final TestSender sender = cluster.startSender();
  private Topology topology = TestFabric.assignRouteFeed(SOURCE_FEED, List.of("spine", "t0"));

  @BeforeEach
  void commitTables() {
    cluster.getMachine(0).jumpWallClock(86_400_000);
    writes.setTopology(topology, Command.NEXT_WINDOW);
    for (String feed : List.of(SOURCE_FEED, TARGET_FEED)) {
      // Admission drops the routes of the other feed's switches.
      submitRoutes(feed, TestFabric.createRoutes(getWindowStartMs(-100)), getWindowStartMs(-1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SOURCE_FEED, TARGET_FEED})
  void switchThatStaysIsUnknownOnlyIfItsFeedExpires(String expiredFeed) throws IOException {
    expireFeed(expiredFeed);

    RoutingView view = publishWindow(0);

    assertThat(isSpineUnknown(view)).isEqualTo(expiredFeed.equals(SOURCE_FEED));
    assertExportReproduces(view);
  }

  @Test
  void switchThatLeavesAnExpiredFeedStaysUnknown() {
    expireFeed(SOURCE_FEED);
    publishWindow(0);

    moveSpine();

    assertThat(isSpineUnknown(publishWindow(1))).as("spine is unknown").isTrue();
  }

  @Test
  void watermarkOfTheTargetFeedDoesNotConfirmRoutesOfTheSourceFeed() {
    advanceWatermarks(getWindowStartMs(2));
    publishWindow(0);

    moveSpine();
    advanceWatermarks(getWindowStartMs(4));
    publishWindow(1);

    assertThat(isSpineUnknown(publishWindow(2))).as("spine is unknown").isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {SOURCE_FEED, TARGET_FEED})
  void exportReproducesAWindowPublishedBeforeTheMove(String expiredFeed) throws IOException {
    expireFeed(expiredFeed);
    RoutingView view = publishWindow(0);

    moveSpine();

    assertExportReproduces(view);
  }

  @ParameterizedTest
  @ValueSource(strings = {SOURCE_FEED, TARGET_FEED})
  void onlyRoutesOfTheTargetFeedEndTheUnknownSpan(String feed) throws IOException {
    advanceWatermarks(getWindowStartMs(2));
    publishWindow(0);
    moveSpine();

    submitRoutes(feed, TestFabric.createRoutes(getWindowStartMs(3)), getWindowStartMs(3));
    advanceWatermarks(getWindowStartMs(5));

    assertThat(isSpineUnknownAt(getWindowStartMs(2))).isFalse();
    assertThat(isSpineUnknownAt(getWindowStartMs(3) - 1)).isTrue();
    assertThat(isSpineUnknownAt(getWindowStartMs(3))).isEqualTo(feed.equals(SOURCE_FEED));
    publishWindow(1);
    assertExportReproduces(publishWindow(2));
  }

  @Test
  void oneChangeOfTheTargetFeedDoesNotConfirmTheFormerTable() throws IOException {
    advanceWatermarks(getWindowStartMs(2));
    publishWindow(0);
    moveSpine();

    submitRoutes(
        TARGET_FEED,
        TestFabric.createRoutes(getWindowStartMs(3)).subList(1, 2),
        getWindowStartMs(3));
    advanceWatermarks(getWindowStartMs(5));

    assertThat(isSpineUnknownAt(getWindowStartMs(4))).isTrue();
  }

  @Test
  void switchStaysKnownIfItsWriterHasBothFeeds() throws IOException {
    RouteBatch tables =
        RouteBatch.of(TestFabric.createRoutes(getWindowStartMs(0)), getWindowStartMs(2));
    writes.submitRoutes(0, tables, /* isFutureDataset= */ false, SOURCE_FEED, TARGET_FEED);
    publishWindow(0);

    moveSpine();
    advanceWatermarks(getWindowStartMs(4));

    assertThat(isSpineUnknownAt(getWindowStartMs(3))).isFalse();
  }

  @Test
  void scheduledMoveStartsAtItsWindowUnlessItIsReplaced() throws IOException {
    Topology original = topology;
    moveSpine(getWindowStartMs(3));
    writes.setTopology(original, Command.NEXT_WINDOW);
    moveSpine(getWindowStartMs(5));
    advanceWatermarks(getWindowStartMs(6));

    assertThat(isSpineUnknownAt(getWindowStartMs(5) - 1)).isFalse();
    assertThat(isSpineUnknownAt(getWindowStartMs(5))).isTrue();
  }

  @Test
  void targetFeedMayStateTheSwitchBeforeAScheduledMove() throws IOException {
    moveSpine(getWindowStartMs(3));
    submitRoutes(TARGET_FEED, TestFabric.createRoutes(getWindowStartMs(1)), getWindowStartMs(1));
    submitRoutes(SOURCE_FEED, TestFabric.createRoutes(getWindowStartMs(2)), getWindowStartMs(2));
    advanceWatermarks(getWindowStartMs(4));

    assertThat(isSpineUnknownAt(getWindowStartMs(3))).isFalse();
  }

  @Test
  void formerFeedMustStateAReturningSwitchAgain() throws IOException {
    Topology original = topology;
    advanceWatermarks(getWindowStartMs(2));
    publishWindow(0);
    moveSpine();
    submitRoutes(TARGET_FEED, TestFabric.createRoutes(getWindowStartMs(3)), getWindowStartMs(3));
    submitRoutes(SOURCE_FEED, TestFabric.createRoutes(getWindowStartMs(3)), getWindowStartMs(3));

    writes.setTopology(original, Command.NEXT_WINDOW);
    advanceWatermarks(getWindowStartMs(5));

    assertThat(isSpineUnknownAt(getWindowStartMs(4))).isTrue();
  }

  /** Reads the history through its encoding, as a restarted node does. */
  private boolean isSpineUnknownAt(long timeMs) throws IOException {
    RoutingHistory history = RoutingHistory.decode(TestBackups.loadRoutes(cluster).encode());
    return isSpineUnknown(history.getView(topology, timeMs, timeMs));
  }

  private void moveSpine() {
    moveSpine(Command.NEXT_WINDOW);
  }

  private void moveSpine(long fromMs) {
    topology = TestFabric.assignRouteFeed(SOURCE_FEED, List.of("t0"));
    writes.setTopology(topology, fromMs);
  }

  private void expireFeed(String feed) {
    long watermarkMs = getWindowStartMs(3);
    submitRoutes(feed.equals(SOURCE_FEED) ? TARGET_FEED : SOURCE_FEED, List.of(), watermarkMs);
    writes.commit(new Command.ExpireRouteFeeds(watermarkMs));
  }

  private void advanceWatermarks(long watermarkMs) {
    submitRoutes(SOURCE_FEED, List.of(), watermarkMs);
    submitRoutes(TARGET_FEED, List.of(), watermarkMs);
  }

  private void submitRoutes(String feed, List<RouteUpdate> updates, long watermarkMs) {
    RouteBatch batch = RouteBatch.of(updates, watermarkMs);
    assertThat(writes.submitRoutes(0, batch, /* isFutureDataset= */ false, feed))
        .isEqualTo(CommandResult.ACCEPTED);
  }

  /** Returns the routing view of the published window. */
  private RoutingView publishWindow(int window) {
    sender.sendWindows(window, window + 1);
    cluster.waitUntil(() -> node.getState().getNextWindowStartMs() > getWindowStartMs(window));
    List<Optional<WindowContext>> contexts = new ArrayList<>();
    node.getRouting().queryContext(getWindowStartMs(window), contexts::add);
    cluster.waitUntil(() -> !contexts.isEmpty());
    return contexts.getFirst().orElseThrow().routing();
  }

  private void assertExportReproduces(RoutingView view) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RouteFeedWriter writer = new RouteFeedWriter(output);
    HistoryExport.writeFeed(TestBackups.loadRoutes(cluster), topology, writer);
    writer.flush();
    RoutingHistory exported = new RoutingHistory();
    exported.apply(
        new RouteFeedReader("export", new ByteArrayInputStream(output.toByteArray()), topology)
            .readRequest(_ -> {}));

    assertThat(exported.getView(view.getTopology(), view.getFromMs(), view.getToMs()).getDigest())
        .as("digest of the exported routes")
        .isEqualTo(view.getDigest());
  }

  private static boolean isSpineUnknown(RoutingView view) {
    return view.hasUnknownRoute(view.getTopology().findDevice("spine"));
  }
}
