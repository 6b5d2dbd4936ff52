package io.waveline.tools;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.evaluation.Case;
import io.waveline.evaluation.ErrorKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EvaluateCommandTest {
  /** No alarm is raised while half of the records are lost. */
  private static final String MISSED_FAULT =
      "{type: latency, start_s: 1, duration_s: 61, added_latency_ms: 50, target: {tier: host}}, "
          + "{type: datagram_loss, start_s: 1, duration_s: 70, scope: fabric, exporter_fraction: 1, loss_rate: 0.5}";

  @TempDir Path directory;

  @Test
  void forbidsFalseAlarmsAndConfirmationsInTheBuiltInSuites() throws IOException {
    assertThat(Case.resolve("events"))
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(entry.readForbiddenErrors())
                    .containsExactly(ErrorKind.FALSE_ALARM, ErrorKind.FALSE_CONFIRMATION));
  }

  @Test
  void acceptsOnlyTheExpectedKindOfError() throws IOException {
    checkScenario(0, MISSED_FAULT, "--expected-failure=case:1=miss");
    assertThat(checkScenario(1, MISSED_FAULT, "--expected-failure=case:1=miss+false_alarm"))
        .contains("expected [FALSE_ALARM, MISS]");

    assertThat(checkScenario(1, MISSED_FAULT, "--expected-failure=case:1=false_alarm"))
        .contains("case:1 has forbidden errors [MISS], expected [FALSE_ALARM]");
  }

  @Test
  void failsOnceAnExpectedFailurePasses() throws IOException {
    assertThat(checkScenario(1, "", "--expected-failure=case:1=miss"))
        .contains("case:1 has forbidden errors [], expected [MISS]");
  }

  @Test
  void refusesAnExpectedFailureThatIsNotRun() throws IOException {
    assertThat(checkScenario(2, "", "--expected-failure=case:2=miss"))
        .contains("--expected-failure case:2 needs --check and that run");
  }

  private String checkScenario(int expectedStatus, String events, String option)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("case.yaml"),
            """
            version: 1
            forbidden_errors: [false_alarm, miss]
            duration_s: 65
            fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 2, hosts_per_rack: 4, planes: 2}
            export: {records_per_host_second: 20}
            events: [%s]
            """
                .formatted(events));
    return runCommand(
        expectedStatus,
        "evaluate",
        file + ":1",
        "--check",
        "--no-oracle",
        "--output",
        directory,
        option);
  }
}
