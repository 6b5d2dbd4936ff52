package io.waveline.fabric.derivation;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restates the routes that change within a group of link events. An earlier run of the feed may
 * have ended after a part of the group, and left prefixes that neither the tables before the group
 * nor those after it have. That takes one derivation for each event, so it is done in steps.
 */
final class IntermediateRoutes {
  /**
   * Of a group that changes more routes, only those that differ from the cluster's are restated.
   * The outage of one switch of a large fabric passes through millions of prefixes, which fit
   * neither in this heap nor in an analyzer's.
   */
  private static final int MAX_ROUTE_COUNT = 250_000;

  private final Topology topology;
  private final Deque<List<LinkEvent>> groups = new ArrayDeque<>();
  private final Map<String, Map<Prefix, int[]>> changesByDevice = new LinkedHashMap<>();
  private final Consumer<String> warnings;
  private @Nullable ShortestPathRoutes routes;
  private Supplier<RoutingHistory> committedRoutes = RoutingHistory::new;

  /** The cluster's routes, from the first group above the limit until no group is pending. */
  private @Nullable RoutingHistory committed;

  /** The number of {@link #groups} with more than one event. */
  private int pendingCount;

  /** The number of events of the first group that {@link #routes} has. */
  private int appliedCount;

  IntermediateRoutes(Topology topology, Consumer<String> warnings) {
    this.topology = topology;
    this.warnings = warnings;
  }

  /** {@code committedRoutes} returns a history without a watermark if the routes are unknown. */
  void setCommittedRoutes(Supplier<RoutingHistory> committedRoutes) {
    this.committedRoutes = committedRoutes;
  }

  /** Requires that every earlier event has been added. */
  void addGroup(List<LinkEvent> group) {
    List<LinkEvent> last = groups.peekLast();
    if (last != null && last.size() > 1 && last.getLast().timeMs() == group.getLast().timeMs()) {
      // Otherwise the restated routes of the earlier group would replace those of this one.
      last.addAll(group);
      return;
    }
    groups.add(new ArrayList<>(group));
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
    if (committed == null
        && changesByDevice.values().stream().mapToInt(Map::size).sum() > MAX_ROUTE_COUNT) {
      RoutingHistory history = committedRoutes.get();
      if (history.getWatermarkMs() == Long.MIN_VALUE) {
        return skipGroup(routes);
      }
      // Applies the updates that wait for another region's watermark.
      history.advanceWatermark(Long.MAX_VALUE);
      committed = history;
    }
    if (committed != null) {
      removeCommittedChanges(committed);
    }
    return appliedCount < groups.getFirst().size() ? List.of() : finishGroup(event.timeMs());
  }

  /** At most the prefixes of two sets of tables remain: the cluster's and the derived ones. */
  private void removeCommittedChanges(RoutingHistory history) {
    changesByDevice.forEach(
        (device, changes) ->
            changes
                .entrySet()
                .removeIf(
                    change ->
                        Arrays.equals(
                            change.getValue(),
                            history.findLatestNextHops(device, change.getKey()).ifindexes)));
  }

  private List<RouteUpdate> skipGroup(ShortestPathRoutes groupRoutes) {
    List<LinkEvent> group = groups.getFirst();
    for (LinkEvent skipped : group.subList(appliedCount, group.size())) {
      groupRoutes.setLinkState(skipped.link(), skipped.isUp());
    }
    warnings.accept(
        ("the events from time_ms %d to %d change over %d routes, and the cluster's routes are"
                + " unknown; if an earlier run ended among these events, restart with --cluster to"
                + " withdraw its prefixes")
            .formatted(group.getFirst().timeMs(), group.getLast().timeMs(), MAX_ROUTE_COUNT));
    changesByDevice.clear();
    return finishGroup(group.getLast().timeMs());
  }

  private List<RouteUpdate> finishGroup(long timeMs) {
    groups.remove();
    pendingCount--;
    appliedCount = 0;
    if (pendingCount == 0) {
      committed = null;
    }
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
