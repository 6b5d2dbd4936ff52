package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class LostBlobBackupTest {
  private static final int WINDOW_COUNT = 30;

  private final PipelineCluster cluster = new PipelineCluster(1);

  @BeforeEach
  void publishWindows() {
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, WINDOW_COUNT);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.getMachine("sender0").kill();
  }

  @Test
  void backupOmitsALostVerdict() throws IOException {
    restoreWithoutFirstVerdict();

    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 1);
    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(0, WINDOW_COUNT + 1);
  }

  @Test
  void verificationReportsOnlyTheDamageAfterARestore() throws IOException {
    restoreWithoutFirstVerdict();
    cluster.simulation.runFor(10_000);
    assertThat(verifyDisk()).isEmpty();

    ClusterState state = cluster.getAnalyzer(0).getState();
    String path = "blobs/" + state.getRecentWindow(getWindowStartMs(1)).verdictHash();
    cluster.getMachine(0).getDisk().corrupt(path);
    assertThat(verifyDisk()).get().asString().startsWith(path);
  }

  @Test
  void archiveOmitsOnlyTheWindowOfALostVerdict() throws IOException {
    ClusterState state = cluster.getAnalyzer(0).getState();
    ContentHash verdictHash = state.getRecentWindow(getWindowStartMs(10)).verdictHash();
    cluster.getMachine(0).kill();
    cluster.getMachine(0).getDisk().corrupt("blobs/" + verdictHash);
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
    cluster.endArchivePageAt(WINDOW_COUNT);
    cluster.startSender().sendWindows(WINDOW_COUNT, WINDOW_COUNT + 2);

    cluster.simulation.runFor(60_000);

    assertThat(cluster.getAnalyzer(0).getState().getArchive().listPages())
        .extracting(ArchivePage::startMs, ArchivePage::endMs)
        .containsExactly(
            tuple(getWindowStartMs(0), getWindowStartMs(10)),
            tuple(getWindowStartMs(11), getWindowStartMs(WINDOW_COUNT)));
  }

  @Test
  void backupFailsWithoutTheTopologyOrTheLastCheckpoint() {
    ClusterState state = cluster.getAnalyzer(0).getState();
    for (ContentHash lostHash :
        List.of(state.getTopologyHash(Long.MAX_VALUE), state.getLastWindow().checkpointHash())) {
      Backup.BlobSource blobs =
          hash -> {
            if (hash.equals(lostHash)) {
              throw new Backup.LostBlobException(hash);
            }
            return new byte[0];
          };

      assertThatThrownBy(
              () -> Backup.writeArchive(state.encodeSnapshot(), blobs, new ByteArrayOutputStream()))
          .hasMessageContaining(lostHash.toString());
    }
  }

  private Optional<String> verifyDisk() {
    AtomicBoolean isFinished = new AtomicBoolean();
    Analyzer analyzer = cluster.getAnalyzer(0);
    analyzer.getControlLog().verifyCopies(() -> isFinished.set(true));
    cluster.waitUntil(() -> isFinished.get() && analyzer.isReady());
    return analyzer.getControlLog().findUnrepairedDamage();
  }

  private void restoreWithoutFirstVerdict() throws IOException {
    ClusterState state = cluster.getAnalyzer(0).getState();
    ContentHash verdictHash = state.getRecentWindow(getWindowStartMs(0)).verdictHash();
    cluster.getMachine(0).kill();
    cluster.getMachine(0).getDisk().corrupt("blobs/" + verdictHash);
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
    Analyzer analyzer = cluster.getAnalyzer(0);
    ByteArrayOutputStream archive = new ByteArrayOutputStream();

    Backup.writeArchive(
        analyzer.getState().encodeSnapshot(),
        hash ->
            TestBackups.findBlob(cluster, analyzer, hash)
                .orElseThrow(() -> new Backup.LostBlobException(hash)),
        archive);

    TestBackups.restoreDisk(cluster, 0, archive.toByteArray());
    cluster.startNode(0);
    cluster.getAnalyzer(0).getControlLog().requestFounding(ControlLog.NO_TIMEOUT);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
  }
}
