package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.PrefixSetCodec;
import io.waveline.fabric.routes.RouteColumns;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/** Adds up the heap that parts of a {@link RoutingHistory} need while it is being encoded. */
final class HeapEstimate {
  private static final long ROW_BYTES = 40;

  /** A slot of a hash map, that of its copy in a snapshot, and an entry. */
  private static final long ENTRY_BYTES = 72;

  private static final long PREFIX_BYTES = 56;
  private static final long VALUE_BYTES = 112;
  private static final long DEVICE_BYTES = 768;

  private final Set<Object> countedValues = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<PrefixSet> countedNodes = new ObjectOpenHashSet<>();
  private final Set<String> deviceNames = new HashSet<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  void addDevice(String deviceName) {
    byteCount += DEVICE_BYTES + 8L * deviceName.length();
  }

  void addEntry(Prefix prefix) {
    byteCount += ENTRY_BYTES + (countedValues.add(prefix) ? PREFIX_BYTES : 0);
  }

  void addRow(PrefixSet prefixes, NextHops nextHops) {
    addNodes(prefixes);
    byteCount += ROW_BYTES;
    byteCount += countedValues.add(nextHops) ? VALUE_BYTES + 24L * nextHops.ifindexes.length : 0;
  }

  /** Adds the subtrees that no earlier set had. */
  void addNodes(PrefixSet prefixes) {
    if (prefixes.isEmpty() || !countedNodes.add(prefixes)) {
      return;
    }
    byteCount += PrefixSetCodec.NODE_BYTES;
    if (prefixes.size() == 1) {
      byteCount += PREFIX_BYTES;
    } else {
      addNodes(prefixes.getLowerHalf());
      addNodes(prefixes.getUpperHalf());
    }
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
      addRow(columns.prefixes.get(row), columns.nextHops.get(row));
    }
  }
}
