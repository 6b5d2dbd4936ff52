package io.waveline.detector.budget;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Round-robin over the switches. A failing switch or a busy rack has hundreds of links with more
 * evidence than an unrelated fault, so an order by evidence alone would give them all of a budget.
 */
public final class FairOrder {
  private FairOrder() {}

  /**
   * Returns the strongest link of each device, then the second strongest of each, and so on.
   *
   * @param items ordered strongest first
   */
  public static <T> List<T> interleaveByDevice(
      List<T> items, ToIntFunction<T> getLink, Topology topology) {
    return sortIndexes(items, getLink, topology).mapToObj(items::get).toList();
  }

  /** The same for groups of which each item has one. */
  public static <T> List<T> interleaveByGroup(List<T> items, ToIntFunction<T> getGroup) {
    Int2IntOpenHashMap countsByGroup = new Int2IntOpenHashMap();
    return sortByRound(items, item -> countsByGroup.addTo(getGroup.applyAsInt(item), 1))
        .mapToObj(items::get)
        .toList();
  }

  /**
   * Returns up to {@code maxCount} of {@code items} in their order: the strongest for one half, and
   * the first of {@link #interleaveByDevice} for the other.
   *
   * @param items ordered strongest first
   * @param isExplained tests whether an item already has a cause, and so yields in the second half
   */
  public static <T> List<T> selectItems(
      List<T> items,
      int maxCount,
      ToIntFunction<T> getLink,
      Predicate<T> isExplained,
      Topology topology) {
    if (items.size() <= maxCount) {
      return items;
    }
    int strongestCount = maxCount / 2;
    BitSet selected = new BitSet();
    selected.set(0, strongestCount);
    sortIndexes(items, getLink, topology)
        .filter(index -> index >= strongestCount)
        .boxed()
        .sorted(Comparator.comparing(index -> isExplained.test(items.get(index))))
        .limit(maxCount - strongestCount)
        .forEach(selected::set);
    return selected.stream().mapToObj(items::get).toList();
  }

  private static <T> IntStream sortIndexes(
      List<T> items, ToIntFunction<T> getLink, Topology topology) {
    Int2IntOpenHashMap countsByDevice = new Int2IntOpenHashMap();
    return sortByRound(
        items,
        item -> {
          int directedLink = 2 * getLink.applyAsInt(item);
          return Math.max(
              countsByDevice.addTo(topology.getSourceDevice(directedLink), 1),
              countsByDevice.addTo(topology.getTargetDevice(directedLink), 1));
        });
  }

  /** Returns the indexes of {@code items}, for which it calls {@code assignRound} in order. */
  private static <T> IntStream sortByRound(List<T> items, ToIntFunction<T> assignRound) {
    long[] keys = new long[items.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = (long) assignRound.applyAsInt(items.get(index)) << Integer.SIZE | index;
    }
    Arrays.sort(keys);
    return Arrays.stream(keys).mapToInt(key -> (int) key);
  }
}
