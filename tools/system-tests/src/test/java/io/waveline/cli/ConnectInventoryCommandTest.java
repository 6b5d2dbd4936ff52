package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConnectInventoryCommandTest {
  @TempDir Path directory;

  @Test
  void changesTheClusterOnlyOnRequestAndWithinTheLimit() throws Exception {
    Files.writeString(
        directory.resolve("neighbors.json"),
        """
        {"lldp":[{"interface":[{"name":"swp1","port":[{"descr":[{"value":"eth0"}]}],
          "chassis":[{"name":[{"value":"h"}],"mgmt-ip":[{"value":"10.0.0.1"}]}]}]}]}
        """);
    Path interfaces =
        Files.writeString(
            directory.resolve("interfaces.json"), "{\"swp1\":{\"index\":2,\"speed\":25000}}");
    Path config =
        Files.writeString(
            directory.resolve("inventory.yaml"),
            "lldp: {switches: [leaf], neighbors_command: [cat, neighbors.json], interfaces_command: [cat, interfaces.json]}\n");
    Path output = directory.resolve("inventory");
    runCommand(0, "connect", "inventory", "--config", config, "--output", output);

    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(1, output);
      Files.writeString(config, "cluster: " + clusterDirectory, StandardOpenOption.APPEND);
      Files.writeString(interfaces, "{\"swp1\":{\"index\":7,\"speed\":25000}}");

      assertThat(runCommand(0, "connect", "inventory", "--config", config, "--output", output))
          .contains("b_ifindex '2' -> '7'", "The cluster is unchanged");
      assertThat(
              runCommand(
                  2, "connect", "inventory", "--config", config, "--output", output, "--load"))
          .contains("'2' -> '7'", "max_change_percent");
      assertThat(
              runCommand(
                  0,
                  "connect",
                  "inventory",
                  "--config",
                  config,
                  "--output",
                  output,
                  "--load",
                  "--force"))
          .contains("'2' -> '7'", "Loaded");
      assertThat(
              runCommand(
                  0, "connect", "inventory", "--config", config, "--output", output, "--load"))
          .doesNotContain("~", "Loaded");
      runCommand(
          0, "topology", "export", directory.resolve("exported"), "--cluster", clusterDirectory);
      assertThat(directory.resolve("exported/links.csv"))
          .hasSameTextualContentAs(output.resolve("links.csv"));
    }
  }
}
