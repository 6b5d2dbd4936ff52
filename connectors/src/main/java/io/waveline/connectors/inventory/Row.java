package io.waveline.connectors.inventory;

import io.waveline.fabric.Device;
import java.util.HashMap;
import java.util.Map;

/** A row of devices.csv or links.csv. An empty field equals an absent one. */
record Row(Map<String, String> fields) {
  static final Row EMPTY = new Row(Map.of());

  Row {
    Map<String, String> present = new HashMap<>(fields);
    present.values().removeIf(value -> value == null || value.isEmpty());
    fields = Map.copyOf(present);
  }

  static Row ofDevice(String name, String role, String region, String address) {
    return new Row(
        Map.of(
            "name",
            name,
            "role",
            role,
            "region",
            region,
            "address",
            address,
            "ecmp_hash",
            role.equals(Device.HOST_ROLE) ? "" : "opaque"));
  }

  String get(String column) {
    return fields.getOrDefault(column, "");
  }

  Row withFields(Map<String, String> changes) {
    Map<String, String> merged = new HashMap<>(fields);
    merged.putAll(changes);
    return new Row(merged);
  }

  boolean isHost() {
    return get("role").equals(Device.HOST_ROLE);
  }
}
