package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class MaintenanceCommandTest {
  @Test
  void suppressesAnAlarmAndExportsWhatAnalyzeNeedsForTheSameDigests() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path dataset = cluster.resolve("dataset");
      runCommand(0, "simulate", "tiny", "--output", dataset, "--set", "start_ms=1700000000000");
      String link =
          Json.MAPPER.readTree(dataset.resolve("truth.json")).at("/faults/0/link").asString();
      String target = "--cluster=" + cluster.start(1, dataset);

      assertThat(runCommand(2, "maintenance", "start", target, "--link=L0", "--reason=r"))
          .contains("--duration");
      assertThat(
              runCommand(
                  2, "maintenance", "start", target, "--link=L0", "--reason=r", "--duration=5"))
          .contains("followed by s, m, h or d");
      assertThat(
              runCommand(
                  2,
                  "maintenance",
                  "start",
                  target,
                  "--device=absent",
                  "--reason=r",
                  "--duration=1d"))
          .contains("no device absent");
      runCommand(
          0,
          "maintenance",
          "start",
          target,
          "--link",
          link,
          "--id=T1",
          "--reason=new optics",
          "--duration=2h");
      runCommand(
          0,
          "maintenance",
          "start",
          target,
          "--device=tor3",
          "--reason=reload",
          "--from=1700000010000",
          "--until=2023-11-14T22:13:40Z");
      runCommand(0, "replay", dataset, target, "--speed", 0);

      assertThat(runCommand(0, "alarms", target)).contains("No alarms.");
      assertThat(runCommand(0, "status", target)).contains("T1 of link " + link, "new optics");
      assertThat(runCommand(0, "explain", link, target)).contains("maintenance. Maintenance T1");
      assertThat(runCommand(0, "maintenance", "list", target))
          .contains("active")
          .doesNotContain("reload");
      assertThat(runCommand(0, "maintenance", "end", "T1", target)).contains("ended");
      runCommand(0, "verify", target, "--window-ms=1700000015000");

      Files.writeString(
          dataset.resolve("maintenance.jsonl"),
          runCommand(0, "maintenance", "list", "--all", "--json", target));
      runCommand(0, "analyze", dataset, "--output", dataset);
      JsonNode lastWindow =
          Json.MAPPER.readTree(Files.readAllLines(dataset.resolve("windows.jsonl")).getLast());
      assertThat(runCommand(0, "status", "--json", target))
          .contains(lastWindow.get("digest").asString());
    }
  }
}
