package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under packet sampling a delay causes only mild outliers, which no baseline may learn. */
class LastingDelayTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"3, 190", "212, 260"})
  void unrepairedBundleMemberDoesNotRecover(int seed, int durationS) throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            SimulatedFabric.BUNDLES,
            SimulatedFabric.PACKET_SAMPLING.replace("port_counters: true", "port_counters: false"));
    fabric.utilization = 0.03;
    fabric.addEvent("L97", 50, 900, "latency, direction: down, added_latency_ms: 20");

    List<String> changes = fabric.analyzeRun(durationS, seed);

    assertThat(changes)
        .contains("alarm L97 raised")
        .noneMatch(change -> change.endsWith("recovered"));
    assertThat(directory.resolve("results/alarms.jsonl"))
        .content()
        .doesNotContain("blackhole", "no answer");
  }
}
