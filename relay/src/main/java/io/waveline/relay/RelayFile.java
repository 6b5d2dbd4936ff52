package io.waveline.relay;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standalone relay's YAML file, which docs/relay.md describes. Paths are relative to the file.
 */
public record RelayFile(
    String cluster,
    @Nullable String credentials,
    @Nullable String dataDirectory,
    @Nullable List<Endpoint> listen,
    @Nullable Endpoint httpListen,
    @Nullable Long maxSpoolBytes,
    @Nullable Long allowedLatenessMs,
    @Nullable Long allowedClockOffsetMs,
    @Nullable String name) {

  public RelayFile {
    if (cluster == null || cluster.isBlank()) {
      throw new IllegalArgumentException(
          "cluster is missing; expected the HTTP URLs of nodes, or a cluster directory");
    }
    var _ = new RelayConfig(listen, maxSpoolBytes, allowedLatenessMs, allowedClockOffsetMs, name);
  }

  public static RelayFile read(Path file) throws IOException {
    return Yaml.readFile(file, RelayFile.class);
  }

  /** {@code file} is the one from which this was read. */
  public Path resolveDataDirectory(Path file) {
    return file.resolveSibling(Objects.requireNonNullElse(dataDirectory, "relay-data"));
  }

  /** {@code file} is the one from which this was read. */
  public Relay startRelay(Path file) throws IOException {
    Credentials loaded =
        Credentials.loadOptional(
            credentials == null ? null : file.resolveSibling(credentials), Permission.WRITE);
    String target = cluster.contains("://") ? cluster : file.resolveSibling(cluster).toString();
    return Relay.start(
        new RelayConfig(listen, maxSpoolBytes, allowedLatenessMs, allowedClockOffsetMs, name),
        resolveDataDirectory(file),
        loaded,
        new Relay.Discovery(
            cluster,
            listHttpAddresses(target),
            () -> {
              try (ClusterClient client = ClusterClient.open(target, loaded)) {
                return client.discoverSeeds();
              }
            }));
  }

  /** Returns none for an invalid {@code target}, which the discovery reports. */
  private static List<Endpoint> listHttpAddresses(String target) {
    try (ClusterClient client = ClusterClient.open(target, null)) {
      return client.getBaseUrls().stream().map(URI::create).map(RelayFile::toEndpoint).toList();
    } catch (IOException | InvalidInputException _) {
      return List.of();
    }
  }

  private static Endpoint toEndpoint(URI url) {
    int defaultPort = url.getScheme().equals("https") ? 443 : 80;
    return Endpoint.parse(url.getHost() + ":" + (url.getPort() < 0 ? defaultPort : url.getPort()));
  }
}
