package io.waveline.evaluation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.evaluation.RunResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangesTest {
  @Test
  void totalsShowALostAlarmWithoutAnOracle() {
    RunResult before = createRun("\"named_s\": 20");
    RunResult after = createRun("\"suspected_fault_s\": 20");

    assertThat(new Changes(List.of(before), List.of(after)).formatText().replaceAll(" +", " "))
        .contains(
            "| inside the promise named | 1/1 (100.0%) | 1/1 (100.0%) |",
            "| inside the promise with an alarm | 1/1 (100.0%) | 0/1 (0.0%) |");
  }

  private static RunResult createRun(String outcome) {
    return Json.MAPPER.readValue(
        """
        {"version": 1, "name": "loss", "seed": 1, "record_count": 0, "elapsed_s": 0,
         "false_alarms": [],
         "coverage": {"window_count": 0, "incomplete_count": 0, "beyond_tolerance_count": 0, "sum_absolute_error": 0, "worst_error": 0, "worst_time_s": 0},
         "faults": [{"link": "L1", "fault_class": "UNCLASSIFIED", "start_s": 0, "hurt_flows": 200,
                     "flow_count": 900, "is_suspected": false, %s}]}
        """
            .formatted(outcome),
        RunResult.class);
  }
}
