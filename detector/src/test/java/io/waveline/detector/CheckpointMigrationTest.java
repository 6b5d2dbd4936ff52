package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointMigrationTest {
  private static final String ALARMED_LINK = "rack1-spine2";
  private static final String DEGRADING_LINK = "rack4-spine0";

  /** Each release wrote its file after the same 18 windows that precede it here. */
  @ParameterizedTest
  @ValueSource(strings = {"version-2", "d35e9d7", "a09a53a7", "a712c322", "e9d04f72"})
  void keepsAnOpenAlarmAndNamesAFaultThatIsUnderWay(String release) throws IOException {
    Consumer<TestFabric.Flow> newFault =
        TestFabric.slowFlows(
            flow ->
                flow.sendsDataOver(DEGRADING_LINK) && flow.source / TestFabric.HOSTS_PER_RACK == 4);
    Consumer<TestFabric.Flow> bothFaults = slowLink(ALARMED_LINK).andThen(newFault);
    TestFabric fabric =
        new TestFabric()
            .runWindows(12, HEALTHY)
            .runWindows(5, slowLink(ALARMED_LINK))
            .runWindows(1, bothFaults);
    assertThat(fabric.listAlarmChanges()).containsExactly(ALARMED_LINK + " raised");
    fabric.loadCheckpoint("checkpoint-" + release + ".gz");

    fabric.runWindows(1, bothFaults);
    assertThat(fabric.verdicts.getLast().details().diagnostics().warmingUp()).isFalse();
    assertThat(fabric.verdicts.getLast().window().coverage()).isEqualTo(1);
    fabric.runWindows(4, bothFaults).runWindows(22, newFault);

    assertThat(fabric.listAlarmChanges())
        .containsExactly(
            ALARMED_LINK + " raised", DEGRADING_LINK + " raised", ALARMED_LINK + " RECOVERED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"version-2", "d35e9d7", "a09a53a7", "a712c322", "e9d04f72"})
  void joiningIsTheInverseOfSplitting(String release) throws IOException {
    TestFabric fabric = new TestFabric();
    fabric.loadCheckpoint("checkpoint-" + release + ".gz");
    Topology topology = fabric.createContext().topology();
    PartitionedCheckpoint split =
        CheckpointPartitioner.splitCheckpoint(Checkpoint.decode(fabric.checkpoint), topology);

    Checkpoint joined = CheckpointPartitioner.joinPartitions(split, topology);

    assertThat(joined.readParts(Checkpoint.PartKind.POD)).isEmpty();
    assertThat(encodeParts(CheckpointPartitioner.splitCheckpoint(joined, topology)))
        .containsExactlyElementsOf(encodeParts(split));
  }

  private static List<byte[]> encodeParts(PartitionedCheckpoint state) {
    return Stream.of(state.exporters(), state.pods())
        .flatMap(List::stream)
        .map(Checkpoint::encode)
        .toList();
  }
}
