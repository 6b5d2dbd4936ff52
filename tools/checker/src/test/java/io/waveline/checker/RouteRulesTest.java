package io.waveline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A route of rack0 changes after 7 s, and one of rack1 after 14 s. */
class RouteRulesTest {
  private static final long START_MS = 1_799_000_000_000L;
  private static final String UNKNOWN_LINE =
      "{\"time_ms\":%d,\"device\":\"rack1\",\"unknown\":true}\n".formatted(START_MS + 10_001);

  private final Workload workload =
      new Workload(new Fabric(32, 1), 1, START_MS, START_MS + 20_000, 5000, 20_000);
  private final PrintWriter output = new PrintWriter(Writer.nullWriter());
  private final History history =
      new History(workload, List.of("a"), false, new EventLog(output, output));

  @Test
  void acceptsTheRoutesOfTheWorkload() {
    assertThat(listViolations(20_000, "")).isEmpty();
  }

  @Test
  void acceptsStaleRoutesOnlyIfTheyAreUnknown() {
    history.routeFeedStalls.put(START_MS + 10_500, START_MS + 80_500);

    assertThat(listViolations(10_000, UNKNOWN_LINE)).isEmpty();
    assertThat(listViolations(10_000, "")).singleElement().asString().contains("routes of rack1");
  }

  @Test
  void refusesUnknownRoutesWithoutAStall() {
    assertThat(listViolations(10_000, UNKNOWN_LINE))
        .singleElement()
        .asString()
        .contains("without a stall");
  }

  private List<String> listViolations(long fedDurationMs, String laterLines) {
    RouteRules.checkExport(
        history,
        workload.fabric.formatSnapshots(START_MS, START_MS + fedDurationMs, _ -> true)
            + laterLines);
    return history.eventLog.getViolations();
  }
}
