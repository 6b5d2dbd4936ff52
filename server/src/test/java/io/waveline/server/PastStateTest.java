package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Evidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Link edge0 has an alarm in windows 1 and 2 and from 4 on, and edge1 from 3 on. */
@Tag("integration")
class PastStateTest {
  private TestCluster cluster;

  @BeforeEach
  void publishWindows(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
    cluster.send(
        "POST", "/api/v1/routes", "{\"time_ms\":%d,\"watermark\":true}".formatted(getStartMs(20)));
    cluster.publishWindow(0);
    cluster.publishWindow(1, raise("edge0"));
    cluster.publishWindow(2);
    cluster.publishWindow(3, recover("edge0"), raise("edge1"));
    cluster.publishWindow(4, raise("edge0"));
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void listsTheAlarmsThatWereOpenInAWindow() throws Exception {
    assertThat(listOpenAlarms(0)).isEmpty();
    assertThat(listOpenAlarms(2)).containsExactly("edge0 1");
    assertThat(listOpenAlarms(3)).containsExactly("edge1 1");
    assertThat(listOpenAlarms(4)).containsExactly("edge1 1", "edge0 3");
  }

  @Test
  void describesALinkAsOfAWindowWithoutDrainAdvice() throws Exception {
    assertThat(getLink("edge1", 2).has("open_alarm")).isFalse();
    assertThat(getLink("edge0", 3).at("/link/health/state").asString()).isNotEqualTo("alarm");
    JsonNode alarmed = getLink("edge0", 2);
    assertThat(alarmed.at("/link/health/state").asString()).isEqualTo("alarm");
    assertThat(alarmed.at("/open_alarm/sequence").asInt()).isEqualTo(1);
    assertThat(alarmed.has("safe_to_drain")).isFalse();
    assertThat(cluster.get("/api/v1/links/edge0?window_ms=" + getStartMs(5)).statusCode())
        .isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarms/open", "advisories/open", "links/edge0", "monitoring"})
  void refusesAWindowThatIsNotPublished(String path) throws Exception {
    String url = "/api/v1/" + path;
    assertThat(cluster.get(url + "?window_ms=" + getStartMs(4)).statusCode()).isEqualTo(200);
    assertThat(cluster.get(url + "?window_ms=" + getStartMs(5)).statusCode()).isEqualTo(404);
    assertThat(cluster.get(url + "?time_ms=" + getStartMs(5)).statusCode()).isEqualTo(200);
    assertThat(cluster.get(url + "?time_ms=" + getStartMs(11)).body())
        .contains("is not published yet");
  }

  private List<String> listOpenAlarms(int window) throws Exception {
    return cluster
        .get("/api/v1/alarms/open?window_ms=" + getStartMs(window))
        .body()
        .lines()
        .map(Json.MAPPER::readTree)
        .map(alarm -> alarm.path("link").asString() + " " + alarm.path("sequence").asInt())
        .toList();
  }

  private JsonNode getLink(String id, int window) throws Exception {
    return Json.MAPPER.readTree(
        cluster.get("/api/v1/links/" + id + "?window_ms=" + getStartMs(window)).body());
  }

  private static long getStartMs(int window) {
    return TestCluster.FIRST_WINDOW_MS + window * Windows.LENGTH_MS;
  }

  @Test
  void returnsTheSettingsAndTheTopologyOfAPastWindow() throws Exception {
    String topology = cluster.get("/api/v1/topology/content").body();
    String settings = cluster.get("/api/v1/settings").body();
    String change = "/api/v1/settings?revision=1&from_ms=" + getStartMs(0);
    assertThat(cluster.send("PUT", change, "{\"routing_lookback_ms\":123000}").body())
        .contains("123000");
    cluster.putTopology(TestCluster.DEVICES, TestCluster.LINKS.replace("core1", "renamed"), 0);

    assertThat(cluster.get("/api/v1/settings?from_ms=" + getStartMs(4)).body()).isEqualTo(settings);
    assertThat(cluster.get("/api/v1/settings?from_ms=" + getStartMs(5)).body()).contains("123000");
    assertThat(cluster.get("/api/v1/topology/content?from_ms=" + getStartMs(4)).body())
        .isEqualTo(topology);
    assertThat(cluster.get("/api/v1/topology/content?from_ms=" + getStartMs(5)).body())
        .isNotEqualTo(topology);
  }

  @Test
  void refusesAChangeThatIsScheduledInSeconds() throws Exception {
    assertThat(cluster.putTopology(TestCluster.DEVICES, TestCluster.LINKS, 1_799_999_999).body())
        .contains("from_ms 1799999999 is in seconds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links?id=edge0&", "alarms/open?describe=true&"})
  void namesThePortsThatALinkHadInAWindow(String path) throws Exception {
    String links = TestCluster.LINKS.replace("Ethernet1/7", "Ethernet2/1");
    cluster.putTopology(TestCluster.DEVICES, links, 0);

    assertThat(cluster.get("/api/v1/" + path + "time_ms=" + getStartMs(2)).body())
        .contains("Ethernet1/7");
    assertThat(cluster.get("/api/v1/" + path).body()).contains("Ethernet2/1");
    assertThat(cluster.get("/api/v1/" + path + "window_ms=" + getStartMs(5)).statusCode())
        .isEqualTo(404);
  }

  @Test
  void tracesAFlowInTheSelectedWindow() throws Exception {
    String path = "/api/v1/trace?source=h0&destination=h1&source_port=1&destination_port=2";

    assertThat(cluster.get(path + "&window_ms=" + getStartMs(2)).body())
        .contains("\"time_ms\":" + getStartMs(2));
  }

  @Test
  void describesAnOldEventWithItsCableAfterAnExchangeOfIds() throws Exception {
    exchangeEdgeIds();

    assertThat(cluster.get("/api/v1/alarms?describe=true&limit=1").body())
        .as("ports of the alarmed cable")
        .contains("Ethernet1/7");
  }

  @Test
  void describesEachEventWithTheCableOfItsAlarmAcrossAnExchangeOfIds() throws Exception {
    cluster.publishAdvisory(5, true);
    exchangeEdgeIds();
    cluster.publishWindow(
        6, AlarmChange.supersede("edge0", AlarmReason.DRAINED, new Evidence(0, 0, 0)));
    cluster.publishWindow(7, raise("edge0"));

    assertThat(listDescribedHosts("alarms")).containsExactly("h0", "h0", "h1", "h0", "h0", "h1");
    assertThat(listDescribedHosts("advisories/open")).containsExactly("h1");
  }

  @Test
  void describesAnOpenAlarmAfterBothDevicesAreRenamed() throws Exception {
    cluster.putTopology(
        TestCluster.DEVICES.replace("h0", "host").replace("s0", "leaf"),
        TestCluster.LINKS.replace("h0", "host").replace("s0", "leaf"),
        0);

    assertThat(cluster.get("/api/v1/alarms/open?describe=true").body()).contains("Ethernet1/7");
  }

  private void exchangeEdgeIds() throws Exception {
    String links =
        TestCluster.LINKS
            .replace("edge0,", "swapped,")
            .replace("edge1,", "edge0,")
            .replace("swapped,", "edge1,");
    assertThat(cluster.putTopology(TestCluster.DEVICES, links, 0).statusCode()).isEqualTo(200);
  }

  private List<String> listDescribedHosts(String path) throws Exception {
    return cluster
        .get("/api/v1/" + path + "?describe=true")
        .body()
        .lines()
        .map(line -> Json.MAPPER.readTree(line).at("/locations/0/a/device").asString())
        .toList();
  }
}
