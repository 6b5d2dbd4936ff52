package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.RoutePayload;
import io.waveline.common.Windows;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Member;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.LocalNetwork;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.storage.segment.CopyPolicy;
import io.waveline.storage.segment.CopyPolicy.Coding;
import io.waveline.storage.segment.Retention;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Simulated analyzers of the {@link TestFabric}, whose routes are committed far ahead. */
final class PipelineCluster {
  static final Retention RETENTION = new Retention(3_600_000, 64 << 20, 0);

  private static final RouteBatch ROUTES =
      RouteBatch.of(TestFabric.createRoutes(getWindowStartMs(-100)), getWindowStartMs(10_000_000));

  /** The fabric has too few switches to give a shard to each of many more nodes. */
  private static final int MAX_OWNER_COUNT = 33;

  final Simulation simulation;
  final FailingSteps failingSteps;

  /** Applies to the nodes that are started afterwards. */
  boolean erasureCoding;

  boolean copiesAcrossZones;
  UnaryOperator<Disk> diskWrapper = UnaryOperator.identity();

  private final List<Member> members;
  private final long maxBufferedBytes;
  private final Retention retention;
  private final Map<Integer, Analyzer> analyzers = new TreeMap<>();
  private final Map<Integer, Environment> embeddedEnvironments = new TreeMap<>();
  private final List<TestSender> senders = new ArrayList<>();

  PipelineCluster(int nodeCount) {
    this(nodeCount, 64 << 20, RETENTION);
  }

  PipelineCluster(int nodeCount, long maxBufferedBytes, Retention retention) {
    this(nodeCount, 3, maxBufferedBytes, retention);
    commitRoutes(ROUTES.getWatermarkMs());
  }

  /** Creates a cluster without routes. */
  PipelineCluster(int nodeCount, int zoneCount, long maxBufferedBytes, Retention retention) {
    this(new Simulation(1), nodeCount, zoneCount, maxBufferedBytes, retention);
  }

  PipelineCluster(
      Simulation simulation,
      int nodeCount,
      int zoneCount,
      long maxBufferedBytes,
      Retention retention) {
    this(
        simulation,
        nodeCount,
        zoneCount,
        maxBufferedBytes,
        retention,
        CopyPolicy.DEFAULT.acrossZones());
  }

  PipelineCluster(
      Simulation simulation,
      int nodeCount,
      int zoneCount,
      long maxBufferedBytes,
      Retention retention,
      boolean copiesAcrossZones) {
    this(
        simulation,
        nodeCount,
        zoneCount,
        maxBufferedBytes,
        retention,
        copiesAcrossZones,
        /* usesReducers= */ true);
  }

  /** Without {@code usesReducers}, the localizer runs all partitions, as in any small fabric. */
  PipelineCluster(
      Simulation simulation,
      int nodeCount,
      int zoneCount,
      long maxBufferedBytes,
      Retention retention,
      boolean copiesAcrossZones,
      boolean usesReducers) {
    this.copiesAcrossZones = copiesAcrossZones;
    this.simulation = simulation;
    failingSteps = new FailingSteps(simulation, usesReducers);
    this.members =
        new ArrayList<>(
            IntStream.range(0, nodeCount).mapToObj(id -> createMember(id, zoneCount)).toList());
    this.maxBufferedBytes = maxBufferedBytes;
    this.retention = retention;
    IntStream.range(0, nodeCount).forEach(this::startNode);
    getAnalyzer(0).getControlLog().requestFounding(ControlLog.NO_TIMEOUT);
    waitUntilAllOwnShards();
    simulation.runFor(2_000);
  }

  static PipelineCluster startWithCopiesInOneZone(int nodeCount) {
    PipelineCluster cluster =
        new PipelineCluster(
            new Simulation(1), nodeCount, 3, 64 << 20, RETENTION, /* copiesAcrossZones= */ false);
    cluster.commitRoutes(ROUTES.getWatermarkMs());
    return cluster;
  }

  static PipelineCluster startWithoutReducers(int nodeCount) {
    PipelineCluster cluster =
        new PipelineCluster(
            new Simulation(1),
            nodeCount,
            3,
            64 << 20,
            RETENTION,
            CopyPolicy.DEFAULT.acrossZones(),
            /* usesReducers= */ false);
    cluster.commitRoutes(ROUTES.getWatermarkMs());
    return cluster;
  }

  static PipelineCluster startWithSeed(long seed, int nodeCount) {
    PipelineCluster cluster =
        new PipelineCluster(new Simulation(seed), nodeCount, 3, 64 << 20, RETENTION);
    cluster.commitRoutes(ROUTES.getWatermarkMs());
    return cluster;
  }

  void commitRoutes(long watermarkMs) {
    RouteBatch routes =
        RouteBatch.of(
            getAnalyzer(0).getState().isWindowRouted(getWindowStartMs(0))
                ? List.of()
                : TestFabric.createRoutes(getWindowStartMs(-100)),
            watermarkMs);
    getAnalyzer(0)
        .getStateLog()
        .propose(
            new Command.AppendRoutes(
                watermarkMs, new RoutePayload.Inline(routes.encode()), List.of(), List.of()),
            _ -> {});
    waitUntil(() -> getAnalyzer(0).getState().isWindowRouted(getWindowStartMs(0)));
  }

  /**
   * Changes the settings from {@code window} on, because an archive page has one version of them.
   */
  void endArchivePageAt(int window) {
    AnalysisSettings settings = AnalysisSettings.withDefaults(null, null, null, null, 1);
    getAnalyzer(getLeaderId())
        .getStateLog()
        .propose(new Command.SetSettings(settings, getWindowStartMs(window)), _ -> {});
    simulation.runFor(2_000);
  }

  static long getWindowStartMs(int window) {
    return Simulation.START_WALL_CLOCK_MS + window * Windows.LENGTH_MS;
  }

  static String getHost(int id) {
    return "node" + id;
  }

  /** Starts a node with the next id, and asks node 0 to add it. */
  void addMember() {
    addMember(members.size());
  }

  void addMember(int id) {
    Member member = createMember(id, 3);
    members.add(member);
    startNode(member.id());
    getAnalyzer(0).getControlLog().addMember(member, () -> {}, _ -> {});
  }

  void startNode(int id) {
    startNode(id, AnalysisSettings.ANALYSIS_VERSION);
  }

  void startNode(int id, int analysisVersion) {
    Member member = members.stream().filter(other -> other.id() == id).findFirst().orElseThrow();
    Analyzer.Config config =
        new Analyzer.Config(
            new ControlConfig("test", member, members, analysisVersion),
            member.peerAddress(),
            new PipelineConfig(
                member.ingestAddress(),
                maxBufferedBytes,
                Long.MAX_VALUE,
                retention,
                new CopyPolicy(
                    copiesAcrossZones, erasureCoding ? Coding.ALWAYS : Coding.IN_LARGE_ZONES),
                failingSteps.createFactory(
                    getMachine(id),
                    () -> {
                      getMachine(id).kill();
                      simulation.schedule(1_000, () -> startNode(id));
                    })),
            EncodedTopology.of(TestFabric.TOPOLOGY),
            AnalysisSettings.DEFAULT);
    Environment process = getMachine(id).start();
    LocalNetwork network = new LocalNetwork(process.loop(), process.network());
    embeddedEnvironments.put(
        id,
        new Environment(
            process.loop(),
            network.createClient(process.loop(), process.network(), member.ingestAddress()),
            process.disk()));
    try {
      analyzers.put(
          id,
          Analyzer.start(
              new Environment(process.loop(), network, diskWrapper.apply(process.disk())), config));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  TestSender startSender(String host, int firstRack, int endRack) {
    return startSender(simulation.getMachine(host).start(), firstRack, endRack);
  }

  /** Starts a sender in the present process of node {@code id}. */
  TestSender startEmbeddedSender(int id) {
    return startSender(embeddedEnvironments.get(id), 0, 0);
  }

  private TestSender startSender(Environment environment, int firstRack, int endRack) {
    List<Endpoint> seeds = members.stream().map(Member::ingestAddress).toList();
    senders.add(new TestSender(environment, seeds, firstRack, endRack));
    return senders.getLast();
  }

  TestSender startSender() {
    return startSender("sender" + senders.size(), 0, TestFabric.RACK_COUNT);
  }

  SimulatedMachine getMachine(int id) {
    return simulation.getMachine(getHost(id));
  }

  Analyzer getAnalyzer(int id) {
    return analyzers.get(id);
  }

  List<Integer> listRunningIds() {
    return analyzers.keySet().stream().filter(id -> getMachine(id).isRunning()).toList();
  }

  WindowLine getWindowLine(int window) {
    return analyzers.values().stream()
        .map(analyzer -> analyzer.getState().getRecentWindow(getWindowStartMs(window)))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow()
        .line();
  }

  PipelineStatistics getStatistics(int id) {
    return getAnalyzer(id).getPipeline().getStatistics();
  }

  int getLeaderId() {
    return getAnalyzer(listRunningIds().getFirst()).getControlLog().getLeaderId().orElseThrow();
  }

  int getLocalizerId() {
    return getStatistics(getLeaderId()).localizerId();
  }

  /** Returns a node that is neither leader nor localizer. */
  int findPlainOwnerId() {
    return listRunningIds().stream()
        .filter(id -> id != getLeaderId() && id != getLocalizerId())
        .findFirst()
        .orElseThrow();
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMs = simulation.getNowMs() + 60_000;
    while (!condition.getAsBoolean()) {
      // bin/simulate-cluster runs this without an assertion library.
      if (simulation.getNowMs() >= deadlineMs) {
        throw new AssertionError("time without the condition reached 60 s");
      }
      simulation.runFor(50);
    }
  }

  void waitUntilAllOwnShards() {
    waitUntil(
        () ->
            listRunningIds().stream()
                    .filter(
                        id ->
                            getStatistics(id).ownedShardCount() > 0
                                || getStatistics(id).localizerId() == id)
                    .count()
                >= Math.min(listRunningIds().size(), MAX_OWNER_COUNT));
  }

  Verification verifyWindow(int id, int window) {
    AtomicReference<Verification> result = new AtomicReference<>();
    getAnalyzer(id).getPipeline().verifyWindow(getWindowStartMs(window), result::set);
    waitUntil(() -> result.get() != null);
    return result.get();
  }

  /** Asserts that node {@code id} has the offline digests of the acknowledged messages. */
  void assertOfflineDigests(int id, int windowCount) {
    waitUntil(
        () -> getAnalyzer(id).getState().getNextWindowStartMs() >= getWindowStartMs(windowCount));
    // The acknowledgements follow the commit.
    simulation.runFor(500);

    RoutingHistory history = new RoutingHistory();
    history.apply(ROUTES);
    byte[] checkpoint = {};
    for (int window = 0; window < windowCount; window++) {
      long startMs = getWindowStartMs(window);
      long laterMs = getWindowStartMs(windowCount) - getWindowStartMs(window + 1);
      ClosingHeaders.Collector headers =
          new ClosingHeaders.Collector(
              startMs, (int) Math.min(laterMs, InProcessStep.readHorizonMs(checkpoint)));
      senders.stream()
          .flatMap(sender -> sender.ackedBatches.stream())
          .filter(
              batch -> batch.windowStartMs() > startMs && batch.windowStartMs() <= startMs + 15_000)
          .forEach(batch -> FlowMessage.forEach(batch.messages(), headers::addMessage));
      WindowResult expected =
          WindowAnalyzer.analyze(
              WindowContext.create(
                  startMs,
                  TestFabric.TOPOLOGY,
                  TestFabric.TOPOLOGY,
                  history,
                  AnalysisSettings.DEFAULT),
              checkpoint,
              senders.stream()
                  .flatMap(sender -> sender.ackedBatches.stream())
                  .filter(batch -> batch.windowStartMs() == startMs)
                  .map(MessageBatch::messages)
                  .toList(),
              headers.build());
      checkpoint = expected.checkpoint();
      assertThat(getAnalyzer(id).getState().getRecentWindow(startMs).line().digest())
          .as("digest of window %d", window)
          .isEqualTo(expected.verdict().window().digest());
    }
  }

  private static Member createMember(int id, int zoneCount) {
    String host = getHost(id);
    return new Member(
        id,
        "zone" + id % zoneCount,
        new Endpoint(host, 1),
        new Endpoint(host, 2),
        new Endpoint(host, 3));
  }
}
