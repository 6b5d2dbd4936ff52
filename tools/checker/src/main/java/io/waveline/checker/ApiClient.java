package io.waveline.checker;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** HTTP requests for JSON, with a timeout that includes the response body. */
final class ApiClient implements AutoCloseable {
  static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** An answer with a status other than 200. */
  static final class StatusException extends IOException {
    private static final long serialVersionUID = 1;
    final int status;
    final String body;

    StatusException(HttpResponse<String> response) {
      super(response.uri() + " answered " + response.statusCode() + ": " + response.body());
      status = response.statusCode();
      body = response.body();
    }
  }

  private final HttpClient client;
  private final @Nullable Credentials credentials;

  ApiClient(@Nullable Credentials credentials) {
    this.credentials = credentials;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(3));
    client = (credentials == null ? builder : builder.sslContext(credentials.context())).build();
  }

  static List<JsonNode> parseLines(String text) {
    return text.lines().map(JSON::readTree).toList();
  }

  List<JsonNode> getLines(String url) throws IOException, InterruptedException {
    return parseLines(sendRequest("GET", url, "", 3));
  }

  JsonNode post(String url, int timeoutSeconds) throws IOException, InterruptedException {
    return post(url, "", timeoutSeconds);
  }

  JsonNode post(String url, String body, int timeoutSeconds)
      throws IOException, InterruptedException {
    return JSON.readTree(sendRequest("POST", url, body, timeoutSeconds));
  }

  String sendRequest(String method, String url, String body, int timeoutSeconds)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .method(
                method,
                body.isEmpty()
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body));
    if (credentials != null && url.startsWith("https://")) {
      request.header("Authorization", "Bearer " + credentials.token());
    }
    Future<HttpResponse<String>> future =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = future.get(timeoutSeconds, TimeUnit.SECONDS);
      if (response.statusCode() != 200) {
        throw new StatusException(response);
      }
      return response.body();
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(method + " " + url + " failed: " + e, e);
    } finally {
      future.cancel(true);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
