package io.waveline.fabric.derivation;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restates the routes that change within a group of link events. An earlier run of the feed may
 * have ended after a part of the group, and left prefixes that neither the tables before the group
 * nor those after it have. That takes one derivation for each event, so it is done in steps.
 */
final class IntermediateRoutes {
  /**
   * A group that changes more routes is not restated. The outage of one switch of a large fabric
   * passes through millions of prefixes, which fit neither in this heap nor in an analyzer's.
   */
  private static final int MAX_ROUTE_COUNT = 250_000;

  private final Topology topology;
  private final Deque<List<LinkEvent>> groups = new ArrayDeque<>();
  private final Map<String, Map<Prefix, int[]>> changesByDevice = new LinkedHashMap<>();
  private @Nullable ShortestPathRoutes routes;

  /** The number of {@link #groups} with more than one event. */
  private int pendingCount;

  /** The number of events of the first group that {@link #routes} has. */
  private int appliedCount;

  IntermediateRoutes(Topology topology) {
    this.topology = topology;
  }

  /** Requires that every earlier event has been added. */
  void addGroup(List<LinkEvent> group) {
    groups.add(group);
    pendingCount += group.size() > 1 ? 1 : 0;
  }

  boolean hasNextStep() {
    return pendingCount > 0;
  }

  /** Applies one event. After the last of a group, returns the routes that any of them changed. */
  List<RouteUpdate> runNextStep() {
    if (routes == null) {
      routes = new ShortestPathRoutes(topology);
    }
    while (groups.getFirst().size() == 1) {
      LinkEvent event = groups.remove().getFirst();
      routes.setLinkState(event.link(), event.isUp());
    }
    if (appliedCount == 0) {
      routes.deriveUpdates(0);
    }
    LinkEvent event = groups.getFirst().get(appliedCount++);
    routes.setLinkState(event.link(), event.isUp());
    for (RouteUpdate update : routes.deriveUpdates(0)) {
      changesByDevice
          .computeIfAbsent(update.deviceName(), _ -> new LinkedHashMap<>())
          .put(update.prefix(), update.nextHops());
    }
    if (changesByDevice.values().stream().mapToInt(Map::size).sum() > MAX_ROUTE_COUNT) {
      for (LinkEvent skipped : groups.getFirst().subList(appliedCount, groups.getFirst().size())) {
        routes.setLinkState(skipped.link(), skipped.isUp());
      }
      changesByDevice.clear();
      return finishGroup(event.timeMs());
    }
    return appliedCount < groups.getFirst().size() ? List.of() : finishGroup(event.timeMs());
  }

  private List<RouteUpdate> finishGroup(long timeMs) {
    groups.remove();
    pendingCount--;
    appliedCount = 0;
    List<RouteUpdate> updates = new ArrayList<>();
    changesByDevice.forEach(
        (device, changes) ->
            changes.forEach(
                (prefix, nextHops) ->
                    updates.add(new RouteUpdate(timeMs, device, prefix, nextHops))));
    changesByDevice.clear();
    return updates;
  }
}
