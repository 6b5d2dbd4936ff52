package io.waveline.detector.offline;

import io.waveline.common.FileChecks;
import io.waveline.common.Json;
import io.waveline.detector.offline.FeedAnalysis.AnalyzedWindow;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes the result files under temporary names, so that a failed run leaves earlier results. */
public final class ResultFiles implements Closeable {
  private static final String WINDOWS = "windows.jsonl";
  private static final String ALARMS = "alarms.jsonl";
  private static final String ADVISORIES = "advisories.jsonl";
  private static final String VERDICTS = "verdicts.jsonl";

  private final Path directory;
  private final Map<String, BufferedWriter> writerByName = new LinkedHashMap<>();

  public ResultFiles(Path directory, boolean includesVerdicts) throws IOException {
    this.directory = Files.createDirectories(directory);
    for (String name :
        includesVerdicts
            ? List.of(WINDOWS, ALARMS, ADVISORIES, VERDICTS)
            : List.of(WINDOWS, ALARMS, ADVISORIES)) {
      writerByName.put(name, Files.newBufferedWriter(getTemporaryFile(name)));
    }
  }

  public void append(AnalyzedWindow window) throws IOException {
    writeLine(WINDOWS, window.verdict().window());
    for (AlarmEvent event : window.events()) {
      writeLine(ALARMS, event);
    }
    for (AdvisoryEvent event : window.advisoryEvents()) {
      writeLine(ADVISORIES, event);
    }
    if (writerByName.containsKey(VERDICTS)) {
      writeLine(VERDICTS, window.verdict());
    }
  }

  /** Replaces the earlier results, once every file is completely written. */
  public void commit() throws IOException {
    for (Map.Entry<String, BufferedWriter> entry : writerByName.entrySet()) {
      entry.getValue().close();
      Path file = directory.resolve(entry.getKey());
      if (FileChecks.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(file + ": expected a file, got a directory");
      }
    }
    if (!writerByName.containsKey(VERDICTS)) {
      Files.deleteIfExists(directory.resolve(VERDICTS));
    }
    for (String name : writerByName.keySet()) {
      Files.move(getTemporaryFile(name), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<String, BufferedWriter> entry : writerByName.entrySet()) {
      try {
        entry.getValue().close();
      } catch (IOException _) {
        // A writer that is still open belongs to a failed run, whose output is discarded.
      }
      Files.deleteIfExists(getTemporaryFile(entry.getKey()));
    }
  }

  private void writeLine(String name, Object value) throws IOException {
    Objects.requireNonNull(writerByName.get(name))
        .append(Json.MAPPER.writeValueAsString(value))
        .append('\n');
  }

  private Path getTemporaryFile(String name) {
    return directory.resolve(name + ".partial");
  }
}
