package io.waveline.connectors;

import org.jspecify.annotations.Nullable;

/** The keys by which a connector's YAML file names an HTTP API. Paths are relative to the file. */
public interface HttpSettings {
  @Nullable String url();

  /** Returns the file with a token. It is read for each request, so it may be replaced. */
  @Nullable String tokenFile();

  /** Returns a PEM file with the certificates to trust in place of the system's. */
  @Nullable String caFile();
}
