package io.waveline.fabric.derivation;

import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The restated routes whose time several events share. An earlier run may have written other routes
 * with that time, and a cluster takes a return to one of them for a repeat if its batch has an
 * earlier watermark than theirs. So they are written again when the feed has caught up.
 */
final class TiedUpdates {
  private final Set<Long> tiedTimesMs = new HashSet<>();
  private final Map<RouteKey, RouteUpdate> updatesByRoute = new LinkedHashMap<>();

  void addGroup(List<LinkEvent> group) {
    if (group.size() > 1 && group.get(group.size() - 2).timeMs() == group.getLast().timeMs()) {
      tiedTimesMs.add(group.getLast().timeMs());
    }
  }

  void addUpdate(RouteUpdate update) {
    if (tiedTimesMs.contains(update.statedTimeMs())) {
      updatesByRoute.put(RouteKey.of(update), update);
    }
  }

  /** Forgets the update that {@code newer} replaces. */
  void removeReplacedUpdate(RouteUpdate newer) {
    if (!updatesByRoute.isEmpty()) {
      updatesByRoute.remove(RouteKey.of(newer));
    }
  }

  /**
   * Returns the updates for the batch between two watermarks: all if it reaches the cluster's
   * watermark, and all for the last time if it reaches {@code previousRunEndMs}, since a region's
   * watermark can be ahead of the cluster's. Copies dated {@code previousRunEndMs} then follow,
   * because the earlier run's late lines may still wait for another region's watermark.
   */
  List<RouteUpdate> takeDueUpdates(
      long previousMs, long nextMs, LongSupplier committedWatermarkMs, long previousRunEndMs) {
    if (updatesByRoute.isEmpty()) {
      return List.of();
    }
    if (nextMs >= previousRunEndMs) {
      List<RouteUpdate> updates = new ArrayList<>(updatesByRoute.values());
      for (RouteUpdate update : updatesByRoute.values()) {
        updates.add(update.withTimeMs(Math.max(update.timeMs(), previousRunEndMs)));
      }
      updatesByRoute.clear();
      return updates;
    }
    long dueMs = committedWatermarkMs.getAsLong();
    return previousMs < dueMs && dueMs <= nextMs ? List.copyOf(updatesByRoute.values()) : List.of();
  }
}
