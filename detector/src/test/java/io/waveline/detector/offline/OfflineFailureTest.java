package io.waveline.detector.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.window.StarFabric;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineFailureTest {
  @TempDir Path directory;

  @Test
  void refusesRecordsThatAreYearsApart() throws IOException {
    Queue<Datagram> datagrams =
        new ArrayDeque<>(
            List.of(createSflowDatagram(20_000), createSflowDatagram(StarFabric.START_MS)));
    try (WindowReader reader =
        new WindowReader(
            new StarFabric(1).createContext(0).topology(),
            sink -> new CaptureFeed(datagrams::poll, AdmissionSettings.DEFAULTS, sink),
            1)) {
      assertThat(reader.readWindow()).isNotNull();
      assertThatThrownBy(reader::readWindow)
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("from 1970-01-01T00:00:25Z to 2027-01-15T08:00:00Z");
    }
  }

  @Test
  void failedCommitReplacesNoFile() throws IOException {
    Path windows = Files.writeString(directory.resolve("windows.jsonl"), "earlier");
    Files.createDirectories(directory.resolve("verdicts.jsonl/entry"));
    try (ResultFiles results = new ResultFiles(directory, true)) {
      assertThatIOException().isThrownBy(results::commit);
    }
    assertThat(windows).hasContent("earlier");
    assertThat(directory).isDirectoryNotContaining("glob:**.partial");
  }

  @Test
  void commitRemovesTheVerdictsOfAnEarlierRun() throws IOException {
    Path verdicts = Files.writeString(directory.resolve("verdicts.jsonl"), "earlier");
    try (ResultFiles results = new ResultFiles(directory, false)) {
      assertThat(verdicts).exists();
      results.commit();
    }
    assertThat(verdicts).doesNotExist();
  }

  /** Has one flow sample, whose fields are all 0. */
  private static Datagram createSflowDatagram(long captureTimeMs) {
    ByteBuffer payload = ByteBuffer.allocate(64);
    payload.asIntBuffer().put(new int[] {5, 0, 0, 1, 0, 1, 1, 32});
    Datagram datagram = new Datagram().setSource(StarFabric.getExporter(0), 6343);
    datagram.captureTimeUs = 1000 * captureTimeMs;
    return datagram.setPayload(payload.array(), 0, payload.capacity());
  }
}
