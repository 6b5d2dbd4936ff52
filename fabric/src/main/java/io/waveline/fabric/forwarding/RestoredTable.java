package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How a device's routes from a backup differ from its lines in one batch, taken as its full table.
 *
 * @param tableTimeMs the time of the earliest line
 * @param hasRepeatedRoute whether a line repeats a restored route, which a feed of changes does not
 */
record RestoredTable(
    RouteSlot slot,
    long tableTimeMs,
    List<Prefix> omitted,
    List<Prefix> changed,
    boolean hasRepeatedRoute) {
  /** {@code rows} are sorted by prefix and time. */
  static RestoredTable compareRows(
      RouteSlot slot, List<Prefix> restored, RouteColumns columns, int[] rows) {
    Set<Prefix> omitted = new LinkedHashSet<>(restored);
    List<Prefix> changed = new ArrayList<>();
    long tableTimeMs = Long.MAX_VALUE;
    boolean hasRepeatedRoute = false;
    Prefix previous = null;
    for (int row : rows) {
      Prefix prefix = columns.prefixes.get(row);
      if (!prefix.equals(previous)) {
        previous = prefix;
        tableTimeMs = Math.min(tableTimeMs, columns.timesMs.get(row));
        boolean isRestored = omitted.remove(prefix);
        if (columns.nextHops.get(row).equals(slot.routes.findLatestNextHops(prefix))) {
          hasRepeatedRoute |= isRestored;
        } else {
          changed.add(prefix);
        }
      }
    }
    return new RestoredTable(slot, tableTimeMs, List.copyOf(omitted), changed, hasRepeatedRoute);
  }

  /**
   * Returns withdrawals of the omitted routes. Between {@code watermarkMs} and the table, the
   * routes that differ are unknown, because the time of their change is.
   */
  List<RouteUpdate> createUpdates(long watermarkMs) {
    List<RouteUpdate> updates = new ArrayList<>();
    if (tableTimeMs > watermarkMs + 1) {
      Stream.concat(omitted.stream(), changed.stream())
          .forEach(prefix -> updates.add(createUpdate(watermarkMs + 1, prefix, NextHops.UNKNOWN)));
    }
    omitted.forEach(prefix -> updates.add(createUpdate(tableTimeMs, prefix, NextHops.WITHDRAWN)));
    return updates;
  }

  /** Every line of a feed has a later stated time, and so replaces the update. */
  private RouteUpdate createUpdate(long timeMs, Prefix prefix, NextHops nextHops) {
    return new RouteUpdate(
        timeMs, slot.deviceName, prefix, nextHops.ifindexes, UpdateTimes.RESTORED_TIME_MS + 1);
  }
}
