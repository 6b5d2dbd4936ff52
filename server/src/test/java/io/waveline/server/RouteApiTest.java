package io.waveline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Validation and numbering of {@code POST /api/v1/routes}. */
class RouteApiTest {
  private static final String WATERMARK = "{\"time_ms\":1700000020000,\"watermark\":true}";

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
  void refusesLinesThatDoNotMatchTheTopology() throws Exception {
    String route =
        "{\"time_ms\":5,\"device\":\"s0\",\"prefix\":\"0.0.0.0/0\",\"next_hops\":[1,77]}";

    assertResponse("", route, 400, "time_ms 5 for 0.0.0.0/0: next hop 77 is not the ifindex");
    assertResponse("", "{\"time_ms\":5,\"region\":\"x\",\"unknown\":true}", 400, "has region 'x'");
    assertResponse("", "{\"time_ms\":5,\"device\":\"s0\",\"snapshot\":\"begin\"}", 400, "inside");
  }

  @Test
  void answersAClientThatWritesALargeInvalidBodyBeforeItReads() throws Exception {
    byte[] body = ("{\"time_ms\":\"x\"}\n" + WATERMARK.repeat(1_000_000)).getBytes(UTF_8);
    String header =
        "POST /api/v1/routes HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n"
            .formatted(body.length);

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      socket.getOutputStream().write(header.getBytes(UTF_8));
      socket.getOutputStream().write(body);

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 400");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POST /api/v1/maintenance, false, 413",
    "POST /api/v1/maintenance, true, 413",
    "POST /api/v1/unknown, false, 404"
  })
  void answersAClientThatWritesARefusedBodyBeforeItReads(
      String request, boolean isChunked, int status) throws Exception {
    byte[] body = new byte[32 << 20];
    String header =
        request
            + " HTTP/1.1\r\nHost: 127.0.0.1\r\n"
            + (isChunked
                ? "Transfer-Encoding: chunked\r\n\r\n%x\r\n".formatted(body.length)
                : "Content-Length: %d\r\n\r\n".formatted(body.length));

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      socket.getOutputStream().write(header.getBytes(UTF_8));
      socket.getOutputStream().write(body);

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 " + status);
    }
  }

  @Test
  void refusesADeclaredLengthBeforeTheBodyArrives() throws Exception {
    String header =
        "POST /api/v1/routes HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 9000000000\r\n\r\n";

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(header.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void refusesAnIncompleteStamp() throws Exception {
    assertResponse("?writer=a", "", 400, "integers in epoch and sequence");
    assertResponse("?epoch=1&sequence=1", "", 400, "writer has 0 characters");
    assertResponse("?writer=a&epoch=-1&sequence=1", "", 400, "epoch is -1");
  }

  @Test
  void fencesAReplacedWriter() throws Exception {
    assertResponse("?writer=a&epoch=0&sequence=0", "", 409, "\"epoch\":0,\"sequence\":0");
    assertResponse("?writer=a&epoch=1&sequence=1", "", 200, "1700000020000");
    assertResponse("?writer=a&epoch=1&sequence=1", "", 200, "1700000020000");

    assertResponse("?writer=b&epoch=2&sequence=1", "", 200, "1700000020000");

    assertResponse(
        "?writer=a&epoch=1&sequence=2",
        "",
        409,
        "\"epoch\":2,\"sequence\":1,\"watermark_ms\":1700000020000");
  }

  private static void assertResponse(String query, String line, int status, String expectedText)
      throws Exception {
    HttpResponse<String> response =
        cluster.send("POST", "/api/v1/routes" + query, line + WATERMARK);
    assertThat(response.body()).contains(expectedText);
    assertThat(response.statusCode()).isEqualTo(status);
  }
}
