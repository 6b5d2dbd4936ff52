package io.waveline.protocol.sender;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.SystemRuntime;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
@Tag("integration")
class RouteFeedUploaderTest {
  @Test
  void findsTheOnlyNodeAtItsNewAddress() throws Exception {
    ModelCluster cluster = new ModelCluster(0);
    HttpServer api =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (SystemRuntime runtime = new SystemRuntime("cluster", 1, null);
        Socket formerNode = new Socket();
        ClusterClient client =
            ClusterClient.open("http://127.0.0.1:" + api.getAddress().getPort(), null)) {
      formerNode.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int newPort =
          runtime.call(
              () -> {
                Endpoint node =
                    cluster.startNode(runtime.getNetwork(), new Endpoint("127.0.0.1", 0));
                cluster.startAttempt(List.of(node), List.of(node), Set.of(node));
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
      byte[] feed = "{\"time_ms\":7,\"watermark\":true}".getBytes(UTF_8);

      RouteFeedUploader.uploadFeed(
          client,
          new RouteFeedReader("routes", new ByteArrayInputStream(feed), null),
          RouteFeedOptions.DEFAULT);

      assertThat(runtime.call(() -> cluster.routeWatermarkMs)).isEqualTo(7);
    } finally {
      api.stop(0);
    }
  }
}
