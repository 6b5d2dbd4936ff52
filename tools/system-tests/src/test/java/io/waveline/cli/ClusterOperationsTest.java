package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.client.ClusterClient;
import io.waveline.server.PidFile;
import io.waveline.server.local.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands against node processes. */
@Timeout(300)
class ClusterOperationsTest {
  @TempDir Path directory;

  @Test
  void wipedNodeRejoinsAndStopSparesARecycledPid() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "tiny", "--duration", 20, "--output", dataset);
    Process bystander = new ProcessBuilder("sleep", "300").start();
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path root = cluster.start(3, dataset);
      ClusterDirectory files = ClusterDirectory.open(root);
      assertThat(
              runCommand(0, "routes", "send", dataset.resolve("routes.jsonl"), "--cluster", root))
          .doesNotContain(": 0");
      runCommand(0, "replay", dataset, "--cluster", root, "--speed", 0);
      String endpoint = files.readEndpoints().getLast().toString();
      byte[] windows = getWindows(endpoint);

      ProcessHandle victim = PidFile.findOwner(files.getPidFile(2)).orElseThrow();
      victim.destroyForcibly();
      victim.onExit().join();
      assertThat(runCommand(0, "cluster", "init", "--cluster", root)).contains("Members: 3");
      assertThat(
              runCommand(0, "members", "verify", "--except", 2, "--cluster", root, "--json")
                  .lines())
          .containsExactly("{\"id\":0,\"verified\":true}", "{\"id\":1,\"verified\":true}");
      assertThat(runCommand(1, "members", "verify", "--timeout-s", 1, "--cluster", root))
          .contains("NOT verified: " + endpoint + ": cannot connect");
      deleteRecursively(root.resolve("node-2/data"));
      assertThat(
              runCommand(
                  2, "cluster", "start", "--nodes", 4, "--dataset", dataset, "--directory", root))
          .contains("cluster of 3 nodes");
      runCommand(0, "cluster", "start", "--nodes", 3, "--dataset", dataset, "--directory", root);

      assertThat(PidFile.findOwner(files.getPidFile(2)).orElseThrow()).isNotEqualTo(victim);
      assertThat(getWindows(endpoint)).isNotEmpty().isEqualTo(windows);
      assertThat(runCommand(0, "verify", "--cluster", endpoint, "--count", 2).lines())
          .filteredOn(line -> line.contains(" match "))
          .hasSize(2);
      assertThat(runCommand(0, "topology", "load", dataset, "--cluster", root, "--json"))
          .contains("\"host_count\":96");
      assertThat(runCommand(0, "members", "remove", 2, "--cluster", root, "--json").lines())
          .hasSize(2);

      assertThat(runCommand(0, "cluster", "stop", "--directory", root)).contains("3");
      Files.writeString(files.getPidFile(0), bystander.pid() + "\n");
      assertThat(runCommand(0, "cluster", "stop", "--directory", root)).contains("0");
      assertThat(bystander.isAlive()).isTrue();
    } finally {
      bystander.destroy();
    }
  }

  @Test
  void invalidTopologyCreatesNoDirectory() throws IOException {
    Files.writeString(
        directory.resolve("devices.csv"), "name,role,region,address\nh,host,r,10.0.0\n");
    Files.writeString(directory.resolve("links.csv"), "");
    Path root = directory.resolve("cluster");

    assertThat(runCommand(2, "cluster", "start", "--dataset", directory, "--directory", root))
        .contains("devices.csv:");
    assertThat(root).doesNotExist();
  }

  private static byte[] getWindows(String endpoint) throws IOException {
    try (ClusterClient client = ClusterClient.open(endpoint, null)) {
      return client.get("/api/v1/windows");
    }
  }

  private static void deleteRecursively(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Returns standard output followed by standard error. */
  private static String runCommand(int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int status =
        Waveline.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    assertThat(status).as("exit status; output: %s", output).isEqualTo(expectedStatus);
    return output.toString();
  }
}
