package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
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

  /** The devices of the latest restore, while no batch has followed it. */
  private List<RouteSlot> restoredSlots = List.of();

  /** Null unless the release of version 2 has restored the routes. */
  @Nullable FullTableDetector tableDetector;

  ReleasedLogReplay(StatedRoutes stated) {
    this.stated = stated;
  }

  void recordRestore(List<RouteSlot> slots) {
    restoredSlots = slots;
  }

  /** Returns what the present rules must apply in place of {@code batch}. */
  RouteBatch convertBatch(RouteBatch batch) {
    int version = batch.getFormat().version();
    if (version == 2 && !restoredSlots.isEmpty()) {
      restoredSlots.forEach(this::keepRoutesKnown);
      tableDetector = new FullTableDetector();
    }
    restoredSlots = List.of();
    if (version == 2 && tableDetector != null) {
      tableDetector.replaceRestoredTables(batch, stated);
    }
    return version == 1 ? removeOvertakenUpdates(batch) : batch;
  }

  private void keepRoutesKnown(RouteSlot slot) {
    slot.unknownSpans = TimeSpans.EMPTY;
    stated.getTable(slot.deviceName).cancelReset();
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
