package io.waveline.protocol.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** A model cluster whose API lists a closed port at first, and its only node from then on. */
public final class MovedCluster implements AutoCloseable {
  public final ModelCluster model = new ModelCluster(0);
  public final SystemRuntime runtime = new SystemRuntime("cluster", 1, null);
  public final ClusterClient client;
  private final HttpServer api =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Socket formerNode = new Socket();

  public MovedCluster() throws IOException {
    client = ClusterClient.open(getUrl(), null);
    formerNode.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int newPort =
        runtime.call(
            () -> {
              Endpoint node = model.startNode(runtime.getNetwork(), new Endpoint("127.0.0.1", 0));
              model.startAttempt(List.of(node), List.of(node), Set.of(node));
              return node.port();
            });
    AtomicInteger listedPort = new AtomicInteger(formerNode.getLocalPort());
    api.createContext(
        "/api/v1/cluster",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            String view =
                "{\"cluster_id\":\"model\",\"nodes\":[{\"ingest_address\":\"127.0.0.1:%d\"}]}"
                    .formatted(listedPort.getAndSet(newPort));
            exchange.getResponseBody().write(view.getBytes(UTF_8));
          }
        });
    api.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + api.getAddress().getPort();
  }

  @Override
  public void close() throws IOException {
    client.close();
    api.stop(0);
    formerNode.close();
    runtime.close();
  }
}
