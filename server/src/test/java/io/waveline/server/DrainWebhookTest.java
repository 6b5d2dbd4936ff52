package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example automation against a mock of the API. */
@Tag("integration")
class DrainWebhookTest {
  @TempDir Path directory;

  private final Map<String, Map<String, Object>> drainById = new ConcurrentHashMap<>();
  private final List<String> requestedLinks = new CopyOnWriteArrayList<>();
  private final List<String> reports = new CopyOnWriteArrayList<>();
  private HttpServer api;
  private Process automation;
  private int port;

  @BeforeEach
  void startAutomation() throws IOException {
    String python = TestCluster.requireProgram("python3").toString();
    api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    api.createContext("/api/v1/", this::answerRequest);
    api.start();
    port = TestCluster.findFreePorts(1).getFirst();
    automation =
        new ProcessBuilder(
                python,
                Path.of("../deploy/automation/drain_webhook.py").toAbsolutePath().toString(),
                "--cluster=http://127.0.0.1:" + api.getAddress().getPort(),
                "--port=" + port,
                "--authorization-file=" + Files.writeString(directory.resolve("auth"), "secret"),
                "--drain-command=sh -c '[ ! -e broken-$0 ] && touch drained-$0'",
                "--undrain-command=true")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
  }

  @AfterEach
  void stopAutomation() throws InterruptedException {
    if (automation != null) {
      automation.destroyForcibly().waitFor();
      api.stop(0);
    }
  }

  @Test
  void aFailingCommandHoldsUpNoOtherLinkAndIsRepeated() throws Exception {
    Path defect = Files.createFile(directory.resolve("broken-L1"));

    sendDrains(addDrain("a", "L1", "granted", 0), addDrain("b", "L2", "granted", 0));

    waitUntil(() -> Files.exists(directory.resolve("drained-L2")));
    waitUntil(() -> Files.readString(directory.resolve("log")).contains("will be repeated"));
    waitUntil(() -> !reports.isEmpty());
    assertThat(reports).containsExactly("drains/b/state drained");
    Files.delete(defect);
    waitUntil(() -> Files.exists(directory.resolve("drained-L1")));
    waitUntil(() -> reports.contains("drains/a/state drained"));
  }

  @Test
  void reportsTheReturnOfALinkWhoseDrainItHasUndone() throws Exception {
    Map<String, Object> drain = new HashMap<>(addDrain("a", "L1", "drained", 0));
    drain.put("outcome", Map.of("undo_advised", true, "summary", ""));
    drainById.put("a", drain);

    sendDrains(drain);

    waitUntil(() -> !reports.isEmpty());
    assertThat(reports).containsExactly("drains/a/state returned");
  }

  /** The drains of one link are handled in order, so the last shows that the first is done. */
  @Test
  void requestsADrainOnlyForALinkThatIsFaultyAtPresent() throws Exception {
    sendDrains(
        addDrain("a", "repaired", "still_faulty", 300_000),
        addDrain("b", "alarmed", "still_faulty", 300_000),
        addDrain("c", "recent", "still_faulty", 0),
        addDrain("d", "repaired", "granted", 0));

    waitUntil(() -> Files.exists(directory.resolve("drained-repaired")));
    waitUntil(() -> requestedLinks.containsAll(List.of("alarmed", "recent")));
    assertThat(requestedLinks).doesNotContain("repaired");
  }

  private Map<String, Object> addDrain(String id, String link, String state, long ageMs) {
    long timeMs = System.currentTimeMillis() - ageMs;
    drainById.put(
        id,
        Map.of(
            "id",
            id,
            "link",
            link,
            "state",
            state,
            "detail",
            "",
            "offset",
            1,
            "updated_ms",
            timeMs,
            "expires_ms",
            timeMs + 600_000));
    return drainById.get(id);
  }

  private void sendDrains(Map<?, ?>... drains) throws Exception {
    String body = Json.MAPPER.writeValueAsString(Map.of("drains", Stream.of(drains).toList()));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port))
            .header("Authorization", "secret")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      waitUntil(
          () -> {
            try {
              return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode()
                  == 204;
            } catch (ConnectException starting) {
              return false;
            }
          });
    }
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath().substring("/api/v1/".length());
    String body = "";
    if (exchange.getRequestMethod().equals("POST")) {
      requestedLinks.add(Json.MAPPER.readTree(exchange.getRequestBody()).path("link").asString());
      body = "{}";
    } else if (exchange.getRequestMethod().equals("PUT")) {
      reports.add(
          path + " " + Json.MAPPER.readTree(exchange.getRequestBody()).path("state").asString());
      body = "{}";
    } else if (path.equals("alarms/open")) {
      body = "{\"link\":\"alarmed\",\"type\":\"raised\",\"offset\":7}";
    } else if (path.startsWith("drains/")) {
      body = Json.MAPPER.writeValueAsString(drainById.get(path.substring("drains/".length())));
    }
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
