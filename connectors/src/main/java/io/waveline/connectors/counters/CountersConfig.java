package io.waveline.connectors.counters;

import io.waveline.connectors.ClusterSettings;
import io.waveline.runtime.Endpoint;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The YAML file of {@code connect counters}, which docs/connect-counters.md describes. */
public record CountersConfig(
    @Nullable String cluster,
    @Nullable String credentials,
    @Nullable Endpoint httpListen,
    List<PrometheusConfig> prometheus)
    implements ClusterSettings {
  public CountersConfig {
    if (prometheus == null
        || prometheus.isEmpty()
        || prometheus.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("prometheus must list at least one url with its preset");
    }
  }
}
