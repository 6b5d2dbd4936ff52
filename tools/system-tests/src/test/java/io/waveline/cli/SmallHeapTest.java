package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallHeapTest {
  /** Nearly all 192 links are candidates, and each slow flow may cross dozens of them. */
  private static final String OVERLAPPING_FAULTS =
      """
      version: 1
      duration_s: 50
      fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 4, hosts_per_rack: 3, planes: 4,
        spines_per_plane: 5, opaque_fraction: 1}
      export: {records_per_host_second: 150}
      events:
        - {type: loss, repeat: 12, start_s: 35, duration_s: 35, loss_rate: 0.05, direction: both,
          target: {tier: {choice: [rack, spine]}}}
        - {type: latency, repeat: 12, start_s: 35, duration_s: 35, added_latency_ms: 10,
          direction: both, target: {tier: host}}
      """;

  @Test
  void analyzesOverlappingFaultsBehindOpaqueHashesIn120MiB(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path scenario = Files.writeString(directory.resolve("faults.yaml"), OVERLAPPING_FAULTS);
    Path dataset = directory.resolve("dataset");
    Path results = directory.resolve("results");
    Commands.runCommand(0, "simulate", scenario, "--seed", 1, "--output", dataset);

    Process process =
        Commands.startJvm(
            List.of("-Xmx120m", "-XX:+UseSerialGC"),
            Waveline.class,
            "analyze",
            dataset.toString(),
            "--threads=2",
            "--output=" + results);
    try {
      assertThat(process.waitFor()).as("exit status, 3 after an OutOfMemoryError").isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readAllLines(results.resolve("windows.jsonl"))).hasSize(10);
  }
}
