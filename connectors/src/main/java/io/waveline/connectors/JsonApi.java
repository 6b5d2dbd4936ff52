package io.waveline.connectors;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A client of another system's HTTP API. It follows no redirect, so its token goes nowhere else.
 */
public final class JsonApi implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_ERROR_LENGTH = 300;

  private final String baseUrl;
  private final @Nullable Path tokenFile;
  private final UnaryOperator<String> authorization;
  private final Duration timeout;
  private final HttpClient client;

  /** {@code authorization} turns the token into the value of the Authorization header. */
  public JsonApi(
      HttpSettings settings, Path configFile, UnaryOperator<String> authorization, Duration timeout)
      throws IOException {
    this.authorization = authorization;
    this.timeout = timeout;
    baseUrl = parseBaseUrl(configFile, Objects.toString(settings.url(), ""));
    String tokenPath = settings.tokenFile();
    tokenFile = tokenPath == null ? null : configFile.resolveSibling(tokenPath);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    String caPath = settings.caFile();
    if (caPath != null) {
      builder.sslContext(createSslContext(configFile.resolveSibling(caPath)));
    }
    client = builder.build();
  }

  public <T> T get(String path, List<Map.Entry<String, String>> parameters, Class<T> type)
      throws IOException {
    return send(
        path,
        HttpRequest.newBuilder(URI.create(baseUrl + path + "?" + encodeForm(parameters))),
        type);
  }

  public <T> T postForm(String path, List<Map.Entry<String, String>> parameters, Class<T> type)
      throws IOException {
    return send(
        path,
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(encodeForm(parameters))),
        type);
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private <T> T send(String path, HttpRequest.Builder request, Class<T> type) throws IOException {
    request.header("Accept", "application/json");
    if (tokenFile != null) {
      request.header("Authorization", authorization.apply(readToken(tokenFile)));
    }
    String url = baseUrl + path;
    // HttpRequest's own timeout does not cover a body that stalls.
    Future<HttpResponse<byte[]>> pending =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() != 200) {
        throw new IOException(
            url + ": HTTP status " + response.statusCode() + ": " + describeError(response));
      }
      return Json.MAPPER.readValue(response.body(), type);
    } catch (JacksonException failure) {
      throw new IOException(
          url + ": the response is not the expected JSON: " + failure.getOriginalMessage(),
          failure);
    } catch (ExecutionException failure) {
      throw new IOException(url + ": the request failed: " + failure.getCause(), failure);
    } catch (TimeoutException failure) {
      throw new IOException(url + ": no response within " + timeout.toSeconds() + " s", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + url);
    } finally {
      pending.cancel(true);
    }
  }

  private static String readToken(Path file) throws IOException {
    String token = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!token.matches("\\p{Print}+")) {
      throw new InvalidInputException(
          file + ": expected one line of ASCII characters, without a byte order mark");
    }
    return token;
  }

  private static String describeError(HttpResponse<byte[]> response) {
    byte[] body = response.body();
    return response
        .headers()
        .firstValue("Location")
        .map(location -> "redirected to " + location + "; correct url")
        .orElseGet(
            () ->
                new String(body, 0, Math.min(body.length, MAX_ERROR_LENGTH), StandardCharsets.UTF_8)
                    .replaceAll("\\p{Cntrl}+", " "));
  }

  private static String encodeForm(List<Map.Entry<String, String>> parameters) {
    return parameters.stream()
        .map(
            entry ->
                URLEncoder.encode(entry.getKey(), StandardCharsets.UTF_8)
                    + "="
                    + URLEncoder.encode(entry.getValue(), StandardCharsets.UTF_8))
        .collect(Collectors.joining("&"));
  }

  private static String parseBaseUrl(Path configFile, String url) {
    String error =
        configFile + ": url must be like https://host:port/path, without a password or a query";
    try {
      URI uri = new URI(url);
      if (uri.getHost() == null || !url.matches("https?://[^@?#]*")) {
        throw new InvalidInputException(error);
      }
      return url.replaceAll("/+$", "");
    } catch (URISyntaxException _) {
      throw new InvalidInputException(error);
    }
  }

  private static SSLContext createSslContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new InvalidInputException(
          caFile + ": expected certificates in PEM format: " + failure.getMessage());
    }
  }
}
