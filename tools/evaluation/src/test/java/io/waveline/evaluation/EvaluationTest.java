package io.waveline.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.Json;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.evaluation.RunResult.FaultClass;
import io.waveline.evaluation.report.Report;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AdvisoryCause;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A seeded subset of the evaluation, on fabrics small enough for a test. */
@Tag("integration")
class EvaluationTest {
  private static final String FABRIC =
      """
      fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 10, planes: 2}
      """;

  @TempDir Path directory;

  @Test
  void clearFaultsAreNamedAmongEventsThatAreNot() throws Exception {
    List<RunResult> runs =
        evaluate(
            2,
            true,
            """
            duration_s: 270
            events:
              - {type: blackhole, start_s: 183, flow_fraction: 0.5, target: {tier: host, pick: busiest}}
              - {type: loss, start_s: 186, loss_rate: 0.05, target: {tier: rack}}
              - {type: latency, start_s: 189, added_latency_ms: 30, target: {tier: spine}}
              - {type: incast, duration_s: 60}
              - {type: slow_service, duration_s: 60}
            """);

    List<Fault> faults = runs.stream().flatMap(run -> run.faults().stream()).toList();
    assertThat(faults).hasSize(6).allMatch(fault -> fault.faultClass() == FaultClass.CLEAR);
    assertThat(faults).allSatisfy(fault -> assertThat(fault.getNamingS()).isLessThanOrEqualTo(25));
    // Only the loss passes the queue test. Blocking must last for 30 s, and the stalled flows are
    // exported later.
    assertThat(faults)
        .allSatisfy(
            fault ->
                assertThat(fault.kind().equals("loss") ? fault.alarmS() : fault.confirmedS())
                    .isLessThanOrEqualTo(fault.isOnHostLink() ? 25 + 30 : 25));
    assertNoFalseAlarm(runs);
    assertThat(runs.getFirst().baselines())
        .as("Flock names a blackholed busy host at some threshold")
        .hasSizeGreaterThan(5)
        .anySatisfy(
            (variant, sweep) ->
                assertThat(variant.startsWith("Flock") && sweep.faultSteps()[0] > 0).isTrue());
    Report report = new Report(Evaluation.readResults(directory));
    report.writeFiles(directory);
    assertThat(report.formatText())
        .isEqualTo(new Report(runs).formatText())
        .contains("6/6 (100.0%)", "NLOF:MLL", "007");
    for (String plot : List.of("frontier.svg", "time-to-name.svg", "baselines.svg")) {
      assertThat(
              DocumentBuilderFactory.newInstance()
                  .newDocumentBuilder()
                  .parse(directory.resolve(plot).toFile())
                  .getElementsByTagName("polyline")
                  .getLength())
          .isPositive();
    }
  }

  @Test
  @ExpectedFailure(bug = "persistent-connections", message = "alarms among persistent connections")
  void namesFaultsIfNearlyAllConnectionsArePersistent() throws Exception {
    List<Fault> faults =
        evaluate(
                1,
                false,
                """
            duration_s: 240
            traffic:
              services:
                - {name: rpc, port: 8443, persistent: true, share: 100, request_interval_s: 0.5, median_bytes: 2.0e+5}
                - {name: admin, port: 22, share: 0.1}
            export: {both_directions: true}
            events:
              - {type: loss, start_s: 110, loss_rate: 0.03, direction: both, target: {tier: host}}
              - {type: latency, start_s: 110, added_latency_ms: 20, direction: both, target: {tier: host}}
            """)
            .getFirst()
            .faults();

    assertThat(faults).hasSize(2).allMatch(Fault::isPromised);
    assertThat(faults)
        .map(Fault::alarmS)
        .as("alarms among persistent connections")
        .doesNotContainNull();
  }

  @Test
  void eventsWithPartialDataRaiseNoAlarmAndCoverageIsRight() throws Exception {
    List<RunResult> runs =
        evaluate(
            2,
            false,
            """
            duration_s: 280
            events:
              - {type: incast, duration_s: 70}
              - {type: burst_incast, duration_s: 70}
              - {type: elephants, start_s: 190, duration_s: 60}
              - {type: drain, start_s: 255, duration_s: 15}
              - {type: datagram_loss, start_s: 195, duration_s: 20, loss_rate: 0.03}
              - {type: silent_exporters, start_s: 220, duration_s: 20, scope: rack}
            """);

    assertNoFalseAlarm(runs);
    assertThat(runs).allSatisfy(run -> assertThat(run.coverage().incompleteCount()).isPositive());
    assertThat(runs)
        .allSatisfy(
            run ->
                assertThat(run.coverage().sumAbsoluteError() / run.coverage().windowCount())
                    .isLessThan(0.005));
  }

  @Test
  void completeBlackholeOnAHostLinkGetsAnAdvisory() throws Exception {
    List<RunResult> runs =
        evaluate(
            1,
            false,
            """
        duration_s: 270
        events: [{type: blackhole, start_s: 183, direction: both, target: {tier: host, pick: busiest}}]
        """);

    Fault fault = runs.getFirst().faults().getFirst();
    assertThat(fault.alarmS()).isNull();
    assertThat(fault.advisory().cause()).isEqualTo(AdvisoryCause.HOST_OR_LINK);
    assertThat(fault.advisory().linkCount()).isEqualTo(1);
    assertNoFalseAlarm(runs);
  }

  @Test
  void closedLoopIsReproducedByItsScenarioFile() throws Exception {
    RunResult run =
        evaluate(
                1,
                false,
                FABRIC.replace("planes: 2", "planes: 4")
                    + "duration_s: 250\nrouting: {drain_on_alarm_s: 20}\nevents: [{type: loss, loss_rate: 0.08, target: {tier: rack}}]")
            .getFirst();

    Path scenarioFile = directory.resolve("scenarios/test-" + run.seed() + ".yaml");
    assertThat(run.command()).contains(scenarioFile.toString());
    Simulation reproduced =
        new Simulation(ScenarioLoader.load(scenarioFile.toString(), run.seed(), Map.of()));
    assertThat(reproduced.getOtherEvents().getFirst().getLinkId())
        .isEqualTo(run.faults().getFirst().link());
  }

  @Test
  void oracleResultsAreReusedOnlyForTheSameRecords() throws Exception {
    String yaml =
        "duration_s: 70\nexport: {records_per_host_second: 5}\nevents: [{type: loss, start_s: 5, loss_rate: %s, target: {tier: rack}}]";
    RunResult first = evaluate(1, false, yaml.formatted(0.08)).getFirst();
    ObjectNode tree = Json.MAPPER.valueToTree(first);
    tree.withObject("/faults/0").put("oracle_s", 111.0);
    List<RunResult> earlierRuns = List.of(Json.MAPPER.treeToValue(tree, RunResult.class));

    Fault same =
        evaluate(1, false, yaml.formatted(0.08), earlierRuns).getFirst().faults().getFirst();
    Fault other =
        evaluate(1, false, yaml.formatted(0.1), earlierRuns).getFirst().faults().getFirst();

    assertThat(same.faultClass()).isEqualTo(FaultClass.BEYOND_ORACLE);
    assertThat(other.oracleS()).isLessThan(60);
  }

  @Test
  void oracleNamesNeitherOfTwoLinksThatCarryTheSameFlows() throws Exception {
    RunResult run =
        evaluate(
                1,
                false,
                """
                fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 4, hosts_per_rack: 10}
                duration_s: 70
                export: {records_per_host_second: 10}
                routing: {changes_per_minute: 0}
                events:
                  - {type: blackhole, start_s: 5, direction: both, target: {tier: rack}}
                  - {type: loss, start_s: 5, loss_rate: 0.05, direction: both, target: {tier: spine}}
                """)
            .getFirst();

    assertThat(run.faults().getFirst().oracleS()).isLessThan(20);
    assertThat(run.faults().getLast().faultClass()).isEqualTo(FaultClass.BEYOND_ORACLE);
    assertThat(run.oracleFalseAlarms()).isEmpty();
    assertThatThrownBy(() -> Evaluation.mergeResults(List.of(directory, directory)))
        .hasMessageContaining(run.getId() + " is in both");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "faults",
        "known-queues",
        "life-cycle",
        "exporters",
        "events",
        "operations",
        "stratified",
        "held-out",
        "held-out-2",
        "coverage"
      })
  void everyBuiltInCaseIsValid(String suite) throws Exception {
    assertThat(Case.resolve(suite))
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(
                        ScenarioLoader.parse(entry.name(), entry.content(), 1, Map.of()).events())
                    .isNotEmpty());
  }

  private List<RunResult> evaluate(int seedCount, boolean hasBaselines, String yaml)
      throws Exception {
    return evaluate(seedCount, hasBaselines, yaml, List.of());
  }

  private List<RunResult> evaluate(
      int seedCount, boolean hasBaselines, String yaml, List<RunResult> earlierRuns)
      throws Exception {
    Case source =
        new Case(
            "test", "test", (yaml.startsWith("fabric:") ? yaml : FABRIC + yaml).getBytes(UTF_8));
    return new Evaluation(
            new Evaluation.Options(
                2,
                1,
                true,
                hasBaselines,
                false,
                Map.of(),
                AnalysisSettings.DEFAULT,
                AlarmPolicy.DEFAULT),
            directory)
        .runCases(
            IntStream.rangeClosed(1, seedCount)
                .mapToObj(index -> new RunSpec(source, source.getSeed(index)))
                .toList(),
            earlierRuns,
            _ -> {});
  }

  private static void assertNoFalseAlarm(List<RunResult> runs) {
    assertThat(runs).flatMap(RunResult::falseAlarms).isEmpty();
    assertThat(runs).flatMap(RunResult::oracleFalseAlarms).isEmpty();
  }
}
