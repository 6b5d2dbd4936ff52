package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.MessageFile;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.capture.CaptureMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedMessagesTest {
  @TempDir private Path directory;

  @Test
  void analyzesTheFilesOfARelayPairLikeTheCapturesAndRefusesDamagedOnes() throws IOException {
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "tiny", "--seed", 1, "--duration", 40, "--output", dataset);
    runCommand(0, "analyze", dataset, "--output", directory.resolve("expected"));
    Path captures = Files.move(dataset.resolve("flows"), directory.resolve("captures"));
    Path file = Files.createDirectory(dataset.resolve("flows")).resolve("relay1.messages");
    convertCaptures(captures, file);
    Files.copy(file, file.resolveSibling("relay2.messages"));
    Object[] analyze = {"analyze", dataset, "--output", directory.resolve("actual")};

    runCommand(0, analyze);

    assertThat(directory.resolve("actual/windows.jsonl"))
        .isNotEmptyFile()
        .hasSameTextualContentAs(directory.resolve("expected/windows.jsonl"));
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 16));
    assertThat(runCommand(2, analyze)).contains("relay1.messages", "truncated");
    content[content.length / 2] ^= 1;
    Files.write(file, content);
    assertThat(runCommand(2, analyze)).contains("relay1.messages: at byte");
    Files.createFile(file.resolveSibling("other.pcap"));
    assertThat(runCommand(2, analyze)).contains("both captures and");
  }

  @Test
  void exportRefusesBadArgumentsAndLeavesNoFile() throws IOException {
    Path output = directory.resolve("flows/relay1.messages");

    assertThat(runCommand(2, "export-skipped", directory, "--output", output))
        .contains("expected a relay's data directory");
    Files.writeString(directory.resolve("status.json"), "{}");
    assertThat(runCommand(1, "export-skipped", directory, "--output", output))
        .contains("no skipped records");
    assertThat(runCommand(2, "export-skipped", directory, "--output", output, "--from", "noon"))
        .contains("--from must be");
    assertThat(directory.resolve("flows")).isEmptyDirectory();
    Files.writeString(output, "earlier export");
    assertThat(runCommand(2, "export-skipped", directory, "--output", output)).contains("exists");
    assertThat(output).hasContent("earlier export");
  }

  private static void convertCaptures(Path captures, Path file) throws IOException {
    try (MessageFile.Writer writer = new MessageFile.Writer(file);
        CaptureFeed feed =
            new CaptureFeed(
                CaptureMerger.openDirectory(captures, _ -> {}),
                AdmissionSettings.DEFAULTS,
                new ProblemSummary(writer::addMessage))) {
      while (feed.advance()) {
        writer.writeBlock(feed.getWatermarkMs());
      }
      writer.finishFile();
    }
  }
}
