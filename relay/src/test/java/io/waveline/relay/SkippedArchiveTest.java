package io.waveline.relay;

import static io.waveline.relay.TestChunks.encodeChunk;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.MessageFile;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedArchiveTest {
  private static final long MAX_BYTES = 64 << 10;
  private static final SkippedSpan SPAN = new SkippedSpan(10_000, 190_000);

  private final List<String> warnings = new ArrayList<>();
  private final OutcomeCounts counts = new OutcomeCounts();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsExactlyTheSkippedMessages(boolean isRestarted) throws IOException {
    Spool spool = openSpool();
    appendSeconds(spool, 0, 250);
    if (isRestarted) {
      spool.close();
      spool = openSpool();
    }
    spool.getArchive().addSpan(SPAN);

    List<Long> readSeconds = resolveAll(spool);

    assertThat(readSeconds).containsAll(listRange(0, 10)).containsAll(listRange(190, 250));
    long unreadCount =
        counts.getSnapshot().getOrDefault("skipped", OutcomeCounts.Count.ZERO).recordCount();
    assertThat(unreadCount + readSeconds.size()).isEqualTo(250);
    assertThat(unreadCount > 100).as("whole files were passed over").isEqualTo(!isRestarted);
    assertThat(exportSeconds()).isEqualTo(listRange(10, 190));
    assertThat(warnings).isEmpty();
  }

  @Test
  void deletesTheOldestSkippedMessagesBeforeAnyThatAreUnsent() throws IOException {
    archiveSpan();
    Spool spool = openSpool();
    long archivedBytes = spool.getArchivedBytes();

    for (int second = 250; spool.getSizeBytes() < MAX_BYTES - archivedBytes / 2; second++) {
      appendSeconds(spool, second, second + 1);
      assertThat(spool.getSizeBytes() + spool.getArchivedBytes()).isLessThanOrEqualTo(MAX_BYTES);
    }

    assertThat(spool.getDroppedBytes()).isZero();
    List<Long> seconds = exportSeconds();
    assertThat(seconds).doesNotContain(10L).endsWith(189L);
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains(
            "up to %s have been deleted".formatted(Instant.ofEpochSecond(seconds.getFirst())));
  }

  @Test
  void deletesNoSkippedMessageBeforeTheBoundIsReached() throws IOException {
    archiveSpan();
    Spool spool = openSpool();
    long archivedBytes = spool.getArchivedBytes();

    for (int second = 250; spool.getArchivedBytes() == archivedBytes; second++) {
      appendSeconds(spool, second, second + 1);
    }

    assertThat(spool.getSizeBytes() + archivedBytes).isGreaterThan(MAX_BYTES);
  }

  /** The skipped and the unsent messages together exceed {@link #MAX_BYTES}. */
  @Test
  @ExpectedFailure(bug = "known-8", message = "skipped seconds that remain")
  void keepsTheSkippedMessagesWhenTheSpoolFills() throws IOException {
    archiveSpan();
    Spool spool = openSpool();

    appendSeconds(spool, 250, 750);

    assertThat(exportSeconds()).as("skipped seconds that remain").isEqualTo(listRange(10, 190));
  }

  @Test
  void exportsTheOtherFilesIfOneIsCorrupt() throws IOException {
    archiveSpan();
    Files.writeString(
        directory.resolve(SkippedArchive.listEntries(new FileDisk(directory)).getFirst().path()),
        "damaged content");

    assertThat(exportSeconds()).doesNotContain(10L).endsWith(189L);
    assertThat(warnings).singleElement().asString().contains("torn or corrupt");
  }

  private void archiveSpan() throws IOException {
    Spool spool = openSpool();
    appendSeconds(spool, 0, 250);
    spool.getArchive().addSpan(SPAN);
    resolveAll(spool);
  }

  private Spool openSpool() throws IOException {
    return new Spool(new FileDisk(directory), MAX_BYTES);
  }

  /** Returns the export seconds of the messages that were read. */
  private List<Long> resolveAll(Spool spool) throws IOException {
    spool.close();
    List<Long> seconds = new ArrayList<>();
    for (SpoolChunk chunk; (chunk = spool.poll()) != null; spool.skipFiles(counts)) {
      seconds.add(chunk.getLastExportTimeMs() / 1000);
    }
    spool.deleteResolvedFiles(Long.MAX_VALUE);
    return seconds;
  }

  private List<Long> exportSeconds() throws IOException {
    Files.writeString(directory.resolve(Relay.STATUS_FILE), "{}");
    Path file = directory.resolve("export.messages");
    try (MessageFile.Writer writer = new MessageFile.Writer(file)) {
      SkippedExport.copyMessages(
          directory, new SkippedSpan(0, Long.MAX_VALUE), writer, warnings::add);
      writer.finishFile();
    }
    List<Long> seconds = new ArrayList<>();
    try (MessageFile.Reader reader = new MessageFile.Reader(file)) {
      while (reader.getWatermarkMs() != Long.MAX_VALUE) {
        reader.readBlock(message -> seconds.add(message.getExportTimeMs() / 1000));
      }
    }
    return seconds;
  }

  private static void appendSeconds(Spool spool, long from, long to) {
    for (long second = from; second < to; second++) {
      BinaryWriter messages = new BinaryWriter();
      new FlowMessageWriter()
          .start(ModelCluster.LISTED_EXPORTER, 0, second, 1000 * second)
          .addRecord(new FlowRecord())
          .finish()
          .writeTo(messages);
      spool.append(encodeChunk(1000 * (second - 3), 1000 * second, messages));
    }
  }

  private static List<Long> listRange(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
