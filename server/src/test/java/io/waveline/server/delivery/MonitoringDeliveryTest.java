package io.waveline.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.server.FeedDeliveryTest;
import io.waveline.server.TestCluster;
import io.waveline.server.TestRestores;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.GapCause;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.UnmonitoredLinks;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class MonitoringDeliveryTest {
  @TempDir Path directory;

  @Test
  void webhookHearsOfLastingGapsAndOfTheirEnd() throws Exception {
    List<String> statuses = new CopyOnWriteArrayList<>();
    AtomicInteger statusCode = new AtomicInteger(200);
    HttpServer webhook =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody()).path("monitoring");
              statuses.add(body.path("status").asString() + body.findValuesAsString("cause"));
              exchange.sendResponseHeaders(statusCode.get(), -1);
              exchange.close();
            });
    webhook.start();
    // The test steps the delivery itself, instead of waiting for the node's.
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      takeSamples(cluster, 7);
      cluster.publishWindow(0, createDetails("unknown_hosts"));
      takeSamples(cluster, 7);
      assertThat(cluster.get("/metrics").body())
          .contains(
              "waveline_monitored_links_ratio 0.75",
              "waveline_monitoring_ok 0.0",
              "waveline_unmonitored_links{cause=\"unknown_hosts\"} 1.0");
      cluster.publishWindow(1, createDetails("unrouted_links"));
      takeSamples(cluster, 7);
      cluster.publishWindow(2, createDetails("local_coverage"));
      takeSamples(cluster, 2);
      assertThat(statuses)
          .containsExactly(
              "none[route_feed, senders]", "degraded[unknown_hosts]", "ok[unrouted_links]");

      assertThat(cluster.get("/api/v1/monitoring").body()).contains("\"monitored_link_count\":3");
      assertThat(
              ClusterMonitoring.assess(cluster.getNode(0), System.nanoTime() + 31_000_000_000L)
                  .status())
          .isEqualTo(Monitoring.Status.NONE);

      // The webhook processes a status without confirming it, and the gap then ends.
      statuses.clear();
      statusCode.set(504);
      assertThatIOException().isThrownBy(() -> takeSamples(cluster, 7));
      statusCode.set(200);
      cluster.publishWindow(3, createDetails("unrouted_links"));
      takeSamples(cluster, 14);
      assertThat(statuses).containsExactly("degraded[local_coverage]", "ok[unrouted_links]");
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void webhookGetsThePresentStatusOnceAfterARestore() throws Exception {
    List<JsonNode> bodies = new CopyOnWriteArrayList<>();
    HttpServer webhook = FeedDeliveryTest.startRecordingServer(bodies);
    String receivers =
        "receivers: [{name: hook, type: webhook, monitoring: false, url: 'http://127.0.0.1:%d/'}]"
            .formatted(webhook.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      cluster.publishWindow(0, createDetails("unrouted_links"));
      takeSamples(cluster, 7);
      Path backup = TestRestores.writeBackup(cluster, directory);
      cluster.publishWindow(1, createDetails("unknown_hosts"));
      takeSamples(cluster, 7);
      cluster.stopNode(0);

      TestRestores.restoreBackup(cluster, directory, backup);
      cluster.publishWindow(1, createDetails("unrouted_links"));
      takeSamples(cluster, 14);

      assertThat(bodies)
          .filteredOn(body -> body.has("monitoring"))
          .extracting(body -> body.at("/monitoring/status").asString())
          .containsExactly("degraded", "ok");
    } finally {
      webhook.stop(0);
    }
  }

  @Test
  void repeatsResolutionsOnceForEachAlertmanagerRestart() throws Exception {
    List<Boolean> firingStates = new CopyOnWriteArrayList<>();
    AtomicInteger startMinute = new AtomicInteger(10);
    HttpServer alertmanager =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              Json.MAPPER
                  .readTree(exchange.getRequestBody())
                  .valueStream()
                  .filter(alert -> alert.at("/labels/severity").asString().equals("critical"))
                  .forEach(alert -> firingStates.add(alert.has("startsAt")));
              exchange.sendResponseHeaders(200, 0);
              Json.MAPPER.writeValue(
                  exchange.getResponseBody(),
                  exchange.getRequestURI().getPath().equals("/prefix/api/v2/status")
                      ? Map.of("uptime", "2027-01-08T04:" + startMinute + ":00.000+01:00")
                      : List.of());
              exchange.close();
            });
    alertmanager.start();
    String receivers =
        "receivers: [{name: pager, type: alertmanager, monitoring: false, url: 'http://127.0.0.1:%d/prefix'}]"
            .formatted(alertmanager.getAddress().getPort());
    try (TestCluster cluster = new TestCluster(directory, 1, receivers).start(0)) {
      takeSamples(cluster, 7);
      cluster.publishWindow(0, createDetails("unrouted_links"));
      takeSamples(cluster, 7);
      takeSamples(cluster, 1);
      assertThat(firingStates).containsExactly(true, false);

      startMinute.incrementAndGet();
      takeSamples(cluster, 1);
      takeSamples(cluster, 1);
      assertThat(firingStates).containsExactly(true, false, false);
    } finally {
      alertmanager.stop(0);
    }
  }

  @Test
  void resolutionEndsInThePastOfAClockThatIsBehind() {
    Instant now = Instant.parse("2027-01-08T04:00:00Z");
    Monitoring monitoring =
        Yaml.MAPPER
            .readerFor(Monitoring.class)
            .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .readValue("{status: ok, gaps: []}");
    Alert alert = Alert.ofMonitoring(Monitoring.Status.NONE, monitoring, "", "test", now);
    assertThat(Instant.parse(alert.endsAt())).isBefore(now.minusMillis(500));
  }

  @Test
  void describesEveryCauseOfAVerdict() {
    assertThat(Stream.of(UnmonitoredLinks.Cause.values()).map(Enum::name))
        .isSubsetOf(Stream.of(GapCause.values()).map(Enum::name).toList());
  }

  /** Each call starts anew, as another leader would. */
  private void takeSamples(TestCluster cluster, int sampleCount) throws Exception {
    Receiver receiver =
        Receiver.loadAll(NodeSettings.load(directory.resolve("node.yaml"), 0)).getFirst();
    try (MonitoringDelivery delivery =
            new MonitoringDelivery(cluster.getNode(0), receiver, "test");
        HttpClient client = HttpClient.newHttpClient()) {
      for (int index = 0; index < sampleCount; index++) {
        delivery.deliverStatus(client);
      }
    }
  }

  private static Details createDetails(String cause) {
    ObjectNode details = Json.MAPPER.valueToTree(Details.NONE);
    details
        .withObject("/diagnostics")
        .set(
            "unmonitored",
            Yaml.MAPPER.readTree(
                "{link_count: 4, groups: [{cause: %s, link_count: 1, examples: [core1]}]}"
                    .formatted(cause)));
    return Json.MAPPER.treeToValue(details, Details.class);
  }
}
