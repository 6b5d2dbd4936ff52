package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getHost;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.common.LittleEndian;
import io.waveline.common.Windows;
import io.waveline.window.AnalysisSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes have roles, and what they repeat, when several faults overlap. */
@Tag("integration")
class RoleRecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {3_000, 4_000, 5_000})
  void excludesAnEndOfACutTreeLinkWhileOtherAttemptsStart(int periodMs) {
    PipelineCluster cluster = new PipelineCluster(5);
    TestSender sender = cluster.startSender();
    cutTreeLink(cluster);
    sender.sendWindows(0, 1);

    for (long count = 1; count <= 60_000 / periodMs; count++) {
      cluster.simulation.runFor(periodMs);
      new ClusterWrites(cluster)
          .commit(
              new Command.SetSettings(
                  AnalysisSettings.withDefaults(count, null, null, null, null),
                  Command.NEXT_WINDOW));
    }

    assertThat(sender.isResolved()).isTrue();
  }

  @Test
  void publishesWithin30SecondsWithADeadSenderBehindACutTreeLink() {
    PipelineCluster cluster = new PipelineCluster(5);
    TestSender sender = cluster.startSender();
    cluster.startSender("dead", 0, RACK_COUNT).sendWindows(0, 1);
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.getMachine("dead").kill();
    cutTreeLink(cluster);

    sender.sendWindows(1, 2);
    cluster.simulation.runFor(30_000);

    assertThat(sender.isResolved()).isTrue();
  }

  @Test
  void localizerThatIsSlowFromItsStartLosesItsRole() {
    PipelineCluster cluster = new PipelineCluster(5);
    int slowId = cluster.getLocalizerId();
    cluster.getMachine(slowId).setComputeLatencyMs(30, 40);
    TestSender sender = cluster.startSender();

    for (int window = 0; window < 24; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    assertThat(cluster.getLocalizerId()).as("localizer").isNotEqualTo(slowId);
  }

  /** With {@code acrossZones}, each zone needs two members for fragments after the failure. */
  @ParameterizedTest
  @CsvSource({"7, false", "9, true"})
  void survivorsWriteOnlyTheLostFragmentsOfOpenWindows(int nodeCount, boolean acrossZones) {
    PipelineCluster cluster =
        acrossZones
            ? new PipelineCluster(nodeCount)
            : PipelineCluster.startWithCopiesInOneZone(nodeCount);
    cluster.erasureCoding = true;
    IntStream.range(0, nodeCount).forEach(id -> cluster.getMachine(id).kill());
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    cluster.simulation.runFor(20_000);
    TestSender sender = cluster.startSender();
    for (int index = 0; index < 10 * RACK_COUNT; index++) {
      sender.addMessage(index % RACK_COUNT, 0, 6_000 + index);
    }
    cluster.simulation.runFor(5_000);
    int failedId = cluster.findPlainOwnerId();
    Map<Long, Integer> fragmentCounts = countFragments(cluster, failedId);
    assertThat(fragmentCounts.values()).hasSizeGreaterThan(3).containsOnly(6);
    cluster.getMachine(failedId).kill();
    assertThat(countFragments(cluster, failedId)).containsValue(5);

    cluster.simulation.runFor(10_000);

    assertThat(countFragments(cluster, failedId)).containsAllEntriesOf(fragmentCounts);
  }

  /** Counts the running nodes' fragments by segment hash, except those of one origin. */
  private static Map<Long, Integer> countFragments(PipelineCluster cluster, int ignoredOriginId) {
    int originOffset = 17;
    int hashOffset = 21;
    int lengthOffset = 37;
    int headerBytes = 49;
    Map<Long, Integer> counts = new HashMap<>();
    for (int id : cluster.listRunningIds()) {
      for (byte[] file :
          cluster
              .getMachine(id)
              .getDisk()
              .copyFiles()
              .subMap("segments/0", "segments/9")
              .values()) {
        for (int offset = 1;
            offset + headerBytes < file.length;
            offset += headerBytes + LittleEndian.getInt(file, offset + lengthOffset)) {
          if (LittleEndian.getInt(file, offset + originOffset) != ignoredOriginId) {
            counts.merge(LittleEndian.getLong(file, offset + hashOffset), 1, Integer::sum);
          }
        }
      }
    }
    return counts;
  }

  private static void cutTreeLink(PipelineCluster cluster) {
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(getHost(cluster.getLocalizerId())),
            List.of(getHost(cluster.findPlainOwnerId())));
  }
}
