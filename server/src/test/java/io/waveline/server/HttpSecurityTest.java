package io.waveline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Authority;
import io.waveline.runtime.security.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends raw requests to a node of the test's own, because HTTP clients fix the Host header. */
class HttpSecurityTest {
  private static final String WRITE = "PUT /api/v1/settings?revision=1";
  private static final String LOCALHOST = "Host: localhost";

  @TempDir Path directory;
  private SocketFactory sockets = SocketFactory.getDefault();
  private int port;

  @Test
  void loopbackNodeRefusesForeignHostsAndOriginsAndLargeBodies() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      port = cluster.getHttpPort(0);
      for (String host : List.of("localhost", "127.0.0.1:" + port, "[::1]:9000")) {
        assertThat(getStatus("GET /api/v1/cluster", "", "Host: " + host)).as(host).isEqualTo(200);
      }
      assertThat(getStatus("GET /api/v1/cluster", "", "Host: site.invalid:" + port)).isEqualTo(403);
      assertThat(getStatus("GET /metrics", "", "Host: 127.0.0.1.site.invalid")).isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, "Origin: http://site.invalid")).isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, "Origin: http://localhost:81")).isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, "Origin: null")).isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, "Origin: http://localhost")).isEqualTo(200);
      assertThat(getStatus(WRITE, "{}" + " ".repeat(70_000), LOCALHOST)).isEqualTo(413);
    }
  }

  @Test
  void securedNodeSeparatesReadAndWritePermissions() throws Exception {
    Authority.issueCredentials(directory.resolve("credentials"), List.of("127.0.0.1"));
    Credentials reader = Credentials.load(directory.resolve("credentials/read"), Permission.READ);
    Credentials writer = Credentials.load(directory.resolve("credentials/write"), Permission.WRITE);
    String readHeader = "Authorization: Bearer " + reader.getToken();
    String writeHeader = "Authorization: Bearer " + writer.getToken();
    try (TestCluster cluster =
        new TestCluster(directory, 1, "credentials: credentials/node").start(0)) {
      port = cluster.getHttpPort(0);
      assertThatThrownBy(() -> cluster.get("/api/v1/cluster")).isInstanceOf(IOException.class);
      sockets = SSLSocketFactory.getDefault();
      assertThatThrownBy(() -> getStatus("GET /healthz", "", LOCALHOST))
          .isInstanceOf(SSLException.class);

      sockets = reader.getSslContext().getSocketFactory();
      assertThat(getStatus("GET /readyz", "", LOCALHOST)).isEqualTo(200);
      for (String path : List.of("/api/v1/cluster", "/metrics", "/", "/healthz/../api/v1/alarms")) {
        assertThat(getStatus("GET " + path, "", LOCALHOST)).as(path).isEqualTo(401);
      }
      assertThat(getStatus("GET /api/v1/cluster", "", LOCALHOST, readHeader + "x")).isEqualTo(401);
      assertThat(getStatus("GET /api/v1/cluster", "", LOCALHOST, "Authorization: Basic !"))
          .isEqualTo(401);
      assertThat(getStatus("GET /api/v1/cluster", "", LOCALHOST, readHeader)).isEqualTo(200);
      String basic =
          Base64.getEncoder().encodeToString(("anyone:" + reader.getToken()).getBytes(UTF_8));
      assertThat(getStatus("GET /metrics", "", LOCALHOST, "Authorization: Basic " + basic))
          .isEqualTo(200);
      assertThat(getStatus(WRITE, "{}", LOCALHOST)).isEqualTo(401);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, readHeader)).isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, writeHeader, "Origin: https://site.invalid"))
          .isEqualTo(403);
      assertThat(getStatus(WRITE, "{}", LOCALHOST, writeHeader, "Origin: https://localhost"))
          .isEqualTo(200);
    }
  }

  private int getStatus(String methodAndPath, String body, String... headers) throws IOException {
    try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(methodAndPath, String.join("\r\n", headers), body.length(), body)
                  .getBytes(UTF_8));
      String statusLine =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
      return Integer.parseInt(statusLine.substring(9, 12));
    }
  }
}
