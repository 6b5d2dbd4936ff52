package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.server.local.ClusterDirectory;
import io.waveline.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NewClusterStatusTest {
  @TempDir Path directory;

  @Test
  void showsNeitherLinksNorAnAnalysisVersionUntilATopologyIsLoaded() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "tiny", "--duration", 1, "--output", dataset);
    ClusterDirectory cluster =
        ClusterDirectory.openOrCreate(
            directory.resolve("cluster"), 1, dataset, TemporaryCluster.findFreePorts(3));
    Path config = cluster.getConfigFile(0);
    Files.writeString(config, Files.readString(config).replaceFirst("topology:.*\n( .*\n)*", ""));
    String target = "--cluster=" + directory.resolve("cluster");
    try {
      LocalCluster.start(cluster, Waveline.class);

      assertThat(runCommand(0, "status", target))
          .contains("the cluster has no topology")
          .doesNotContain("0 links", "Analysis");

      runCommand(0, "topology", "load", dataset, target);
      assertThat(runCommand(0, "status", target)).contains("links, 100.0%", "Analysis");
    } finally {
      LocalCluster.stop(cluster);
    }
  }
}
