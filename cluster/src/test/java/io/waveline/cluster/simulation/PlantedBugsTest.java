package io.waveline.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the files of {@code bin/simulate-cluster --plant} in step with the source code. */
class PlantedBugsTest {
  static List<Path> listBugFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/planted-bugs"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listBugFiles")
  void sourceFileContainsTheReplacedText(Path bugFile) throws IOException {
    List<String> lines = Files.readAllLines(bugFile);
    String replacedText = lines.get(2).substring(1);

    assertThat(Files.readString(Path.of("..", lines.get(1))).contains(replacedText))
        .as("%s: %s contains '%s'", bugFile.getFileName(), lines.get(1), replacedText)
        .isTrue();
  }
}
