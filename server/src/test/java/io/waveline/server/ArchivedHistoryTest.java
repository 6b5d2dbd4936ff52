package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static io.waveline.server.TwoPodCluster.formatRoute;
import static io.waveline.server.TwoPodCluster.getStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Backup;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The answers about the first windows stay the same for seven days, but their evidence expires. */
@Tag("integration")
class ArchivedHistoryTest {
  private static final int WINDOWS_PER_DAY = 17_280;
  private static final int COMPARED_WINDOW_COUNT = 8;
  private static final String EVIDENCE_RETAINED = "\"evidence_expired\":false";
  private static final String EVIDENCE_EXPIRED = "\"evidence_expired\":true";

  @TempDir Path directory;
  @AutoClose private TwoPodCluster cluster;

  @Test
  void servesAWeekAfterADiskReplacementAndARestore() throws Exception {
    cluster = new TwoPodCluster(directory, 3);
    List<String> liveAnswers = publishFirstWindows();
    assertThat(String.join("", liveAnswers))
        .contains(
            "\"alarm\"", "\"unknown\"", "\"maintenance\"", "\"healthy\"", "\"db0\"", "\"renamed\"");
    assertThat(liveAnswers).allMatch(answer -> answer.contains(EVIDENCE_RETAINED));
    List<String> expected =
        liveAnswers.stream()
            .map(answer -> answer.replace(EVIDENCE_RETAINED, EVIDENCE_EXPIRED))
            .toList();

    int nextWindow = 7 * WINDOWS_PER_DAY - 1_000;
    cluster.sendRoutes(8 * WINDOWS_PER_DAY + 10, formatRoute(100, "spine", "10.0.0.0/8", "3"));
    cluster.setLinks(TwoPodCluster.LINKS.replace("web0", "latest"));
    cluster.publishWindow(COMPARED_WINDOW_COUNT, recover("rack0"));
    cluster.publishGap(COMPARED_WINDOW_COUNT + 1, nextWindow);
    for (; nextWindow < 7 * WINDOWS_PER_DAY; nextWindow++) {
      cluster.nodes.publishWindow(nextWindow);
    }
    TestCluster.waitUntil(
        () -> cluster.nodes.get("/api/v1/windows/" + getStartMs(7)).statusCode() == 404);
    assertThat(listAnswers(0)).isEqualTo(expected);

    cluster.nodes.stopNode(2);
    Files.move(directory.resolve("data-2"), directory.resolve("replaced"));
    cluster.nodes.start(2);
    assertThat(listAnswers(2)).isEqualTo(expected);

    restoreAllNodes();
    assertThat(listAnswers(1)).isEqualTo(expected);

    cluster.publishGap(nextWindow, 8 * WINDOWS_PER_DAY);
    cluster.setLinks(TwoPodCluster.LINKS);
    cluster.publishWindow(8 * WINDOWS_PER_DAY);
    TestCluster.waitUntil(() -> getAnswers(0, 0).contains("is before the retained history"));
    assertThat(getAnswers(0, 0)).contains("the topology of 2023-11-14T22:13:20Z is not retained");
  }

  @Test
  void showsTheEarlyEndOfAMaintenanceThatEndedAfterItsWindowWasArchived() throws Exception {
    cluster = new TwoPodCluster(directory, 1);
    cluster.sendRoutes(2_000);
    cluster.publishWindow(0);
    cluster.nodes.send(
        "POST",
        "/api/v1/maintenance",
        "{\"id\":\"M1\",\"link\":\"up0\",\"reason\":\"optic\",\"duration_ms\":3600000}");
    cluster.publishWindow(1);
    // A change of the topology completes an archive page.
    cluster.setLinks(TwoPodCluster.LINKS.replace("db0", "renamed"));
    cluster.publishWindow(2);
    NodeAccess node = cluster.nodes.getNode(0);
    TestCluster.waitUntil(
        () -> node.query(analyzer -> analyzer.getState().getArchive().getEndMs() > getStartMs(1)));
    String plannedAnswers = getAnswers(0, 1);

    cluster.nodes.send("DELETE", "/api/v1/maintenance/M1", "");
    String endedAnswers = getAnswers(0, 1);
    assertThat(endedAnswers).isNotEqualTo(plannedAnswers);
    for (int window = 3; window < 1_003; window++) {
      cluster.nodes.publishWindow(window);
    }
    TestCluster.waitUntil(() -> getAnswers(0, 1).contains(EVIDENCE_EXPIRED));

    assertThat(getAnswers(0, 1))
        .isEqualTo(endedAnswers.replace(EVIDENCE_RETAINED, EVIDENCE_EXPIRED));
  }

  /** Returns the answers about each window at the time when it was the latest. */
  private List<String> publishFirstWindows() throws Exception {
    List<String> answers = new ArrayList<>();
    cluster.sendRoutes(10, formatRoute(3, "spine", "10.0.0.0/8", "4"));
    for (int window = 0; window < COMPARED_WINDOW_COUNT; window++) {
      switch (window) {
        case 1 -> cluster.publishWindow(window, raise("up1"), raise("rack0"));
        case 2 -> {
          cluster.nodes.send(
              "POST",
              "/api/v1/maintenance",
              "{\"link\":\"up0\",\"reason\":\"optic\",\"duration_ms\":5000}");
          cluster.nodes.publishWindow(window, cluster.createDetails("member1", "web1"));
        }
        case 4 -> {
          cluster.setLinks(TwoPodCluster.LINKS.replace("db0", "renamed"));
          cluster.nodes.publishWindow(window, cluster.createDetails("renamed"), recover("up1"));
        }
        case 6 -> cluster.publishGap(window, window + 1);
        default -> cluster.publishWindow(window);
      }
      cluster.waitForWindow(0, window);
      answers.add(getAnswers(0, window));
    }
    return answers;
  }

  private void restoreAllNodes() throws Exception {
    NodeAccess node = cluster.nodes.getNode(2);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    Backup.writeArchive(
        node.query(analyzer -> analyzer.getState().encodeSnapshot()),
        hash -> node.fetchBlob(hash).orElseThrow(),
        backup);
    for (int id = 0; id < 3; id++) {
      cluster.nodes.stopNode(id);
      Path dataDirectory = directory.resolve("data-" + id);
      Files.move(dataDirectory, directory.resolve("lost-" + id));
      NodeServer.restoreBackup(
          NodeSettings.load(directory.resolve("node.yaml"), id),
          Files.write(directory.resolve("backup"), backup.toByteArray()));
    }
    cluster.nodes.start(0, 1, 2);
  }

  private List<String> listAnswers(int nodeId) throws Exception {
    List<String> answers = new ArrayList<>();
    for (int window = 0; window < COMPARED_WINDOW_COUNT; window++) {
      answers.add(getAnswers(nodeId, window));
    }
    return answers;
  }

  private String getAnswers(int nodeId, int window) throws Exception {
    StringBuilder answers = new StringBuilder();
    for (String path :
        List.of(
            "paths?source=web&destination=db&",
            "links/up1?",
            "devices/tor2?",
            "devices/db/pod?",
            "overview?",
            "alarms/open?",
            "topology/content?from_ms=" + getStartMs(window) + "&",
            "trace?source=db&destination=web&source_port=1&destination_port=2&")) {
      HttpRequest.Builder request =
          cluster.nodes.createRequest(nodeId, "/api/v1/" + path + "time_ms=" + getStartMs(window));
      answers.append(cluster.nodes.send(request).body());
    }
    return answers.toString().replaceAll("127.0.0.1:\\d+", "");
  }
}
