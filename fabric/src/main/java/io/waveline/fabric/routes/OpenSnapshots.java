package io.waveline.fabric.routes;

import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the routes of each snapshot back until its end, so that no part of it takes effect. */
final class OpenSnapshots {
  /**
   * @param interruptingRegions the regions whose marks have interrupted it
   */
  private record Snapshot(
      DeviceLines routes, boolean isOrderVerified, Set<String> interruptingRegions) {}

  private final Map<String, Snapshot> snapshots = new LinkedHashMap<>();

  /** Null unless the input may begin inside a snapshot; then the devices that have had a bound. */
  private @Nullable Set<String> boundedDevices;

  private long routeLineCount;
  private long interruptionCount;

  void allowPartialSnapshots() {
    boundedDevices = new HashSet<>();
  }

  /** The regions of the devices are not known here, so each open snapshot repeats the mark. */
  void recordUnknownRegion(String region) {
    for (Snapshot snapshot : snapshots.values()) {
      if (snapshot.interruptingRegions().add(region)
          && ++interruptionCount > RouteColumns.MAX_ROW_COUNT) {
        throw new IllegalArgumentException(
            "more than " + RouteColumns.MAX_ROW_COUNT + " lines in snapshots that have no end");
      }
    }
  }

  /** Discards an unfinished snapshot of the device. */
  void beginSnapshot(String deviceName, boolean isOrderVerified) {
    abortSnapshot(deviceName);
    snapshots.put(deviceName, new Snapshot(new DeviceLines(), isOrderVerified, new TreeSet<>()));
  }

  void abortSnapshot(String deviceName) {
    if (boundedDevices != null) {
      boundedDevices.add(deviceName);
    }
    Snapshot snapshot = snapshots.remove(deviceName);
    if (snapshot != null) {
      interruptionCount -= snapshot.interruptingRegions().size();
      routeLineCount -= snapshot.routes().getLineCount();
    }
  }

  /**
   * Returns the routes to which the caller must add {@code lineCount} lines, or null if the device
   * has no open snapshot.
   */
  @Nullable DeviceLines reserveLines(String deviceName, int lineCount) {
    Snapshot snapshot = snapshots.get(deviceName);
    if (snapshot == null) {
      return null;
    }
    routeLineCount += lineCount;
    return snapshot.routes();
  }

  /** Returns {@code mark}, its snapshot's routes and interruptions, all with its times. */
  List<RouteUpdate> endSnapshot(RouteUpdate mark) {
    String name = mark.deviceName();
    Snapshot snapshot = snapshots.get(name);
    if (snapshot == null && boundedDevices != null && boundedDevices.add(name)) {
      return List.of(
          RouteUpdate.createMark(Kind.PARTIAL_SNAPSHOT, mark.statedTimeMs(), name)
              .withTimeMs(mark.timeMs()));
    }
    if (snapshot == null) {
      throw new IllegalArgumentException(
          "the snapshot of '" + name + "' ends, but has no \"begin\" line");
    }
    List<RouteUpdate> updates = new ArrayList<>(List.of(mark));
    if (snapshot.isOrderVerified()) {
      updates.add(RouteUpdate.createMark(Kind.ORDER_VERIFIED, 0, name));
    }
    snapshot
        .routes()
        .forEachRow(
            (nextHops, prefixes) ->
                updates.add(new RouteUpdate(0, name, prefixes, nextHops.ifindexes, 0)));
    for (String region : snapshot.interruptingRegions()) {
      String markName = new RegionScope(region, name).formatMarkName();
      updates.add(RouteUpdate.createMark(Kind.UNKNOWN_REGION, 0, markName));
    }
    abortSnapshot(name);
    updates.replaceAll(update -> update.withTimes(mark.timeMs(), mark.statedTimeMs()));
    return updates;
  }

  Optional<String> findOpenDevice() {
    return snapshots.keySet().stream().findFirst();
  }

  Stream<DeviceLines> listRoutes() {
    return snapshots.values().stream().map(Snapshot::routes);
  }

  /** Counts the lines that are held back. */
  long getLineCount() {
    return snapshots.size() + routeLineCount + interruptionCount;
  }
}
