package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The {@code waveline} command, given as the words that precede its arguments. */
record WavelineCommand(List<String> prefix) {
  ProcessBuilder createProcessBuilder(String... arguments) {
    return new ProcessBuilder(Stream.concat(prefix.stream(), Stream.of(arguments)).toList())
        .redirectErrorStream(true);
  }

  /** Returns the standard output. Standard error is inherited. */
  String run(String... arguments) throws IOException, InterruptedException {
    Process process =
        createProcessBuilder(arguments)
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("waveline " + String.join(" ", arguments) + " failed: " + output);
    }
    return output;
  }
}
