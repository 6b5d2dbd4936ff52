package io.waveline.server;

import io.waveline.cluster.state.Backup;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Backs up and restores a {@link TestCluster} of one node whose files are in a directory. */
public final class TestRestores {
  private TestRestores() {}

  public static Path writeBackup(TestCluster cluster, Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "backup", ".zip");
    try (ClusterClient client =
        ClusterClient.open("http://127.0.0.1:" + cluster.getHttpPort(0), null)) {
      Backup.writeArchive(
          client.get("/api/v1/backup/state"),
          hash -> client.get("/api/v1/backup/blobs/" + hash),
          Files.newOutputStream(file));
    }
    return file;
  }

  /** The node must be stopped. */
  public static void restoreBackup(TestCluster cluster, Path directory, Path backup)
      throws Exception {
    Files.move(
        directory.resolve("data-0"),
        Files.createTempDirectory(directory, "former").resolve("data"));
    NodeServer.restoreBackup(NodeSettings.load(directory.resolve("node.yaml"), 0), backup);
    cluster.start(0);
  }
}
