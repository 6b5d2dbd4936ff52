package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ContradictedHashTraceTest {
  @Test
  void traceTreatsAHashThatRecordsContradictAsOpaque() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path dataset = cluster.resolve("dataset");
      runCommand(0, "simulate", "tiny", "--output", dataset);
      Path devices = dataset.resolve("devices.csv");
      Files.writeString(
          devices,
          Files.readString(devices).replaceAll("(?m)^(tor0,.*,(?:murmur3|crc32)),\\d+", "$1,7"));
      String target = "--cluster=" + cluster.start(1, dataset);

      runCommand(0, "replay", dataset, target, "--speed", 0);

      assertThat(List.of("host0:40000", "host8:40000"))
          .map(source -> runCommand(0, "trace", source, "host90:443", "--json", target))
          .map(output -> Json.MAPPER.readTree(output).at("/data/status").asString())
          .containsExactly("opaque", "exact");
    }
  }
}
