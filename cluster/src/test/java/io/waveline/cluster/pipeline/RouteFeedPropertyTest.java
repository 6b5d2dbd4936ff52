package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.RouteFeedModel.START_INTERVAL_S;
import static io.waveline.cluster.pipeline.TestFabric.TOPOLOGY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.HistoryExport;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the routes of {@code analyze} and of a simulated cluster with the {@link
 * RouteFeedModel}. The cluster's may be unknown in addition only after a loss of all feeds or of
 * the routes since a backup, and are never wrong. The property {@code routeFeedSeeds} runs more
 * seeds.
 */
@Tag("integration")
final class RouteFeedPropertyTest {
  private static final int SECOND_COUNT = 200;

  private static final String NAMED_FEED = "named";
  private static final List<String> NAMED_SWITCHES = List.of("spine", "t1");

  /** The seconds, each up to its watermark, in which the cluster may lack the routes. */
  private final BitSet lostSeconds = new BitSet();

  /** Further such seconds, for {@link #NAMED_SWITCHES} only. */
  private final BitSet lostNamedSeconds = new BitSet();

  /**
   * Further such seconds, for only one of two expired feeds: the first to return advances the
   * watermark past them.
   */
  private final BitSet laterFeedLostSeconds = new BitSet();

  private Topology topology = TOPOLOGY;

  private final List<Feed> feeds = new ArrayList<>();
  private Random random;
  private RouteFeedModel model;
  private PipelineCluster cluster;
  private boolean hasMarks;
  private int nodeCount;
  private int second;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("routeFeedSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void analyzeAgreesWithTheModel(int seed) throws IOException {
    model = new RouteFeedModel(new Random(seed), 0, SECOND_COUNT, seed % 3 > 0);
    RoutingHistory history = new RoutingHistory();
    try (RouteFeedReader reader = new RouteFeedReader("routes", openLines("", 0), TOPOLOGY)) {
      for (; second < SECOND_COUNT; second += 5) {
        history.apply(reader.readThrough(model.getTimeMs(second) + 1_250));
        history = RoutingHistory.decode(history.encode());
      }
    }

    assertMatchesModel(history, SECOND_COUNT - 5);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void clusterAgreesWithTheModel(int seed) throws IOException {
    checkCluster(seed, List.of(List.of()));
  }

  /** Two sets of one region's switches have a writer and a standby each. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(ints = 37)
  void clusterWithNamedFeedsAgreesWithTheModel(int seed) throws IOException {
    topology = TestFabric.assignRouteFeed(NAMED_FEED, NAMED_SWITCHES);
    checkCluster(seed, List.of(List.of(""), List.of(NAMED_FEED)));
  }

  private void checkCluster(int seed, List<List<String>> scopes) throws IOException {
    random = new Random(seed);
    hasMarks = seed % 3 > 0;
    nodeCount = seed % 2 == 0 ? 1 : 3;
    cluster =
        new PipelineCluster(
            new Simulation(seed), nodeCount, 1, 64 << 20, PipelineCluster.RETENTION);
    if (topology.hasNamedRouteFeeds()) {
      new ClusterWrites(cluster).setTopology(topology, Command.NEXT_WINDOW);
    }
    long startMs = Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs();
    model = new RouteFeedModel(random, startMs, SECOND_COUNT, hasMarks);
    for (int index = 0; index < 2 * scopes.size(); index++) {
      feeds.add(new Feed(cluster.simulation.getMachine("feed" + index), scopes.get(index / 2)));
      feeds.getLast().restartProcess();
    }
    // A backup needs a published window.
    TestSender exporter = cluster.startSender("exporter", 0, 1);
    exporter.sendWindows(0, 1);
    exporter.sender.finish(() -> {});
    do {
      runSeconds(5);
    } while (!exporter.isResolved());

    while (second < SECOND_COUNT - 70) {
      injectFailure();
      runSeconds(12);
    }

    RoutingHistory history = TestBackups.loadRoutes(cluster);
    assertThat(history.getWatermarkMs()).isGreaterThanOrEqualTo(model.getTimeMs(second - 2));
    assertMatchesModel(history, second - 2);
    assertExportGivesEqualViews(history);
  }

  private void injectFailure() throws IOException {
    Feed feed = feeds.get(random.nextInt(feeds.size()));
    switch (random.nextInt(topology.hasNamedRouteFeeds() ? 9 : 7)) {
      case 0, 1 -> {
        feed.machine.kill();
        runWithOneFeed();
        feed.restartProcess();
      }
      case 2 -> {
        feed.isStalled = true;
        runWithOneFeed();
        feed.isStalled = false;
      }
      case 3 -> {
        cluster.simulation.getNetwork().isolate(List.of(feed.machine.getHost()));
        runWithOneFeed();
        cluster.simulation.getNetwork().heal();
      }
      case 4 -> {
        int id = random.nextInt(nodeCount);
        cluster.getMachine(id).cutPower();
        runSeconds(random.nextInt(8));
        cluster.startNode(id);
      }
      case 5 -> interruptAllFeeds();
      case 6 -> restoreBackup();
      default -> expireNamedFeed();
    }
  }

  private void runWithOneFeed() throws IOException {
    runSeconds(random.nextInt(1, 15));
    assertThat(cluster.getAnalyzer(0).getState().getRoutingWatermarkMs())
        .as("watermark while one feed is down")
        .isGreaterThanOrEqualTo(model.getTimeMs(second - 5));
  }

  private void interruptAllFeeds() throws IOException {
    int firstSecond = second;
    feeds.forEach(feed -> feed.isStalled = true);
    runSeconds(random.nextInt(5, 40));
    if (random.nextBoolean()) {
      new ClusterWrites(cluster).commit(new Command.ExpireRouteFeeds(model.getTimeMs(second - 3)));
      lostSeconds.set(firstSecond, second - 2);
      if (topology.hasNamedRouteFeeds()) {
        laterFeedLostSeconds.set(second - 2, second + 1);
      }
    }
    for (Feed feed : feeds) {
      if (random.nextBoolean()) {
        lostSeconds.set(firstSecond, Math.max(firstSecond, feed.restartProcess() + 1));
      }
      feed.isStalled = false;
    }
  }

  private void expireNamedFeed() throws IOException {
    int firstSecond = second;
    feeds.forEach(feed -> feed.isStalled = feed.scope.contains(NAMED_FEED));
    runSeconds(random.nextInt(5, 20));
    new ClusterWrites(cluster).commit(new Command.ExpireRouteFeeds(model.getTimeMs(second - 3)));
    runWithOneFeed();
    lostNamedSeconds.set(firstSecond, second + 1);
    feeds.forEach(feed -> feed.isStalled = false);
  }

  private void restoreBackup() throws IOException {
    int firstSecond = second;
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    runSeconds(random.nextInt(25));
    for (int id = 0; id < nodeCount; id++) {
      TestBackups.restoreDisk(cluster, id, backup.toByteArray());
    }
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    for (Feed feed : feeds) {
      if (random.nextBoolean()) {
        feed.restartProcess();
      }
    }
    lostSeconds.set(firstSecond, second + 1);
    runSeconds(15);
  }

  private void runSeconds(int count) throws IOException {
    for (int end = second + count; second < end; second++) {
      for (Feed feed : feeds) {
        feed.supplyInput();
      }
      cluster.simulation.runFor(1_000);
    }
  }

  private ByteArrayInputStream openLines(String firstLines, int fromSecond) {
    return new ByteArrayInputStream(
        IntStream.range(fromSecond, SECOND_COUNT)
            .mapToObj(model::formatSecond)
            .collect(Collectors.joining("", firstLines, ""))
            .getBytes(UTF_8));
  }

  private void assertExportGivesEqualViews(RoutingHistory history) throws IOException {
    long fromMs = model.getTimeMs(random.nextInt(50));
    long toMs = history.getWatermarkMs();
    history.discardBefore(fromMs);
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (RouteFeedWriter writer = new RouteFeedWriter(lines)) {
      HistoryExport.writeFeed(history, topology, writer);
    }
    RoutingHistory exported = new RoutingHistory();
    exported.apply(
        new RouteFeedReader("export", new ByteArrayInputStream(lines.toByteArray()), TOPOLOGY)
            .readThrough(toMs));
    assertThat(exported.getView(topology, fromMs, toMs).getDigest())
        .isEqualTo(history.getView(topology, fromMs, toMs).getDigest());
  }

  private void assertMatchesModel(RoutingHistory history, int lastSecond) {
    for (int index = 1; index <= lastSecond; index++) {
      for (long offsetMs : new long[] {-999, -500, 0}) {
        long timeMs = model.getTimeMs(index) + offsetMs;
        Forwarding forwarding = history.getView(topology, timeMs, timeMs).getForwarding();
        Set<String> unknownFeeds = new HashSet<>();
        for (String device : RouteFeedModel.DEVICES) {
          for (int rack : RouteFeedModel.DESTINATION_RACKS) {
            Optional<List<Integer>> actual = findNextHops(forwarding, device, rack, timeMs);
            boolean mayBeLost =
                lostSeconds.get(index)
                    || (lostNamedSeconds.get(index) && NAMED_SWITCHES.contains(device));
            Optional<List<Integer>> expected = model.findNextHops(device, rack, timeMs);
            if (actual.isEmpty()
                && expected.isPresent()
                && !mayBeLost
                && laterFeedLostSeconds.get(index)) {
              unknownFeeds.add(NAMED_SWITCHES.contains(device) ? NAMED_FEED : "");
            } else if (actual.isPresent() || !mayBeLost) {
              assertThat(actual)
                  .as(
                      "%s to rack %d at %d s %d ms; lost: %s",
                      device, rack, index, offsetMs, lostSeconds)
                  .isEqualTo(expected);
            }
          }
        }
        assertThat(unknownFeeds)
            .as("feeds with unknown routes at %d s %d ms", index, offsetMs)
            .hasSizeLessThan(2);
      }
    }
  }

  static Optional<List<Integer>> findNextHops(
      Forwarding forwarding, String device, int rack, long timeMs) {
    int destination = forwarding.classes().getAttachedClasses(TOPOLOGY.findDevice("t" + rack))[0];
    GroupTimeline timeline =
        forwarding.tables()[TOPOLOGY.findDevice(device)].getTimeline(destination);
    return timeline.isUnknownWithin(timeMs, timeMs)
        ? Optional.empty()
        : Optional.of(
            Arrays.stream(timeline.getLatestGroup()).mapToObj(TOPOLOGY::getSourceIfindex).toList());
  }

  /** The client of {@code routes send} on a machine of its own. */
  private final class Feed {
    final SimulatedMachine machine;
    final List<String> scope;
    boolean isStalled;
    private Sender sender;
    private RouteFeedReader reader;
    private int nextSecond;

    Feed(SimulatedMachine machine, List<String> scope) {
      this.scope = scope;
      this.machine = machine;
    }

    /** Starts from the first line or from recent snapshots, and returns that second. */
    int restartProcess() {
      machine.kill();
      sender = cluster.startSender(machine.getHost(), 0, 0).sender;
      sender.setRouteOptions(new RouteFeedOptions(scope, RouteFeedOptions.Timing.LIVE));
      boolean isRecent = hasMarks && random.nextBoolean();
      // While another feed runs, the snapshots must be no newer than its watermark.
      nextSecond = isRecent ? Math.max(0, second - 6) / START_INTERVAL_S * START_INTERVAL_S : 0;
      reader =
          new RouteFeedReader(
              "routes",
              isRecent
                  ? openLines(model.formatSnapshots(nextSecond), nextSecond + 1)
                  : openLines("", 0),
              null);
      return nextSecond;
    }

    void supplyInput() throws IOException {
      for (; machine.isRunning() && !isStalled && nextSecond <= second; nextSecond++) {
        RouteBatch batch = reader.readBatch();
        sender.addRoutes(
            RouteBatch.of(
                batch.getUpdates().stream().map(this::adaptToScope).toList(),
                batch.getWatermarkMs()));
      }
    }

    /** An update of another feed's switch becomes a wrong one, which must have no effect. */
    private RouteUpdate adaptToScope(RouteUpdate update) {
      if (scope.isEmpty()) {
        return update;
      }
      if (update.kind() == RouteUpdate.Kind.UNKNOWN_REGION) {
        return RouteUpdate.createMark(update.kind(), update.statedTimeMs(), scope.getFirst())
            .withTimeMs(update.timeMs());
      }
      return NAMED_SWITCHES.contains(update.deviceName()) == scope.contains(NAMED_FEED)
          ? update
          : RouteUpdate.createMark(RouteUpdate.Kind.SNAPSHOT, update.timeMs(), update.deviceName());
    }
  }
}
