package io.waveline.relay;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.flow.MessageFile;
import io.waveline.protocol.SkippedSpan;
import io.waveline.runtime.system.FileDisk;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the messages of skipped windows from a relay, which may be running. It only reads. */
public final class SkippedExport {
  private final MessageFile.Writer writer;
  private final Consumer<String> warnings;

  private SkippedExport(MessageFile.Writer writer, Consumer<String> warnings) {
    this.writer = writer;
    this.warnings = warnings;
  }

  /** Writes the archived messages whose export time is in {@code range}. */
  public static void copyMessages(
      Path dataDirectory, SkippedSpan range, MessageFile.Writer writer, Consumer<String> warnings)
      throws IOException {
    if (!FileChecks.isRegularFile(dataDirectory.resolve(Relay.STATUS_FILE))) {
      throw new InvalidInputException(
          dataDirectory + ": has no " + Relay.STATUS_FILE + "; expected a relay's data directory");
    }
    SkippedExport export = new SkippedExport(writer, warnings);
    List<SkippedArchive.Entry> entries = SkippedArchive.listEntries(new FileDisk(dataDirectory));
    for (SkippedArchive.Entry entry : entries) {
      SkippedSpan span =
          new SkippedSpan(
              Math.max(range.startMs(), entry.span().startMs()),
              Math.min(range.endMs(), entry.span().endMs()));
      if (span.startMs() < span.endMs()) {
        export.copyFile(dataDirectory.resolve(entry.path()), span);
      }
    }
    // The files are numbered from 0, and deleted in that order.
    if (writer.getRecordCount() > 0 && entries.getFirst().number() > 0) {
      export.warnOfDeletion(dataDirectory.resolve(entries.getFirst().path()), range);
    }
  }

  private void warnOfDeletion(Path oldestFile, SkippedSpan range) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(oldestFile))) {
      SpoolChunk chunk = SpoolChunk.readNext(input);
      while (chunk != null && chunk.messageCount() == 0) {
        chunk = SpoolChunk.readNext(input);
      }
      if (chunk != null && range.startMs() <= chunk.getLastExportTimeMs()) {
        warnings.accept(
            "records of skipped windows up to %s have been deleted; a larger max_spool_bytes keeps more"
                .formatted(Instant.ofEpochMilli(chunk.getLastExportTimeMs())));
      }
    } catch (NoSuchFileException | CorruptChunkException _) {
      // copyFile has reported this if the file is in the range.
    }
  }

  private void copyFile(Path file, SkippedSpan span) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (SpoolChunk chunk; (chunk = readChunk(input, file)) != null; ) {
        chunk.forEachMessage(
            message -> {
              if (span.contains(message.getExportTimeMs())) {
                writer.addMessage(message);
              }
            });
        writer.writeBlock(chunk.getWatermarkMs());
      }
    } catch (NoSuchFileException _) {
      warnings.accept(
          file + ": the relay deleted it during the export, to make room for its spool");
    }
  }

  private @Nullable SpoolChunk readChunk(InputStream input, Path file) throws IOException {
    try {
      return SpoolChunk.readNext(input);
    } catch (CorruptChunkException failure) {
      warnings.accept(file + ": ignoring the rest of the file: " + failure.getMessage());
      return null;
    }
  }
}
