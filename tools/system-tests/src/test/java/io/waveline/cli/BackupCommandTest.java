package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Backup;
import io.waveline.common.ContentHash;
import io.waveline.server.TestCluster;
import io.waveline.server.TestRestores;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class BackupCommandTest {
  @Test
  void takesALostVerdictFromTheReplacedBackupOrElseOmitsIt(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      String target = "--cluster=http://127.0.0.1:" + cluster.getHttpPort(0);
      Path replaced = directory.resolve("replaced.zip");
      Path fresh = directory.resolve("fresh.zip");
      cluster.publishWindow(0);
      ContentHash hash =
          cluster.getNode(0).query(analyzer -> analyzer.getState().getLastWindow().verdictHash());
      runCommand(0, "backup", replaced, target);
      cluster.publishWindow(1, TestCluster.raise("core1"));
      cluster.stopNode(0);
      Path blob = directory.resolve("data-0/blobs/" + hash);
      byte[] content = Files.readAllBytes(blob);
      content[content.length / 2] ^= 1;
      Files.write(blob, content);
      cluster.start(0);

      assertThat(runCommand(0, "backup", replaced, target))
          .contains("open alarms: 1")
          .doesNotContain("warning");
      assertThat(Backup.findBlob(replaced, hash)).isPresent();
      assertThat(runCommand(0, "backup", fresh, target)).contains("warning: blobs/" + hash);

      cluster.stopNode(0);
      TestRestores.restoreBackup(cluster, directory, fresh);
      assertThat(cluster.get("/api/v1/alarms/open").body()).contains("core1");
    }
  }
}
