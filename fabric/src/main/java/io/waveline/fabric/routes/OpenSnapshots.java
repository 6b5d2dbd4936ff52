package io.waveline.fabric.routes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Holds the routes of each snapshot back until its end, so that no part of it takes effect. */
final class OpenSnapshots {
  private final Map<String, List<RouteUpdate>> routesByDevice = new LinkedHashMap<>();

  /** For the snapshots that a region's mark has interrupted, the regions of those marks. */
  private final Map<String, Set<String>> interruptingRegions = new HashMap<>();

  /** Null unless the input may begin inside a snapshot; then the devices that have had a bound. */
  private @Nullable Set<String> boundedDevices;

  private long routeCount;

  void allowPartialSnapshots() {
    boundedDevices = new HashSet<>();
  }

  /** The regions of the devices are not known here, so each open snapshot repeats the mark. */
  void recordUnknownRegion(String region) {
    for (String name : routesByDevice.keySet()) {
      if (interruptingRegions.computeIfAbsent(name, _ -> new TreeSet<>()).add(region)) {
        countLine();
      }
    }
  }

  /** Discards an unfinished snapshot of the device. */
  void beginSnapshot(String deviceName, boolean isOrderVerified) {
    abortSnapshot(deviceName);
    routesByDevice.put(deviceName, new ArrayList<>());
    if (isOrderVerified) {
      addRoute(RouteUpdate.createMark(RouteUpdate.Kind.ORDER_VERIFIED, 0, deviceName));
    }
  }

  void abortSnapshot(String deviceName) {
    if (boundedDevices != null) {
      boundedDevices.add(deviceName);
    }
    Set<String> regions = interruptingRegions.remove(deviceName);
    routeCount -= regions == null ? 0 : regions.size();
    List<RouteUpdate> routes = routesByDevice.remove(deviceName);
    routeCount -= routes == null ? 0 : routes.size();
  }

  /** Returns false if the route's device has no open snapshot. */
  boolean addRoute(RouteUpdate route) {
    List<RouteUpdate> routes = routesByDevice.get(route.deviceName());
    if (routes == null) {
      return false;
    }
    countLine();
    return routes.add(route);
  }

  private void countLine() {
    if (++routeCount > RouteColumns.MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "more than " + RouteColumns.MAX_ROW_COUNT + " routes in snapshots that have no end");
    }
  }

  /** Returns {@code mark}, its snapshot's routes and interruptions, all with its times. */
  List<RouteUpdate> endSnapshot(RouteUpdate mark) {
    List<RouteUpdate> updates = routesByDevice.get(mark.deviceName());
    if (updates == null && boundedDevices != null && boundedDevices.add(mark.deviceName())) {
      return List.of(
          RouteUpdate.createMark(
                  RouteUpdate.Kind.PARTIAL_SNAPSHOT, mark.statedTimeMs(), mark.deviceName())
              .withTimeMs(mark.timeMs()));
    }
    if (updates == null) {
      throw new IllegalArgumentException(
          "the snapshot of '" + mark.deviceName() + "' ends, but has no \"begin\" line");
    }
    for (String region : interruptingRegions.getOrDefault(mark.deviceName(), Set.of())) {
      String markName = new RegionScope(region, mark.deviceName()).formatMarkName();
      updates.add(RouteUpdate.createMark(RouteUpdate.Kind.UNKNOWN_REGION, 0, markName));
    }
    abortSnapshot(mark.deviceName());
    updates.addFirst(mark);
    updates.replaceAll(update -> update.withTimes(mark.timeMs(), mark.statedTimeMs()));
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
