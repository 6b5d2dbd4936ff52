package io.waveline.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;

/** The recorded evidence in an output directory: one file of compressed JSON lines for each run. */
final class EvidenceFiles {
  private final Path directory;

  EvidenceFiles(Path outputDirectory) {
    directory = outputDirectory.resolve("evidence");
  }

  void writeLines(RunResult run, List<EvidenceLine> lines) throws IOException {
    Files.createDirectories(directory);
    try (Writer writer =
        new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(getFile(run))), UTF_8)) {
      for (EvidenceLine line : lines) {
        writer.write(Json.MAPPER.writeValueAsString(line) + "\n");
      }
    }
  }

  /**
   * Deletes the evidence of an earlier evaluation of {@code run}, which may be of another build.
   */
  void deleteLines(RunResult run) throws IOException {
    Files.deleteIfExists(getFile(run));
  }

  List<EvidenceLine> readLines(RunResult run) throws IOException {
    Path file = getFile(run);
    if (!Files.isRegularFile(file)) {
      throw new InvalidInputException(
          file + ": no such file; evaluate " + run.getId() + " with --record");
    }
    List<EvidenceLine> lines = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(new InputStreamReader(new GZIPInputStream(input), UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lines.add(Json.MAPPER.readValue(line, EvidenceLine.class));
      }
    } catch (JacksonException failure) {
      throw new InvalidInputException(
          file.toString(), lines.size() + 1, failure.getOriginalMessage());
    } catch (ZipException | EOFException failure) {
      throw new InvalidInputException(file + ": not a complete gzip file");
    }
    return lines;
  }

  private Path getFile(RunResult run) {
    return directory.resolve(run.name() + "-" + run.seed() + ".jsonl.gz");
  }
}
