package io.waveline.connectors.inventory;

import io.waveline.common.Json;
import io.waveline.connectors.HttpSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code netbox} section. {@code filter} has query parameters of NetBox's device list. */
record NetboxConfig(
    @Nullable String url,
    @Nullable String tokenFile,
    @Nullable String caFile,
    @Nullable Map<String, JsonNode> filter,
    List<String> hostRoles,
    @Nullable String ifindexField,
    @Nullable Integer concurrency)
    implements HttpSettings {
  private static final int DEFAULT_CONCURRENCY = 4;

  NetboxConfig {
    if (hostRoles == null || hostRoles.isEmpty()) {
      throw new IllegalArgumentException(
          "host_roles must list the slugs of the device roles that are hosts");
    }
    if (concurrency != null && concurrency < 1) {
      throw new IllegalArgumentException("concurrency must be at least 1, got " + concurrency);
    }
  }

  /** Returns the filter as query parameters. Without a status, it selects the active devices. */
  List<Map.Entry<String, String>> listDeviceFilters() {
    Map<String, JsonNode> filters = new TreeMap<>(Objects.requireNonNullElse(filter, Map.of()));
    filters.putIfAbsent("status", Json.MAPPER.valueToTree("active"));
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    filters.forEach(
        (key, values) ->
            (values.isArray() ? values.valueStream() : Stream.of(values))
                .forEach(value -> parameters.add(Map.entry(key, value.asString("")))));
    return parameters;
  }

  String resolveIfindexField() {
    return Objects.requireNonNullElse(ifindexField, "ifindex");
  }

  int resolveConcurrency() {
    return Objects.requireNonNullElse(concurrency, DEFAULT_CONCURRENCY);
  }
}
