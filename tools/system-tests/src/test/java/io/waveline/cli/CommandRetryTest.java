package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node answers 503 to a change that is in flight when the leader stops. */
class CommandRetryTest {
  private static final String RESPONSE =
      """
      {"id":"M1","link":"L1","reason":"optic","start_ms":0,"end_ms":5000,"state":"active","error":"refused"}""";

  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/api",
            this::sendResponse);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void repeatsAnUnconfirmedChangeWithTheSameId() {
    statuses.addAll(List.of(503, 503, 200));

    startMaintenance(0);

    assertThat(requestBodies).hasSize(3).containsOnly(requestBodies.getFirst());
    assertThat(requestBodies.getFirst()).contains("\"id\"");
  }

  @Test
  void repeatsNoRefusedChange() {
    statuses.addAll(List.of(503, 409, 200));

    assertThat(startMaintenance(2)).contains("refused");

    assertThat(requestBodies).hasSize(2);
  }

  @Test
  void statusReportsAnOutageWithoutARepeat() {
    statuses.addAll(List.of(503, 200));

    assertThat(runCommand(1, "status", "--cluster", url)).contains("no node can answer");
  }

  private String startMaintenance(int expectedStatus) {
    return runCommand(
        expectedStatus,
        "maintenance",
        "start",
        "--link",
        "L1",
        "--duration",
        "1h",
        "--reason",
        "optic",
        "--cluster",
        url,
        "--json");
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      exchange.sendResponseHeaders(statuses.remove(), 0);
      exchange.getResponseBody().write(RESPONSE.getBytes(UTF_8));
    }
  }
}
