package io.waveline.detector.topology;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * The sets of core links over which the same traffic is spread: a rack's uplinks, a pod's links to
 * the spines, the links between two regions. Two links are parallel if their ends have the same
 * tiers and the same racks below them. So are the links of a multihomed host, whose switches are
 * one rack. Immutable.
 */
public final class ParallelLinks {
  private static final Map<Topology, ParallelLinks> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static final int MAX_SET_SIZE = 64;

  /** By directed core link: directed links of its set that have the same orientation. */
  private final int[][] sets;

  private final int firstLink;

  /** By switch: its tier and its first rack, which the switches that can replace it share. */
  private final long[] switchGroups;

  private final BitSet soleLinks = new BitSet();

  private ParallelLinks(Topology topology) {
    int[] firstRacks = findFirstRacks(topology);
    firstLink = topology.hasMultihomedHosts() ? 0 : 2 * topology.getHostLinkCount();
    switchGroups =
        IntStream.range(0, firstRacks.length)
            .mapToLong(
                device -> (long) topology.getTier(device) << Integer.SIZE | firstRacks[device])
            .toArray();
    Map<List<Integer>, IntArrayList> linksByEnds = new HashMap<>();
    for (int link = firstLink; link < topology.getDirectedLinkCount(); link++) {
      int source = topology.getSourceDevice(link);
      int target = topology.getTargetDevice(link);
      List<Integer> ends =
          List.of(
              topology.getTier(source),
              topology.isHost(source) ? source : firstRacks[source],
              topology.getTier(target),
              topology.isHost(target) ? target : firstRacks[target]);
      linksByEnds.computeIfAbsent(ends, _ -> new IntArrayList()).add(link);
    }
    sets = new int[topology.getDirectedLinkCount() - firstLink][];
    for (IntArrayList links : linksByEnds.values()) {
      int step = Math.ceilDiv(links.size(), MAX_SET_SIZE);
      int[] set =
          IntStream.range(0, Math.ceilDiv(links.size(), step))
              .map(index -> links.getInt(index * step))
              .toArray();
      links.forEach((int link) -> sets[link - firstLink] = set);
      Int2IntOpenHashMap countsBySource = new Int2IntOpenHashMap();
      links.forEach((int link) -> countsBySource.addTo(topology.getSourceDevice(link), 1));
      links.forEach(
          (int link) ->
              soleLinks.set(link, countsBySource.get(topology.getSourceDevice(link)) == 1));
    }
  }

  /** Returns the sets of {@code topology}, which are computed once for each instance. */
  public static ParallelLinks of(Topology topology) {
    return CACHE.computeIfAbsent(topology, ParallelLinks::new);
  }

  /** Returns whether {@code link} has a set: whether it is not the only link of a host. */
  public static boolean hasSet(Topology topology, int link) {
    return !topology.isHostLink(link) || topology.isMultihomedLink(link);
  }

  /** Returns the set of a directed link, or an even sample of a large one. Do not modify. */
  public int[] getSet(int directedLink) {
    return sets[directedLink - firstLink];
  }

  /** Returns whether the source of {@code directedLink} has no other link in its set. */
  public boolean isSoleLink(int directedLink) {
    return soleLinks.get(directedLink);
  }

  /** Returns whether two switches have the same tier and racks, so that a path has only one. */
  public boolean areAlternatives(int firstSwitch, int secondSwitch) {
    return Math.max(firstSwitch, secondSwitch) < switchGroups.length
        && switchGroups[firstSwitch] == switchGroups[secondSwitch];
  }

  /** Returns, by switch, the lowest index of a switch with no switch below it in its subtree. */
  private static int[] findFirstRacks(Topology topology) {
    int[] firstRacks = new int[topology.getSwitchCount()];
    int[] rackLeaders = topology.findRackLeaders();
    IntStream.range(0, firstRacks.length)
        .boxed()
        .sorted(Comparator.comparingInt(topology::getTier))
        .forEachOrdered(
            device ->
                firstRacks[device] =
                    IntStream.range(0, topology.getPortCount(device))
                        .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)))
                        .filter(
                            neighbor ->
                                !topology.isHost(neighbor)
                                    && topology.getTier(neighbor) < topology.getTier(device))
                        .map(neighbor -> firstRacks[neighbor])
                        .min()
                        .orElse(rackLeaders[device]));
    return firstRacks;
  }
}
