package io.waveline.evaluation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.evaluation.RunResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventTablesTest {
  @Test
  void kindsAreWeightedByTheirWeeklyCounts() {
    RunResult run =
        Json.MAPPER.readValue(
            """
        {"version": 1, "name": "week", "seed": 1, "record_count": 0, "elapsed_s": 0,
         "command": "waveline simulate a.yaml --seed 1 --set 'x=2' --output dataset",
         "event_counts": {"host_reboot": 100, "cpu_starvation": 100, "host_crash": 1},
         "false_alarms": [
           {"time_s": 1, "nearby_events": ["host_reboot at host L1 from 0 s"]},
           {"time_s": 1, "nearby_events": []}],
         "event_advisories": [
           {"time_s": 1, "nearby_events": ["host_crash at host L2 from 0 s"]},
           {"time_s": 1, "nearby_events": ["cpu_starvation at host L3 from 0 s"]},
           {"time_s": 9, "nearby_events": ["cpu_starvation at host L3 from 0 s"]}]}
        """,
            RunResult.class);

    // 1% of 50,000 reboots; 1,400 crashes and 1% of 14,000 starvations; 140 of 64,000.
    assertThat(new EventTables(List.of(run)).createWeekTable().rows().getFirst())
        .endsWith("65400", "500.0", "1", "1540", "0.22%");
    assertThat(run.formatEvaluateCommand())
        .isEqualTo("waveline evaluate a.yaml:1 --set 'x=2' --output retry");
  }
}
