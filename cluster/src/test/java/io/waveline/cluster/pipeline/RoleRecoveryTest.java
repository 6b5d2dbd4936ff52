package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getHost;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.common.Windows;
import io.waveline.window.AnalysisSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes have roles, and what they repeat, when several faults overlap. */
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

  /** Any four of six fragments suffice, so a sixth of the stored bytes replaces the lost ones. */
  @Test
  void survivorsWriteOnlyTheLostFragmentsOfOpenWindows() {
    PipelineCluster cluster = new PipelineCluster(7);
    cluster.erasureCoding = true;
    IntStream.range(0, 7).forEach(id -> cluster.getMachine(id).kill());
    IntStream.range(0, 7).forEach(cluster::startNode);
    cluster.simulation.runFor(20_000);
    TestSender sender = cluster.startSender();
    for (int index = 0; index < 10 * RACK_COUNT; index++) {
      sender.addMessage(index % RACK_COUNT, 0, 6_000 + index);
    }
    cluster.simulation.runFor(5_000);
    long totalBytes = sumStoredBytes(cluster);
    cluster.getMachine(cluster.findPlainOwnerId()).kill();
    long remainingBytes = sumStoredBytes(cluster);

    cluster.simulation.runFor(10_000);

    // The failed owner's seventh of the records is sent and stored again too.
    assertThat(sumStoredBytes(cluster) - remainingBytes)
        .as("bytes written again")
        .isLessThan(totalBytes / 2);
  }

  private static long sumStoredBytes(PipelineCluster cluster) {
    return cluster.listRunningIds().stream()
        .mapToLong(id -> cluster.getStatistics(id).storedSegmentBytes())
        .sum();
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
