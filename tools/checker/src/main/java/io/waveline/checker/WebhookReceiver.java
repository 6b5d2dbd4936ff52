package io.waveline.checker;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** An HTTP server that confirms the cluster's webhook requests and records their events. */
final class WebhookReceiver implements AutoCloseable {
  private final History history;
  private final HttpServer server;

  WebhookReceiver(InetSocketAddress address, History history) throws IOException {
    this.history = history;
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    // A leader that fails within a request must not block its successor's requests.
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = ApiClient.JSON.readTree(exchange.getRequestBody().readAllBytes());
      long nowMs = System.currentTimeMillis();
      body.path("events").forEach(event -> history.alarmDeliveries.recordEvent(event, nowMs));
      body.path("advisories")
          .forEach(event -> history.advisoryDeliveries.recordEvent(event, nowMs));
      if (body.has("monitoring")) {
        history.eventLog.recordEvent("the webhook received " + body.path("monitoring"));
      }
      exchange.sendResponseHeaders(204, -1);
    } catch (JacksonException e) {
      history.eventLog.recordViolation("delivery", "a webhook body is not JSON: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
