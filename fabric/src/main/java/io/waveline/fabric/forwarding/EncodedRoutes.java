package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.RouteColumns;
import java.util.Map;
import java.util.TreeMap;

/**
 * The route changes of a {@link RoutingHistory} in their encoding, which is a small fraction of
 * their decoded size. Devices are added, and then read, one at a time in the order of their names.
 */
final class EncodedRoutes {
  private final RouteColumns columns;
  private int nextRow;

  EncodedRoutes() {
    columns = RouteColumns.createSequential();
  }

  EncodedRoutes(BinaryReader reader) {
    columns = RouteColumns.readSequential(reader);
  }

  void addRoutes(String deviceName, DeviceRoutes routes) {
    for (int row = 0; row < routes.size(); row++) {
      columns.add(
          routes.timesMs[row],
          deviceName,
          PrefixSet.of(routes.prefixes[row]),
          routes.nextHops[row]);
    }
  }

  /** Skips the devices before {@code deviceName}. */
  DeviceRoutes readRoutes(String deviceName) {
    while (nextRow < columns.size() && columns.deviceNames.get(nextRow).compareTo(deviceName) < 0) {
      nextRow++;
    }
    return mergeNextRows(deviceName, DeviceRoutes.EMPTY);
  }

  Map<String, DeviceRoutes> readAllRoutes() {
    Map<String, DeviceRoutes> routes = new TreeMap<>();
    while (nextRow < columns.size()) {
      String name = columns.deviceNames.get(nextRow);
      routes.put(name, mergeNextRows(name, routes.getOrDefault(name, DeviceRoutes.EMPTY)));
    }
    return routes;
  }

  void writeTo(BinaryWriter writer) {
    columns.writeTo(writer);
  }

  private DeviceRoutes mergeNextRows(String deviceName, DeviceRoutes routes) {
    DeviceChanges changes = new DeviceChanges();
    for (;
        nextRow < columns.size() && columns.deviceNames.get(nextRow).equals(deviceName);
        nextRow++) {
      changes.addRoute(
          columns.prefixes.get(nextRow).getFirst(),
          columns.timesMs.get(nextRow),
          columns.nextHops.get(nextRow));
    }
    return routes.merge(changes.sortRoutes());
  }
}
