package io.waveline.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.benchmarks.Measurement.Fault;
import io.waveline.benchmarks.Measurement.PhaseUsage;
import io.waveline.benchmarks.Workload.Phase;
import io.waveline.common.Json;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.verdict.AdvisoryEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
  private static final long END_MS = 300_000;

  @ParameterizedTest
  @CsvSource({
    "L1 L2, raised,     link_set,     L1 L2,    30000,  true",
    "'',    raised,     link_set,     L1 L2,    30000,  false",
    "L1 L2, raised,     link_set,     L1 L2 L3, 30000,  false",
    "L1 L2, raised,     link_set,     L2,       30000,  false",
    "L1 L2, raised,     switch,       L1 L2,    30000,  false",
    "L1 L2, raised,     host_or_link, L1,       30000,  false",
    "'',    confirmed,  suspected_fault, L1,    30000,  true",
    "'',    confirmed,  suspected_fault, L2,    30000,  false",
    "'',    confirmed,  suspected_fault, L1,    135000, false",
    "'',    raised,     suspected_fault, L1,    30000,  false",
    "L1 L2, superseded, link_set,     L1 L2,    30000,  false",
    "L1 L2, raised,     link_set,     L1 L2,    10000,  false",
    "L1 L2, raised,     link_set,     L1 L2,    135000, false"
  })
  void acceptsOnlyATimelyAdvisoryThatIsConfirmedOrNamesUnreportedMembers(
      String members, String type, String cause, String links, long endMs, boolean isAccepted) {
    AdvisoryEvent advisory =
        Json.MAPPER.convertValue(
            Map.of(
                "sequence",
                1,
                "coverage",
                1,
                "type",
                type.replace("confirmed", "raised"),
                "confirmed",
                type.equals("confirmed"),
                "cause",
                cause,
                "links",
                links.split(" "),
                "window",
                Map.of("start_ms", endMs - 5_000, "end_ms", endMs)),
            AdvisoryEvent.class);
    Fault fault =
        new Fault(
            "L1", 10_000, END_MS, members.isEmpty() ? List.of() : List.of(members.split(" ")));
    PhaseUsage usage =
        new PhaseUsage(new Phase("normal", 0, END_MS), 1, 0, 0, 0, 0, 0, new byte[0], List.of());

    Report report =
        Report.create(
            List.of(
                new Measurement(
                    Measurement.VERSION,
                    0,
                    1,
                    new Schedule(0, 0, 0),
                    new long[0],
                    Map.of(),
                    List.of(usage),
                    List.of(fault),
                    List.of(),
                    List.of(),
                    List.of(advisory),
                    List.of())));

    List<String> expected = new ArrayList<>();
    if (type.equals("confirmed") && !links.contains("L1")) {
      expected.add("false confirmed advisory on L2 in the window at " + (endMs - 5_000));
    }
    if (!isAccepted) {
      expected.add("the fault on L1 was not named in time");
    }
    assertThat(report.failures()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "spine, true,  false, 2",
    "spine, true,  true,  0",
    "rack,  true,  false, 0",
    "rack,  false, false, 2",
    "host,  false, false, 0"
  })
  void membersAreUnreportedUnlessAnEndOfTheBundleExportsThem(
      String tier, boolean reportsMembers, boolean exportsEveryHop, int expectedMemberCount)
      throws IOException {
    Simulation simulation =
        new Simulation(
            ScenarioLoader.load(
                "small",
                1,
                Map.of(
                    "fabric.cabling",
                    "{rack_switches: 2, host_bundle: 1, rack_bundle: 2, core_bundle: 2, reports_members: %b}"
                        .formatted(reportsMembers),
                    "export.every_hop",
                    String.valueOf(exportsEveryHop),
                    "events",
                    "[{type: loss, start_s: 60, loss_rate: 0.05, target: {tier: %s}}]"
                        .formatted(tier))));

    assertThat(simulation.listUnreportedMemberIds(simulation.getFaults().getFirst().link()))
        .hasSize(expectedMemberCount);
  }
}
