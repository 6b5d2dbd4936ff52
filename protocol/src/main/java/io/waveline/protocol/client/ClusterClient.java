package io.waveline.protocol.client;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.security.Credentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A client of the HTTP API that moves on to the next node when one is down, paused, cut off or not
 * caught up. All requests of the API are idempotent.
 */
public final class ClusterClient implements AutoCloseable {
  /** No node could answer. */
  public static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean anyNodeRunning;

    UnavailableException(String message, boolean anyNodeRunning) {
      super(message);
      this.anyNodeRunning = anyNodeRunning;
    }
  }

  /** Collects why the nodes could not answer one request. */
  private static final class Failures {
    private String lastFailure = "";
    private boolean anyNodeRunning;
    private boolean anyNodeUnready;

    void addError(String baseUrl, IOException failure) {
      // A running node's explanation says more than another node's refused connection.
      if (!anyNodeRunning) {
        lastFailure = baseUrl + ": " + describeFailure(failure, baseUrl);
      }
      anyNodeRunning |= failure instanceof HttpTimeoutException;
    }

    void addUnreadyNode(String baseUrl, HttpResponse<byte[]> response) {
      anyNodeRunning = true;
      anyNodeUnready = true;
      lastFailure = baseUrl + ": " + describeError(response);
    }

    UnavailableException createException() {
      return new UnavailableException("no node can answer; " + lastFailure, anyNodeRunning);
    }
  }

  private record Answer(
      String baseUrl, @Nullable HttpResponse<byte[]> response, @Nullable Throwable failure) {}

  record NodeView(String ingestAddress) {}

  record ClusterView(String clusterId, List<NodeView> nodes) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClient.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(150);
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final long PREFERRED_NODE_TIMEOUT_MS = 500;
  private static final int MAX_DISCOVERY_FAILURE_COUNT = 80;
  private static final int SERVICE_UNAVAILABLE = 503;
  private static final long PROBE_INTERVAL_MS = 1_000;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** With no other node left to try, a busy one is worth a longer wait. */
  private static final Duration LAST_PROBE_TIMEOUT = Duration.ofSeconds(15);

  private final List<String> baseUrls;
  private final @Nullable Credentials credentials;
  private final HttpClient http;
  private volatile String preferredUrl;
  private volatile Duration retryTimeout = Duration.ZERO;

  private ClusterClient(List<String> baseUrls, @Nullable Credentials credentials) {
    this.baseUrls = baseUrls;
    preferredUrl = baseUrls.getFirst();
    this.credentials = credentials;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (credentials != null) {
      builder.sslContext(credentials.getSslContext());
    }
    http = builder.build();
  }

  /** Opens a cluster directory with an {@code endpoints} file, or comma-separated base URLs. */
  public static ClusterClient open(String directoryOrUrls, @Nullable Credentials credentials)
      throws IOException {
    List<String> urls;
    if (directoryOrUrls.contains("://")) {
      urls = List.of(directoryOrUrls.split(",", -1));
    } else {
      Path file = Path.of(directoryOrUrls, "endpoints");
      if (!FileChecks.isRegularFile(file)) {
        throw new InvalidInputException(
            "'%s' is neither an http:// or https:// URL nor a directory with an 'endpoints' file"
                .formatted(directoryOrUrls));
      }
      urls = Files.readAllLines(file).stream().filter(line -> !line.isBlank()).toList();
      if (urls.isEmpty()) {
        throw new InvalidInputException(file.toString(), 1, "expected at least one URL");
      }
    }
    return new ClusterClient(urls.stream().map(ClusterClient::parseBaseUrl).toList(), credentials);
  }

  /**
   * If no node can answer a request and one has answered 503, as during an election, the request is
   * repeated for {@code timeout} after that first round. By default, each node is asked once.
   */
  public void setRetryTimeout(Duration timeout) {
    retryTimeout = timeout;
  }

  public List<String> getBaseUrls() {
    return baseUrls;
  }

  public @Nullable Credentials getCredentials() {
    return credentials;
  }

  /** Returns the body of {@code path}, which starts with a slash and is already URL-encoded. */
  public byte[] get(String path) throws IOException {
    return send(path, HttpRequest.newBuilder().timeout(READ_TIMEOUT));
  }

  /** Like {@link #get}, from the one node at {@code baseUrl}, which may be any member. */
  public byte[] getFromNode(String baseUrl, String path, Duration timeout)
      throws IOException, InterruptedException {
    return sendToNode("GET", baseUrl, path, timeout);
  }

  /** Like {@link #getFromNode}, for any {@code method} without a body. */
  public byte[] sendToNode(String method, String baseUrl, String path, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest.Builder template =
        HttpRequest.newBuilder().timeout(timeout).method(method, BodyPublishers.noBody());
    HttpResponse<byte[]> response;
    try {
      response = http.send(createRequest(baseUrl + path, template), BodyHandlers.ofByteArray());
    } catch (IOException failure) {
      throw new IOException(baseUrl + ": " + describeFailure(failure, baseUrl), failure);
    }
    return requireSuccess(baseUrl, response);
  }

  public <T> T getJson(String path, Class<T> type) throws IOException {
    return Json.MAPPER.readValue(get(path), type);
  }

  /** Returns the records of a response with one JSON object per line. */
  public <T> List<T> getJsonLines(String path, Class<T> type) throws IOException {
    return Json.MAPPER.readerFor(type).<T>readValues(get(path)).readAll();
  }

  /**
   * Sends a request with a body and returns the body of the response.
   *
   * @throws InvalidInputException with the node's explanation, for a 4xx status
   * @throws UnavailableException if no node can answer
   */
  public byte[] send(String method, String path, String contentType, byte[] body)
      throws IOException {
    return send(
        path,
        HttpRequest.newBuilder()
            .timeout(WRITE_TIMEOUT)
            .header("Content-Type", contentType)
            .method(method, BodyPublishers.ofByteArray(body)));
  }

  private byte[] send(String path, HttpRequest.Builder template) throws IOException {
    Failures failures = new Failures();
    Optional<byte[]> body = sendToAnyNode(path, template, failures);
    long deadlineNs = System.nanoTime() + retryTimeout.toNanos();
    while (body.isEmpty() && failures.anyNodeUnready && System.nanoTime() - deadlineNs < 0) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
      body = sendToAnyNode(path, template, failures);
    }
    return body.orElseThrow(failures::createException);
  }

  /** Asks each node at most once, and returns empty if none can answer. */
  private Optional<byte[]> sendToAnyNode(
      String path, HttpRequest.Builder template, Failures failures) throws IOException {
    // Nodes that fail together, as in one site, tend to be listed together.
    List<String> remainingUrls = new ArrayList<>(baseUrls);
    Collections.shuffle(remainingUrls);
    Collections.swap(remainingUrls, 0, remainingUrls.indexOf(preferredUrl));
    while (!remainingUrls.isEmpty()) {
      String baseUrl = remainingUrls.removeFirst();
      HttpResponse<byte[]> response;
      try {
        response =
            sendWhileReady(
                baseUrl, createRequest(baseUrl + path, template), remainingUrls.isEmpty());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + baseUrl);
      } catch (IOException failure) {
        failures.addError(baseUrl, failure);
        continue;
      }
      if (response.statusCode() != SERVICE_UNAVAILABLE) {
        preferredUrl = baseUrl;
        return Optional.of(requireSuccess(baseUrl, response));
      }
      failures.addUnreadyNode(baseUrl, response);
    }
    return Optional.empty();
  }

  /**
   * Asks the preferred node, and all others at once if that fails or is slow. The duration must not
   * grow with the number of unreachable nodes, because a restored cluster waits for its senders
   * only briefly.
   */
  private byte[] getFromFirstAnswer(String path) throws IOException {
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    Failures failures = new Failures();
    List<String> otherUrls = new ArrayList<>(baseUrls);
    String firstUrl = preferredUrl;
    otherUrls.remove(firstUrl);
    requests.add(startDiscoveryRequest(firstUrl, path, answers));
    try {
      for (int answerCount = 0; answerCount < baseUrls.size(); ) {
        Answer answer =
            otherUrls.isEmpty()
                ? answers.take()
                : answers.poll(PREFERRED_NODE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        if (answer != null) {
          answerCount++;
          HttpResponse<byte[]> response = answer.response();
          if (response == null) {
            failures.addError(answer.baseUrl(), toIoException(answer.failure()));
          } else if (response.statusCode() == SERVICE_UNAVAILABLE) {
            failures.addUnreadyNode(answer.baseUrl(), response);
          } else {
            preferredUrl = answer.baseUrl();
            return requireSuccess(answer.baseUrl(), response);
          }
        }
        otherUrls.forEach(url -> requests.add(startDiscoveryRequest(url, path, answers)));
        otherUrls.clear();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + baseUrls);
    } finally {
      requests.forEach(request -> request.cancel(true));
    }
    throw failures.createException();
  }

  private CompletableFuture<?> startDiscoveryRequest(
      String baseUrl, String path, BlockingQueue<Answer> answers) {
    CompletableFuture<HttpResponse<byte[]>> request =
        http.sendAsync(
            createRequest(baseUrl + path, HttpRequest.newBuilder().timeout(DISCOVERY_TIMEOUT)),
            BodyHandlers.ofByteArray());
    // The request's own timeout ends with the response's headers.
    var _ =
        request
            .copy()
            .orTimeout(2 * DISCOVERY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete(
                (response, failure) -> answers.add(new Answer(baseUrl, response, failure)));
    return request;
  }

  private static IOException toIoException(@Nullable Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper -> toIoException(wrapper.getCause());
      case IOException cause -> cause;
      case TimeoutException _ -> new HttpTimeoutException("the response body timed out");
      case null, default -> new IOException(failure);
    };
  }

  /**
   * Returns the ingest endpoints of all members. It waits without limit for nodes that are running
   * but not ready, and about 20 s for any node to run.
   */
  public ClusterSeeds discoverSeeds() throws IOException {
    for (int failureCount = 1; ; failureCount++) {
      try {
        byte[] body = getFromFirstAnswer("/api/v1/cluster");
        ClusterView view = Json.MAPPER.readValue(body, ClusterView.class);
        return new ClusterSeeds(
            view.clusterId(),
            view.nodes().stream().map(node -> Endpoint.parse(node.ingestAddress())).toList());
      } catch (UnavailableException failure) {
        if (failureCount % MAX_DISCOVERY_FAILURE_COUNT == 0 && !failure.anyNodeRunning) {
          throw failure;
        }
        if (failureCount % MAX_DISCOVERY_FAILURE_COUNT == 8) {
          LOGGER.warn("{}; retrying", failure.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /**
   * A request can take minutes, so probes tell a node that works on it from one that has failed.
   */
  private HttpResponse<byte[]> sendWhileReady(
      String baseUrl, HttpRequest request, boolean isLastNode)
      throws IOException, InterruptedException {
    HttpRequest probe =
        createRequest(
            baseUrl + (isLastNode ? "/healthz" : "/readyz"),
            HttpRequest.newBuilder().timeout(isLastNode ? LAST_PROBE_TIMEOUT : PROBE_TIMEOUT));
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(request, BodyHandlers.ofByteArray());
    try {
      while (true) {
        try {
          return response.get(PROBE_INTERVAL_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          HttpResponse<byte[]> probeResponse = http.send(probe, BodyHandlers.ofByteArray());
          if (probeResponse.statusCode() == SERVICE_UNAVAILABLE && !response.isDone()) {
            return probeResponse;
          }
        }
      }
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    } finally {
      response.cancel(true);
    }
  }

  private HttpRequest createRequest(String url, HttpRequest.Builder template) {
    HttpRequest.Builder request = template.copy().uri(URI.create(url));
    if (credentials != null && url.startsWith("https://")) {
      request.header("Authorization", "Bearer " + credentials.getToken());
    }
    return request.build();
  }

  private static byte[] requireSuccess(String baseUrl, HttpResponse<byte[]> response)
      throws IOException {
    return switch (response.statusCode() / 100) {
      case 2 -> response.body();
      case 4 -> throw new InvalidInputException(describeError(response));
      default -> throw new IOException(baseUrl + ": " + describeError(response));
    };
  }

  private static String describeError(HttpResponse<byte[]> response) {
    String fallback = "HTTP status " + response.statusCode() + " from " + response.uri();
    try {
      return Json.MAPPER.readTree(response.body()).path("error").asString(fallback);
    } catch (JacksonException _) {
      return fallback;
    }
  }

  private static String describeFailure(IOException failure, String baseUrl) {
    return switch (failure) {
      case ConnectException _ -> "cannot connect";
      case SSLException _ ->
          "TLS failed; check --credentials, and that the host was given to 'waveline credentials': "
              + failure.getMessage();
      case HttpTimeoutException _ -> "timed out";
      default ->
          baseUrl.startsWith("http://")
              ? "no HTTP response; a node with credentials needs an https:// URL"
              : String.valueOf(failure.getMessage());
    };
  }

  private static String parseBaseUrl(String text) {
    String url = text.strip().replaceAll("/+$", "");
    String error = "expected a URL such as http://127.0.0.1:7400, got '" + text + "'";
    try {
      URI uri = new URI(url);
      if (uri.getHost() == null
          || !Set.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
        throw new InvalidInputException(error);
      }
      return url;
    } catch (URISyntaxException _) {
      throw new InvalidInputException(error);
    }
  }
}
