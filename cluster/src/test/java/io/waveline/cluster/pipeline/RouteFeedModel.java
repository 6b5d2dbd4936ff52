package io.waveline.cluster.pipeline;

import static java.util.stream.Collectors.joining;

import io.waveline.fabric.Prefix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** A random route feed for some switches of the {@link TestFabric}, and what it means. */
final class RouteFeedModel {
  static final List<String> DEVICES = List.of("spine", "t0", "t1");
  static final List<Integer> DESTINATION_RACKS = List.of(2, 3, 4);

  /** No line is early or late across a multiple of this second, so a source can start there. */
  static final int START_INTERVAL_S = 10;

  private static final List<String> PREFIXES =
      List.of("0.0.0.0/0", "10.0.2.0/23", "10.0.2.0/24", "10.0.3.0/24");

  private enum Kind {
    CHANGE,
    SNAPSHOT,
    UNKNOWN,
    UNKNOWN_REGION
  }

  /** It is written before the watermark of {@code second}. */
  private record Statement(
      int second, long timeMs, Kind kind, String device, Map<String, List<Integer>> routes) {}

  private final List<Statement> statements = new ArrayList<>();
  private final long startMs;

  /** Without {@code hasMarks}, the feed has only plain lines. */
  RouteFeedModel(Random random, long startMs, int secondCount, boolean hasMarks) {
    this.startMs = startMs;
    for (String device : DEVICES) {
      Kind kind = hasMarks ? Kind.SNAPSHOT : Kind.CHANGE;
      statements.add(new Statement(0, startMs, kind, device, createRoutes(random, device, 3)));
    }
    for (int second = 1; second < secondCount; second++) {
      int firstSecond = (second - 1) / START_INTERVAL_S * START_INTERVAL_S;
      for (int count = random.nextInt(4); count > 0; count--) {
        // Times in steps of 500 ms give ties, and lines that are late or ahead of the watermark.
        long timeMs =
            Math.clamp(
                getTimeMs(second) + 500L * random.nextInt(-6, 4),
                getTimeMs(firstSecond) + 500,
                getTimeMs(firstSecond + START_INTERVAL_S));
        int choice = hasMarks ? random.nextInt(40) : 40;
        Kind kind =
            choice < 1
                ? Kind.UNKNOWN_REGION
                : choice < 3 ? Kind.UNKNOWN : choice < 16 ? Kind.SNAPSHOT : Kind.CHANGE;
        String device = DEVICES.get(random.nextInt(DEVICES.size()));
        int routeCount = kind == Kind.SNAPSHOT ? random.nextInt(4) : 1;
        statements.add(
            new Statement(second, timeMs, kind, device, createRoutes(random, device, routeCount)));
      }
    }
  }

  long getTimeMs(int second) {
    return startMs + 1_000L * second;
  }

  /** Returns the lines of one second, and its watermark. */
  String formatSecond(int second) {
    return statements.stream()
            .filter(statement -> statement.second() == second)
            .map(RouteFeedModel::formatStatement)
            .collect(joining())
        + formatLine(getTimeMs(second), "\"watermark\":true");
  }

  /** Returns the first lines of a source that knows only the state at {@code second}. */
  String formatSnapshots(int second) {
    long timeMs = getTimeMs(second);
    StringBuilder lines = new StringBuilder();
    for (String device : DEVICES) {
      Optional<Map<String, List<Integer>>> table = findTable(device, timeMs);
      Kind kind = table.isPresent() ? Kind.SNAPSHOT : Kind.UNKNOWN;
      lines.append(
          formatStatement(new Statement(second, timeMs, kind, device, table.orElse(Map.of()))));
    }
    return lines + formatLine(timeMs, "\"watermark\":true");
  }

  /** Returns the next hops toward the host of {@code rack}, or nothing if they are unknown. */
  Optional<List<Integer>> findNextHops(String device, int rack, long timeMs) {
    return findTable(device, timeMs)
        .map(
            table ->
                PREFIXES.reversed().stream()
                    .filter(prefix -> Prefix.parse(prefix).contains(TestFabric.getHost(rack)))
                    .map(prefix -> table.getOrDefault(prefix, List.of()))
                    .filter(nextHops -> !nextHops.isEmpty())
                    .findFirst()
                    .orElse(List.of()));
  }

  /** Replays, in order of their times, the statements that have taken effect at {@code timeMs}. */
  private Optional<Map<String, List<Integer>>> findTable(String device, long timeMs) {
    Map<String, List<Integer>> table = new TreeMap<>();
    boolean isKnown = true;
    for (Statement statement :
        statements.stream()
            .filter(line -> line.timeMs() <= timeMs && getTimeMs(line.second() - 1) < timeMs)
            .filter(line -> line.kind() == Kind.UNKNOWN_REGION || line.device().equals(device))
            .sorted(Comparator.comparingLong(Statement::timeMs))
            .toList()) {
      switch (statement.kind()) {
        case CHANGE -> table.putAll(statement.routes());
        case SNAPSHOT -> {
          table = new TreeMap<>(statement.routes());
          isKnown = true;
        }
        case UNKNOWN, UNKNOWN_REGION -> isKnown = false;
      }
    }
    return isKnown ? Optional.of(table) : Optional.empty();
  }

  static Map<String, List<Integer>> createRoutes(Random random, String device, int count) {
    List<List<Integer>> choices =
        device.equals("spine")
            ? List.of(List.of(), List.of(3), List.of(4), List.of(3, 4), List.of(4, 3))
            : List.of(List.of(), List.of(2));
    Map<String, List<Integer>> routes = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      routes.put(
          PREFIXES.get(random.nextInt(PREFIXES.size())),
          choices.get(random.nextInt(choices.size())));
    }
    return routes;
  }

  static String formatRoutes(long timeMs, String device, Map<String, List<Integer>> routes) {
    return routes.entrySet().stream()
        .map(
            route ->
                "\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":%s"
                    .formatted(device, route.getKey(), route.getValue()))
        .map(fields -> formatLine(timeMs, fields))
        .collect(joining());
  }

  static String formatSnapshot(long timeMs, String device, Map<String, List<Integer>> routes) {
    String fields = "\"device\":\"" + device + "\",\"snapshot\":";
    return formatLine(timeMs, fields + "\"begin\"")
        + formatRoutes(timeMs, device, routes)
        + formatLine(timeMs, fields + "\"end\"");
  }

  private static String formatStatement(Statement statement) {
    long timeMs = statement.timeMs();
    String device = "\"device\":\"" + statement.device() + "\",";
    return switch (statement.kind()) {
      case CHANGE -> formatRoutes(timeMs, statement.device(), statement.routes());
      case SNAPSHOT -> formatSnapshot(timeMs, statement.device(), statement.routes());
      case UNKNOWN -> formatLine(timeMs, device + "\"unknown\":true");
      case UNKNOWN_REGION -> formatLine(timeMs, "\"region\":\"\",\"unknown\":true");
    };
  }

  static String formatLine(long timeMs, String fields) {
    return "{\"time_ms\":" + timeMs + "," + fields + "}\n";
  }
}
