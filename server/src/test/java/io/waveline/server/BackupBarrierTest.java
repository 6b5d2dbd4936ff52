package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class BackupBarrierTest {
  @Test
  void servesNoBackupRightAfterItLosesTheMajority(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, "").start(0, 1, 2)) {
      assertThat(cluster.get("/api/v1/backup/state").statusCode()).isEqualTo(200);
      cluster.stopNode(1);
      cluster.stopNode(2);
      assertThat(cluster.get("/api/v1/backup/state").statusCode()).isEqualTo(503);
    }
  }
}
