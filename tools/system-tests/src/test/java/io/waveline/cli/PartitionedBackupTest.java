package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.cluster.state.Backup;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backs up node processes whose fabric is just large enough for reducers on several of them. */
@Timeout(400)
class PartitionedBackupTest {
  private static final String SCENARIO =
      """
      version: 1
      extends: medium
      fabric: {pods_per_region: 10, racks_per_pod: 32, hosts_per_rack: 32}
      export: {records_per_host_second: 0.5}
      events: []
      """;

  @TempDir private Path directory;

  @Test
  void restoredClusterContinuesWithTheDigestsOfAnalyze() throws Exception {
    Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    Path firstPart = directory.resolve("first-part");
    Path dataset = directory.resolve("dataset");
    Path backup = directory.resolve("backup.zip");
    runCommand(0, "simulate", scenario, "--duration", 20, "--output", firstPart);
    runCommand(0, "simulate", scenario, "--duration", 35, "--output", dataset);
    runCommand(0, "analyze", dataset, "--output", directory.resolve("results"));

    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path root = cluster.start(3, dataset);
      runCommand(0, "replay", firstPart, "--cluster", root, "--speed", 0);
      runCommand(0, "backup", backup, "--cluster", root);
      assertThat(readManifest(backup).getBlobsCount()).isGreaterThan(1);
      runCommand(0, "cluster", "stop", "--directory", root);
      for (String node : List.of("node-0", "node-1", "node-2")) {
        Files.move(root.resolve(node).resolve("data"), root.resolve(node).resolve("former-data"));
        runCommand(0, "restore", "--config", root.resolve(node).resolve("node.yaml"), backup);
      }
      runCommand(0, "cluster", "start", "--nodes", 3, "--dataset", dataset, "--directory", root);

      runCommand(0, "replay", dataset, "--cluster", root, "--speed", 0);

      try (ClusterClient client = ClusterClient.open(root.toString(), null)) {
        assertThat(listDigests(new String(client.get("/api/v1/windows"), StandardCharsets.UTF_8)))
            .hasSize(7)
            .isEqualTo(listDigests(Files.readString(directory.resolve("results/windows.jsonl"))));
      }
      assertThat(runCommand(0, "verify", "--cluster", root, "--count", 3).lines())
          .filteredOn(line -> line.contains(" match "))
          .hasSize(3);
    }
  }

  private CheckpointManifest readManifest(Path backup) throws IOException {
    return Backup.extractArchive(
            Files.newInputStream(backup), new FileDisk(directory.resolve("extracted")), 0)
        .getCheckpoints()
        .getLastManifest();
  }

  private static List<String> listDigests(String lines) {
    return lines.lines().map(line -> Json.MAPPER.readTree(line).path("digest").asString()).toList();
  }
}
