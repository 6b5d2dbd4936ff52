package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LINK_VISIT_COST;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The switches through which {@link UpDownPaths} searches. Of each of the {@link RackClasses}, it
 * has only the racks with an unavailable link and the first two others. One of those two is not the
 * rack at which a search begins, and stands for the rest.
 */
final class PathGraph {
  private static final int REPRESENTATIVE_COUNT = 2;

  final Topology topology;

  private final RackClasses classes;

  /** In ascending order. */
  private final int[] racks;

  /** By switch: its egress links to {@link #racks}. */
  private final Int2ObjectMap<IntList> rackLinks = new Int2ObjectOpenHashMap<>();

  PathGraph(Topology topology, BitSet unavailableLinks, OperationBudget budget) {
    this.topology = topology;
    classes = RackClasses.of(topology);
    BitSet affectedRacks = new BitSet();
    unavailableLinks.stream()
        .filter(link -> !topology.isHostLink(link))
        .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
        .map(topology::getSourceDevice)
        .filter(device -> topology.getTier(device) == 1)
        .forEach(affectedRacks::set);
    racks =
        IntStream.concat(
                affectedRacks.stream(),
                classes.classes.stream()
                    .flatMapToInt(
                        members ->
                            Arrays.stream(members)
                                .filter(rack -> !affectedRacks.get(rack))
                                .limit(REPRESENTATIVE_COUNT)))
            .sorted()
            .toArray();
    for (int rack : racks) {
      budget.spendOperations((long) LINK_VISIT_COST * topology.getPortCount(rack));
      RackClasses.listSwitchLinks(topology, rack)
          .forEach(
              link ->
                  rackLinks
                      .computeIfAbsent(
                          topology.getTargetDevice(link), (int _) -> new IntArrayList())
                      .add(link ^ 1));
    }
  }

  /** Returns a negative number if the graph lacks {@code rack}. */
  int findRackIndex(int rack) {
    return Arrays.binarySearch(racks, rack);
  }

  int getRack(int rackIndex) {
    return racks[rackIndex];
  }

  /** Returns the egress links of a host, or those of any switch to the switches of the graph. */
  IntList listLinks(int device) {
    if (topology.isHost(device)) {
      return IntArrayList.toList(topology.listEgressLinks(device));
    }
    IntList links =
        topology.getTier(device) == 1
            ? IntArrayList.toList(
                RackClasses.listSwitchLinks(topology, device)
                    .filter(link -> topology.getTier(topology.getTargetDevice(link)) != 1))
            : new IntArrayList(classes.upperLinks[device]);
    links.addAll(listRackLinks(device));
    return links;
  }

  /** Returns those of {@link #listLinks} that lead to racks. */
  IntList listRackLinks(int device) {
    return rackLinks.getOrDefault(device, IntList.of());
  }
}
