package io.waveline.window.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import org.junit.jupiter.api.Test;

class VerdictTest {
  @Test
  void decodesAVerdictWithoutAdvisoriesOrSymptoms() {
    String json =
        """
        {"window":{"start_ms":0,"end_ms":5000,"status":"complete","coverage":1.0,"record_count":9,"digest":"00"},
         "alarm_changes":[{"link":"L1","safe_to_drain":true,
           "evidence":{"flows":9,"outlier_flows":4,"expected_outlier_flows":0.5}}]}
        """;

    Verdict verdict =
        Verdict.decode(
            new BinaryWriter().writeByte(1).writeBytes(json.getBytes(UTF_8)).toByteArray());

    assertThat(verdict.advisoryChanges()).isEmpty();
    assertThat(verdict.alarmChanges())
        .containsExactly(AlarmChange.raise("L1", new Evidence(9, 4, 0.5), true));
  }
}
