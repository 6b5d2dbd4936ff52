package io.waveline.server;

import static io.waveline.server.TestCluster.DEVICES;
import static io.waveline.server.TestCluster.FIRST_WINDOW_MS;
import static io.waveline.server.TestCluster.LINKS;
import static io.waveline.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three members run this build on the history of an earlier analysis version. */
@Tag("integration")
class UpgradeRenamesTest {
  @AutoClose private TestCluster cluster;
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {11, 13})
  void refusesOnlyRenamesUntilEveryMemberIsUpgraded(int formerVersion) throws Exception {
    startUpgrade(formerVersion);
    String devices = DEVICES.replace("west", "east");
    String links = LINKS.replace("core1,", "x,").replace(TestCluster.ODD_LINK, "core1");

    for (HttpResponse<String> response :
        List.of(
            cluster.putTopology(devices, LINKS, 0),
            cluster.putTopology(DEVICES, links, 0),
            cluster.putTopology(DEVICES, links, FIRST_WINDOW_MS + 600_000))) {
      assertThat(response.statusCode()).isEqualTo(409);
      assertThat(response.body()).contains("once every member is upgraded");
    }
    assertThat(cluster.putTopology(DEVICES, LINKS + "added,s0,3,s1,3,100\n", 0).statusCode())
        .isEqualTo(200);

    cluster.launchNode(2);
    waitUntil(() -> getLogVersion() == AnalysisSettings.ANALYSIS_VERSION);
    assertThat(cluster.putTopology(devices, links, 0).statusCode()).isEqualTo(200);
  }

  @Test
  void acceptsRenamesIfTheFormerVersionFollowsThem() throws Exception {
    startUpgrade(14);

    assertThat(cluster.putTopology(DEVICES.replace("west", "east"), LINKS, 0).statusCode())
        .isEqualTo(200);
  }

  private void startUpgrade(int formerVersion) throws Exception {
    cluster = new TestCluster(directory, 3, "");
    Path configFile = directory.resolve("node.yaml");
    Files.writeString(configFile, Files.readString(configFile).replaceAll("topology: .*\n", ""));
    for (int id = 0; id < 3; id++) {
      cluster.launchNode(id);
    }
    for (int id = 0; id < 3; id++) {
      NodeAccess node = cluster.getNode(id);
      waitUntil(() -> node.query(analyzer -> analyzer.getControlLog().isReady()));
    }
    cluster.stopNode(2);
    NodeAccess leader = cluster.getNode(cluster.waitForLeader());
    waitUntil(
        () ->
            leader.query(
                analyzer ->
                    analyzer.getControlLog().getLiveMembers().orElse(List.of()).size() == 2));
    commitFirstWindow(leader, formerVersion);
    waitUntil(
        () ->
            cluster
                .getNode(0)
                .query(
                    analyzer ->
                        analyzer.getState().getActiveAnalysisVersion()
                            == AnalysisSettings.ANALYSIS_VERSION));
    assertThat(getLogVersion()).isEqualTo(formerVersion);
  }

  /** Proposes all commands in one task, so that they precede the activation of this build. */
  private static void commitFirstWindow(NodeAccess leader, int logVersion) {
    EncodedTopology topology =
        EncodedTopology.of(Topology.parse(DEVICES.getBytes(UTF_8), LINKS.getBytes(UTF_8)));
    byte[] emptyBlob = Compression.compress(new byte[0]);
    ContentHash hash = ContentHash.of(emptyBlob);
    WindowLine line =
        new WindowLine(
            FIRST_WINDOW_MS,
            FIRST_WINDOW_MS + Windows.LENGTH_MS,
            WindowLine.Status.COMPLETE,
            1,
            0,
            "digest",
            Findings.NONE,
            null);
    List<Command> commands =
        List.of(
            new Command.Initialize(topology.blobHash(), AnalysisSettings.DEFAULT),
            new Command.ActivateLog(logVersion),
            new Command.CommitWindow(0, line, List.of(), List.of(), hash, hash, hash, 0));
    leader.<Boolean>await(
        (analyzer, callback) ->
            analyzer
                .getBlobs()
                .replicate(
                    List.of(topology.blob(), emptyBlob),
                    _ -> {
                      commands.forEach(command -> analyzer.getStateLog().propose(command, _ -> {}));
                      callback.accept(true);
                    },
                    _ -> callback.accept(false)));
  }

  private int getLogVersion() {
    return cluster.getNode(0).query(analyzer -> analyzer.getState().getLogVersion());
  }
}
