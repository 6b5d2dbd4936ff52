package io.waveline.detector.localization;

import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * Compares the order in which switches with the same upper neighbors number their uplinks. If only
 * the lower end exports, two exchanged ifindexes contradict no record, but they break that pattern.
 */
public final class UplinkOrders {
  private static final Map<Topology, List<Integer>> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private UplinkOrders() {}

  /** Returns the switches whose order differs from that of over two thirds of their group. */
  public static List<Integer> findIrregularSwitches(Topology topology) {
    return CACHE.computeIfAbsent(topology, UplinkOrders::compareOrders);
  }

  private static List<Integer> compareOrders(Topology topology) {
    Map<List<Integer>, Map<List<Integer>, List<Integer>>> switchesByGroupAndOrder = new HashMap<>();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      List<Integer> order = listUpperNeighbors(topology, device);
      switchesByGroupAndOrder
          .computeIfAbsent(order.stream().sorted().toList(), _ -> new HashMap<>())
          .computeIfAbsent(order, _ -> new ArrayList<>())
          .add(device);
    }
    List<Integer> irregularSwitches = new ArrayList<>();
    for (Map<List<Integer>, List<Integer>> switchesByOrder : switchesByGroupAndOrder.values()) {
      List<Integer> regular =
          Collections.max(switchesByOrder.values(), Comparator.comparingInt(List::size));
      List<Integer> others =
          switchesByOrder.values().stream()
              .filter(switches -> !switches.equals(regular))
              .flatMap(List::stream)
              .toList();
      if (regular.size() > 2 * others.size()) {
        irregularSwitches.addAll(others);
      }
    }
    return irregularSwitches.stream().sorted().toList();
  }

  private static List<Integer> listUpperNeighbors(Topology topology, int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .mapToObj(port -> topology.getEgressLink(device, port))
        .sorted(
            Comparator.comparingLong(
                link -> Integer.toUnsignedLong(topology.getSourceIfindex(link))))
        .map(topology::getTargetDevice)
        .filter(neighbor -> topology.getTier(neighbor) > topology.getTier(device))
        .toList();
  }
}
