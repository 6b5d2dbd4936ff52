package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class MaintenanceApiTest {
  private static final String PATH = "/api/v1/maintenance";
  private static final long NEXT_WINDOW_MS = TestCluster.FIRST_WINDOW_MS + Windows.LENGTH_MS;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
    cluster.send(
        "POST",
        "/api/v1/routes",
        "{\"time_ms\":%d,\"watermark\":true}".formatted(NEXT_WINDOW_MS + 600_000));
    cluster.publishWindow(0, TestCluster.raise("edge1"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void showsTheLinksOfADeviceInMaintenanceUntilAWindowCoversThemAgain() throws Exception {
    String request = "{'id':'T-1','device':'s1','reason':'<b>new optics','duration_ms':60000}";
    JsonNode period = parseBody(postRequest(request));

    assertThat(period.path("start_ms").asLong()).isEqualTo(NEXT_WINDOW_MS);
    assertThat(period.path("end_ms").asLong()).isEqualTo(NEXT_WINDOW_MS + 60_000);
    assertThat(period.path("state").asString()).isEqualTo("active");
    assertThat(getLinkState("core1")).isEqualTo("maintenance");
    assertThat(getLinkState("edge1")).isEqualTo("alarm");
    assertThat(getLinkState("edge0")).isNotEqualTo("maintenance");
    assertThat(parseBody(cluster.get("/api/v1/devices/s0")).at("/health/state").asString())
        .isNotEqualTo("maintenance");
    assertThat(parseBody(cluster.get("/api/v1/cluster")).at("/maintenance/0/reason").asString())
        .isEqualTo("<b>new optics");
    assertThat(cluster.get("/metrics").body()).contains("waveline_maintenance_periods 1.0");

    cluster.publishWindow(1);
    cluster.stopNode(0);
    cluster.start(0);
    assertThat(parseBody(postRequest(request))).isEqualTo(period);
    JsonNode ended = parseBody(cluster.send("DELETE", PATH + "/T-1", ""));
    assertThat(ended.path("end_ms").asLong()).isEqualTo(NEXT_WINDOW_MS + Windows.LENGTH_MS);
    assertThat(ended.path("state").asString()).isEqualTo("ended");
    assertThat(getLinkState("core1")).isEqualTo("maintenance");

    cluster.publishWindow(2);
    assertThat(getLinkState("core1")).isNotEqualTo("maintenance");
    assertThat(parseBody(cluster.send("DELETE", PATH + "/T-1", ""))).isEqualTo(ended);
    assertThat(parseBody(cluster.get(PATH))).isEqualTo(ended);
  }

  @ParameterizedTest
  @CsvSource({"link, core1", "device, s1", "region, west"})
  void followsARenamedTargetUntilItIsEnded(String scope, String name) throws Exception {
    parseBody(
        postRequest(
            "{'id':'a','%s':'%s','reason':'r','duration_ms':60000}".formatted(scope, name)));
    cluster.publishWindow(1);

    parseBody(
        cluster.putTopology(
            TestCluster.DEVICES.replace(name, "renamed"),
            TestCluster.LINKS.replace(name, "renamed"),
            0));
    cluster.publishWindow(2);
    cluster.publishWindow(3);

    String link = scope.equals("link") ? "renamed" : "core1";
    assertThat(getLinkState(link)).isEqualTo("maintenance");
    JsonNode ended = parseBody(cluster.send("DELETE", PATH + "/a", ""));
    assertThat(ended.path(scope).asString()).isEqualTo("renamed");
    cluster.publishWindow(4);
    assertThat(getLinkState(link)).isNotEqualTo("maintenance");
  }

  @Test
  void countsADurationFromAStartInThePast() throws Exception {
    String request = "{'link':'core1','reason':'r','start_ms':%d,'duration_ms':60000}";

    assertThat(postRequest(request.formatted(NEXT_WINDOW_MS - 60_000)).statusCode()).isEqualTo(409);
    assertThat(postRequest(request.formatted(NEXT_WINDOW_MS / 1000)).body()).contains("in seconds");
    assertThat(
            parseBody(postRequest(request.formatted(NEXT_WINDOW_MS - 20_000)))
                .path("end_ms")
                .asLong())
        .isEqualTo(NEXT_WINDOW_MS + 40_000);
  }

  @Test
  void cancelsAScheduledMaintenance() throws Exception {
    JsonNode period =
        parseBody(
            postRequest(
                "{'region':'west','reason':'r','start_ms':%d,'duration_ms':1}"
                    .formatted(NEXT_WINDOW_MS + 7_000)));
    assertThat(period.path("state").asString()).isEqualTo("scheduled");
    assertThat(period.path("end_ms").asLong()).isEqualTo(NEXT_WINDOW_MS + 10_000);
    assertThat(getLinkState("core1")).isNotEqualTo("maintenance");

    parseBody(cluster.send("DELETE", PATH + "/" + period.path("id").asString(), ""));
    cluster.publishWindow(1);

    assertThat(getLinkState("core1")).isNotEqualTo("maintenance");
  }

  @Test
  void refusesInvalidRequestsAndChangesNothing() throws Exception {
    String stored = postRequest("{'id':'a','link':'core1','reason':'r','duration_ms':9000}").body();

    assertRefusal("{", 400, "invalid JSON");
    assertRefusal("", 400, "expected a JSON object");
    assertRefusal("{'reason':'r','duration_ms':1}", 400, "exactly one of link, device and region");
    assertRefusal(
        "{'link':'core1','device':'s0','reason':'r','duration_ms':1}", 400, "exactly one of link");
    assertRefusal("{'link':'core1','reason':' ','duration_ms':1}", 400, "reason is missing");
    assertRefusal("{'link':'core1','reason':'r'}", 400, "end_ms and duration_ms");
    assertRefusal("{'link':'core1','reason':'r','duration_ms':1.5}", 400, "must be an integer");
    assertRefusal("{'link':'core1','reason':'r','duration_ms':9000000000}", 400, "90 days");
    assertRefusal("{'link':'core1','reason':'r','duration':1}", 400, "unknown field 'duration'");
    assertRefusal("{'id':'..','link':'core1','reason':'r','duration_ms':1}", 400, "id must match");
    assertRefusal("{'region':'east','reason':'r','duration_ms':1}", 404, "no region east");
    assertRefusal("{'link':'core1','reason':'r','end_ms':1700000000}", 409, "already published");
    assertRefusal("{'id':'a','link':'edge0','reason':'r','duration_ms':1}", 409, "another target");
    assertThat(cluster.send("DELETE", PATH + "/b", "").statusCode()).isEqualTo(404);
    assertThat(cluster.get(PATH).body()).isEqualTo(stored);
  }

  private void assertRefusal(String request, int expectedStatus, String expectedCause)
      throws Exception {
    HttpResponse<String> response = postRequest(request);
    assertThat(response.body()).contains(expectedCause);
    assertThat(response.statusCode()).as(request).isEqualTo(expectedStatus);
  }

  private HttpResponse<String> postRequest(String singleQuotedJson) throws Exception {
    return cluster.send("POST", PATH, singleQuotedJson.replace('\'', '"'));
  }

  private String getLinkState(String link) throws Exception {
    return parseBody(cluster.get("/api/v1/links/" + link)).at("/link/health/state").asString();
  }

  private static JsonNode parseBody(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }
}
