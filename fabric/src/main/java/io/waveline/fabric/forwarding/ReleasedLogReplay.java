package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives the logged batches of versions 1 and 2 the effect that they had in their releases. The
 * entry of a restore does not tell which release logged it, but the version of the next batch does.
 * No such batch follows a snapshot of the present version, so this state is not encoded.
 */
final class ReleasedLogReplay {
  private final StatedRoutes stated;

  /** The routes before the latest restore, while no batch has followed it. */
  private final Map<RouteSlot, DeviceHistory> routesBeforeRestore = new HashMap<>();

  /** Null unless the release of version 2 has restored the routes. */
  @Nullable FullTableDetector tableDetector;

  ReleasedLogReplay(StatedRoutes stated) {
    this.stated = stated;
  }

  /** Must precede the restore's changes of {@code slots}. */
  void recordRestore(List<RouteSlot> slots) {
    slots.forEach(slot -> routesBeforeRestore.putIfAbsent(slot, slot.routes));
  }

  /** Returns what the present rules must apply in place of {@code batch}. */
  RouteBatch convertBatch(RouteBatch batch) {
    int version = batch.getFormat().version();
    if (version == 2 && !routesBeforeRestore.isEmpty()) {
      routesBeforeRestore.forEach(this::keepRoutesKnown);
      tableDetector = new FullTableDetector();
    }
    routesBeforeRestore.clear();
    if (version == 2 && tableDetector != null) {
      tableDetector.replaceRestoredTables(batch, stated);
    }
    return version == 1 ? removeOvertakenUpdates(batch) : batch;
  }

  private void keepRoutesKnown(RouteSlot slot, DeviceHistory routes) {
    slot.routes = routes;
    slot.unknownSpans = TimeSpans.EMPTY;
    DeviceRoutes latest = routes.sliceRoutes(Long.MAX_VALUE, Long.MAX_VALUE);
    Map<Prefix, NextHops> table = new HashMap<>();
    for (int row = 0; row < latest.size(); row++) {
      table.put(latest.prefixes[row], latest.nextHops[row]);
    }
    stated.getTable(slot.deviceName).putStaleEntries(table);
  }

  /**
   * Version 1 ignored an update that was older than a pending one. Of equal times the last to
   * arrive won, so the result has no watermark that could order them.
   */
  private RouteBatch removeOvertakenUpdates(RouteBatch batch) {
    Map<Map.Entry<String, Prefix>, Long> pendingTimesMs = new HashMap<>();
    stated.pendingUpdates.forEachUpdate(
        update ->
            pendingTimesMs.merge(
                Map.entry(update.deviceName(), update.prefix()), update.timeMs(), Math::max));
    RouteBatch remaining =
        batch.filterUpdates(
            update ->
                update.timeMs()
                    >= pendingTimesMs.getOrDefault(
                        Map.entry(update.deviceName(), update.prefix()), Long.MIN_VALUE));
    return new RouteBatch(remaining.getColumns(), Long.MIN_VALUE);
  }
}
