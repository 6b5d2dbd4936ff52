package io.waveline.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdvisoryLogTest {
  private static final String SCENARIO =
      """
      extends: tiny
      events:
        - {type: blackhole, start_s: 10, target: {link: L1}}
        - {type: blackhole, start_s: 10, flow_fraction: 0.5, target: {link: L2}}
        - {type: reduced_rate, start_s: 10, target: {link: L3}}
        - {type: loss, start_s: 10, target: {link: L4}}
        - {type: host_reboot, start_s: 0, duration_s: 5, drain_s: 200, target: {link: L20}}
        - {type: cpu_starvation, start_s: 190, target: {link: L21}}
        - {type: new_rack, start_s: 190, target: {link: L40}}
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostAdvisoryCountsOnlyForSilenceOrForACeilingWithoutCounters(boolean hasCounters) {
    Simulation simulation = createSimulation(hasCounters);
    AdvisoryLog log = createLog(simulation, 30, "L1", "L2", "L3", "L4");

    assertThat(simulation.getFaults().stream().map(log::findAdvisory))
        .allMatch(advisory -> advisory.delayS() == 20)
        .map(RunResult.FaultAdvisory::isAcceptable)
        .containsExactly(true, false, !hasCounters, false);
    assertThat(log.findEventAdvisories()).isEmpty();
    assertThat(createLog(simulation, 135, "L1").findAdvisory(simulation.getFaults().getFirst()))
        .as("after the deadline")
        .isNull();
  }

  @Test
  void suspectedFaultNamesOnlyItsOwnLinkWithinTheDeadline() {
    Simulation simulation = createSimulation(false);
    AdvisoryLog log = createLog(simulation, AdvisoryCause.SUSPECTED_FAULT, 30, "L4");
    AdvisoryLog lateLog = createLog(simulation, AdvisoryCause.SUSPECTED_FAULT, 135, "L4");

    assertThat(simulation.getFaults())
        .map(log::getSuspectedFaultSeconds)
        .containsExactly(null, null, null, 20.0);
    assertThat(simulation.getFaults()).map(log::findAdvisory).containsOnlyNulls();
    assertThat(simulation.getFaults()).map(lateLog::getSuspectedFaultSeconds).containsOnlyNulls();
  }

  @Test
  void advisoryWithoutAFaultIsAttributedByTheEventsFootprint() {
    AdvisoryLog log = createLog(createSimulation(false), 300, "L20", "L47", "L22");

    assertThat(log.findEventAdvisories())
        .map(RunResult.EventAdvisory::nearbyEvents)
        .containsExactly(
            List.of("host_reboot at host L20 from 0 s"),
            List.of("new_rack at host L40 from 190 s"),
            List.of());
  }

  /** L0 to L7 are the host links of tor0, and L8 is one of tor1. */
  @ParameterizedTest
  @CsvSource({"tor0, L0, true", "tor1, L0, false", "tor1, L8, false"})
  void confirmedSwitchAdvisoryIsTrueOnlyForTheFailingSwitch(
      String device, String link, boolean isTrue) throws IOException {
    Simulation simulation =
        new Simulation(
            ScenarioLoader.load(
                "tiny",
                1,
                Map.of(
                    "events",
                    "[{type: line_card_failure, start_s: 10, port_fraction: 0.4, target: {link: L0}}]")));
    PlacedEvent failure = simulation.getSwitchFailures().getFirst();
    AdvisoryLog log = createLog(simulation, 30);
    log.addEvents(
        List.of(
            createEvent(
                simulation,
                30,
                Map.of(
                    "cause",
                    "switch",
                    "links",
                    List.of(link),
                    "device",
                    device,
                    "confirmed",
                    true))));

    assertThat(new GroundTruth(simulation).listFailingPorts(failure))
        .map(PlacedEvent::getLinkId)
        .containsExactly("L0", "L1", "L2", "L3");
    assertThat(log.findSwitchAdvisory(failure).isPresent()).isEqualTo(isTrue);
    assertThat(log.countConfirmations(failure, List.of("L0"))).isEqualTo(isTrue ? 1 : 0);
    assertThat(log.findEventAdvisories()).hasSize(isTrue ? 0 : 1);
  }

  private static AdvisoryEvent createEvent(
      Simulation simulation, int timeS, Map<String, Object> subject) {
    long endMs = simulation.getStartMs() + 1000L * timeS;
    Map<String, Object> fields = new HashMap<>(subject);
    fields.putAll(
        Map.of(
            "sequence",
            1,
            "type",
            "raised",
            "window",
            new AlarmEvent.Window(endMs - 5000, endMs),
            "coverage",
            1));
    return Json.MAPPER.convertValue(fields, AdvisoryEvent.class);
  }

  private static Simulation createSimulation(boolean hasCounters) {
    return new Simulation(
        ScenarioLoader.parse(
            "test",
            SCENARIO.getBytes(StandardCharsets.UTF_8),
            1,
            Map.of("export.port_counters", String.valueOf(hasCounters))));
  }

  private static AdvisoryLog createLog(Simulation simulation, int timeS, String... links) {
    return createLog(simulation, AdvisoryCause.HOST_OR_LINK, timeS, links);
  }

  private static AdvisoryLog createLog(
      Simulation simulation, AdvisoryCause cause, int timeS, String... links) {
    AdvisoryLog log =
        new AdvisoryLog(simulation, new GroundTruth(simulation), new EventAttribution(simulation));
    for (String link : links) {
      log.addEvents(
          List.of(createEvent(simulation, timeS, Map.of("cause", cause, "links", List.of(link)))));
    }
    return log;
  }
}
