package io.waveline.connectors.inventory;

import io.waveline.common.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Runs a configured command that prints one switch's state as JSON. No shell is involved. */
final class SwitchCommand {
  private static final int TIMEOUT_S = 30;

  private SwitchCommand() {}

  static JsonNode readJson(List<String> template, String switchName, Path workingDirectory)
      throws IOException {
    List<String> command =
        template.stream().map(word -> word.replace("{switch}", switchName)).toList();
    String label = "'" + String.join(" ", command) + "'";
    Path output = Files.createTempFile("waveline-", ".out");
    Path errors = Files.createTempFile("waveline-", ".err");
    try {
      Process process =
          new ProcessBuilder(command)
              .directory(workingDirectory.toFile())
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile())
              .start();
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT_S, TimeUnit.SECONDS)) {
        process.destroyForcibly();
        throw new IOException(label + " did not end within " + TIMEOUT_S + " s");
      }
      if (process.exitValue() != 0) {
        throw new IOException(
            label
                + " exited with status "
                + process.exitValue()
                + ": "
                + new String(Files.readAllBytes(errors), StandardCharsets.UTF_8).strip());
      }
      return Json.MAPPER.readTree(output);
    } catch (JacksonException failure) {
      throw new IOException(
          label + " did not print JSON: " + failure.getOriginalMessage(), failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + label);
    } finally {
      Files.delete(output);
      Files.delete(errors);
    }
  }
}
