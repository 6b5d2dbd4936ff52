package io.waveline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.server.TestCluster;
import io.waveline.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopbackFoundingTest {
  @TempDir private Path directory;

  @Test
  void lostDataDirectoryNeedsTheCommand() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      TestCluster.waitUntil(() -> Files.exists(directory.resolve("node.yaml.0.initialized")));
      cluster.stopNode(0);
      Files.move(directory.resolve("data-0"), directory.resolve("lost"));

      cluster.launchNode(0);

      assertThat(cluster.get("/readyz").body()).contains("waveline cluster init");
      TestCluster.waitUntil(
          () -> cluster.send("POST", "/api/v1/cluster/init", "").statusCode() == 200);
      assertThat(cluster.get("/readyz").statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"east, 127.0.0.2, true", "west, 127.0.0.2, false", "east, 192.0.2.1, false"})
  void needsANewClusterIdAndOnlyLoopbackMembers(String clusterId, String host, boolean isExpected)
      throws IOException {
    Files.writeString(directory.resolve("node.yaml.0.initialized"), "west\n");
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "{cluster_id: %s, data_directory: data, members: [{id: 0}, {id: 1, host: %s}]}"
                .formatted(clusterId, host));

    assertThat(LoopbackFounding.findPending(NodeSettings.load(file, 0)).isPresent())
        .isEqualTo(isExpected);
  }
}
