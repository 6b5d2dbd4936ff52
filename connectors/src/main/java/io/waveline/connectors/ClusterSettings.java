package io.waveline.connectors;

import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The keys by which a connector's YAML file names its cluster. Paths are relative to the file. */
public interface ClusterSettings {
  /** Returns the HTTP URLs of any nodes, separated by commas, or a cluster directory. */
  @Nullable String cluster();

  /** Returns the {@code write} directory of {@code waveline credentials}. */
  @Nullable String credentials();

  /** Opens a client that may write. {@code configFile} is the file from which this was read. */
  default ClusterClient openClient(Path configFile) throws IOException {
    String cluster = cluster();
    String credentials = credentials();
    if (cluster == null || cluster.isBlank()) {
      throw new InvalidInputException(
          configFile
              + ": cluster is missing; expected the HTTP URLs of nodes, or a cluster directory");
    }
    return ClusterClient.open(
        cluster.contains("://") ? cluster : configFile.resolveSibling(cluster).toString(),
        Credentials.loadOptional(
            credentials == null ? null : configFile.resolveSibling(credentials), Permission.WRITE));
  }
}
