package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a running cluster. */
final class ClusterOptions {
  /** Outlasts the election of a leader. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  @Option(
      names = "--cluster",
      defaultValue = "${env:WAVELINE_CLUSTER}",
      paramLabel = "DIR_OR_URL",
      description =
          "A cluster directory, or the HTTP URLs of any nodes. Default: $WAVELINE_CLUSTER.")
  private @Nullable String cluster;

  @Option(
      names = "--credentials",
      defaultValue = "${env:WAVELINE_CREDENTIALS}",
      paramLabel = "DIR",
      description = "A directory from 'waveline credentials'. Default: $WAVELINE_CREDENTIALS.")
  private @Nullable Path credentialsDirectory;

  boolean isSpecified() {
    return cluster != null;
  }

  ClusterClient openClient(Permission requiredPermission) throws IOException {
    ClusterClient client = openClientWithoutRetries(requiredPermission);
    client.setRetryTimeout(RETRY_TIMEOUT);
    return client;
  }

  /** For commands that report an outage, or that have their own rule for repeating a request. */
  ClusterClient openClientWithoutRetries(Permission requiredPermission) throws IOException {
    if (cluster == null) {
      throw new InvalidInputException("specify --cluster DIR_OR_URL, or set WAVELINE_CLUSTER");
    }
    boolean hasCredentials =
        credentialsDirectory != null && !credentialsDirectory.toString().isEmpty();
    return ClusterClient.open(
        cluster,
        Credentials.loadOptional(hasCredentials ? credentialsDirectory : null, requiredPermission));
  }
}
