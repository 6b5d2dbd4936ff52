package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.consensus.ControlLog;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.Sender;
import io.waveline.window.AnalysisSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restores a backup of analysis version 12, in which the routes of t1 are unknown. */
@Tag("integration")
final class RestoreOfEarlierVersionTest {
  private static final int BACKUP_VERSION = 12;
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final long CHANGE_MS = getWindowStartMs(9);

  private final PipelineCluster cluster =
      new PipelineCluster(NODE_IDS.size(), 3, 64 << 20, PipelineCluster.RETENTION);

  @BeforeEach
  void restoreDisks() throws IOException {
    for (int id : NODE_IDS) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.getMachine(id).jumpWallClock(86_400_000);
    }
    NODE_IDS.forEach(id -> cluster.startNode(id, BACKUP_VERSION));
    cluster.getAnalyzer(0).getControlLog().requestFounding(ControlLog.NO_TIMEOUT);
    cluster.waitUntilAllOwnShards();
    List<RouteUpdate> routes = new ArrayList<>(TestFabric.createRoutes(getWindowStartMs(-100)));
    routes.add(RouteUpdate.createMark(RouteUpdate.Kind.UNKNOWN, getWindowStartMs(-50), "t1"));
    new ClusterWrites(cluster)
        .submitRoutes(0, RouteBatch.of(routes, getWindowStartMs(2)), /* isFutureDataset= */ false);
    TestSender exporter = cluster.startSender();
    exporter.sendWindows(0, 1);
    cluster.waitUntil(exporter::isResolved);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    for (int id : NODE_IDS) {
      TestBackups.restoreDisk(cluster, id, backup.toByteArray());
    }
  }

  @Test
  void changeOfAResumedFeedStaysUnknownWhileAMemberIsDown() throws IOException {
    NODE_IDS.forEach(cluster::startNode);
    while (cluster.getAnalyzer(0).getControlLog().getLeaderId().isEmpty()) {
      cluster.simulation.runFor(1);
    }
    cluster.getMachine(cluster.getLeaderId() == 2 ? 1 : 2).kill();

    sendChange(getWindowStartMs(8), "t0");

    assertThat(isUnknown("t0")).as("t0 is unknown").isTrue();
  }

  @Test
  void switchThatIsUnknownInTheBackupNeedsItsTable() throws IOException {
    NODE_IDS.forEach(cluster::startNode);

    sendChange(getWindowStartMs(1), "t0", "t1");

    assertThat(isUnknown("t0")).as("t0 is unknown").isFalse();
    assertThat(isUnknown("t1")).as("t1 is unknown").isTrue();
  }

  @Test
  void logKeepsTheRulesOfTheBackupWhileAMemberRunsItsVersion() {
    cluster.startNode(0);
    cluster.startNode(1);
    cluster.startNode(2, BACKUP_VERSION);
    ClusterState state = cluster.getAnalyzer(0).getState();

    cluster.waitUntil(() -> state.getActiveAnalysisVersion() == AnalysisSettings.ANALYSIS_VERSION);

    assertThat(state.getLogVersion()).isEqualTo(BACKUP_VERSION);
    assertThat(cluster.getAnalyzer(2).getRefusal()).isNotDone();
  }

  /** Resumes a feed at the watermark {@code startMs}, and changes each switch's default route. */
  private void sendChange(long startMs, String... switchNames) {
    List<RouteUpdate> changes = new ArrayList<>();
    for (String name : switchNames) {
      changes.add(new RouteUpdate(CHANGE_MS, name, Prefix.parse("0.0.0.0/0"), new int[] {2}));
    }
    Sender feed = cluster.startSender("feed", 0, 0).sender;
    feed.addRoutes(RouteBatch.of(List.of(), startMs));
    feed.addRoutes(RouteBatch.of(changes, CHANGE_MS));
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getState().getRoutingWatermarkMs() == CHANGE_MS);
  }

  private boolean isUnknown(String switchName) throws IOException {
    return TestBackups.loadRoutes(cluster)
            .getView(TestFabric.TOPOLOGY, CHANGE_MS, CHANGE_MS)
            .getUnknownUntilMs(TestFabric.TOPOLOGY.findDevice(switchName))
        == Long.MAX_VALUE;
  }
}
