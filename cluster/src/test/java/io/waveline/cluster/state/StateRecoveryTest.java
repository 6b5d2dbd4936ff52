package io.waveline.cluster.state;

import static io.waveline.cluster.state.Fixtures.createCommit;
import static io.waveline.cluster.state.Fixtures.getWindowMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.archive.ArchiveReader;
import io.waveline.cluster.archive.Archiver;
import io.waveline.cluster.archive.OpenEventHistory;
import io.waveline.common.Compression;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Member;
import io.waveline.consensus.RaftControlLog;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.blob.ReplicatedBlobStore;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state on the real control log and blob store, on three simulated machines. */
@Tag("integration")
class StateRecoveryTest {
  private static final long TIMEOUT_MS = 120_000;
  private static final int WINDOW_COUNT = 1_300;
  private static final int UPDATES_PER_WINDOW = 4;
  private static final EncodedTopology TOPOLOGY = EncodedTopology.of(Fixtures.createTopology(4));
  private static final List<Member> MEMBERS =
      IntStream.range(0, 3)
          .mapToObj(
              id ->
                  new Member(
                      id,
                      "zone",
                      new Endpoint("n" + id, 1),
                      new Endpoint("n" + id, 2),
                      new Endpoint("n" + id, 3)))
          .toList();

  private final Simulation simulation = new Simulation(1);
  private final Node[] nodes = new Node[MEMBERS.size()];
  private final RoutingHistory expectedRoutes = new RoutingHistory();
  private final SplittableRandom random = new SplittableRandom(2);

  private record Node(
      ControlLog<CommandResult> log,
      StateLog stateLog,
      RoutingReplica routing,
      History history,
      BlobStore blobs) {
    ClusterState getState() {
      return stateLog.getState();
    }
  }

  @BeforeEach
  void initializeCluster() throws IOException {
    MEMBERS.forEach(member -> getMachine(member.id()).jumpWallClock(86_400_000));
    startAllNodes();
    assertThat(simulation.runUntil(() -> nodes[0].getState().hasTopology(), TIMEOUT_MS)).isTrue();
    commit(new Command.StartAttempt(1, new byte[0]));
  }

  @ParameterizedTest
  @CsvSource({"7200000", "-7200000"})
  void referenceTimeSelectsTheMedianOfTwoClocks(long offsetMs) {
    getMachine(2).kill();
    long referenceMs = nodes[0].stateLog().getClocks().estimateMedianMs(0);
    getMachine(1).jumpWallClock(offsetMs);
    for (int id = 0; id < 2; id++) {
      PeerClocks clocks = nodes[id].stateLog().getClocks();
      simulation.runFor(2_000);
      clocks.requestSamples();
      simulation.runFor(2_000);
      assertThat(clocks.estimateMedianMs(referenceMs) - referenceMs).isBetween(0L, 10_000L);
    }
  }

  @Test
  void nodeWithAnEmptyDiskRestoresAllHistoryAfterAPowerLoss() throws IOException {
    getMachine(2).kill();
    waitUntilCaughtUp();
    appendRoutes(IntStream.range(0, 8_000).mapToObj(_ -> createUpdate(0)).toList(), 0);
    for (int index = 0; index < WINDOW_COUNT; index++) {
      for (int step = 1; step <= UPDATES_PER_WINDOW; step++) {
        long timeMs = getWindowMs(index + 2) + step * 1_000L;
        appendRoutes(List.of(createUpdate(timeMs)), timeMs);
      }
      String link = "link" + index / 2 % 3;
      commit(
          createCommit(1, index, index % 2 == 0 ? Fixtures.raise(link) : Fixtures.recover(link)));
    }
    simulation.runFor(90_000);
    ClusterState state = nodes[0].getState();
    assertThat(state.getWindows().getPageHashes()).hasSize(2);
    assertThat(state.getAlarms().getEntries().getPageHashes()).hasSize(10);
    assertThat(state.getAdvisories().getEvents().getPageHashes()).hasSize(10);
    assertThat(state.getRoutes().getSnapshots()).hasSize(2);
    assertThat(state.getRoutes().getEntries().size()).isLessThan(Compactor.MAX_ROUTE_ENTRY_COUNT);

    getMachine(0).cutPower();
    getMachine(1).cutPower();
    getMachine(2).getDisk().wipe();
    startAllNodes();

    Node node = nodes[2];
    assertThat(
            this.<List<AdvisoryEvent>>load(
                callback -> node.history().loadAdvisories(0, 5_000, callback)))
        .map(event -> event.id() + "/" + event.sequence())
        .containsExactlyElementsOf(
            IntStream.range(0, WINDOW_COUNT)
                .mapToObj(index -> "A" + (index / 2 + 1) + "/" + (index % 2 + 1))
                .toList());
    assertThat(
            this.<List<History.EncodedLine>>load(
                callback -> node.history().loadWindowLines(Long.MIN_VALUE, 5_000, callback)))
        .extracting(line -> Json.MAPPER.readValue(line.json(), WindowLine.class).recordCount())
        .containsExactlyElementsOf(LongStream.range(0, WINDOW_COUNT).boxed().toList());
    assertThat(
            this.<List<History.EncodedLine>>load(
                callback -> node.history().loadWindowLines(getWindowMs(238) + 1, 3, callback)))
        .extracting(line -> Json.MAPPER.readValue(line.json(), WindowLine.class).recordCount())
        .containsExactly(239L, 240L, 241L);
    assertThat(
            this.<List<AlarmEvent>>load(
                callback -> node.history().loadAlarms(500, 5_000, callback)))
        .extracting(AlarmEvent::offset)
        .containsExactlyElementsOf(LongStream.rangeClosed(501, WINDOW_COUNT).boxed().toList());
    assertThat(
            this.<List<AlarmEvent>>load(
                callback -> node.history().loadLinkAlarms("link1", callback)))
        .extracting(AlarmEvent::sequence)
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 434).boxed().toList());
    for (long startMs = node.getState().getFirstRecentWindowStartMs();
        startMs < getWindowMs(WINDOW_COUNT);
        startMs += 100_000) {
      assertExpectedRoutes(node, startMs);
      assertExpectedRoutes(nodes[0], startMs);
    }
    assertThat(node.getState().getArchive().listPages()).hasSize(5);
    assertArchivedRoutes(node, 100_000);
  }

  @Test
  void archivesRoutesThatOnlySnapshotsStillHave() {
    appendRoutes(List.of(createUpdate(0)), 0);
    for (int index = 0; index < 100; index++) {
      long startMs = getWindowMs(index + 2);
      appendRoutes(
          LongStream.range(startMs, startMs + Windows.LENGTH_MS)
              .mapToObj(this::createUpdate)
              .toList(),
          startMs + Windows.LENGTH_MS - 1);
      commit(createCommit(1, index));
      simulation.runFor(500);
    }
    simulation.runFor(5_000);

    ClusterState state = nodes[0].getState();
    assertThat(state.getRoutes().getRetainedFromMs()).isGreaterThan(getWindowMs(0));
    assertThat(state.getArchive().getEndMs()).isGreaterThan(state.getRoutes().getRetainedFromMs());
    assertArchivedRoutes(nodes[1], Windows.LENGTH_MS);
  }

  private void assertArchivedRoutes(Node node, long stepMs) {
    ArchiveLog archive = node.getState().getArchive();
    ArchiveReader reader =
        new ArchiveReader(hash -> await(callback -> node.blobs().fetch(hash, callback, _ -> {})));
    for (long startMs = getWindowMs(0); startMs < archive.getEndMs(); startMs += stepMs) {
      RoutingView actual =
          reader.loadRoutes(archive.findPage(startMs).orElseThrow(), startMs, null);
      assertThat(actual.getDigest())
          .as("routes of window %d", startMs)
          .isEqualTo(
              expectedRoutes
                  .getView(TOPOLOGY.topology(), actual.getFromMs(), actual.getToMs())
                  .getDigest());
    }
  }

  @Test
  void appliesALateUpdateAfterTheWatermark() {
    appendRoutes(List.of(createUpdate(0)), 0);
    appendRoutes(List.of(), getWindowMs(0) + 2_000);
    appendRoutes(
        List.of(createUpdate(getWindowMs(0) + 1_000), createUpdate(getWindowMs(0) + 3_000)),
        getWindowMs(3));

    assertExpectedRoutes(nodes[1], getWindowMs(0));
  }

  @ParameterizedTest
  @CsvSource({"-1000", "300000", "100000000000"})
  void appliesUpdatesAfterAnyWatermarkOfTheFirstRelease(long leadMs) {
    long nowMs = getWindowMs(0) + 86_400_000 + simulation.getNowMs();
    Prefix prefix = Prefix.parse("10.0.0.0/16");
    RouteBatch wrongBatch =
        RouteBatch.of(
            List.of(new RouteUpdate(nowMs + leadMs - 2_000, "s0", prefix, new int[] {1})),
            nowMs + leadMs);
    commit(
        new Command.AppendRoutesV1(nowMs + leadMs, new RoutePayload.Inline(wrongBatch.encode())));

    appendRoutes(List.of(new RouteUpdate(nowMs - 2_000, "s0", prefix, new int[] {2})), nowMs);
    long laterMs = nowMs + AnalysisSettings.DEFAULT.routingLookbackMs() + 30_000;
    simulation.runFor(laterMs - nowMs);
    appendRoutes(List.of(), laterMs);

    assertThat(nodes[0].getState().getRoutingWatermarkMs()).isEqualTo(laterMs);
    assertThat(nodes[0].getState().isAttemptFenced()).isEqualTo(leadMs > 0);
    assertExpectedRoutes(nodes[1], Windows.getStartMs(laterMs - 15_000));
  }

  @Test
  void refusesToRewindTheRoutesOfAPublishedWindow() {
    appendRoutes(List.of(), getWindowMs(10));
    commit(createCommit(1, 0));
    ClusterState state = new ClusterState();
    state.restoreSnapshot(nodes[0].getState().encodeSnapshot());
    long routedMs = AnalysisSettings.DEFAULT.getRoutingToMs(getWindowMs(0));

    assertThat(state.apply(new Command.RewindRoutes(routedMs - 1))).isFalse();
    assertThat(state.apply(new Command.RewindRoutes(routedMs))).isTrue();
  }

  @Test
  void contextWaitsForRoutesAndUsesTheTopologyInEffectByThen() {
    List<WindowContext> contexts = new ArrayList<>();
    nodes[1].routing().loadPartialContext(2, getWindowMs(0), Long.MAX_VALUE, contexts::add);
    appendRoutes(List.of(createUpdate(0)), getWindowMs(1));
    EncodedTopology larger = EncodedTopology.of(Fixtures.createTopology(5));
    this.<CommandResult>await(
        callback ->
            nodes[0]
                .stateLog()
                .proposeWithBlob(
                    new Command.SetTopology(larger.blobHash(), Command.NEXT_WINDOW),
                    larger.blob(),
                    callback));
    commit(new Command.StartAttempt(2, new byte[0]));
    simulation.runFor(5_000);
    assertThat(contexts).isEmpty();

    appendRoutes(List.of(), getWindowMs(2));
    simulation.runFor(5_000);

    assertThat(contexts)
        .extracting(context -> context.topology().getLinkCount())
        .containsExactly(7);
  }

  @Test
  void commitsWindowWhoseAlarmChangesExceedOneEntry() {
    AlarmChange[] changes =
        random
            .longs(40_000)
            .mapToObj(id -> Fixtures.raise("link" + id))
            .toArray(AlarmChange[]::new);
    Command command = createCommit(1, 0, changes);
    assertThat(CommandFragments.splitCommand(command.encode())).hasSizeGreaterThan(1);

    commit(command);

    assertThat(nodes[0].getState().getOpenAlarms()).hasSize(changes.length);
  }

  @Test
  void restoresGapsAndUnfinishedCommandFromSnapshot() {
    commit(createCommit(1, 0));
    commit(new Command.CommitGap(1, getWindowMs(1), getWindowMs(500), 0));
    byte[] compressed = Compression.compress(createCommit(1, 500).encode());
    commit(new Command.Fragment(Fixtures.BLOB_HASH, 0, false, compressed));

    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(nodes[0].getState().encodeSnapshot());

    assertThat(restored.apply(new Command.Fragment(Fixtures.BLOB_HASH, 2, true, new byte[0])))
        .isFalse();
    assertThat(restored.apply(new Command.Fragment(Fixtures.BLOB_HASH, 1, true, new byte[0])))
        .isTrue();
    assertThat(restored.getTotals()).isEqualTo(new WindowTotals(2, 499, 500));
  }

  @Test
  void refusesInvalidRouteBatches() {
    assertThat(submitRoutes(() -> RouteBatch.decode(new byte[] {1, 2})).refusal())
        .contains("truncated");
    long futureMs = getWindowMs(0) + 86_400_000 + simulation.getNowMs() + 60_000;
    assertThat(submitRoutes(() -> RouteBatch.of(List.of(), futureMs)).refusal())
        .contains("ahead of this node's clock");
    assertThat(submitRoutes(() -> RouteBatch.of(List.of(createUpdate(futureMs)), 0)).refusal())
        .contains("ahead of this node's clock");
    assertThat(submitRoutes(() -> RouteBatch.of(List.of(), 0), "absent").refusal())
        .contains("region 'absent'");
    assertThat(nodes[0].getState().getRoutingWatermarkMs()).isEqualTo(RouteLog.NO_WATERMARK);
  }

  @ParameterizedTest
  @CsvSource({"false, ACCEPTED", "true, REFUSED"})
  void acceptsADatasetFromTheFutureOnlyWithoutPresentRoutes(
      boolean hasRoutes, CommandResult expected) {
    if (hasRoutes) {
      appendRoutes(List.of(), getWindowMs(0));
    }
    assertThat(submitRoutes(() -> RouteBatch.of(List.of(), 1_900_000_000_000L), true).result())
        .isEqualTo(expected);
  }

  private void assertExpectedRoutes(Node node, long startMs) {
    assertThat(
            simulation.runUntil(
                () ->
                    node.getState().getRoutingWatermarkMs()
                        == nodes[0].getState().getRoutingWatermarkMs(),
                TIMEOUT_MS))
        .isTrue();
    WindowContext actual = load(callback -> node.routing().queryContext(startMs, callback));
    WindowContext expected =
        WindowContext.create(
            startMs,
            TOPOLOGY.topology(),
            TOPOLOGY.topology(),
            expectedRoutes,
            AnalysisSettings.DEFAULT);
    assertThat(actual.routing().getDigest()).isEqualTo(expected.routing().getDigest());
  }

  private RouteUpdate createUpdate(long timeMs) {
    return new RouteUpdate(
        timeMs,
        "s" + random.nextInt(2),
        Prefix.parse(
            timeMs == 0
                ? "11.%d.%d.0/24".formatted(random.nextInt(256), random.nextInt(256))
                : "10.0.0.0/16"),
        random.ints(3, 1, 5).toArray());
  }

  private void appendRoutes(List<RouteUpdate> updates, long watermarkMs) {
    RouteBatch batch = RouteBatch.of(updates, watermarkMs);
    expectedRoutes.apply(batch);
    assertThat(submitRoutes(() -> batch).result()).isEqualTo(CommandResult.ACCEPTED);
  }

  private RouteAdmission.Outcome submitRoutes(Supplier<RouteBatch> decoder, String... regions) {
    return submitRoutes(decoder, false, regions);
  }

  private RouteAdmission.Outcome submitRoutes(
      Supplier<RouteBatch> decoder, boolean isFutureDataset, String... regions) {
    RouteAdmission admission = nodes[0].stateLog().createRouteAdmission(nodes[0].routing());
    return await(
        callback ->
            admission.appendRoutes(
                new RouteSubmission(
                    _ -> decoder.get(),
                    0,
                    List.of(regions),
                    isFutureDataset
                        ? RouteSubmission.Source.FUTURE_DATASET
                        : RouteSubmission.Source.REQUEST,
                    null),
                callback));
  }

  private void commit(Command command) {
    CommandResult result =
        await(callback -> nodes[0].stateLog().proposeWithBlob(command, Fixtures.BLOB, callback));
    assertThat(result).isEqualTo(CommandResult.ACCEPTED);
  }

  private <T> T load(Consumer<Consumer<Optional<T>>> operation) {
    return await(operation).orElseThrow();
  }

  private <T> T await(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_MS)).isTrue();
    return results.getFirst();
  }

  private void startAllNodes() throws IOException {
    for (int id = 0; id < nodes.length; id++) {
      startNode(id);
    }
    waitUntilCaughtUp();
  }

  private void waitUntilCaughtUp() {
    simulation.runFor(10_000);
    assertThat(
            simulation.runUntil(
                () ->
                    IntStream.range(0, nodes.length)
                        .allMatch(id -> !getMachine(id).isRunning() || nodes[id].log().isReady()),
                TIMEOUT_MS))
        .isTrue();
  }

  private SimulatedMachine getMachine(int id) {
    return simulation.getMachine("n" + id);
  }

  private void startNode(int id) throws IOException {
    Environment environment = getMachine(id).start();
    Member member = MEMBERS.get(id);
    ClusterState state = new ClusterState();
    PeerMessenger messenger =
        new PeerMessenger(environment, "test", id, member.peerAddress(), member.peerAddress());
    ControlLog<CommandResult> log =
        RaftControlLog.start(
            environment,
            new ControlConfig("test", member, MEMBERS, AnalysisSettings.ANALYSIS_VERSION),
            messenger,
            new ClusterStateMachine(environment.loop(), state));
    if (nodes[id] == null) {
      log.requestFounding(ControlLog.NO_TIMEOUT);
    }
    BlobStore blobs = ReplicatedBlobStore.start(environment, messenger, log);
    StateLog stateLog =
        new StateLog(
            environment.loop(),
            log,
            blobs,
            state,
            new PeerClocks(environment.loop(), log, messenger));
    RoutingReplica routing = new RoutingReplica(environment.loop(), blobs, state);
    Compactor.start(environment.loop(), log, stateLog, routing);
    History history = new History(environment.loop(), blobs, state);
    Archiver.start(
        environment.loop(),
        log,
        stateLog,
        blobs,
        routing,
        new OpenEventHistory(environment.loop(), blobs, state, history));
    if (id == 1) {
      Initializer.start(
          environment.loop(), log, stateLog, TOPOLOGY, AnalysisSettings.DEFAULT, true);
    }
    nodes[id] = new Node(log, stateLog, routing, history, blobs);
  }
}
