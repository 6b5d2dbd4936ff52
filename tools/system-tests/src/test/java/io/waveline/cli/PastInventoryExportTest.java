package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.window.verdict.WindowLine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class PastInventoryExportTest {
  @TempDir Path directory;

  @Test
  void exportsOfAPastPeriodKeepALinkThatWasRemovedSince() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(
        0,
        "simulate",
        "demo",
        "--seed",
        1,
        "--duration",
        15,
        "--set",
        "events=[]",
        "--output",
        dataset);
    Topology original = Topology.load(dataset);
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(1, dataset);
      runCommand(0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 0);
      long pastMs;
      try (ClusterClient client = ClusterClient.open(clusterDirectory.toString(), null)) {
        pastMs = client.getJsonLines("/api/v1/windows", WindowLine.class).getFirst().startMs();
      }
      String routes = exportRoutes(clusterDirectory, pastMs);
      assertThat(routes).contains("next_hops");

      removeUplink(dataset, original);
      runCommand(0, "topology", "load", dataset, "--cluster", clusterDirectory);

      Path output = directory.resolve("exported");
      runCommand(
          0, "topology", "export", output, "--from-ms", pastMs, "--cluster", clusterDirectory);
      assertThat(Topology.load(output).getContentHash()).isEqualTo(original.getContentHash());
      assertThat(exportRoutes(clusterDirectory, pastMs)).isEqualTo(routes);
      assertThat(directory.resolve("errors")).content().contains("the inventory changed at");
      runCommand(0, "topology", "export", output, "--cluster", clusterDirectory);
      assertThat(Topology.load(output).getLinkCount()).isEqualTo(original.getLinkCount() - 1);
    }
  }

  private static void removeUplink(Path dataset, Topology topology) throws Exception {
    int link =
        IntStream.range(0, topology.getLinkCount())
            .filter(index -> !topology.isHostLink(index))
            .findFirst()
            .orElseThrow();
    List<String> rows = new ArrayList<>(Files.readAllLines(dataset.resolve("links.csv")));
    rows.removeIf(row -> row.startsWith(topology.getLinkId(link) + ","));
    Files.write(dataset.resolve("links.csv"), rows);
  }

  /** The command writes to the standard output of its process. */
  private String exportRoutes(Path clusterDirectory, long fromMs) throws Exception {
    Path output = directory.resolve("routes.jsonl");
    Process process =
        Commands.prepareJvm(
                List.of(),
                Waveline.class,
                "routes",
                "export",
                "--from-ms",
                Long.toString(fromMs),
                "--cluster",
                clusterDirectory.toString())
            .redirectOutput(output.toFile())
            .redirectError(directory.resolve("errors").toFile())
            .start();
    assertThat(process.waitFor()).isZero();
    return Files.readString(output);
  }
}
