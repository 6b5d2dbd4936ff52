package io.waveline.window.verdict;

import static io.waveline.window.verdict.AdvisoryCause.INCOMPLETE_WINDOW;
import static io.waveline.window.verdict.AdvisoryCause.LINK_SET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdvisoryFeedTest {
  private static final WindowLine WINDOW =
      new WindowLine(0, 5_000, WindowLine.Status.INCOMPLETE, 0.6, 9, "00", Findings.NONE, null);
  private static final Evidence EVIDENCE = new Evidence(90, 40, 0.5);
  private static final AdvisoryChange RAISE =
      AdvisoryChange.raise(List.of("L2", "L1"), LINK_SET, EVIDENCE);
  private static final AdvisoryChange SUPERSEDE =
      AdvisoryChange.supersede(List.of("L1", "L2"), LINK_SET, AdvisoryReason.ALARMED, EVIDENCE);

  @Test
  void writesTheDocumentedFields() {
    List<AdvisoryEvent> events =
        new AdvisoryFeed()
            .apply(WINDOW, List.of(RAISE.withSymptom(Symptom.REDUCED_RATE, 1_000), SUPERSEDE));

    assertThat(Json.MAPPER.writeValueAsString(events.getFirst()))
        .isEqualTo(
            """
            {"id":"A1","sequence":1,"type":"raised","links":["L1","L2"],"cause":"link_set",\
            "window":{"start_ms":0,"end_ms":5000},"coverage":0.6,\
            "evidence":{"flows":90,"outlier_flows":40,"expected_outlier_flows":0.5},\
            "symptom":"reduced_rate","onset_ms":1000}\
            """);
    assertThat(Json.MAPPER.writeValueAsString(events.getLast()))
        .startsWith(
            """
            {"id":"A1","sequence":2,"type":"superseded","supersedes":1,"reason":"alarmed",\
            """);
  }

  @Test
  void raisesAConfirmedAdvisoryUnderANewId() {
    AdvisoryChange confirmation =
        AdvisoryChange.supersede(RAISE.links(), LINK_SET, AdvisoryReason.CONFIRMED, EVIDENCE);

    assertThat(
            new AdvisoryFeed()
                .apply(WINDOW, List.of(RAISE, confirmation, RAISE.withConfirmation(true))))
        .map(Json.MAPPER::writeValueAsString)
        .satisfiesExactly(
            line -> assertThat(line).doesNotContain("confirmed"),
            line -> assertThat(line).contains("\"id\":\"A1\"", "\"reason\":\"confirmed\""),
            line -> assertThat(line).contains("\"id\":\"A2\"", "\"confirmed\":true"));
  }

  @Test
  void keepsOneAdvisoryOpenPerCauseAndLinkSetAfterRestore() {
    AdvisoryFeed feed = new AdvisoryFeed();
    feed.apply(WINDOW, List.of(RAISE));
    BinaryWriter snapshot = new BinaryWriter();
    feed.writeTo(snapshot);
    AdvisoryChange otherCause = AdvisoryChange.raise(RAISE.links(), INCOMPLETE_WINDOW, EVIDENCE);
    AdvisoryChange otherLinks = AdvisoryChange.raise(List.of("L1, L2"), LINK_SET, EVIDENCE);

    assertThat(
            AdvisoryFeed.readFrom(new BinaryReader(snapshot.toByteArray()))
                .apply(WINDOW, List.of(RAISE, otherCause, otherLinks, SUPERSEDE, SUPERSEDE, RAISE)))
        .extracting(AdvisoryEvent::id, AdvisoryEvent::sequence)
        .containsExactly(tuple("A2", 1L), tuple("A3", 1L), tuple("A1", 2L), tuple("A4", 1L));
  }
}
