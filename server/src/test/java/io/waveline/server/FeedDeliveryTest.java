package io.waveline.server;

import static io.waveline.server.TestCluster.ODD_LINK;
import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static io.waveline.server.TestCluster.waitUntil;
import static io.waveline.server.TestRestores.restoreBackup;
import static io.waveline.server.TestRestores.writeBackup;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Json;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.Details;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("integration")
public class FeedDeliveryTest {
  @TempDir Path directory;

  @Test
  void webhookGetsEveryEventInOrderThroughErrorsAndFailover() throws Exception {
    List<JsonNode> confirmed = new CopyOnWriteArrayList<>();
    List<JsonNode> advisories = new CopyOnWriteArrayList<>();
    AtomicInteger status = new AtomicInteger(200);
    AtomicInteger refusalCount = new AtomicInteger();
    HttpServer webhook =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/alarms",
        exchange -> {
          JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
          int code =
              "Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))
                  ? status.get()
                  : 401;
          if (code == 200) {
            body.path("events").forEach(confirmed::add);
            body.path("advisories").forEach(advisories::add);
          } else {
            refusalCount.incrementAndGet();
          }
          exchange.sendResponseHeaders(code, -1);
          exchange.close();
        });
    webhook.start();
    Files.writeString(directory.resolve("authorization"), "Bearer secret\r\n");
    String receivers =
        "receivers: [{name: hook, type: webhook, authorization_file: authorization, console_url: 'https://console.example/', url: 'http://127.0.0.1:%d/alarms'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 3, receivers)) {
      cluster.launchNode(0);
      assertThat(cluster.get("/healthz").statusCode()).isEqualTo(200);
      assertThat(cluster.get("/readyz").statusCode()).isEqualTo(503);
      assertThat(cluster.get("/api/v1/windows").statusCode()).isEqualTo(503);
      cluster.start(1, 2);
      int firstLeader = cluster.waitForLeader();
      cluster.publishWindow(0, raise("core1"));
      waitUntil(
          () ->
              cluster.get("/metrics").body().contains("pending_events{receiver=\"hook\"} 0.0")
                  && !confirmed.isEmpty());
      status.set(500);
      cluster.publishWindow(1, recover("core1"), raise(ODD_LINK));
      cluster.publishAdvisory(2, true);
      waitUntil(() -> refusalCount.get() > 0);

      cluster.stopNode(firstLeader);
      status.set(200);
      cluster.publishWindow(3, raise("core1"));
      cluster.publishAdvisory(4, false);
      waitUntil(() -> advisories.stream().distinct().count() == 2);
      assertThat(advisories.stream().distinct())
          .map(event -> event.path("type").asString())
          .containsExactly("raised", "superseded");
      waitUntil(() -> confirmed.getLast().path("offset").asInt() == 4);

      assertThat(confirmed.stream().distinct())
          .containsExactlyElementsOf(
              cluster
                  .send(
                      cluster.createRequest(
                          cluster.waitForLeader(), "/api/v1/alarms?describe=true"))
                  .body()
                  .replaceAll("http://127.0.0.1:\\d+", "https://console.example")
                  .lines()
                  .map(Json.MAPPER::readTree)
                  .toList());
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void anotherNodeDeliversIfTheLeaderGetsNoResponse() throws Exception {
    List<String> urls = new CopyOnWriteArrayList<>();
    HttpServer webhook =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              // The console's URL names the node that delivers.
              urls.add(
                  Json.MAPPER.readTree(exchange.getRequestBody()).at("/events/0/url").asString());
              if (!urls.getLast().equals(urls.getFirst())) {
                exchange.sendResponseHeaders(200, -1);
              }
              exchange.close();
            });
    webhook.start();
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 2, receivers).start(0, 1)) {
      cluster.publishWindow(0, raise("core1"));

      waitUntil(() -> urls.stream().distinct().count() == 2);
      waitUntil(
          () -> cluster.get("/metrics").body().contains("pending_events{receiver=\"hook\"} 0.0"));
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void waitsAsLongAsRetryAfterAsks() throws Exception {
    List<Long> requestTimesNs = new CopyOnWriteArrayList<>();
    HttpServer webhook =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              requestTimesNs.add(System.nanoTime());
              exchange.getResponseHeaders().add("Retry-After", "1");
              exchange.sendResponseHeaders(429, -1);
              exchange.close();
            });
    webhook.start();
    String receivers =
        "receivers: [{name: hook, type: webhook, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      waitUntil(() -> requestTimesNs.size() > 1);
      assertThat(requestTimesNs.get(1) - requestTimesNs.get(0)).isGreaterThan(1_000_000_000);
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void status204WithAContentLengthConfirms() throws Exception {
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestCluster cluster =
            new TestCluster(
                    directory,
                    1,
                    "receivers: [{name: hook, type: webhook, monitoring: false, url: 'http://127.0.0.1:%d/'}]"
                        .formatted(webhook.getLocalPort()))
                .start(0)) {
      webhook.setSoTimeout(60_000);
      cluster.publishWindow(0, raise("core1"));
      try (Socket connection = webhook.accept()) {
        assertThat(connection.getInputStream().readNBytes(4)).asString(US_ASCII).isEqualTo("POST");
        connection
            .getOutputStream()
            .write("HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\n".getBytes(US_ASCII));
        waitUntil(
            () -> cluster.get("/metrics").body().contains("pending_events{receiver=\"hook\"} 0.0"));
      }
    }
  }

  private Process startAlertmanager(String address) throws IOException {
    return startAlertmanager(address, "{route: {receiver: none}, receivers: [{name: none}]}");
  }

  private Process startAlertmanager(String address, String configYaml) throws IOException {
    TestCluster.requireProgram("prometheus-alertmanager");
    Path config = Files.writeString(directory.resolve("alertmanager.yaml"), configYaml);
    return new ProcessBuilder(
            "prometheus-alertmanager",
            "--config.file=" + config,
            "--storage.path=" + directory.resolve("alertmanager"),
            "--web.listen-address=" + address,
            "--cluster.listen-address=")
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("alertmanager.log").toFile())
        .start();
  }

  private TestCluster createCluster(String address) throws IOException {
    String receivers =
        "receivers: [{name: pager, type: alertmanager, monitoring: false, url: 'http://"
            + address
            + "'}]";
    return new TestCluster(directory, 1, receivers);
  }

  /** A restarted node refreshes its alerts immediately. */
  @Test
  void refreshResolvesOnlyItsOwnStaleAlerts() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager = startAlertmanager(address);
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      waitUntil(() -> listFiringEvents(cluster, address).size() == 1);
      cluster.publishWindow(1, recover("core1"), raise(ODD_LINK));
      waitUntil(
          () -> cluster.get("/metrics").body().contains("pending_events{receiver=\"pager\"} 0.0"));
      String openAlarm = cluster.get("/api/v1/alarms/open").body().strip();
      cluster.stopNode(0);

      String alert =
          """
          {"labels": {"alertname": "WavelineLinkDegraded", "cluster": "%s", "sequence": "9"},
           "annotations": {"event": "%<s"}}""";
      String body = "[" + alert.formatted("test") + "," + alert.formatted("other") + "]";
      cluster.send(
          HttpRequest.newBuilder(URI.create("http://" + address + "/api/v2/alerts"))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body)));
      assertThat(listFiringEvents(cluster, address)).containsOnly(openAlarm, "test", "other");
      cluster.start(0);

      waitUntil(() -> !listFiringEvents(cluster, address).contains("test"));
      assertThat(listFiringEvents(cluster, address)).containsOnly(openAlarm, "other");
      assertThat(
              cluster
                  .send(HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")))
                  .body())
          .contains("alertmanager_alerts_received_total{status=\"resolved\",version=\"v2\"} 2\n");
    } finally {
      alertmanager.destroyForcibly().waitFor();
    }
  }

  @Test
  void resolvesAnEndedAlertOfAKindThatIsSwitchedOff() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager = startAlertmanager(address);
    String receivers =
        "receivers: [{name: pager, type: alertmanager, advisories: false, monitoring: false, url: 'http://%s'}]"
            .formatted(address);
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      waitUntil(() -> listFiringEvents(cluster, address).size() == 1);
      cluster.stopNode(0);
      String alert =
          """
          {"labels": {"alertname": "%s", "cluster": "test"}, "annotations": {"event": "ended"}}""";
      cluster.send(
          HttpRequest.newBuilder(URI.create("http://" + address + "/api/v2/alerts"))
              .header("Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      "[%s,%s]"
                          .formatted(
                              alert.formatted("WavelineAdvisory"),
                              alert.formatted("WavelineMonitoringGap")))));
      assertThat(listFiringEvents(cluster, address)).contains("ended");

      cluster.start(0);

      waitUntil(() -> !listFiringEvents(cluster, address).contains("ended"));
    } finally {
      alertmanager.destroyForcibly().waitFor();
    }
  }

  @Test
  void firesNoClosedAlarmInAnAlertmanagerThatCatchesUp() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      cluster.publishWindow(1, recover("core1"), raise(ODD_LINK));
      Process alertmanager = startAlertmanager(address);
      try {
        waitUntil(
            () ->
                cluster.get("/metrics").body().contains("pending_events{receiver=\"pager\"} 0.0"));
        assertThat(
                cluster
                    .send(HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")))
                    .body())
            .contains("alertmanager_alerts_received_total{status=\"resolved\",version=\"v2\"} 2\n");
        assertThat(listFiringEvents(cluster, address)).hasSize(1);
      } finally {
        alertmanager.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void repeatsAResolutionAfterAnAlertmanagerRestart() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager = startAlertmanager(address);
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishWindow(0, raise("core1"), raise(ODD_LINK));
      waitUntil(
          () ->
              cluster
                  .getNode(0)
                  .query(analyzer -> analyzer.getState().getDeliveryCursor("pager/start") > 0));
      cluster.publishWindow(1, recover("core1"));
      waitUntil(
          () -> cluster.get("/metrics").body().contains("pending_events{receiver=\"pager\"} 0.0"));
      cluster.stopNode(0);
      alertmanager.destroyForcibly().waitFor();
      alertmanager = startAlertmanager(address);
      cluster.start(0);

      waitUntil(() -> listFiringEvents(cluster, address).size() == 1);
      waitUntil(
          () ->
              cluster
                  .send(HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")))
                  .body()
                  .contains("alerts_received_total{status=\"resolved\",version=\"v2\"} 1\n"));
    } finally {
      alertmanager.destroyForcibly().waitFor();
    }
  }

  @Test
  void alertmanagerFiresExactlyTheOpenAlarms() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager = startAlertmanager(address);
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishWindow(0, raise("core1"), raise(ODD_LINK));
      waitUntil(() -> listFiringEvents(cluster, address).size() == 2);
      cluster.publishWindow(1, recover("core1"), recover(ODD_LINK));
      cluster.publishWindow(2, raise(ODD_LINK));

      List<String> openAlarms = cluster.get("/api/v1/alarms/open").body().lines().toList();
      assertThat(openAlarms).hasSize(1);
      waitUntil(() -> listFiringEvents(cluster, address).equals(openAlarms));

      cluster.publishAdvisory(3, true);
      String advisory = cluster.get("/api/v1/advisories/open").body().strip();
      waitUntil(() -> listFiringEvents(cluster, address).contains(advisory));
      JsonNode warnings =
          Json.MAPPER.readTree(
              cluster
                  .send(
                      HttpRequest.newBuilder(
                          URI.create(
                              "http://" + address + "/api/v2/alerts?filter=severity=warning")))
                  .body());
      assertThat(warnings.findValuesAsString("generatorURL"))
          .containsExactly("http://127.0.0.1:" + cluster.getHttpPort(0) + "/#/advisory?offset=1");
      assertThat(warnings.at("/0/annotations/summary").asString())
          .startsWith("Advisory A1 on link edge1 (h1 ifindex 1 to s1 ifindex 100, west)");
      cluster.publishAdvisory(4, false);
      waitUntil(() -> listFiringEvents(cluster, address).equals(openAlarms));
    } finally {
      alertmanager.destroyForcibly().waitFor();
    }
  }

  @Test
  void firesAndResolvesAConfirmedAdvisoryAsACriticalAlertOfItsOwn() throws Exception {
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager = startAlertmanager(address);
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishAdvisory(0, true);
      waitUntil(() -> !listFiringEvents(cluster, address).isEmpty());
      waitUntil(
          () ->
              listAdvisoryAlerts(cluster, address).equals(List.of("WavelineAdvisory warning A1")));

      confirmAdvisory(cluster, 1);
      waitUntil(
          () ->
              listAdvisoryAlerts(cluster, address)
                  .equals(List.of("WavelineImpairmentConfirmed critical A2")));

      cluster.publishAdvisory(2, false);
      waitUntil(() -> listAdvisoryAlerts(cluster, address).isEmpty());
      // A resolution with other labels than its alert would be followed by a second one.
      assertThat(
              cluster
                  .send(HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")))
                  .body())
          .contains("alerts_received_total{status=\"resolved\",version=\"v2\"} 2\n");
    } finally {
      alertmanager.destroyForcibly().waitFor();
    }
  }

  @Test
  void sendsOnlyConfirmedAdvisoriesToAReceiverWithoutUnconfirmedOnes() throws Exception {
    List<JsonNode> bodies = new CopyOnWriteArrayList<>();
    HttpServer webhook = startRecordingServer(bodies);
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, unconfirmed_advisories: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishAdvisory(0, true);
      confirmAdvisory(cluster, 1);
      cluster.publishAdvisory(2, false);
      cluster.publishAdvisory(3, true);
      waitUntil(
          () -> cluster.get("/metrics").body().contains("pending_events{receiver=\"hook\"} 0.0"));

      assertThat(bodies.stream().flatMap(body -> body.path("advisories").valueStream()).distinct())
          .map(event -> event.path("id").asString() + " " + event.path("type").asString())
          .containsExactly("A2 raised", "A2 superseded");
    } finally {
      webhook.stop(0);
    }
  }

  private static void confirmAdvisory(TestCluster cluster, int windowIndex) throws Exception {
    List<String> links = List.of("edge1");
    AdvisoryCause cause = AdvisoryCause.HOST_OR_LINK;
    cluster.commitWindow(
        windowIndex,
        Details.NONE,
        List.of(
            AdvisoryChange.supersede(links, cause, AdvisoryReason.CONFIRMED, TestCluster.EVIDENCE),
            AdvisoryChange.raise(links, cause, TestCluster.EVIDENCE).withConfirmation(true)));
  }

  private static List<String> listAdvisoryAlerts(TestCluster cluster, String address)
      throws Exception {
    return Json.MAPPER
        .readTree(
            cluster
                .send(HttpRequest.newBuilder(URI.create("http://" + address + "/api/v2/alerts")))
                .body())
        .valueStream()
        .map(alert -> alert.path("labels"))
        .filter(labels -> labels.has("advisory"))
        .map(
            labels ->
                String.join(
                    " ",
                    labels.path("alertname").asString(),
                    labels.path("severity").asString(),
                    labels.path("advisory").asString()))
        .toList();
  }

  @Test
  void restoreSupersedesTheLostEventsForAWebhookAndForAReaderWithACursor() throws Exception {
    List<JsonNode> bodies = new CopyOnWriteArrayList<>();
    HttpServer webhook = startRecordingServer(bodies);
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, advisories: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      Path backup = writeBackup(cluster, directory);
      cluster.publishWindow(1, raise("edge0"));
      waitUntil(() -> bodies.toString().contains("edge0"));
      cluster.stopNode(0);
      bodies.clear();

      restoreBackup(cluster, directory, backup);
      cluster.publishWindow(1, raise("edge1"));

      waitUntil(() -> bodies.toString().contains("edge1"));
      JsonNode body = bodies.get(bodies.size() - 2);
      JsonNode restore = body.path("restore");
      long offset = restore.path("offset").asLong();
      assertThat(body.path("events").isEmpty()).isTrue();
      assertThat(restore.path("reason").asString()).isEqualTo("restored");
      assertThat(restore.path("first_lost_offset").asLong()).isEqualTo(2);
      assertThat(restore.path("last_lost_offset").asLong()).isEqualTo(offset - 1);
      assertThat(bodies.getLast().at("/events/0/offset").asLong()).isEqualTo(offset + 1);

      List<String> alarms = cluster.get("/api/v1/alarms").body().lines().toList();
      assertThat(alarms).hasSize(2);
      assertThat(cluster.get("/api/v1/alarms?after=2").body().lines())
          .containsExactly(restore.toString(), alarms.getLast());
      assertThat(cluster.get("/api/v1/alarms?after=2&limit=1").body().lines())
          .containsExactly(restore.toString());
      assertThat(cluster.get("/api/v1/alarms?after=2&limit=0").body()).isEmpty();
      assertThat(cluster.get("/api/v1/alarms/restores").body().lines())
          .containsExactly(restore.toString());
      for (long cursor : List.of(1L, offset)) {
        assertThat(cluster.get("/api/v1/alarms?after=" + cursor).body().lines())
            .containsExactly(alarms.getLast());
      }
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void webhookGetsAnOpenAlarmAgainThatAnEarlierRestoreSuperseded() throws Exception {
    List<JsonNode> bodies = new CopyOnWriteArrayList<>();
    HttpServer webhook = startRecordingServer(bodies);
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, advisories: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishWindow(0);
      Path older = writeBackup(cluster, directory);
      cluster.publishWindow(1, raise("core1"));
      waitUntil(
          () ->
              cluster.getNode(0).query(analyzer -> analyzer.getState().getDeliveryCursor("hook"))
                  == 1);
      for (Path backup : List.of(older, writeBackup(cluster, directory))) {
        cluster.stopNode(0);
        bodies.clear();
        restoreBackup(cluster, directory, backup);
        waitUntil(() -> bodies.stream().anyMatch(body -> body.has("restore")));
      }

      assertThat(bodies.getFirst().at("/events/0/link").asString()).isEqualTo("core1");
      assertThat(bodies.getLast().at("/restore/first_lost_offset").asLong()).isEqualTo(2);
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void readerWithACursorLearnsOfAnOpenAlarmThatAnEarlierRestoreSuperseded() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.publishWindow(0);
      Path older = writeBackup(cluster, directory);
      cluster.publishWindow(1, raise("core1"));
      long cursor = 1;
      String page = "";
      for (Path backup : List.of(older, writeBackup(cluster, directory))) {
        cluster.stopNode(0);
        restoreBackup(cluster, directory, backup);
        page = cluster.get("/api/v1/alarms?after=" + cursor).body();
        cursor = Json.MAPPER.readTree(page.lines().toList().getLast()).path("offset").asLong();
      }

      assertThat(page).as("the reader's next page").contains("core1");
      assertThat(Json.MAPPER.readTree(page).path("still_open"))
          .containsExactly(Json.MAPPER.readTree(cluster.get("/api/v1/alarms/open").body()));
      assertThat(
              Json.MAPPER
                  .readTree(cluster.get("/api/v1/alarms?after=2&describe=true").body())
                  .path("still_open"))
          .containsExactly(
              Json.MAPPER.readTree(cluster.get("/api/v1/alarms/open?describe=true").body()));
    }
  }

  @Test
  void readerLearnsOfASupersessionThatOnlyTheNewerBackupHolds() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.publishWindow(0, raise("core1"));
      Path older = writeBackup(cluster, directory);
      cluster.publishWindow(1, TestCluster.recover("core1"));
      long cursor = 2;
      List<Integer> openCounts = new ArrayList<>();
      for (Path backup : List.of(older, writeBackup(cluster, directory))) {
        cluster.stopNode(0);
        restoreBackup(cluster, directory, backup);
        JsonNode restore =
            Json.MAPPER.readTree(cluster.get("/api/v1/alarms?after=" + cursor).body());
        openCounts.add(restore.required("still_open").size());
        cursor = restore.path("offset").asLong();
      }

      assertThat(openCounts).containsExactly(1, 0);
    }
  }

  @Test
  void restoreResolvesTheLostAlarmsInAlertmanager() throws Exception {
    List<JsonNode> notifications = new CopyOnWriteArrayList<>();
    HttpServer pager = startRecordingServer(notifications);
    String address = "127.0.0.1:" + TestCluster.findFreePorts(1).getFirst();
    Process alertmanager =
        startAlertmanager(
            address,
            """
            route: {receiver: pager, group_by: ['...'], group_wait: 0s, group_interval: 1s}
            receivers: [{name: pager, webhook_configs: [{url: 'http://127.0.0.1:%d/'}]}]
            """
                .formatted(pager.getAddress().getPort()));
    try (TestCluster cluster = createCluster(address).start(0)) {
      cluster.publishWindow(0, raise("core1"));
      Path backup = writeBackup(cluster, directory);
      cluster.publishWindow(1, raise("edge0"));
      waitUntil(() -> notifications.size() == 2);
      cluster.stopNode(0);

      restoreBackup(cluster, directory, backup);

      waitUntil(() -> notifications.size() == 3);
      JsonNode alert = notifications.getLast().at("/alerts/0");
      assertThat(alert.path("status").asString()).isEqualTo("resolved");
      assertThat(alert.at("/labels/link").asString()).isEqualTo("edge0");
      assertThat(alert.at("/annotations/reason").asString()).isEqualTo("restored");
      assertThat(listFiringEvents(cluster, address))
          .containsExactly(cluster.get("/api/v1/alarms/open").body().strip());
    } finally {
      alertmanager.destroyForcibly().waitFor();
      pager.stop(0);
    }
  }

  @Test
  @ExpectedFailure(bug = "known-7", message = "events after the restore")
  void readerLearnsTheLinkOfAnAlarmThatARestoreSuperseded() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.publishWindow(0);
      Path backup = writeBackup(cluster, directory);
      cluster.publishWindow(1, raise("edge0"));
      cluster.stopNode(0);

      restoreBackup(cluster, directory, backup);

      assertThat(cluster.get("/api/v1/alarms?after=1").body())
          .contains("restored")
          .as("events after the restore")
          .contains("edge0");
    }
  }

  public static HttpServer startRecordingServer(List<JsonNode> bodies) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              bodies.add(Json.MAPPER.readTree(exchange.getRequestBody()));
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    server.start();
    return server;
  }

  private static List<String> listFiringEvents(TestCluster cluster, String address)
      throws InterruptedException {
    try {
      return Json.MAPPER
          .readTree(
              cluster
                  .send(HttpRequest.newBuilder(URI.create("http://" + address + "/api/v2/alerts")))
                  .body())
          .valueStream()
          .map(alert -> alert.at("/annotations/event").asString())
          .toList();
    } catch (IOException notListeningYet) {
      return List.of();
    }
  }
}
