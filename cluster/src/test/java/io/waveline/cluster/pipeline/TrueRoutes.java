package io.waveline.cluster.pipeline;

import io.waveline.fabric.Prefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** The tables that some switches of the {@link TestFabric} really have, whatever a feed reports. */
final class TrueRoutes {
  static final List<String> SWITCHES = List.of("spine", "t0", "t1", "t5");

  private final Map<String, NavigableMap<Long, Map<String, List<Integer>>>> tablesBySwitch =
      new HashMap<>();

  /** Every table keeps a default route, so that plain lines can state it. */
  TrueRoutes() {
    for (String name : SWITCHES) {
      tablesBySwitch.put(name, new TreeMap<>(Map.of(0L, Map.of("0.0.0.0/0", List.of(2)))));
    }
  }

  /** Changes a random entry at {@code timeMs}, and returns it. */
  Map<String, List<Integer>> changeRoute(String name, long timeMs, Random random) {
    Map<String, List<Integer>> change = RouteFeedModel.createRoutes(random, name, 1);
    change.remove("0.0.0.0/0", List.of());
    Map<String, List<Integer>> table = new TreeMap<>(getTable(name, timeMs));
    table.putAll(change);
    table.values().removeIf(List::isEmpty);
    tablesBySwitch.get(name).put(timeMs, table);
    return change;
  }

  Map<String, List<Integer>> getTable(String name, long timeMs) {
    return tablesBySwitch.get(name).floorEntry(timeMs).getValue();
  }

  List<Integer> findNextHops(String name, int rack, long timeMs) {
    return getTable(name, timeMs).entrySet().stream()
        .filter(route -> Prefix.parse(route.getKey()).contains(TestFabric.getHost(rack)))
        .max((a, b) -> Prefix.parse(a.getKey()).length() - Prefix.parse(b.getKey()).length())
        .orElseThrow()
        .getValue();
  }
}
