package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.InputProblem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExporterDiagnosisTest {
  @ParameterizedTest
  @EnumSource
  void namesTheSubjectOfEveryProblem(InputProblem.Kind kind) {
    InputProblem problem = new InputProblem(kind, 1, List.of(new InputProblem.Subject("t%d", 0.5)));
    assertThat(InputAdvice.describeProblem(problem).subjects().getFirst()).startsWith("t%d");
  }

  @Test
  void notesSlowHostsWithoutFailing(@TempDir Path directory) throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            extends: tiny
            duration_s: 60
            events: []
            traffic: {slow_host_fraction: 0.1, slow_host_factor: 30}
            """);
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", scenario, "--seed", 1, "--output", dataset);
    assertThat(runCommand(0, "doctor", dataset))
        .containsPattern("slow_hosts \\(note\\): .*\n +host\\d+");
  }

  @Test
  void reportsOnlyTheVariantsThatNeedAChange(@TempDir Path directory) throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            extends: tiny
            duration_s: 60
            events: []
            export:
              loss_rate: 0
              variants:
                proxy: 0.3
                egress_metering: 0.3
                bidirectional_metering: 0.3
                fixed_start: 0.5
                inclusive_sequence: 0.3
                message_sequence: 0.3
                template_sampling: 0.3
                physical_interfaces: 0.3
                layer2_octets: 0.3
                constant_sequence: 0.3
                impossible_counters: 0.3
            """);
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", scenario, "--seed", 1, "--output", dataset);
    assertThat(runCommand(1, "doctor", dataset).lines().filter(line -> line.matches("[a-z_]+: .*")))
        .map(line -> line.substring(0, line.indexOf(':')))
        .containsExactlyInAnyOrder("sequence_numbers", "impossible_counters");
  }
}
