package io.waveline.evaluation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.evaluation.ErrorKind;
import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlarmTablesTest {
  private static final RunResult RUN =
      Json.MAPPER.readValue(
          """
          {"version": 1, "name": "week", "seed": 1, "record_count": 0, "elapsed_s": 0,
           "event_counts": {"repeated_pauses": 15},
           "false_alarms": [{"time_s": 1, "nearby_events": ["repeated_pauses at host L1 from 0 s"]}],
           "event_advisories": [
             {"time_s": 1, "cause": "suspected_fault", "nearby_events": ["repeated_pauses at host L1 from 0 s"]},
             {"time_s": 1, "cause": "suspected_fault", "nearby_events": ["repeated_pauses at host L2 from 0 s"]}],
           "faults": [
             {%1$s, "tier": "rack", "named_s": 40, "suspected_fault_s": 15, %2$s},
             {%1$s, "tier": "host", "suspected_fault_s": 20, %2$s},
             {%1$s, "tier": "host", "named_s": 125, "suspected_fault_s": 30, "confirmed_s": 45, %2$s},
             {%1$s, "tier": "host"}]}
          """
              .formatted(
                  """
                  "fault_class": "CLEAR", "start_s": 0, "hurt_flows": 200, "flow_count": 900, "is_suspected": false
                  """,
                  "\"advisory_causes\": [\"suspected_fault\"]"),
          RunResult.class);

  @Test
  void reportsAlarmsApartFromNaming() {
    assertThat(AlarmTables.createClassTable(List.of(RUN)).rows())
        .containsExactly(
            List.of(
                "clear, between switches",
                "1/1 (100.0%)",
                "15.0",
                "15.0",
                "1/1 (100.0%)",
                "40.0",
                "40.0",
                "1/1 (100.0%)",
                "40.0"),
            List.of(
                "clear, on a host link",
                "2/3 (66.7%)",
                "30.0",
                "never",
                "0/3 (0.0%)",
                "",
                "",
                "1/3 (33.3%)",
                "45.0"));
  }

  @Test
  void faultWithOnlyASuspectedFaultAdvisoryIsAMissingAlarmAndNoMiss() {
    assertThat(RUN.faults()).map(Fault::isAlarmMissing).containsExactly(false, true, true, false);
    assertThat(RUN.faults()).map(Fault::isMissed).containsExactly(false, false, false, true);
    assertThat(RUN.faults()).map(Fault::isUnconfirmed).containsExactly(false, true, false, false);
    assertThat(ErrorKind.NO_ALARM.occursIn(RUN)).isTrue();
  }

  @Test
  void precisionWeighsFaultsAndEventsByTheirWeeklyCounts() {
    List<List<String>> rows = new EventTables(List.of(RUN)).createPrecisionTable().rows();

    // 10 false alarms a week, and alarms for a quarter of 40 or of 150 faults.
    assertThat(rows.getFirst()).endsWith("10.0", "0.3 to 55.7", "50.0%", "78.9%");
    assertThat(rows)
        .filteredOn(row -> row.getFirst().equals("suspected_fault"))
        .singleElement()
        .satisfies(row -> assertThat(row).contains("20.0", "60.0%"));
  }
}
