package io.waveline.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Checks the routing history that the cluster exports against the routes of the workload. */
final class RouteRules {
  /** Before a stall, a failure of the cluster can keep requests uncommitted for this long. */
  private static final long MAX_FEED_LAG_MS = 120_000;

  /** The tables that a route feed gives up to some time. */
  private static final class Tables {
    final Map<Long, List<JsonNode>> linesByTimeMs;
    final Map<String, Map<String, JsonNode>> routesByDevice = new HashMap<>();
    final Set<String> unknownDevices = new HashSet<>();

    Tables(String feed) {
      linesByTimeMs =
          ApiClient.parseLines(feed).stream()
              .collect(Collectors.groupingBy(line -> line.path("time_ms").asLong(0)));
    }

    void applyLines(long timeMs) {
      for (JsonNode line : linesByTimeMs.getOrDefault(timeMs, List.of())) {
        String device = line.path("device").asString("");
        if (line.has("prefix")) {
          routesByDevice
              .computeIfAbsent(device, _ -> new HashMap<>())
              .put(line.path("prefix").asString(""), line.path("next_hops"));
        } else if (line.has("unknown")) {
          unknownDevices.add(device);
        } else if (line.path("snapshot").asString("").equals("begin")) {
          routesByDevice.remove(device);
          unknownDevices.remove(device);
        }
      }
    }
  }

  private RouteRules() {}

  /** Known routes must equal the workload's, and only a stall of the feed may make any unknown. */
  static void checkExport(History history, String exportedFeed) {
    Workload workload = history.workload;
    Tables expected =
        new Tables(
            workload.fabric.formatRoutes(workload.startMs, Connection.NO_TIME, workload.endMs));
    Tables actual = new Tables(exportedFeed);
    NavigableSet<Long> timesMs = new TreeSet<>(actual.linesByTimeMs.keySet());
    long fromMs = Math.max(workload.startMs, timesMs.isEmpty() ? 0 : timesMs.first());
    timesMs.addAll(expected.linesByTimeMs.keySet());
    timesMs.add(fromMs);
    for (long timeMs : timesMs.headSet(workload.endMs)) {
      boolean wasKnown = actual.unknownDevices.isEmpty();
      expected.applyLines(timeMs);
      actual.applyLines(timeMs);
      if (wasKnown && !actual.unknownDevices.isEmpty() && !isNearStall(history, timeMs)) {
        history.eventLog.recordViolation(
            "P2", "routes are unknown from %d ms without a stall of the feed".formatted(timeMs));
        return;
      }
      for (String device : expected.routesByDevice.keySet()) {
        Object expectedRoutes = expected.routesByDevice.get(device);
        Object actualRoutes = actual.routesByDevice.get(device);
        if (timeMs >= fromMs
            && !actual.unknownDevices.contains(device)
            && !Objects.equals(expectedRoutes, actualRoutes)) {
          history.eventLog.recordViolation(
              "P2",
              "the routes of %s at %d ms are %s; expected %s"
                  .formatted(device, timeMs, actualRoutes, expectedRoutes));
          return;
        }
      }
    }
  }

  private static boolean isNearStall(History history, long timeMs) {
    Map.Entry<Long, Long> stall = history.routeFeedStalls.floorEntry(timeMs + MAX_FEED_LAG_MS);
    return stall != null && timeMs < stall.getValue();
  }
}
