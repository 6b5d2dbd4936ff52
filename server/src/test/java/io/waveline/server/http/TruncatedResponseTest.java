package io.waveline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.javalin.http.Handler;
import io.waveline.runtime.Endpoint;
import io.waveline.server.UnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that sends {@code Connection: close} can tell a truncated body from a whole one. */
class TruncatedResponseTest {
  private static final String LINE = "x".repeat(1_000);
  private static final String CHUNKED = "Transfer-Encoding: chunked\r\n";
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  @Test
  void marksTheEndOfAWholeBody() throws IOException {
    for (Handler handler :
        List.<Handler>of(
            context -> Responses.sendLines(context, Collections.nCopies(500, LINE)),
            context -> Responses.sendLines(context, List.of()),
            context -> context.result(new byte[500_000]),
            context -> context.result("ok"))) {
      String response = sendRequest("GET", "HTTP/1.1", handler);

      assertThat(getHeaders(response)).contains(" 200 ", CHUNKED).doesNotContain("Content-Length");
      assertThat(response.endsWith(LAST_CHUNK)).isTrue();
    }
  }

  @Test
  void omitsTheLastChunkAfterAnyFailure() throws IOException {
    for (RuntimeException failure :
        List.of(new UnavailableException("no copy"), new IllegalStateException("damaged page"))) {
      String response =
          sendRequest(
              "GET",
              "HTTP/1.1",
              context ->
                  Responses.<String>streamLines(
                      context,
                      1_000,
                      line -> line.getBytes(UTF_8),
                      (last, limit) -> {
                        if (last != null) {
                          throw failure;
                        }
                        return Collections.nCopies(limit, LINE);
                      }));

      assertThat(getHeaders(response)).contains(CHUNKED);
      assertThat(response.endsWith(LAST_CHUNK)).as("last chunk after %s", failure).isFalse();
    }
  }

  @Test
  void sendsNoChunksForHttp10OrHead() throws IOException {
    assertThat(sendRequest("GET", "HTTP/1.0", context -> context.result("ok")))
        .contains(" 200 ")
        .endsWith("\r\n\r\nok");
    assertThat(sendRequest("HEAD", "HTTP/1.1", context -> context.result("ok")))
        .contains(" 200 ")
        .containsOnlyOnce("\r\n\r\n")
        .endsWith("\r\n\r\n");
  }

  private static String getHeaders(String response) {
    return response.substring(0, response.indexOf("\r\n\r\n") + 2);
  }

  private static String sendRequest(String method, String protocol, Handler handler)
      throws IOException {
    Javalin server =
        HttpServer.startJavalin(
            new Endpoint("127.0.0.1", 0), null, routes -> routes.get("/", handler));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket
          .getOutputStream()
          .write(
              "%s / %s\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                  .formatted(method, protocol)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } finally {
      server.stop();
    }
  }
}
