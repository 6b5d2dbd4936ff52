package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

public final class Commands {
  private Commands() {}

  /** Runs a command in this process, and returns its standard output and standard error. */
  public static String runCommand(int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    int status =
        Waveline.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    assertThat(status).as("exit status; output: %s", output).isEqualTo(expectedStatus);
    return output.toString();
  }

  /** Starts {@code mainClass} in a new JVM with the launcher's options and {@code jvmOptions}. */
  static Process startJvm(List<String> jvmOptions, Class<?> mainClass, String... arguments)
      throws IOException {
    return prepareJvm(jvmOptions, mainClass, arguments).start();
  }

  static ProcessBuilder prepareJvm(
      List<String> jvmOptions, Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@../../bin/jvm.options");
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }
}
