package io.waveline.connectors.counters;

import io.waveline.connectors.HttpSettings;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entry of the list {@code prometheus}, which docs/connect-counters.md describes. */
public record PrometheusConfig(
    @Nullable String url,
    @Nullable String tokenFile,
    @Nullable String caFile,
    MetricSchema.Preset preset,
    @Nullable Map<String, String> labels,
    @Nullable String deviceLabel,
    @Nullable String metricPrefix,
    @Nullable Map<PortMetric, String> metrics)
    implements HttpSettings {
  public PrometheusConfig {
    if (preset == null) {
      throw new IllegalArgumentException(
          "preset is missing; expected snmp_exporter, node_exporter, node_exporter_detailed, gnmic or telegraf_gnmi");
    }
    Stream.concat(
            Stream.ofNullable(deviceLabel),
            Stream.ofNullable(labels).flatMap(map -> map.keySet().stream()))
        .filter(label -> !label.matches("[a-zA-Z_]\\w*"))
        .findFirst()
        .ifPresent(
            label -> {
              throw new IllegalArgumentException("'" + label + "' is no valid label name");
            });
    if (Stream.of(labels, metrics)
        .anyMatch(map -> map != null && map.values().stream().anyMatch(Objects::isNull))) {
      throw new IllegalArgumentException("each entry of labels and metrics needs a value");
    }
  }

  MetricSchema resolveSchema() {
    MetricSchema schema = preset.createSchema();
    Map<PortMetric, String> names = new EnumMap<>(schema.names());
    names.replaceAll((_, name) -> Objects.toString(metricPrefix, "") + name);
    if (metrics != null && metrics.containsKey(PortMetric.INPUT_ERRORS)) {
      // An error counter that the file names takes precedence over those of the preset.
      names.remove(PortMetric.INPUT_DAMAGED_FRAMES);
      names.remove(PortMetric.INPUT_OVERSIZED_FRAMES);
    }
    names.putAll(Objects.requireNonNullElse(metrics, Map.of()));
    return new MetricSchema(
        Objects.requireNonNullElse(deviceLabel, schema.targetLabel()),
        schema.nameLabel(),
        schema.ifindexLabel(),
        schema.speedUnitBps(),
        names);
  }
}
