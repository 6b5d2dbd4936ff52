package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two drains make the paths uneven, and an incast then fills all uplinks of a rack. */
@Timeout(300)
class RackIncastTest {
  private static final String SCENARIO =
      """
      version: 1
      duration_s: 120
      events:
        - {type: drain, start_s: 10, duration_s: 200, target: {link: L425}}
        - {type: drain, start_s: 10, duration_s: 200, target: {link: L500}}
        - {type: rack_incast, start_s: 80, duration_s: 40, senders: 105, block_bytes: 214000, loss_rate: 0.006, target: {link: L330}}
      """;

  @TempDir static Path directory;
  private static Path dataset;

  @BeforeAll
  static void simulateDataset() throws IOException {
    dataset = directory.resolve("dataset");
    Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    runCommand(0, "simulate", scenario, "--seed", 41, "--output", dataset);
  }

  @Test
  void reportsCongestionAndNoFailingSwitch() throws IOException {
    Path results = directory.resolve("results");
    runCommand(0, "analyze", dataset, "--output", results);

    List<Findings> findings =
        Files.readAllLines(results.resolve("windows.jsonl")).stream()
            .map(line -> Json.MAPPER.readValue(line, WindowLine.class).findings())
            .toList();
    assertThat(findings.getLast().congestion())
        .extracting(Findings.Congestion::link)
        .contains("L464", "L465", "L466", "L467");
    assertThat(findings).flatMap(Findings::switches).isEmpty();
    assertThat(results.resolve("advisories.jsonl")).isEmptyFile();
  }

  @Test
  void showsALinkAsDrainedAlthoughOneEndKeepsItsRoute() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(1, dataset);
      runCommand(0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 0);

      assertThat(runCommand(0, "explain", "L425", "--cluster", clusterDirectory))
          .contains("The routes lead no traffic over this link", "drained already");
    }
  }
}
