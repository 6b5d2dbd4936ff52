package io.waveline.server;

import static io.waveline.server.TestCluster.FIRST_WINDOW_MS;
import static io.waveline.server.TestCluster.ODD_LINK;
import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.common.Yaml;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** One node with three windows. The tests change only what no other test reads. */
class HttpApiTest {
  private static final String ODD_LINK_PATH =
      "/api/v1/links/" + URLEncoder.encode(ODD_LINK, UTF_8).replace("+", "%20");
  private static final String ROUTES =
      """
      {"time_ms":1699999000000,"device":"s0","prefix":"10.0.1.0/24","next_hops":[1]}
      {"time_ms":1699999000000,"device":"s1","prefix":"10.0.0.0/24","next_hops":[1,2]}
      {"time_ms":1699999000000,"device":"s9","prefix":"10.0.0.0/24","next_hops":[1]}
      {"time_ms":1700000007000,"device":"s0","prefix":"10.0.1.0/24","next_hops":[2]}
      {"time_ms":1700000020000,"watermark":true}
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startNode() throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
    JsonNode result = parse(cluster.send("POST", "/api/v1/routes", ROUTES));
    assertThat(result.toString())
        .isEqualTo(
            "{\"routing_watermark_ms\":1700000020000,\"update_count\":4,\"late_update_count\":0,\"other_vrf_update_count\":0,\"unknown_devices\":[\"s9\"]}");
    cluster.publishWindow(0, raise(ODD_LINK));
    cluster.publishWindow(1, recover(ODD_LINK), raise("edge0"));
    cluster.publishWindow(2, raise(ODD_LINK));
  }

  @AfterAll
  static void stopNode() throws Exception {
    cluster.close();
  }

  @Test
  void listsWindowsFromATime() throws Exception {
    assertThat(getField("/api/v1/windows?from_ms=&limit=", "digest"))
        .containsExactly("digest0", "digest1", "digest2");
    assertThat(getField("/api/v1/windows?limit=1&from_ms=" + (FIRST_WINDOW_MS + 1), "digest"))
        .containsExactly("digest1");
    assertThat(getField("/api/v1/windows?from_ms=" + Long.MAX_VALUE, "digest")).isEmpty();
    assertThat(parse(cluster.get("/api/v1/windows/latest")).path("window").propertyNames())
        .contains(
            "start_ms", "end_ms", "status", "coverage", "record_count", "digest", "published_ms");
  }

  @Test
  void listsAlarmsByOffsetAndByLink() throws Exception {
    assertThat(getField("/api/v1/alarms?after=1&limit=2", "offset")).containsExactly("2", "3");
    assertThat(getField("/api/v1/alarms?after=99", "offset")).isEmpty();
    assertThat(getField(ODD_LINK_PATH + "/alarms", "type"))
        .containsExactly("raised", "superseded", "raised");
    assertThat(getField("/api/v1/links/core1/alarms", "type")).isEmpty();
    assertThat(getField("/api/v1/alarms/open", "link")).contains(ODD_LINK);
  }

  @Test
  void describesAnAlarmOnRequest() throws Exception {
    String path = "/api/v1/alarms?after=2&limit=1&describe=true";
    assertThat(getField(path, "headline"))
        .containsExactly(
            "Link edge0 (h0 ifindex 1 to s0 Ethernet1/7, west): slow flows since 2023-11-14 22:13:25 UTC");
    assertThat(getField(path, "url"))
        .containsExactly(
            "http://127.0.0.1:" + cluster.getHttpPort(0) + "/#/link?id=edge0&sequence=1");
    assertThat(cluster.get("/api/v1/alarms").body()).doesNotContain("headline");
    assertThat(cluster.get("/api/v1/advisories?describe=1").statusCode()).isEqualTo(400);
  }

  @Test
  void searchesNamesInAnyCaseAndAddresses() throws Exception {
    assertThat(getField("/api/v1/links?query=EDGE", "id")).containsExactly("edge0", "edge1");
    assertThat(getField("/api/v1/links?query=ethernet1/7", "id")).containsExactly("edge0");
    assertThat(getField("/api/v1/links?query=S0%20Et1/7", "id")).containsExactly("edge0");
    assertThat(getField("/api/v1/links?query=s0:ifindex%202", "id")).containsExactly(ODD_LINK);
    assertThat(getField("/api/v1/links?query=s1%20h1", "id")).containsExactly("edge1");
    assertThat(getField("/api/v1/links?id=edge1&id=absent&id=edge0", "id"))
        .containsExactly("edge1", "edge0");
    assertThat(getField("/api/v1/devices?query=10.0.1.0/24", "name")).containsExactly("h1");
    assertThat(getField("/api/v1/links?query=10.0.1.1", "id")).containsExactly("edge1");
    assertThat(getField("/api/v1/devices?query=%20H0", "name")).containsExactly("h0");
    assertThat(getField("/api/v1/devices?query=10.9.", "name")).containsExactly("s0", "s1");
    assertThat(getField("/api/v1/devices?query=::FFFF:10.9.0.2", "name")).containsExactly("s1");
  }

  @Test
  void supersedesAnAlarmOnce() throws Exception {
    String request = "{\"comment\":\"optic replaced\",\"sequence\":1}";
    JsonNode event = parse(cluster.send("POST", "/api/v1/links/edge0/supersede", request));

    assertThat(event.path("reason").asString()).isEqualTo("operator");
    assertThat(parse(cluster.send("POST", "/api/v1/links/edge0/supersede", request)))
        .isEqualTo(event);
    assertThat(getField("/api/v1/links/edge0/alarms", "sequence")).containsExactly("1", "2");
  }

  @Test
  void describesLinksAndTracesFlows() throws Exception {
    JsonNode status = parse(cluster.get(ODD_LINK_PATH));
    assertThat(status.at("/link/id").asString()).isEqualTo(ODD_LINK);
    assertThat(status.at("/open_alarm/sequence").asInt()).isEqualTo(3);
    assertThat(parse(cluster.get("/api/v1/links/edge1")).path("safe_to_drain").asBoolean(true))
        .isFalse();
    assertThat(getField("/api/v1/links?query=h1", "id")).containsExactly("edge1");
    assertThat(parse(cluster.get("/api/v1/devices/h0")).at("/links/0/id").asString())
        .isEqualTo("edge0");

    String trace =
        "/api/v1/trace?source=h0&destination=10.0.1.1&source_port=1&destination_port=2&time_ms=";
    assertThat(parse(cluster.get(trace + FIRST_WINDOW_MS)).at("/data/hops/1/0/link").asString())
        .isEqualTo("core1");
    assertThat(parse(cluster.get(trace + (FIRST_WINDOW_MS + 7_000))).at("/data/status").asString())
        .isEqualTo("ambiguous");
    assertThat(parse(cluster.get(trace)).at("/data/hops/1/0/link").asString()).isEqualTo(ODD_LINK);
  }

  @Test
  void countsRepeatedRoutesAsLate() throws Exception {
    assertThat(
            parse(cluster.send("POST", "/api/v1/routes", ROUTES)).path("late_update_count").asInt())
        .isEqualTo(4);
  }

  @Test
  void schedulesATopologyAndRefusesAnInvalidOne() throws Exception {
    HttpResponse<String> refused = putTopology(TestCluster.LINKS + "core3,s0,3,s7,3,100\n");
    assertThat(refused.statusCode()).isEqualTo(400);
    assertThat(refused.body()).contains("links.csv:6", "s7");

    JsonNode versions = parse(putTopology(TestCluster.LINKS + "core3,s0,3,s1,3,100\n"));

    assertThat(versions.findValues("link_count")).extracting(JsonNode::asInt).containsExactly(4, 5);
  }

  @Test
  void acceptsTheCookiesOfASingleSignOnProxy() throws Exception {
    HttpRequest.Builder request =
        cluster.createRequest(0, "/").header("Cookie", "session=" + "a".repeat(32_000));

    assertThat(cluster.send(request).statusCode()).isEqualTo(200);
  }

  @Test
  void schedulesSettings() throws Exception {
    assertThat(
            parse(
                    cluster.send(
                        "PUT",
                        "/api/v1/settings?from_ms=1800000000000&revision=" + getRevision(),
                        "{\"clock_bound_ms\":500}"))
                .path("clock_bound_ms")
                .asInt())
        .isEqualTo(500);
    assertThat(parse(cluster.get("/api/v1/settings")).path("clock_bound_ms").asInt())
        .isEqualTo(250);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET    | /api/v1/windows?limit=many     |                                           | 400 | limit must be an integer
          GET    | /api/v1/windows?limit=-1       |                                           | 400 | limit must be between
          GET    | /api/v1/windows/5              |                                           | 404 | retained
          GET    | /api/v1/links/absent/alarms    |                                           | 404 | no link
          GET    | /api/v1/trace?source=s0        |                                           | 400 | source must be
          GET    | /api/v1/trace?time_ms=1        |                                           | 404 | retained from
          GET    | /api/v1/absent                 |                                           | 404 | not found
          POST   | /api/v1/links/core1/supersede  | {"comment":"x\\ud83d"}                    | 400 | surrogate pair
          POST   | /api/v1/links/core1/supersede  | {"comment":"x"}                           | 409 | no open alarm
          POST   | /api/v1/links/core1/supersede  | {}                                        | 400 | comment must
          POST   | /api/v1/routes                 | {"time_ms":1700000021000,"device":"s0","prefix":"10.0.0.0/8","next_hops":[]} | 400 | must end with a watermark
          POST   | /api/v1/routes                 | {"time_ms":99000000000000,"watermark":true} | 400 | ahead of
          POST   | /api/v1/routes                 | {"time_ms":                               | 400 | request body:1
          PUT    | /api/v1/settings               | {"clock_bound":1}                         | 400 | unknown key
          PUT    | /api/v1/settings               | {"clock_bound_ms":1}                      | 428 | revision is required
          PUT    | /api/v1/settings?revision=     | {"clock_bound_ms":1}                      | 428 | revision is required
          PUT    | /api/v1/settings?revision=-1   | {"clock_bound_ms":1}                      | 400 | revision must be between
          PUT    | /api/v1/settings?revision=99   | {"clock_bound_ms":1}                      | 409 | not at revision 99
          PUT    | /api/v1/topology               | name,role                                 | 400 | multipart
          POST   | /api/v1/members                | {"id":1,"http_port":0}                    | 400 | http_port
          DELETE | /api/v1/members/0              |                                           | 409 | membership
          """)
  void refusesBadRequests(
      String method, String path, String body, int expectedStatus, String expectedCause)
      throws Exception {
    HttpResponse<String> response = cluster.send(method, path, body == null ? "" : body);

    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(Json.MAPPER.readTree(response.body()).path("error").asString())
        .contains(expectedCause);
  }

  @Test
  void servesEveryPathOfItsOpenApiDescription() throws Exception {
    JsonNode paths = Yaml.MAPPER.readTree(cluster.get("/openapi.yaml").body()).path("paths");
    assertThat(paths.size()).isGreaterThan(15);
    for (String path : paths.propertyNames()) {
      HttpResponse<String> response = cluster.send("PATCH", path.replaceAll("\\{\\w+}", "0"), "");
      assertThat(response.statusCode()).as(path).isEqualTo(405);
      assertThat(
              response
                  .headers()
                  .firstValue("Allow")
                  .orElseThrow()
                  .toLowerCase(Locale.ROOT)
                  .split(", ?"))
          .as(path)
          .containsExactlyInAnyOrderElementsOf(paths.path(path).propertyNames());
    }
  }

  @Test
  void exposesEveryMetricThatTheAlertRulesUse() throws Exception {
    String metrics = cluster.get("/metrics").body();
    Path rulesFile =
        Path.of(System.getProperty("waveline.root"), "deploy/prometheus/waveline.rules.yaml");
    assertThat(metrics)
        .contains("waveline_ready 1.0", "waveline_records_total 30.0", "process_cpu_seconds_total");
    assertThat(
            Pattern.compile("waveline_\\w+")
                .matcher(Files.readString(rulesFile))
                .results()
                .map(match -> match.group()))
        .filteredOn(name -> !name.matches("waveline_(delivery|relay|[a-z]+_connector)_.*"))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name + " "));

    TestCluster.requireProgram("promtool");
    runPromtool(metrics, "check", "metrics");
    runPromtool(
        "", "test", "rules", rulesFile.resolveSibling("waveline.rules.test.yaml").toString());
  }

  private static void runPromtool(String input, String... arguments) throws Exception {
    ProcessBuilder builder = new ProcessBuilder("promtool").redirectErrorStream(true);
    builder.command().addAll(List.of(arguments));
    Process process =
        builder
            .redirectInput(Files.writeString(directory.resolve("promtool-input"), input).toFile())
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static long getRevision() throws Exception {
    return parse(cluster.get("/api/v1/topology")).path("revision").asLong();
  }

  private static HttpResponse<String> putTopology(String links) throws Exception {
    return cluster.putTopology(TestCluster.DEVICES, links, 1_800_000_000_000L);
  }

  private static List<String> getField(String path, String field) throws Exception {
    HttpResponse<String> response = cluster.get(path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response
        .body()
        .lines()
        .map(line -> Json.MAPPER.readTree(line).path(field).asString())
        .toList();
  }

  private static JsonNode parse(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }
}
