package io.waveline.fabric.routes;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Holds the routes of each snapshot back until its end, so that no part of it takes effect. */
final class OpenSnapshots {
  private final Map<String, List<RouteUpdate>> routesByDevice = new LinkedHashMap<>();
  private long routeCount;

  /** Discards an unfinished snapshot of the device. */
  void beginSnapshot(String deviceName, boolean isOrderVerified) {
    abortSnapshot(deviceName);
    routesByDevice.put(deviceName, new ArrayList<>());
    if (isOrderVerified) {
      addRoute(RouteUpdate.createMark(RouteUpdate.Kind.ORDER_VERIFIED, 0, deviceName));
    }
  }

  void abortSnapshot(String deviceName) {
    List<RouteUpdate> routes = routesByDevice.remove(deviceName);
    routeCount -= routes == null ? 0 : routes.size();
  }

  /** Returns false if the route's device has no open snapshot. */
  boolean addRoute(RouteUpdate route) {
    List<RouteUpdate> routes = routesByDevice.get(route.deviceName());
    if (routes == null) {
      return false;
    }
    if (++routeCount > RouteColumns.MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "more than " + RouteColumns.MAX_ROW_COUNT + " routes in snapshots that have no end");
    }
    return routes.add(route);
  }

  /** Returns {@code mark} and the routes of its snapshot, all with its times. */
  List<RouteUpdate> endSnapshot(RouteUpdate mark) {
    List<RouteUpdate> updates = routesByDevice.get(mark.deviceName());
    if (updates == null) {
      throw new IllegalArgumentException(
          "the snapshot of '" + mark.deviceName() + "' ends, but has no \"begin\" line");
    }
    abortSnapshot(mark.deviceName());
    updates.replaceAll(route -> route.withTimes(mark.timeMs(), mark.statedTimeMs()));
    updates.addFirst(mark);
    return updates;
  }

  Optional<String> findOpenDevice() {
    return routesByDevice.keySet().stream().findFirst();
  }

  /** Counts the lines that are held back. */
  long getLineCount() {
    return routesByDevice.size() + routeCount;
  }
}
