package io.waveline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.node.StepExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelOomKillsTest {
  @ParameterizedTest
  @CsvSource({"0, 1, true", "3, 4, true", "3, 3, false", "3, 0, false"})
  void recordsOnlyKillsSinceThePreviousStart(
      int firstCount, int secondCount, boolean isRecorded, @TempDir Path directory)
      throws IOException {
    Path failureFile = directory.resolve(StepExecutor.OUT_OF_MEMORY_PATH);
    Files.createDirectory(failureFile.getParent());
    Files.createFile(failureFile);

    for (int count : List.of(firstCount, secondCount)) {
      KernelOomKills.recordNewKills(
          Files.write(directory.resolve("vmstat"), List.of("pgfault 9", "oom_kill " + count)),
          directory);
    }

    assertThat(Files.size(failureFile) > 0).isEqualTo(isRecorded);
  }
}
