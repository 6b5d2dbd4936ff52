package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FeedCommandTest {
  private static final String OLD_EVENT = "{\"offset\":1,\"link\":\"old\"}\n";

  @Test
  void followPrintsTheFeedOfAClusterThatWasFoundedAnew() throws IOException {
    assertThat(followFeed(List.of("{\"offset\":1,\"link\":\"new\"}\n")))
        .containsOnlyOnce("\"old\"")
        .containsOnlyOnce("\"new\"");
  }

  @Test
  void followPrintsTheRestoreEventIfTheBackupHadNoEvent() throws IOException {
    List<String> restoredFeed =
        List.of(
            "{\"offset\":100,\"first_lost_offset\":1}\n", "{\"offset\":101,\"link\":\"new\"}\n");

    assertThat(followFeed(restoredFeed))
        .containsSubsequence("\"old\"", "first_lost_offset", "\"new\"")
        .containsOnlyOnce("\"new\"");
  }

  /** Returns the output for a feed that has {@link #OLD_EVENT} at first, and then {@code lines}. */
  private static String followFeed(List<String> lines) throws IOException {
    AtomicInteger pollCount = new AtomicInteger();
    HttpServer node =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              String query = exchange.getRequestURI().getQuery();
              Matcher after = Pattern.compile("after=([0-9]+)").matcher(query);
              long offset = after.find() ? Long.parseLong(after.group(1)) : 0;
              int count = pollCount.get();
              String page =
                  (count < 3 ? List.of(OLD_EVENT) : lines)
                      .stream()
                          .filter(
                              line -> Json.MAPPER.readTree(line).path("offset").asLong() > offset)
                          .filter(line -> offset > 0 || !line.contains("first_lost_offset"))
                          .limit(query.contains("limit=1") ? 1 : Long.MAX_VALUE)
                          .collect(Collectors.joining());
              pollCount.addAndGet(page.isEmpty() ? 1 : 0);
              String body = count > 6 ? "{\"error\":\"end of the test\"}" : page;
              exchange.sendResponseHeaders(count > 6 ? 400 : 200, 0);
              exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
              exchange.close();
            });
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      return Commands.runCommand(2, "alarms", "--follow", "--json", "--cluster", url);
    } finally {
      node.stop(0);
    }
  }
}
