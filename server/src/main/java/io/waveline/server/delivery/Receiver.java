package io.waveline.server.delivery;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.config.ReceiverConfig;
import io.waveline.server.views.Feed;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.FeedEvent;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;

/** A configured destination. Only a 2xx status confirms a request; redirects are not followed. */
public final class Receiver {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_RETRY_AFTER = Duration.ofMinutes(5);
  private static final String ALERTMANAGER_PATH = "/api/v2/alerts";

  private final ReceiverConfig config;
  private final HttpRequest.Builder requestTemplate;
  private final String consoleUrl;
  private volatile long retryTimeNs = System.nanoTime();

  /** A request got no response. */
  static final class UnreachableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreachableException(String message, Exception cause) {
      super(message, cause);
    }
  }

  private Receiver(ReceiverConfig config, HttpRequest.Builder requestTemplate, String nodeUrl) {
    this.config = config;
    this.requestTemplate = requestTemplate;
    consoleUrl = config.consoleUrl() == null ? nodeUrl : config.consoleUrl().toString();
  }

  /** Returns the configured receivers, having read their authorization files. */
  public static List<Receiver> loadAll(NodeSettings settings) throws IOException {
    List<Receiver> receivers = new ArrayList<>();
    String nodeUrl =
        (settings.config().credentials() == null ? "http://" : "https://")
            + settings.localMember().httpAddress();
    for (ReceiverConfig config : settings.getReceivers()) {
      HttpRequest.Builder template =
          HttpRequest.newBuilder(getTargetUrl(config)).header("Content-Type", "application/json");
      if (config.authorizationFile() != null) {
        template.header(
            "Authorization", readAuthorization(settings.resolvePath(config.authorizationFile())));
      }
      receivers.add(new Receiver(config, template, nodeUrl));
    }
    return receivers;
  }

  /** The error does not quote the content, which is a secret. */
  static String readAuthorization(Path file) throws IOException {
    String value =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
            .replaceFirst("^\uFEFF", "")
            .strip();
    if (!value.matches("[\\t\\x20-\\x7E\\x80-\\xFF]+")) {
      throw new InvalidInputException(
          file.toString(), 1, "expected one line in UTF-8, such as 'Bearer TOKEN'");
    }
    return value;
  }

  String getName() {
    return config.name();
  }

  String getConsoleUrl() {
    return consoleUrl;
  }

  public List<Feed> listFeeds() {
    return Boolean.FALSE.equals(config.advisories())
        ? List.of(Feed.ALARMS)
        : List.of(Feed.values());
  }

  /** Returns whether an event of one of the receiver's feeds is sent to it. */
  boolean acceptsEvent(FeedEvent event) {
    return !Boolean.FALSE.equals(config.unconfirmedAdvisories())
        || !(event instanceof AdvisoryEvent advisory)
        || advisory.belongsToConfirmedAdvisory();
  }

  public boolean isMonitoringEnabled() {
    return !Boolean.FALSE.equals(config.monitoring());
  }

  public boolean areDrainsEnabled() {
    return Boolean.TRUE.equals(config.drains());
  }

  boolean isAlertmanager() {
    return config.type() == ReceiverConfig.Type.ALERTMANAGER;
  }

  void post(HttpClient client, Object body) throws IOException, InterruptedException {
    sendRequest(
        client,
        requestTemplate
            .copy()
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
            .build(),
        response -> {
          if (!isSuccess(response.statusCode())) {
            response.headers().firstValue("Retry-After").ifPresent(this::setRetryTime);
          }
          return HttpResponse.BodySubscribers.discarding();
        });
  }

  /** Returns Alertmanager's unresolved alerts, including the silenced and inhibited ones. */
  JsonNode fetchFiringAlerts(HttpClient client, String alertName)
      throws IOException, InterruptedException {
    return fetchJson(client, URI.create(getTargetUrl(config) + "?filter=alertname%3D" + alertName));
  }

  /** Returns the start time of Alertmanager's process, which its API calls {@code uptime}. */
  long fetchStartTimeMs(HttpClient client) throws IOException, InterruptedException {
    JsonNode status = fetchJson(client, getTargetUrl(config).resolve("status"));
    return Instant.parse(status.path("uptime").asString("")).toEpochMilli();
  }

  private JsonNode fetchJson(HttpClient client, URI url) throws IOException, InterruptedException {
    HttpRequest request = requestTemplate.copy().uri(url).GET().build();
    return Json.MAPPER.readTree(
        sendRequest(client, request, HttpResponse.BodyHandlers.ofByteArray()).orElse(new byte[0]));
  }

  private void setRetryTime(String retryAfter) {
    retryTimeNs = System.nanoTime() + parseRetryAfter(retryAfter, Instant.now()).toNanos();
  }

  private static boolean isSuccess(int statusCode) {
    return statusCode / 100 == 2;
  }

  /** Returns the body of a 2xx response, if it has one. */
  private static <T> Optional<T> sendRequest(
      HttpClient client, HttpRequest request, HttpResponse.BodyHandler<T> bodyHandler)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<T>> response = client.sendAsync(request, bodyHandler);
    try {
      // A request's own timeout would not cover a response body that never ends.
      HttpResponse<T> answer = response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (!isSuccess(answer.statusCode())) {
        throw new IOException("HTTP status " + answer.statusCode());
      }
      return Optional.ofNullable(answer.body());
    } catch (ExecutionException failure) {
      // The JDK fails a 204 that has a Content-Length or Transfer-Encoding before any handler runs.
      if (String.valueOf(failure.getMessage()).endsWith("header with 204 response")) {
        return Optional.empty();
      }
      throw new UnreachableException(String.valueOf(failure.getCause()), failure);
    } catch (TimeoutException timeout) {
      throw new UnreachableException("no response within " + TIMEOUT.toSeconds() + " s", timeout);
    } finally {
      response.cancel(true);
    }
  }

  /** Sleeps until the time that the latest {@code Retry-After} header asked for. */
  void awaitRetryTime() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(retryTimeNs - System.nanoTime());
  }

  /** Parses seconds or a date (RFC 9110, section 10.2.3). An invalid value asks for no delay. */
  static Duration parseRetryAfter(String value, Instant now) {
    try {
      Duration delay =
          value.matches("[0-9]{1,18}")
              ? Duration.ofSeconds(Long.parseLong(value))
              : Duration.between(
                  now, DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from));
      return delay.isNegative() ? Duration.ZERO : Collections.min(List.of(delay, MAX_RETRY_AFTER));
    } catch (DateTimeParseException _) {
      return Duration.ZERO;
    }
  }

  private static URI getTargetUrl(ReceiverConfig config) {
    String url = config.url().toString().replaceAll("/+$", "");
    return config.type() == ReceiverConfig.Type.ALERTMANAGER && !url.endsWith(ALERTMANAGER_PATH)
        ? URI.create(url + ALERTMANAGER_PATH)
        : config.url();
  }
}
