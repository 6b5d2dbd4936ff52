package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FeedCommandTest {
  @Test
  @Timeout(60)
  void followPrintsTheFeedOfAClusterThatWasFoundedAnew() throws IOException {
    AtomicInteger pollCount = new AtomicInteger();
    HttpServer node =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              boolean isAtEnd = exchange.getRequestURI().toString().contains("after=1");
              int count = pollCount.addAndGet(isAtEnd ? 1 : 0);
              String event =
                  "{\"offset\":1,\"link\":\"%s\"}\n".formatted(count < 3 ? "old" : "new");
              String body = count > 6 ? "{\"error\":\"end of the test\"}" : isAtEnd ? "" : event;
              exchange.sendResponseHeaders(count > 6 ? 400 : 200, 0);
              exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
              exchange.close();
            });
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();

      assertThat(Commands.runCommand(2, "alarms", "--follow", "--json", "--cluster", url))
          .containsOnlyOnce("\"old\"")
          .containsOnlyOnce("\"new\"");
    } finally {
      node.stop(0);
    }
  }
}
