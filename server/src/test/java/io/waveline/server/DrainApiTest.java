package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.DrainLog;
import io.waveline.common.Json;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainObservation.Service;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.drain.state.DrainTraffic;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("integration")
class DrainApiTest {
  private static final String PATH = "/api/v1/drains";
  private static final String BUDGET_PATH = "/api/v1/drain-budget";

  private final List<JsonNode> notifications = new CopyOnWriteArrayList<>();
  private HttpServer webhook;
  private TestCluster cluster;
  private int windowIndex;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    webhook = FeedDeliveryTest.startRecordingServer(notifications);
    String receivers =
        "receivers: [{name: hook, type: webhook, drains: true, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    cluster = new TestCluster(directory, 1, receivers).start(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    webhook.stop(0);
  }

  @Test
  void grantsADrainOnceAndReportsItUntilItIsReleased() throws Exception {
    cluster.publishWindow(windowIndex++);
    JsonNode grant = parseBody(requestDrain("T-1", "core1", new Safety(true, "Enough remains.")));

    assertThat(grant.path("state").asString()).isEqualTo("granted");
    assertThat(grant.path("expires_ms").asLong() - grant.path("granted_ms").asLong())
        .isEqualTo(600_000);
    assertThat(grant.at("/location/a/device").asString()).isEqualTo("s0");
    waitUntil(() -> notifications.stream().anyMatch(body -> body.at("/drains/0").equals(grant)));

    cluster.stopNode(0);
    cluster.start(0);
    assertThat(parseBody(sendJson("POST", PATH, "{'id':'T-1','link':'core1','reason':'r'}")))
        .isEqualTo(grant);
    for (int window = 0; window < 3; window++) {
      publishObservation("T-1", Service.OUT_OF_SERVICE, null);
    }
    assertThat(parseBody(cluster.get(PATH + "?link=core1")).path("state").asString())
        .isEqualTo("drained");
    assertThat(cluster.get(PATH + "?link=edge0").body()).isEmpty();
    assertThat(cluster.get("/metrics").body()).contains("waveline_drains{state=\"drained\"} 1.0");

    JsonNode released = parseBody(cluster.send("DELETE", PATH + "/T-1", ""));
    assertThat(released.path("state").asString()).isEqualTo("released");
    assertThat(parseBody(cluster.send("DELETE", PATH + "/T-1", ""))).isEqualTo(released);
    assertThat(cluster.get(PATH + "?open=true").body()).isEmpty();
    assertThat(cluster.get(PATH + "?after=" + released.path("offset")).body()).isEmpty();
    assertRefusal(
        sendJson("POST", PATH, "{'id':'T-1','link':'core1','reason':'r'}"), 409, "is released");
    waitUntil(() -> notifications.stream().anyMatch(body -> body.at("/drains/0").equals(released)));
  }

  @Test
  void takesTheHoldersReportsOfADrainAndAReturn() throws Exception {
    cluster.publishWindow(windowIndex++);
    requestDrain("T-1", "core1", new Safety(true, "Enough remains."));
    String path = PATH + "/T-1/state";
    assertRefusal(sendJson("PUT", path, "{'state':'returned'}"), 409, "is granted");
    assertRefusal(sendJson("PUT", path, "{'state':'verified'}"), 400, "drained or returned");
    assertRefusal(sendJson("PUT", path, "{}"), 400, "drained or returned");
    assertRefusal(sendJson("PUT", PATH + "/T-2/state", "{'state':'drained'}"), 404, "no drain");

    JsonNode drained = parseBody(sendJson("PUT", path, "{'state':'drained'}"));
    assertThat(drained.path("state").asString()).isEqualTo("drained");
    waitUntil(() -> notifications.stream().anyMatch(body -> body.at("/drains/0").equals(drained)));
    cluster.stopNode(0);
    cluster.start(0);

    assertThat(parseBody(sendJson("PUT", path, "{'state':'drained'}"))).isEqualTo(drained);
    assertThat(parseBody(sendJson("PUT", path, "{'state':'returned'}")).path("state").asString())
        .isEqualTo("returned");
  }

  @Test
  void countsAnUndeliveredGrantAsPendingAndFailed() throws Exception {
    cluster.publishWindow(windowIndex++);
    webhook.stop(0);

    requestDrain("T-1", "core1", new Safety(true, "Enough remains."));

    assertThat(cluster.get("/metrics").body())
        .containsPattern("pending_events\\{receiver=\"hook\"} [12]\\.0");
    waitUntil(
        () -> !cluster.get("/metrics").body().contains("failures_total{receiver=\"hook\"} 0.0"));
  }

  @Test
  void refusesAnUnsafeDrainAndOneBeyondTheBudget() throws Exception {
    cluster.publishWindow(windowIndex++);
    assertRefusal(
        requestDrain("a", "edge0", new Safety(false, "It is the only link.")),
        409,
        "It is the only link");
    parseBody(
        sendJson("PUT", BUDGET_PATH, "{'revision':0,'grants_per_hour':9,'regions':{'west':1}}"));
    parseBody(requestDrain("b", "core1", new Safety(true, "Enough remains.")));

    assertRefusal(
        sendJson("POST", PATH, "{'link':'edge1','reason':'r'}"), 409, "budget of 1 an hour");
    JsonNode budget = parseBody(cluster.get(BUDGET_PATH));
    assertThat(budget.at("/recent_grants/west").asInt()).isEqualTo(1);
    assertThat(
            parseBody(cluster.send("PUT", BUDGET_PATH, budget.toString())).path("revision").asInt())
        .isEqualTo(2);
  }

  @Test
  void refusesAnOverdueRequestAlthoughNoWindowIsPublished() throws Exception {
    DrainTarget target = new DrainTarget("core1", "s1", 1, "s0", List.of("west"));
    long requestMs = System.currentTimeMillis() - DrainLog.DECISION_TIMEOUT_MS;

    cluster
        .getNode(0)
        .commit(new Command.RequestDrain(new DrainRequest("a", target, "r", requestMs)));

    waitUntil(() -> cluster.get(PATH + "/a").body().contains("No complete window decided it"));
  }

  @Test
  void refusesInvalidRequestsAndChangesNothing() throws Exception {
    String budget = cluster.get(BUDGET_PATH).body();

    assertRefusal(
        sendJson("POST", PATH, "{'link':'core1','reason':'r'}"), 409, "without a recent window");
    assertRefusal(sendJson("POST", PATH, "{'reason':'r'}"), 400, "link");
    assertRefusal(sendJson("POST", PATH, "{'link':'core1','reason':' '}"), 400, "reason");
    assertRefusal(
        sendJson("POST", PATH, "{'link':'core1','reason':'r','force':true}"), 400, "force");
    assertRefusal(
        sendJson("POST", PATH, "{'id':'..','link':'core1','reason':'r'}"), 400, "id must match");
    assertRefusal(sendJson("POST", PATH, "{'link':'core9','reason':'r'}"), 404, "core9");
    assertRefusal(cluster.send("DELETE", PATH + "/a", ""), 404, "no drain");
    assertRefusal(sendJson("PUT", BUDGET_PATH, "{'grants_per_hour':1}"), 400, "revision");
    assertRefusal(
        sendJson("PUT", BUDGET_PATH, "{'revision':0,'grants_per_hour':-1}"),
        400,
        "between 0 and 1000");
    assertRefusal(
        sendJson("PUT", BUDGET_PATH, "{'revision':7,'grants_per_hour':1}"), 409, "revision 7");
    assertRefusal(
        sendJson("PUT", BUDGET_PATH, "{'revision':0,'grants_per_hour':1,'regions':{'east':1}}"),
        404,
        "east");

    assertThat(cluster.get(PATH).body()).isEmpty();
    assertThat(cluster.get(BUDGET_PATH).body()).isEqualTo(budget);
  }

  /** Commits the window that decides the request, and returns the response. */
  private HttpResponse<String> requestDrain(String id, String link, Safety safety)
      throws Exception {
    FutureTask<HttpResponse<String>> response =
        new FutureTask<>(
            () ->
                sendJson("POST", PATH, "{'id':'%s','link':'%s','reason':'r'}".formatted(id, link)));
    Thread.startVirtualThread(response);
    waitUntil(() -> cluster.get(PATH + "/" + id).body().contains("\"pending\""));
    publishObservation(id, Service.IN_SERVICE, safety);
    return response.get();
  }

  private void publishObservation(String id, Service service, Safety safety) throws Exception {
    cluster.drainObservations =
        List.of(
            new DrainObservation(id, service, false, false, DrainTraffic.ZERO, List.of(), safety));
    cluster.publishWindow(windowIndex++);
  }

  private HttpResponse<String> sendJson(String method, String path, String singleQuotedJson)
      throws Exception {
    return cluster.send(method, path, singleQuotedJson.replace('\'', '"'));
  }

  private static void assertRefusal(
      HttpResponse<String> response, int expectedStatus, String expectedCause) {
    assertThat(response.body()).contains(expectedCause);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }

  private static JsonNode parseBody(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }
}
