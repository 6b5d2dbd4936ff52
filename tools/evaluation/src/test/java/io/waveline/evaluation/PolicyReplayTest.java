package io.waveline.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.InvalidInputException;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Decision;
import io.waveline.detector.policy.Decision.Level;
import io.waveline.detector.policy.PolicyState;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.Signature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyReplayTest {
  private static final String SCENARIO =
      """
      fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 10, planes: 2}
      duration_s: 165
      events:
        - {type: blackhole, start_s: 101.5, flow_fraction: 0.5, target: {tier: host, pick: busiest}}
        - {type: loss, start_s: 103, loss_rate: 0.05, direction: both, target: {tier: rack}}
      """;

  @TempDir static Path directory;
  private static RunResult recorded;

  @BeforeAll
  static void recordRun() throws Exception {
    recorded = evaluateScenario("recorded", true, SCENARIO);
  }

  @Test
  void replayOfTheDefaultPolicyHasTheAlarmsOfAWholeRun() throws Exception {
    RunResult whole = evaluateScenario("whole", false, SCENARIO);

    assertThat(whole.faults()).anyMatch(Fault::hasAlarm);
    assertThat(recorded.faults())
        .map(Fault::alarmS)
        .isEqualTo(whole.faults().stream().map(Fault::alarmS).toList());
    assertThat(replayPolicy(AlarmPolicy.DEFAULT).faults())
        .map(Fault::alarmS)
        .isEqualTo(whole.faults().stream().map(Fault::alarmS).toList());
    assertThatThrownBy(
            () ->
                new PolicyReplay(AlarmPolicy.DEFAULT, AnalysisSettings.DEFAULT)
                    .replayDirectories(List.of(directory.resolve("whole"))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("with --record");
  }

  @Test
  void evidenceContinuesBeyondTheDefaultPolicysAlarm() throws Exception {
    List<Fault> immediate = replayPolicy(createDelayingPolicy(0)).faults();
    List<Fault> delayed = replayPolicy(createDelayingPolicy(30_000)).faults();

    assertThat(delayed)
        .hasSize(2)
        .zipSatisfy(
            immediate,
            (late, early) ->
                assertThat(late.alarmS()).isCloseTo(early.alarmS() + 30, within(1e-6)));
  }

  /** Returns a policy that raises each alarm {@code delayMs} after the fault's first win. */
  private static AlarmPolicy createDelayingPolicy(long delayMs) {
    return (evidence, state) -> {
      long firstWinMs =
          state.equals(PolicyState.INITIAL) ? evidence.windowEndMs() : state.firstMs();
      Level level = evidence.windowEndMs() >= firstWinMs + delayMs ? Level.ALARM : Level.SUSPECTED;
      return new Decision(level, Signature.CORE_LOSS, "", new PolicyState(firstWinMs, firstWinMs));
    };
  }

  @Test
  void evidenceIsLabelledWithItsFault() throws Exception {
    assertThat(readLines())
        .filteredOn(line -> line.link().equals(recorded.faults().getLast().link()))
        .isNotEmpty()
        .allSatisfy(
            line -> {
              assertThat(line.faultIndex()).isEqualTo(1);
              assertThat(line.label().kind()).isEqualTo("loss");
              assertThat(line.label().parameters()).containsEntry("loss_rate", 0.05);
            });
  }

  @Test
  void winsWithoutAFaultRaiseOneFalseAlarmUntilTheyPauseForTwoMinutes() throws Exception {
    EvidenceLine first = readLines().getFirst();
    List<EvidenceLine> lines =
        Stream.of(100, 105, 225, 350)
            .map(
                timeS ->
                    new EvidenceLine(
                        "", "L1", "host", timeS, null, List.of(), null, first.evidence()))
            .toList();
    AlarmPolicy eagerPolicy =
        (_, state) -> new Decision(Level.ALARM, Signature.PORT_COUNTERS, "", state);

    RunResult result =
        new PolicyReplay(eagerPolicy, AnalysisSettings.DEFAULT).replayRun(recorded, lines);

    assertThat(result.falseAlarms()).map(RunResult.FalseAlarm::timeS).containsExactly(100.0, 350.0);
    assertThat(result.faults()).noneMatch(Fault::hasAlarm);
  }

  @Test
  void closedLoopCannotBeRecorded() {
    assertThatThrownBy(
            () -> evaluateScenario("loop", true, SCENARIO + "routing: {drain_on_alarm_s: 20}"))
        .hasMessageContaining("routing.drain_on_alarm_s must be 0");
  }

  private static List<EvidenceLine> readLines() throws IOException {
    return new EvidenceFiles(directory.resolve("recorded")).readLines(recorded);
  }

  private static RunResult replayPolicy(AlarmPolicy policy) throws IOException {
    return new PolicyReplay(policy, AnalysisSettings.DEFAULT)
        .replayDirectories(List.of(directory.resolve("recorded")))
        .getFirst();
  }

  private static RunResult evaluateScenario(String outputName, boolean recordsEvidence, String yaml)
      throws Exception {
    return new Evaluation(
            new Evaluation.Options(
                1,
                1,
                false,
                false,
                recordsEvidence,
                Map.of(),
                AnalysisSettings.DEFAULT,
                AlarmPolicy.DEFAULT),
            directory.resolve(outputName))
        .runCases(
            List.of(new RunSpec(new Case("test", "test", yaml.getBytes(UTF_8)), 1)),
            List.of(),
            _ -> {})
        .getFirst();
  }
}
