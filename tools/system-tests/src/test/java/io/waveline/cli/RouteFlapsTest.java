package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.window.verdict.AlarmEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouteFlapsTest {
  /** It ends 120 s after the onset. */
  private static final String SCENARIO =
      """
      version: 1
      duration_s: 270
      fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 8, planes: 4, parallel_cables: 2}
      traffic: {min_rto_ms: 200, mss_bytes: 1448}
      export: {records_per_host_second: 10}
      routing: {changes_per_minute: 0}
      events:
        - {type: loss, start_s: 150, duration_s: 130, loss_rate: 0.01, direction: both, target: {link: L150}}
        - {type: drain, start_s: 157, duration_s: 5, repeat: 8, every_s: 15, target: {link: L150}}
      """;

  @Test
  void raisesTheAlarmOfAMildFaultWhoseRoutesAreWithdrawnInEveryThirdWindow(@TempDir Path directory)
      throws IOException {
    Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    Path dataset = directory.resolve("dataset");
    Path results = directory.resolve("results");
    runCommand(0, "simulate", scenario, "--seed", 1, "--output", dataset);
    runCommand(0, "analyze", dataset, "--output", results);

    assertThat(Files.readAllLines(results.resolve("alarms.jsonl")))
        .map(line -> Json.MAPPER.readValue(line, AlarmEvent.class).link())
        .containsExactly("L150");
  }
}
