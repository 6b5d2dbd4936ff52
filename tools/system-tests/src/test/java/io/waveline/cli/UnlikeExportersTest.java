package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dual-homed hosts, about half of whose switches export timestamps in whole seconds. */
class UnlikeExportersTest {
  /** The first cable of one host in each rack. */
  private static final List<String> LINKS =
      IntStream.range(0, 12).mapToObj(rack -> "L" + (8 * rack + rack % 8)).toList();

  private SimulatedFabric fabric;

  @BeforeEach
  void createFabric(@TempDir Path directory) {
    fabric =
        new SimulatedFabric(
            directory,
            SimulatedFabric.DUAL_HOMED_HOSTS,
            "records_per_host_second: 20, port_counters: true, variants: {second_timestamps: 0.5}");
  }

  @Test
  void slowHostsRaiseNoAlarm() throws IOException {
    LINKS.forEach(
        link ->
            fabric.addEvent(
                link, 100, 200, "cpu_starvation, wait_ms: 0, duty_cycle: 1, factor: 10"));

    assertThat(fabric.analyzeRun(200, 1)).noneMatch(change -> change.startsWith("alarm"));
  }

  @Test
  void siblingsOfSlowCablesAreNotNamedAlone() throws IOException {
    LINKS.forEach(
        link -> fabric.addEvent(link, 100, 200, "latency, added_latency_ms: 10, direction: both"));

    assertThat(fabric.analyzeRun(200, 1))
        .anyMatch(change -> change.startsWith("alarm"))
        .allSatisfy(change -> assertThat(change.split(" ")).containsAnyElementsOf(LINKS));
  }
}
