package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.benchmarks.step.BatchWorkers;
import io.waveline.benchmarks.step.SimulatedWindows;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.InProcessStep;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The step on simulated fabrics of several regions and pods. */
@Tag("integration")
class PartitionedStepTest {
  private static final int ONE_POD = 1;
  private static final int WHOLE_REGION = Integer.MAX_VALUE;
  private static final String SINGLE_CABLES = "{}";
  private static final String REDUNDANT_CABLES =
      "{rack_switches: 2, core_bundle: 2, standby_fraction: 0.2}";

  @TempDir private Path directory;

  /** Analyzes consecutive windows. */
  private static final class Analysis {
    final List<Verdict> verdicts = new ArrayList<>();
    byte[] checkpoint = {};

    private final CounterPool pool = new CounterPool();
    private final int workerCount;
    private final Parallelism parallelism;

    Analysis(int workerCount) {
      this.workerCount = workerCount;
      parallelism = new Parallelism(ForkJoinPool.commonPool(), workerCount);
    }

    void runStep(WindowContext context, List<BinaryWriter> batches, int maxLinkCount) {
      PartitionLayout layout = PartitionLayout.of(context.topology(), maxLinkCount);
      InProcessStep step =
          new InProcessStep(context, layout, checkpoint, parallelism, AlarmPolicy.DEFAULT);
      BatchWorkers workers = new BatchWorkers(context, batches, workerCount, pool, parallelism);
      while (!step.isDone()) {
        step.accept(List.of(workers.answerQuery(step.getQuery())));
      }
      checkpoint = step.getResult().checkpoint();
      verdicts.add(step.getResult().verdict());
    }

    List<AlarmChange> listAlarmChanges() {
      return verdicts.stream().flatMap(verdict -> verdict.alarmChanges().stream()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SINGLE_CABLES, REDUNDANT_CABLES})
  void everyLinkIsInOnePodAndOnePartition(String cabling) throws IOException {
    Topology topology = simulateFault(cabling).getTopology();
    PartitionLayout layout = PartitionLayout.of(topology, ONE_POD);

    assertThat(layout.getPods()).filteredOn(pod -> pod.hostLinks().size() > 0).hasSize(2 * 3);
    assertThat(layout.getPods().stream().flatMapToInt(LinkRange::listLinks).sorted().toArray())
        .isEqualTo(IntStream.range(0, topology.getLinkCount()).toArray());
    for (int link = 0; link < topology.getLinkCount(); link++) {
      LinkRange links = layout.getLinks(layout.findLinkPartition(link));
      assertThat(
              topology.isRedundantLink(link) ? topology.listRedundantLinks(link) : new int[] {link})
          .matches(cables -> IntStream.of(cables).allMatch(links::containsLink));
    }
    assertThat(PartitionLayout.of(topology, WHOLE_REGION).getLinkPartitionCount())
        .isEqualTo(topology.getRegionCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {SINGLE_CABLES, REDUNDANT_CABLES})
  void digestsAndCheckpointsDoNotDependOnThePartitions(String cabling) throws IOException {
    Analysis undivided = new Analysis(1);
    Analysis divided = new Analysis(3);

    simulateFault(cabling)
        .forEachWindow(
            1,
            (context, batches) -> {
              undivided.runStep(context, batches, WHOLE_REGION);
              divided.runStep(context, batches, ONE_POD);
              assertThat(divided.verdicts.getLast()).isEqualTo(undivided.verdicts.getLast());
              assertThat(divided.checkpoint).isEqualTo(undivided.checkpoint);
            });

    assertThat(divided.listAlarmChanges()).hasSize(1);
  }

  /** Two owners send their parts to three hosts, which keep only encoded states between windows. */
  @ParameterizedTest
  @ValueSource(strings = {SINGLE_CABLES, REDUNDANT_CABLES})
  void separateHostsGiveTheVerdictsOfOneProcess(String cabling) throws IOException {
    Analysis expected = new Analysis(1);
    SeparateHosts hosts = new SeparateHosts();
    simulateFault(cabling)
        .forEachWindow(
            1,
            (context, batches) -> {
              expected.runStep(context, batches, WHOLE_REGION);
              assertThat(hosts.runStep(context, batches)).isEqualTo(expected.verdicts.getLast());
            });
    assertThat(expected.listAlarmChanges()).hasSize(1);
  }

  /** A joined checkpoint has the tables of the whole fabric, as those of the releases do. */
  @Test
  void aJoinedCheckpointGivesTheSameVerdicts() throws IOException {
    Analysis unchanged = new Analysis(1);
    Analysis rejoined = new Analysis(1);

    simulateFault(REDUNDANT_CABLES)
        .forEachWindow(
            1,
            (context, batches) -> {
              unchanged.runStep(context, batches, ONE_POD);
              rejoined.runStep(context, batches, ONE_POD);
              assertThat(rejoined.verdicts.getLast()).isEqualTo(unchanged.verdicts.getLast());
              Topology topology = context.topology();
              rejoined.checkpoint =
                  CheckpointPartitioner.joinPartitions(
                          CheckpointPartitioner.splitCheckpoint(
                              Checkpoint.decode(rejoined.checkpoint), topology),
                          topology)
                      .encode();
            });

    assertThat(rejoined.listAlarmChanges()).hasSize(1);
  }

  /** A renamed region sorts last, so every switch and link changes its index and its partition. */
  @Test
  void aTopologyChangeMovesTheStateToOtherPartitions() throws IOException {
    SimulatedWindows windows = simulateFault(SINGLE_CABLES);
    Topology original = windows.getTopology();
    original.writeCsv(directory);
    Path devices = directory.resolve(Topology.DEVICES_FILE_NAME);
    Files.writeString(
        devices,
        Files.readString(devices).replace("," + original.getRegionName(0) + ",", ",west,"));
    Topology renamed = Topology.load(directory);
    assertThat(renamed.getDeviceName(0)).isNotEqualTo(original.getDeviceName(0));
    int firstRenamedIndex = 9;
    List<WindowContext> contexts =
        windows.createContexts(index -> index < firstRenamedIndex ? original : renamed);
    Analysis unchanged = new Analysis(1);
    Analysis changed = new Analysis(1);

    windows.forEachWindow(
        1,
        (context, batches) -> {
          unchanged.runStep(context, batches, ONE_POD);
          changed.runStep(contexts.get(changed.verdicts.size()), batches, ONE_POD);
        });

    assertThat(changed.listAlarmChanges())
        .extracting(AlarmChange::link)
        .containsExactly(unchanged.listAlarmChanges().getFirst().link());
    Verdict expected = unchanged.verdicts.get(firstRenamedIndex);
    Verdict actual = changed.verdicts.get(firstRenamedIndex);
    assertThat(actual.window().coverage()).isEqualTo(expected.window().coverage());
    assertThat(actual.details().diagnostics().detectableLosses().median())
        .isEqualTo(expected.details().diagnostics().detectableLosses().median());
    assertThat(actual.details().diagnostics().uncoveredLinkCount())
        .isEqualTo(expected.details().diagnostics().uncoveredLinkCount());
  }

  /** By itself, the lost region would expect only its records from before the surge. */
  @Test
  void aRegionThatIsLostInASurgeMakesTheWindowIncomplete() throws IOException {
    SimulatedWindows windows =
        simulateScenario(
            """
            duration_s: 60
            export: {records_per_host_second: 10}
            fabric: {regions: 10, pods_per_region: 2, racks_per_pod: 4, planes: 2, spines_per_plane: 2}
            events: [{type: surge, start_s: 50, duration_s: 10, factor: 10}]
            """);
    Topology topology = windows.getTopology();
    int firstLostIndex = 10;
    Analysis analysis = new Analysis(1);

    windows.forEachWindow(
        1,
        (context, batches) ->
            analysis.runStep(
                context,
                IntStream.range(0, batches.size())
                    .filter(
                        device ->
                            analysis.verdicts.size() < firstLostIndex
                                || topology.getRegionIndex(device) != 3)
                    .mapToObj(batches::get)
                    .toList(),
                ONE_POD));

    assertThat(analysis.verdicts.stream().skip(firstLostIndex - 1))
        .extracting(verdict -> verdict.window().status())
        .containsExactly(
            WindowLine.Status.COMPLETE, WindowLine.Status.INCOMPLETE, WindowLine.Status.INCOMPLETE);
  }

  private SimulatedWindows simulateFault(String cabling) throws IOException {
    return simulateScenario(
        """
        duration_s: 90
        fabric: {regions: 2, pods_per_region: 3, racks_per_pod: 4, planes: 2, spines_per_plane: 2, cabling: %s}
        events: [{type: loss, start_s: 40, direction: both, loss_rate: 0.08, target: {tier: rack}}]
        """
            .formatted(cabling));
  }

  private SimulatedWindows simulateScenario(String settings) throws IOException {
    Path scenario = directory.resolve("scenario.yaml");
    Files.writeString(scenario, "version: 1\nextends: wavecrest\n" + settings);
    return new SimulatedWindows(scenario.toString(), 1);
  }
}
