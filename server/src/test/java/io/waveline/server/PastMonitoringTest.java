package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TwoPodCluster.getStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Findings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The monitoring of a past window is what the cluster answered while it was the latest. */
class PastMonitoringTest {
  @AutoClose private TwoPodCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TwoPodCluster(directory, 1);
    cluster.sendRoutes(20);
  }

  @Test
  void countsALinkThatWasMutedButNotOneWithAnOpenAlarm() throws Exception {
    cluster.publishWindow(0, raise("up0"), raise("up1"));
    Findings findings =
        new Findings(List.of(), List.of(), List.of(), List.of(), List.of("up0", "up1"));
    cluster.nodes.publishWindow(
        1, new Details(List.of(), 30, 0, cluster.createDetails().diagnostics(), findings, null));
    cluster.nodes.send("POST", "/api/v1/links/up0/supersede", "{\"comment\":\"bulk copy\"}");
    JsonNode expected = getMonitoring("");
    cluster.publishWindow(2);

    assertThat(expected.at("/gaps/0/subjects").toString()).isEqualTo("[\"up0\"]");
    assertThat(getMonitoring("?time_ms=" + getStartMs(1))).isEqualTo(expected);
    assertThat(getMonitoring("?time_ms=" + getStartMs(0)).path("gaps")).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "states-13", message = "past gaps of the muted link")
  void countsAMutedLinkJustAfterItsRename() throws Exception {
    cluster.publishWindow(0, raise("up0"));
    cluster.nodes.send("POST", "/api/v1/links/up0/supersede", "{\"comment\":\"bulk copy\"}");
    cluster.nodes.putTopology(
        TwoPodCluster.DEVICES, TwoPodCluster.LINKS.replace("up0,", "renamed,"), 0);
    cluster.publishWindow(1);
    assertThat(getMonitoring("").at("/gaps/0/subjects").toString()).isEqualTo("[\"renamed\"]");
    cluster.publishWindow(2);

    assertThat(getMonitoring("?time_ms=" + getStartMs(1)).path("gaps"))
        .as("past gaps of the muted link")
        .isNotEmpty();
  }

  @Test
  void isDegradedInTheRunAfterWindowsThatWereSkippedForOverload() throws Exception {
    List<JsonNode> expected = new ArrayList<>();
    for (int window = 0; window < 7; window++) {
      if (window == 1) {
        cluster.publishSkippedWindow(window);
      } else {
        cluster.publishWindow(window);
      }
      expected.add(getMonitoring(""));
    }

    assertThat(expected)
        .map(monitoring -> monitoring.path("status").asString())
        .containsExactly("ok", "none", "degraded", "degraded", "degraded", "degraded", "ok");
    for (int window = 0; window < expected.size(); window++) {
      assertThat(getMonitoring("?time_ms=" + getStartMs(window))).isEqualTo(expected.get(window));
    }
  }

  /**
   * Repeats a request for the present that a slow machine answers before it has loaded the verdict.
   */
  private JsonNode getMonitoring(String query) throws Exception {
    AtomicReference<JsonNode> answer = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          answer.set(cluster.getLines("monitoring" + query).getFirst());
          return !query.isEmpty()
              || !answer.get().at("/gaps/0/cause").asString("").equals("verdict_unavailable");
        });
    return answer.get();
  }
}
