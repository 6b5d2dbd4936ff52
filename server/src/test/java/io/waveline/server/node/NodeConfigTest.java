package io.waveline.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import io.waveline.server.TestCluster;
import io.waveline.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @TempDir Path directory;

  @Test
  void selectsAMemberOfASharedFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "\uFEFFcluster_id: west\r\nnode_id: 1\r\ndata_directory: data/{node_id}\r\nmembers:\r\n- {id: 1}\r\n- {id: 2, http_port: 9000, zone: b}\r\n");

    NodeSettings settings = NodeSettings.load(file, 2);

    assertThat(settings.localMember().peerAddress()).isEqualTo(new Endpoint("127.0.0.1", 9002));
    assertThat(settings.resolvePath(settings.config().dataDirectory()))
        .isEqualTo(directory.resolve("data/2"));
    assertThat(NodeSettings.load(file, null).localMember().httpAddress().port()).isEqualTo(7400);
  }

  @Test
  void checksTheTopologyFilesAgainOnlyAfterTheyChange() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      NodeSettings settings = NodeSettings.load(directory.resolve("node.yaml"), null);
      TestCluster.waitUntil(
          () -> InitialTopology.load(settings, directory.resolve("data-0")).isEmpty());
      cluster.stopNode(0);
      assertThat(cluster.start(0).get("/api/v1/links/core1").statusCode()).isEqualTo(200);
      cluster.stopNode(0);

      Files.writeString(
          directory.resolve("links.csv"), TestCluster.LINKS + "core3,s0,3,s7,3,100\n");

      assertThatThrownBy(() -> cluster.launchNode(0)).hasMessageContaining("links.csv:6");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          threads: 1                                         | the key members is required
          members: []                                        | at least one member
          members: [{host: localhost}]                       | the key id is required
          members: [{id: 0}, {id: 1}]                        | duplicate member address 127.0.0.1:7400
          members: [{id: 0}, {id: 0, http_port: 9000}]       | duplicate member id 0
          members: [{id: 0}, {id: 1, http_port: 9000}]       | --node-id
          members: [{id: 0}];node_id: 4                      | no entry with id 4
          members: [{id: 0, host: "localhost:80"}]           | without a port
          members: [{id: 0}];listen_host: 0.0.0.0            | needs credentials
          members: [{id: 0}];credentials: absent             | no ca.pem
          thread: 2;members: [{id: 0}]                       | thread: unknown key
          members: [{id: 0}];storage: {buffer_mib: 1}        | node.yaml:4: storage: buffer_mib must be between
          members: [{id: 0}];analysis: {clock_bound_ms: -1}  | clock_bound_ms must be between
          members: [{id: 0}];receivers: [{name: a, type: webhook, url: "localhost:80"}] | url must start with
          members: [{id: 0}];receivers: [{name: a, type: webhook, url: "http://a_b:80"}] | underscore in its host name
          members: [{id: 0}];topology: {devices: node.yaml, links: node.yaml}           | node.yaml:1
          """)
  void refusesABadFileBeforeTouchingTheDataDirectory(String lines, String expectedCause)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "cluster_id: west\ndata_directory: data\n" + lines.replace(';', '\n'));

    assertThatThrownBy(() -> NodeServer.start(NodeSettings.load(file, null)).close())
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(directory.toString())
        .hasMessageContaining(expectedCause);
    assertThat(directory.resolve("data")).doesNotExist();
  }
}
