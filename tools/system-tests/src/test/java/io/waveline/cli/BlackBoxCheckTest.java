package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.checker.Checker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class BlackBoxCheckTest {
  private static final int PORT_COUNT = 9;

  @Test
  void keepsThePromisesThroughAKillAPauseAndAWipedDisk(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    int status =
        Checker.executeCommand(
            "local",
            "--waveline=" + Path.of(System.getProperty("java.home"), "bin", "java"),
            "--waveline=--enable-native-access=ALL-UNNAMED",
            "--waveline=--class-path=" + System.getProperty("java.class.path"),
            "--waveline=" + Waveline.class.getName(),
            "--output=" + directory,
            "--node-count=3",
            "--base-port=" + TemporaryCluster.findFreePorts(PORT_COUNT),
            "--seconds=55",
            "--rate=5000",
            "--first-fault-seconds=35",
            "--max-outage-seconds=6",
            "--faults=kill,pause,wipe_disk");

    String events = Files.readString(directory.resolve("events.log"));
    assertThat(status).as("exit status; see %s:%n%s", directory, events).isZero();
    assertThat(events)
        .contains("injecting KILL", "injecting PAUSE", "injecting WIPE_DISK")
        .contains("faults named 1/1", "equal to analyze 11");
  }
}
