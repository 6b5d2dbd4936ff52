package io.waveline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NonBlockingOutputTest {
  @Test
  void returnsWhileTheTargetIsStalledAndWritesInOrderAfterwards() throws IOException {
    try (PipedInputStream input = new PipedInputStream(1)) {
      PrintStream stalled = new PrintStream(new PipedOutputStream(input), false, UTF_8);
      PrintStream output = new PrintStream(new NonBlockingOutput(stalled), true, UTF_8);

      output.print("ab");
      output.print("c");

      assertThat(input.readNBytes(3)).asString(UTF_8).isEqualTo("abc");
    }
  }

  @Test
  void launcherMapsNoFileOfPerformanceCounters() throws IOException {
    assertThat(Files.readAllLines(Path.of("../../bin/jvm.options")))
        .contains("-XX:+PerfDisableSharedMem");
  }
}
