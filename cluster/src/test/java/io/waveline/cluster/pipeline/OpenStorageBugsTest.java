package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.waveline.cluster.state.Backup;
import io.waveline.common.ContentHash;
import io.waveline.common.testing.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stored data that a backup or an export does not deliver yet. */
@Tag("integration")
class OpenStorageBugsTest {
  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);

  @Test
  @ExpectedFailure(bug = "tools-5", message = "backup with one corrupt verdict")
  void backupOmitsALostVerdict() throws IOException {
    cluster.commitRoutes(getWindowStartMs(31));
    publishWindows(cluster.startSender(), 30);
    writeBackup();
    ContentHash verdictHash =
        cluster.getAnalyzer(0).getState().getRecentWindow(getWindowStartMs(0)).verdictHash();

    cluster.getMachine(0).kill();
    cluster.getMachine(0).getDisk().corrupt("blobs/" + verdictHash);
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);

    assertThatCode(this::writeBackup)
        .as("backup with one corrupt verdict")
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure(bug = "known-8", message = "start of the exported routes")
  void exportsTheRoutesOfAWindowThatIsOverAnHourOld() throws IOException {
    int endWindow = 900;
    cluster.commitRoutes(getWindowStartMs(endWindow + 1));
    TestSender sender = cluster.startSender();
    publishWindows(sender, 1);

    for (int window = 50; window <= endWindow; window += 50) {
      long endMs = getWindowStartMs(window);
      sender.advanceWatermark(window);
      cluster.waitUntil(() -> sender.sender.getCommittedMs() == endMs);
    }
    // A live feed's watermarks fill the route log, which is then compacted.
    for (int index = 1; index <= 2_200; index++) {
      cluster.commitRoutes(getWindowStartMs(endWindow + 1) + index);
      cluster.simulation.runFor(50);
    }

    assertThat(TestBackups.loadRoutes(cluster).getRetainedFromMs())
        .as("start of the exported routes")
        .isLessThanOrEqualTo(getWindowStartMs(0));
  }

  private void publishWindows(TestSender sender, int windowCount) {
    sender.sendWindows(0, windowCount);
    cluster.waitUntil(sender::isResolved);
  }

  private void writeBackup() throws IOException {
    Backup.writeArchive(
        cluster.getAnalyzer(0).getState().encodeSnapshot(),
        this::fetchBlob,
        OutputStream.nullOutputStream());
  }

  /** Reports a failed fetch as an {@link IOException}, like the HTTP client of the command. */
  private byte[] fetchBlob(ContentHash hash) throws IOException {
    CompletableFuture<byte[]> blob = new CompletableFuture<>();
    cluster
        .getAnalyzer(0)
        .getBlobs()
        .fetch(
            hash,
            blob::complete,
            failure -> blob.completeExceptionally(new IOException(String.valueOf(failure))));
    cluster.waitUntil(blob::isDone);
    if (blob.isCompletedExceptionally()) {
      throw new IOException("blob " + hash + " is unavailable", blob.exceptionNow());
    }
    return blob.resultNow();
  }
}
