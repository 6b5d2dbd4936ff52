package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/** Adds up the heap that parts of a {@link RoutingHistory} need while it is being encoded. */
final class HeapEstimate {
  private static final long ROW_BYTES = 40;
  private static final long VALUE_BYTES = 112;
  private static final long DEVICE_BYTES = 768;

  private final Set<Object> countedValues = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> deviceNames = new HashSet<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  void addDevice(String deviceName) {
    byteCount += DEVICE_BYTES + 8L * deviceName.length();
  }

  void addEntry(Prefix prefix) {
    byteCount += ROW_BYTES + (countedValues.add(prefix) ? VALUE_BYTES : 0);
  }

  void addRoute(Prefix prefix, NextHops nextHops) {
    addEntry(prefix);
    byteCount += countedValues.add(nextHops) ? VALUE_BYTES + 24L * nextHops.ifindexes.length : 0;
  }

  void addColumns(RouteColumns columns) {
    for (String deviceName : columns.deviceNames.getDictionary()) {
      if (deviceNames.add(deviceName)) {
        addDevice(deviceName);
      } else {
        byteCount += VALUE_BYTES + deviceName.length();
      }
    }
    for (int row = 0; row < columns.size(); row++) {
      addRoute(columns.prefixes.get(row).getFirst(), columns.nextHops.get(row));
    }
  }
}
