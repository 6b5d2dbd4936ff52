package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FullDiskTest {
  @Test
  void failedAnalysisLeavesOnlyTheEarlierResults(@TempDir Path directory) throws IOException {
    Path dataset = directory.resolve("dataset");
    Path output = Files.createDirectory(directory.resolve("output"));
    runCommand(0, "simulate", "tiny", "--duration", 5, "--output", dataset);
    Path windows = Files.writeString(output.resolve("windows.jsonl"), "earlier");
    Files.createSymbolicLink(output.resolve("verdicts.jsonl.partial"), Path.of("/dev/full"));

    runCommand(1, "analyze", dataset, "--verdicts", "--output", output);

    assertThat(windows).hasContent("earlier");
    assertThat(output).isDirectoryNotContaining(file -> !file.equals(windows));
  }
}
