package io.waveline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.client.ClusterClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(25)
class StalledConnectionsTest {
  private static final String WATERMARK = "{\"time_ms\":1700000000000,\"watermark\":true}";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startNode() throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
  }

  @AfterAll
  static void stopNode() throws Exception {
    cluster.close();
  }

  @Test
  void stalledUploadsBlockNeitherRoutesNorProbes() throws Exception {

    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 200; index++) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0));
        sockets.add(socket);
        String path = index % 2 == 0 ? "/api/v1/routes" : "/api/v1/links/core1/supersede";
        socket
            .getOutputStream()
            .write(
                "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 5000\r\nExpect: 100-continue\r\n\r\n"
                    .formatted(path)
                    .getBytes(UTF_8));
        // The interim response shows that a handler is waiting for the body.
        assertThat(socket.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 100");
      }
      assertThat(cluster.get("/healthz").statusCode()).isEqualTo(200);
      assertThat(cluster.send("POST", "/api/v1/routes", WATERMARK).statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"?region=r0%, 0", "'', 100"})
  void refusesRoutesWithAnInvalidQueryOrATruncatedBody(String query, int missingByteCount)
      throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      socket
          .getOutputStream()
          .write(
              "POST /api/v1/routes%s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(query, WATERMARK.length() + missingByteCount, WATERMARK)
                  .getBytes(UTF_8));
      socket.shutdownOutput();

      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 400")
          .contains("\"error\"");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 428", "?revision=1, 409"})
  void delayedRequestDoesNotRevertAConfirmedChange(String query, int expectedStatus)
      throws Exception {
    assertThat(
            cluster
                .send("PUT", "/api/v1/settings?revision=1", "{\"routing_lookback_ms\":123000}")
                .body())
        .contains("123000");

    assertThat(cluster.send("PUT", "/api/v1/settings" + query, "{}").statusCode())
        .isEqualTo(expectedStatus);

    assertThat(cluster.get("/api/v1/settings").body()).as("confirmed settings").contains("123000");
  }

  @Test
  void clientFailsOverFromANodeThatAcceptsConnectionsAndNeverAnswers() throws Exception {
    try (ServerSocket pausedNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        ClusterClient client =
            ClusterClient.open(
                "http://127.0.0.1:%d,http://127.0.0.1:%d"
                    .formatted(pausedNode.getLocalPort(), cluster.getHttpPort(0)),
                null)) {
      assertThat(
              client.send(
                  "POST", "/api/v1/routes", "application/x-ndjson", WATERMARK.getBytes(UTF_8)))
          .asString(UTF_8)
          .contains("\"routing_watermark_ms\":1700000000000");
    }
  }
}
