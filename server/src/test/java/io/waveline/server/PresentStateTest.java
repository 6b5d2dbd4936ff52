package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.common.Yaml;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Findings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the API claims about the present while links are muted, windows late or clocks wrong. */
class PresentStateTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void reportsAMutedLinkAsFaultyAndUnmonitored() throws Exception {
    startWindows(20_000);
    cluster.publishWindow(0, createMonitoredDetails(), raise("edge0"));
    cluster.send("POST", "/api/v1/links/edge0/supersede", "{\"comment\":\"new optic\"}");

    assertThat(getJson("links/edge0").at("/link/health/reason").asString())
        .contains("not recovered");
    assertThat(getJson("devices/h0").at("/health/state").asString()).isEqualTo("suspect");
    assertThat(getJson("devices/s0").at("/health/state").asString()).isEqualTo("suspect");
    assertThat(getJson("monitoring").path("monitored_link_count").asInt()).isEqualTo(3);
    assertThat(getJson("monitoring").findValuesAsString("cause")).containsExactly("muted_links");

    cluster.publishWindow(1, createMonitoredDetails(), TestCluster.recover("edge0"));
    assertThat(getJson("devices/h0").at("/health/state").asString()).isEqualTo("healthy");
  }

  @Test
  void keepsAFindingThatTheWindowLineOmits() throws Exception {
    List<Findings.Congestion> congestion =
        new ArrayList<>(
            Collections.nCopies(Findings.MAX_LINE_COUNT, new Findings.Congestion("core1", 1)));
    congestion.add(new Findings.Congestion("edge0", 1));
    startWindows(20_000);
    cluster.publishWindow(
        0,
        createMonitoredDetails()
            .withFindings(new Findings(List.of(), congestion, List.of(), List.of()), new BitSet()));
    cluster.publishWindow(1, createMonitoredDetails());

    assertThat(getJson("links/edge0").at("/link/health/state").asString()).isEqualTo("congested");
    assertThat(getJson("links/edge1").at("/link/health/reason").asString())
        .endsWith("no finding in the last minute.");
  }

  @Test
  void claimsNothingWhileWindowsAndRoutesLagFromTheStart() throws Exception {
    startWindows(125_000);
    cluster.publishWindow(0, createMonitoredDetails());

    assertThat(getJson("monitoring").findValuesAsString("cause"))
        .containsExactly("publication_lag");
    assertThat(getJson("links/edge0").at("/link/health/state").asString()).isEqualTo("unknown");
    assertThat(getJson("links/edge0").path("safe_to_drain").asBoolean(true)).isFalse();
    assertThat(getJson("links/core1").has("safe_to_drain")).isFalse();
  }

  @Test
  void noticesAStallAlthoughThePublishersClockIsAhead() throws Exception {
    startWindows(20_000);
    cluster.publisherClockOffsetMs = 600_000;
    cluster.publishWindow(0, createMonitoredDetails());

    assertThat(getJson("monitoring").path("status").asString()).isEqualTo("ok");
    assertThat(
            ClusterMonitoring.assess(cluster.getNode(0), System.nanoTime() + 31_000_000_000L)
                .status())
        .isEqualTo(Monitoring.Status.NONE);
  }

  @Test
  void reportsNoStallBecauseThePublishersClockIsBehind() throws Exception {
    startWindows(20_000, formatRoutes(System.currentTimeMillis() - 60_000, 2));
    cluster.publisherClockOffsetMs = -120_000;
    cluster.publishWindow(0, createMonitoredDetails());

    assertThat(getJson("monitoring").path("status").asString()).isEqualTo("ok");
    assertThat(getJson("links/edge0").at("/link/health/state").asString()).isEqualTo("healthy");
    assertThat(getJson("links/core1").path("safe_to_drain").asBoolean(false))
        .as(getJson("links/core1").toString())
        .isTrue();
  }

  @Test
  void countsAMuteFromItsRequestWhileWindowsAreLate() throws Exception {
    startWindows(600_000);
    cluster.publishWindow(0, raise("edge0"));
    long requestMs = System.currentTimeMillis();

    cluster.send(
        "POST", "/api/v1/links/edge0/supersede", "{\"comment\":\"repair\",\"mute_minutes\":1}");

    assertThat(getJson("cluster").at("/muted_links/0/until_ms").asLong() - 60_000)
        .isBetween(requestMs, System.currentTimeMillis());
  }

  @Test
  void countsAMuteInTheTimeOfAReplay() throws Exception {
    cluster.publishWindow(0, raise("edge0"));

    cluster.send(
        "POST", "/api/v1/links/edge0/supersede", "{\"comment\":\"repair\",\"mute_minutes\":1}");

    assertThat(getJson("cluster").at("/muted_links/0/until_ms").asLong())
        .isEqualTo(TestCluster.FIRST_WINDOW_MS + Windows.LENGTH_MS + 60_000);
  }

  @Test
  void answersHeadWithTheStatusOfGet(@TempDir Path minorityDirectory) throws Exception {
    assertThat(cluster.send("HEAD", "/readyz", "").statusCode()).isEqualTo(200);
    assertThat(cluster.send("HEAD", "/api/v1/links/absent", "").statusCode()).isEqualTo(404);
    try (TestCluster minority = new TestCluster(minorityDirectory, 3, "")) {
      minority.launchNode(0);
      assertThat(minority.send("HEAD", "/readyz", "").statusCode()).isEqualTo(503);
    }
  }

  /** Sets the first window, and a routing watermark that covers it and the second. */
  private void startWindows(long ageMs) throws Exception {
    startWindows(ageMs, "");
  }

  private void startWindows(long ageMs, String routes) throws Exception {
    cluster.firstWindowMs = Windows.getStartMs(System.currentTimeMillis() - ageMs);
    String watermark =
        "{\"time_ms\":%d,\"watermark\":true}".formatted(cluster.firstWindowMs + 20_000);
    assertThat(cluster.send("POST", "/api/v1/routes", routes + watermark).statusCode())
        .isEqualTo(200);
  }

  /** Returns lines of a route feed by which s0 and s1 reach each other over one port. */
  static String formatRoutes(long timeMs, int ifindex) {
    return """
        {"time_ms":%1$d,"device":"s0","prefix":"10.0.1.0/24","next_hops":[%2$d]}
        {"time_ms":%1$d,"device":"s1","prefix":"10.0.0.0/24","next_hops":[%2$d]}
        """
        .formatted(timeMs, ifindex);
  }

  private JsonNode getJson(String path) throws Exception {
    return Json.MAPPER.readTree(cluster.get("/api/v1/" + path).body());
  }

  private static Details createMonitoredDetails() {
    ObjectNode details = Json.MAPPER.valueToTree(Details.NONE);
    details
        .withObject("/diagnostics")
        .put("warming_up", false)
        .set("unmonitored", Yaml.MAPPER.readTree("{link_count: 4, groups: []}"));
    return Json.MAPPER.treeToValue(details, Details.class);
  }
}
