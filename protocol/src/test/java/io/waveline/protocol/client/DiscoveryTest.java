package io.waveline.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiscoveryTest {
  private static final int NODE_COUNT = 10;
  private static final byte[] CLUSTER_JSON =
      "{\"cluster_id\":\"restored\",\"nodes\":[]}".getBytes(StandardCharsets.UTF_8);

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /** The last node is ready only while every node has a pending request. The others never are. */
  @Test
  @Timeout(30)
  void asksAllNodesAtOnceIfThePreferredOneIsSilent() throws IOException {
    CyclicBarrier pendingRequests = new CyclicBarrier(NODE_COUNT);
    for (int index = 0; index < NODE_COUNT; index++) {
      boolean isRunning = index == NODE_COUNT - 1;
      startServer(
          exchange -> {
            try (exchange) {
              if (awaitAllRequests(pendingRequests) && isRunning) {
                exchange.sendResponseHeaders(200, CLUSTER_JSON.length);
                exchange.getResponseBody().write(CLUSTER_JSON);
              } else {
                exchange.sendResponseHeaders(503, -1);
              }
            }
          });
    }

    assertThat(discoverClusterId()).isEqualTo("restored");
  }

  private static boolean awaitAllRequests(CyclicBarrier pendingRequests) {
    try {
      pendingRequests.await(2, TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException _) {
      pendingRequests.reset();
      return false;
    } catch (InterruptedException | BrokenBarrierException _) {
      return false;
    }
  }

  private String discoverClusterId() throws IOException {
    String urls =
        servers.stream()
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .collect(Collectors.joining(","));
    try (ClusterClient client = ClusterClient.open(urls, null)) {
      return client.discoverSeeds().clusterId();
    }
  }

  private void startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    servers.add(server);
  }
}
