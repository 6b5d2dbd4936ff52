package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.Json;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

/** Release 236a423 encoded these pages of history. */
class ReleasedPagesTest {
  @Test
  void decodesWindows() throws IOException {
    assertThat(
            PagedLog.decodePage(
                readResource("window-page-version-1"), CommittedWindow::readLineJson))
        .map(json -> Json.MAPPER.readValue(json, WindowLine.class).recordCount())
        .containsExactly(622L, 716L, 724L, 619L, 663L, 696L, 698L, 637L, 675L, 641L, 692L, 623L);
  }

  @Test
  void decodesAlarmEvents() throws IOException {
    assertThat(PagedLog.decodePage(readResource("alarm-page-version-1"), AlarmLog.Entry::readFrom))
        .map(AlarmLog.Entry::event)
        .extracting(AlarmEvent::link, AlarmEvent::offset, event -> event.evidence().outlierFlows())
        .containsExactly(tuple("L26", 1L, 18L));
  }

  private byte[] readResource(String name) throws IOException {
    try (InputStream input = getClass().getResourceAsStream(name)) {
      return input.readAllBytes();
    }
  }
}
