package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LINK_VISIT_COST;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntPredicate;

/**
 * Finds racks that a drain would separate although each keeps uplinks. Routes in a Clos fabric go
 * up and then down, so two racks need a switch above that both reach. Either part can follow links
 * within a tier. What each switch reaches is computed once, so a drain costs only its own ports.
 */
final class UpDownPaths {
  private final PathGraph graph;
  private final Topology topology;
  private final IntPredicate isExcluded;
  private final OperationBudget budget;

  /**
   * By twice the switch, plus 1 if the paths may go up: the indexes of the racks that it reaches.
   */
  private final Int2ObjectMap<BitSet> racksBySwitch = new Int2ObjectOpenHashMap<>();

  /** {@code isExcluded} selects only unavailable links of {@code graph}. */
  UpDownPaths(PathGraph graph, IntPredicate isExcluded, OperationBudget budget) {
    this.graph = graph;
    topology = graph.topology;
    this.isExcluded = isExcluded;
    this.budget = budget;
  }

  /**
   * Returns a rack that the lower end of {@code link} reaches only over that link.
   *
   * @param isLocallyExcluded differs from the constructor's predicate only at that end
   */
  OptionalInt findLostRack(int link, IntPredicate isLocallyExcluded) {
    int source = topology.getSourceDevice(2 * link);
    int target = topology.getTargetDevice(2 * link);
    int[] cables = topology.listRedundantLinks(link);
    if (Arrays.stream(cables)
        .filter(cable -> cable != link && topology.getTargetDevice(2 * cable) == target)
        .anyMatch(isLocallyExcluded.negate())) {
      return OptionalInt.empty();
    }
    IntPredicate isRemoved = isLocallyExcluded.or(other -> other == link);
    // Paths that descend to the source could continue over a link within its tier.
    boolean mayCrossLink =
        topology.getTier(source) == topology.getTier(target)
            && !(isExcluded.test(link) && Arrays.stream(cables).allMatch(isExcluded));
    UpDownPaths paths = mayCrossLink ? new UpDownPaths(graph, isRemoved, budget) : this;
    BitSet lostRacks =
        paths.searchRacks(source, true, isLocallyExcluded.and(other -> other != link));
    lostRacks.andNot(paths.searchRacks(source, true, isRemoved));
    return lostRacks.stream().map(graph::getRack).findFirst();
  }

  private BitSet getRacks(int device, boolean mayAscend) {
    int key = 2 * device + (mayAscend ? 1 : 0);
    BitSet racks = racksBySwitch.get(key);
    if (racks == null) {
      racks = searchRacks(device, mayAscend, isExcluded);
      racksBySwitch.put(key, racks);
    }
    return racks;
  }

  /** Searches the tier of {@code start} and the racks below it. Other tiers come from the cache. */
  private BitSet searchRacks(int start, boolean mayAscend, IntPredicate isSkipped) {
    int startTier = topology.getTier(start);
    BitSet racks = new BitSet();
    IntSet visitedDevices = IntOpenHashSet.of(start);
    IntArrayList queue = IntArrayList.of(start);
    for (int head = 0; head < queue.size(); head++) {
      int device = queue.getInt(head);
      int tier = topology.getTier(device);
      if (tier == 1 && graph.findRackIndex(device) >= 0) {
        racks.set(graph.findRackIndex(device));
      }
      boolean isDescending = !mayAscend || tier != startTier;
      IntList links =
          tier == 1 && isDescending ? graph.listRackLinks(device) : graph.listLinks(device);
      budget.spendOperations(LINK_VISIT_COST * (1L + links.size()));
      for (int index = 0; index < links.size(); index++) {
        int egress = links.getInt(index);
        int neighbor = topology.getTargetDevice(egress);
        int neighborTier = topology.getTier(neighbor);
        if ((neighborTier > tier && isDescending)
            || isSkipped.test(egress >> 1)
            || !visitedDevices.add(neighbor)) {
          continue;
        }
        if (neighborTier == tier || (neighborTier == 1 && tier > 1)) {
          queue.add(neighbor);
        } else {
          BitSet neighborRacks = getRacks(neighbor, neighborTier > tier);
          budget.spendOperations(1 + neighborRacks.size() / 1024);
          racks.or(neighborRacks);
        }
      }
    }
    return racks;
  }
}
