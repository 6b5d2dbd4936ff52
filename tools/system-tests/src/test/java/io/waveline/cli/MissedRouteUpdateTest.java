package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.window.verdict.AlarmEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissedRouteUpdateTest {
  private static final String SCENARIO = "../evaluation/scenarios/regressions/missed-update.yaml";

  /** With this seed, the missed update exchanges the faulty link and its only sibling. */
  private static final long SEED = 9_750_038_151L;

  @Test
  void neverCallsTheDrainOfTheWrongSiblingSafe(@TempDir Path directory) throws IOException {
    Path dataset = directory.resolve("dataset");
    Path results = directory.resolve("results");
    runCommand(0, "simulate", SCENARIO, "--seed", SEED, "--output", dataset);
    runCommand(0, "analyze", dataset, "--output", results);
    String faultyLink =
        Json.MAPPER
            .readTree(Files.readAllBytes(dataset.resolve("truth.json")))
            .at("/faults/0/link")
            .asString();
    List<String> alarms = Files.readAllLines(results.resolve("alarms.jsonl"));

    assertThat(alarms.size() + Files.readAllLines(results.resolve("advisories.jsonl")).size())
        .isPositive();
    assertThat(alarms)
        .map(line -> Json.MAPPER.readValue(line, AlarmEvent.class))
        .filteredOn(
            alarm -> alarm.type() == AlarmEvent.Type.RAISED && !alarm.link().equals(faultyLink))
        .allSatisfy(
            alarm -> {
              assertThat(alarm.safeToDrain()).isFalse();
              assertThat(alarm.caveat()).contains(faultyLink);
            });
  }
}
