package io.waveline.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.LocalPartitions;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Neither the size of the link partitions nor the rows that the localizer has prefetched may change
 * a query, a verdict or a checkpoint.
 */
class LinkPartitionsTest {

  /**
   * The first host is missing from the inventory between these windows, which renumbers all links.
   */
  private static final int REMOVAL_WINDOW = 22;

  private static final int RETURN_WINDOW = 26;

  /** No message arrives in this window. */
  private static final int EMPTY_WINDOW = 18;

  @TempDir private Path directory;

  private int fetchCount;

  /** One round with the workers. */
  @SuppressWarnings("ArrayRecordComponent") // Rounds are never compared.
  private record WorkerRound(byte[] query, byte[] answer) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "opaque_fraction: 0.5",
        "opaque_fraction: 0, cabling: {rack_switches: 2, core_bundle: 2}"
      })
  void resultsDependOnNeitherPartitionsNorPrefetch(String fabricOptions) throws IOException {
    Path scenario =
        Files.writeString(directory.resolve("scenario.yaml"), formatScenario(fabricOptions));
    Simulation simulation = new Simulation(ScenarioLoader.load(scenario.toString(), 1, Map.of()));
    Map<Long, BinaryWriter> batches = SimulatedBatches.readBatches(simulation);
    byte[] checkpoint = {};
    int alarmChangeCount = 0;

    List<WindowContext> contexts = createContexts(simulation);
    for (WindowContext context : contexts) {
      WindowWorker worker = new WindowWorker(context, listBatches(batches, context, contexts));
      PartitionLayout byRegion = PartitionLayout.of(context.topology(), Integer.MAX_VALUE);
      PartitionLayout byPod = PartitionLayout.of(context.topology(), 1);
      assertThat(byRegion.getLinkPartitionCount()).isEqualTo(2);
      assertThat(byPod.getLinkPartitionCount()).isGreaterThanOrEqualTo(6);
      List<WorkerRound> rounds = new ArrayList<>();
      WindowResult expected = analyzeWindow(context, byRegion, checkpoint, worker, rounds);

      assertThat(replayWithoutPrefetch(context, byPod, checkpoint, rounds))
          .as("window %d", contexts.indexOf(context))
          .isEqualTo(expected.verdict().window().digest());
      checkpoint = expected.checkpoint();
      alarmChangeCount += expected.verdict().alarmChanges().size();
    }

    assertThat(alarmChangeCount).isGreaterThanOrEqualTo(2);
    assertThat(fetchCount).isGreaterThanOrEqualTo(contexts.size());
  }

  private static String formatScenario(String fabricOptions) {
    return """
      version: 1
      duration_s: 180
      fabric: {regions: 2, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 4, planes: 2, spines_per_plane: 2, %s}
      export: {records_per_host_second: 12}
      events:
        - {type: loss, start_s: 60, duration_s: 80, direction: both, loss_rate: 0.1, target: {tier: host}}
        - {type: loss, start_s: 65, direction: both, loss_rate: 0.1, repeat: 3, target: {tier: rack}}
        - {type: blackhole, start_s: 125, direction: both, flow_fraction: 0.5, target: {tier: spine}}
        - {type: incast, start_s: 100, duration_s: 30}
        - {type: drain, start_s: 90, duration_s: 40, target: {tier: spine}}
      """
        .formatted(fabricOptions);
  }

  private static WindowResult analyzeWindow(
      WindowContext context,
      PartitionLayout layout,
      byte[] checkpoint,
      WindowWorker worker,
      List<WorkerRound> rounds) {
    InProcessStep step =
        new InProcessStep(context, layout, checkpoint, Parallelism.NONE, AlarmPolicy.DEFAULT);
    while (!step.isDone()) {
      rounds.add(new WorkerRound(step.getQuery(), worker.answer(step.getQuery())));
      step.accept(List.of(rounds.getLast().answer));
    }
    return step.getResult();
  }

  /** Returns the window's digest, which covers the verdict and all checkpoints. */
  private String replayWithoutPrefetch(
      WindowContext context, PartitionLayout layout, byte[] checkpoint, List<WorkerRound> rounds) {
    PartitionedCheckpoint previous = CheckpointPartitioner.loadCheckpoint(checkpoint, context);
    LocalPartitions partitions = new LocalPartitions(context, layout, previous, Parallelism.NONE);
    Localizer localizer =
        new Localizer(context, layout, previous.localizer(), Parallelism.NONE, AlarmPolicy.DEFAULT);
    int roundIndex = 0;
    while (!localizer.isDone()) {
      RoundRequest request = localizer.createRequest();
      List<byte[]> answers = List.of();
      if (request.workerQuery() != null) {
        assertThat(request.workerQuery()).isEqualTo(rounds.get(roundIndex).query);
        answers = List.of(rounds.get(roundIndex++).answer);
      }
      if (request.stage() == Stage.FETCH) {
        fetchCount++;
      } else {
        request = removeRowRequests(request);
      }
      localizer.accept(partitions.runRound(request, partitions.splitSummaries(answers)));
    }
    return localizer
        .createVerdict(localizer.createCheckpoint(), partitions.encodeCheckpoints().listHashes())
        .window()
        .digest();
  }

  private static RoundRequest removeRowRequests(RoundRequest request) {
    List<byte[]> messages = new ArrayList<>();
    for (byte[] message : request.partitionRequests().links()) {
      BinaryReader reader = new BinaryReader(message);
      RangeIndex.readLinks(reader);
      BinaryWriter writer = new BinaryWriter();
      RangeIndex.ofCount(0).writeLinks(writer, new BitSet());
      messages.add(
          writer.writeRaw(message, reader.getPosition(), reader.getRemaining()).toByteArray());
    }
    return new RoundRequest(
        request.stage(),
        request.workerQuery(),
        new PartitionMessages(messages, request.partitionRequests().exporters()));
  }

  private List<WindowContext> createContexts(Simulation simulation) throws IOException {
    Topology complete = simulation.createTopology();
    Topology reduced = removeFirstHost(complete);
    int maintainedSwitch = complete.getTargetDevice(2 * complete.getHostLinkCount());
    List<Maintenance> maintenance =
        List.of(
            new Maintenance(
                "work",
                null,
                complete.getDeviceName(maintainedSwitch),
                null,
                "test",
                simulation.getStartMs() + 95_000,
                simulation.getStartMs() + 120_000));
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    SimulatedRouteFeed routes = new SimulatedRouteFeed(simulation);
    RoutingHistory history = new RoutingHistory();
    List<WindowContext> contexts = new ArrayList<>();
    for (long startMs = simulation.getStartMs();
        startMs < simulation.getEndMs();
        startMs += Windows.LENGTH_MS) {
      int window = contexts.size();
      Topology topology = window >= REMOVAL_WINDOW && window < RETURN_WINDOW ? reduced : complete;
      Topology previous = window == 0 ? topology : contexts.getLast().topology();
      history.apply(routes.readThrough(settings.getRoutingToMs(startMs)));
      contexts.add(
          WindowContext.create(startMs, topology, previous, history, settings)
              .withMaintenance(WindowMaintenance.selectPeriods(maintenance, startMs, settings)));
    }
    return contexts;
  }

  private Topology removeFirstHost(Topology topology) throws IOException {
    topology.writeCsv(directory);
    String host = topology.getDeviceName(topology.getSwitchCount());
    for (String name : List.of(Topology.DEVICES_FILE_NAME, Topology.LINKS_FILE_NAME)) {
      Path file = directory.resolve(name);
      Files.write(
          file,
          Files.readAllLines(file).stream()
              .filter(line -> !List.of(line.split(",", -1)).contains(host))
              .toList());
    }
    Topology reduced = Topology.load(directory);
    assertThat(reduced.getHostCount()).isEqualTo(topology.getHostCount() - 1);
    return reduced;
  }

  private static List<byte[]> listBatches(
      Map<Long, BinaryWriter> batches, WindowContext context, List<WindowContext> contexts) {
    return context.startMs() == contexts.get(EMPTY_WINDOW).startMs()
        ? List.of()
        : List.of(batches.get(context.startMs()).toByteArray());
  }
}
