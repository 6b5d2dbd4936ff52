package io.waveline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.javalin.http.NotFoundResponse;
import io.waveline.common.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("integration")
class RequestLimitsTest {
  private static final String LIST_PATH = "/api/v1/windows";

  @Test
  @Timeout(120)
  void refusesOnlyTheKindOfRequestThatIsAtItsLimit() throws Exception {
    CountDownLatch started = new CountDownLatch(2);
    CountDownLatch released = new CountDownLatch(1);
    Javalin server =
        Javalin.create(
                config -> {
                  HttpServer.registerErrorHandlers(config.routes);
                  config.routes.before(new RequestLimits(/* heapBytes= */ 0));
                  config.routes.get("/api/v1/cluster", context -> context.result("ok"));
                  config.routes.get(
                      LIST_PATH,
                      _ -> {
                        started.countDown();
                        released.await();
                      });
                })
            .start("127.0.0.1", 0);
    HttpClient client = HttpClient.newHttpClient();
    try {
      var stalled =
          List.of(sendRequest(client, server, LIST_PATH), sendRequest(client, server, LIST_PATH));
      started.await();

      HttpResponse<String> refusal = sendRequest(client, server, LIST_PATH).get();
      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.body()).contains("limit of 2 list requests");
      for (int count = 0; count < 3; count++) {
        assertThat(sendRequest(client, server, "/api/v1/absent").get().statusCode()).isEqualTo(404);
        assertThat(sendRequest(client, server, "/api/v1/cluster").get().statusCode())
            .isEqualTo(200);
      }

      released.countDown();
      assertThat(stalled).allMatch(response -> response.join().statusCode() == 200);
      assertThat(sendRequest(client, server, LIST_PATH).get().statusCode()).isEqualTo(200);
    } finally {
      released.countDown();
      client.shutdownNow();
      server.stop();
    }
  }

  @Test
  @Timeout(120)
  void scansRunOneAtATimeOnTwoCoresAndReleaseTheirPermitsAfterAFailure() {
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxCount = new AtomicInteger();
    Javalin server =
        Javalin.create(
                config -> {
                  config.routes.before(new ScanLimiter(/* coreCount= */ 2));
                  config.routes.after(ScanLimiter::finishScan);
                  config.routes.get(
                      "/api/v1/links",
                      context -> {
                        maxCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                        Thread.sleep(20);
                        runningCount.decrementAndGet();
                        if (context.queryParam("fail") != null) {
                          throw new NotFoundResponse();
                        }
                        Responses.sendLines(context, List.of("link"));
                      });
                })
            .start("127.0.0.1", 0);
    try (HttpClient client = HttpClient.newHttpClient()) {
      var responses =
          IntStream.range(0, 16)
              .mapToObj(index -> List.of("links", "links?fail", "links/x/y").get(index % 3))
              .map(path -> sendRequest(client, server, "/api/v1/" + path))
              .toList();

      assertThat(responses).map(response -> response.join().statusCode()).containsOnly(200, 404);
      assertThat(maxCount).hasValue(1);
    } finally {
      server.stop();
    }
  }

  /** The value cannot be read beyond its first megabyte until the client has a response. */
  @Test
  @Timeout(120)
  void streamsALongResponseWithoutACopyOfIt() throws Exception {
    List<String> reasons = Collections.nCopies(10_000, "光".repeat(1_000));
    CompletableFuture<Boolean> responseStarted = new CompletableFuture<>();
    Iterable<String> value =
        () ->
            IntStream.range(0, reasons.size())
                .mapToObj(index -> index < 300 || responseStarted.join() ? reasons.get(index) : "")
                .iterator();
    Javalin server =
        Javalin.create(
                config -> config.routes.get("/", context -> Responses.streamJson(context, value)))
            .start("127.0.0.1", 0);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port())).build(),
              info -> {
                responseStarted.complete(true);
                return HttpResponse.BodyHandlers.ofString().apply(info);
              });

      assertThat(response.body().equals(Json.MAPPER.writeValueAsString(reasons) + "\n")).isTrue();
    } finally {
      responseStarted.complete(false);
      server.stop();
    }
  }

  private static CompletableFuture<HttpResponse<String>> sendRequest(
      HttpClient client, Javalin server, String path) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
