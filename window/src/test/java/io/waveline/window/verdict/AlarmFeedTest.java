package io.waveline.window.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlarmFeedTest {
  private static final WindowLine WINDOW =
      new WindowLine(0, 5_000, WindowLine.Status.COMPLETE, 0.998, 9, "00", Findings.NONE, null);
  private static final String EVIDENCE_JSON =
      "{\"flows\":90,\"outlier_flows\":40,\"expected_outlier_flows\":0.5}";
  private static final Evidence EVIDENCE = Json.MAPPER.readValue(EVIDENCE_JSON, Evidence.class);
  private static final List<AlarmChange> RAISE = List.of(AlarmChange.raise("L17", EVIDENCE, true));
  private static final List<AlarmChange> RECOVER =
      List.of(AlarmChange.supersede("L17", AlarmReason.RECOVERED, EVIDENCE));

  @Test
  void writesTheDocumentedFields() {
    AlarmFeed feed = new AlarmFeed();
    assertThat(Json.MAPPER.writeValueAsString(feed.apply(WINDOW, RAISE).getFirst()))
        .startsWith(
            "{\"link\":\"L17\",\"sequence\":1,\"type\":\"raised\",\"window\":{\"start_ms\":0,\"end_ms\":5000},\"coverage\":0.998,\"evidence\":{\"flows\":90,");
    assertThat(Json.MAPPER.writeValueAsString(feed.apply(WINDOW, RECOVER).getFirst()))
        .startsWith(
            "{\"link\":\"L17\",\"sequence\":2,\"type\":\"superseded\",\"supersedes\":1,\"reason\":\"recovered\",");
  }

  @Test
  void keepsOneAlarmOpenAndContinuesSequencesAfterRestore() {
    AlarmFeed feed = new AlarmFeed();
    feed.apply(WINDOW, RAISE);
    BinaryWriter snapshot = new BinaryWriter();
    feed.writeTo(snapshot);
    AlarmFeed restored = AlarmFeed.readFrom(new BinaryReader(snapshot.toByteArray()));

    assertThat(restored.apply(WINDOW, RAISE)).isEmpty();
    assertThat(restored.supersede("L17", "replaced the optic", WINDOW).orElseThrow().reason())
        .isEqualTo(AlarmReason.OPERATOR);
    assertThat(restored.supersede("L17", "again", WINDOW)).isEmpty();
    assertThat(restored.apply(WINDOW, RECOVER)).isEmpty();
    assertThat(restored.apply(WINDOW, RAISE)).extracting(AlarmEvent::sequence).containsExactly(3L);
  }
}
