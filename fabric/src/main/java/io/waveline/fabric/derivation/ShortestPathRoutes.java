package io.waveline.fabric.derivation;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteUpdate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Maintains, for every switch, aggregated routes over all paths of fewest hops, with members in
 * ascending order of ifindex. The tables are a function of the topology and the links that are
 * down, whatever the order of the events.
 *
 * <p>Racks with the same set of neighbors, such as those of one pod, share one breadth-first
 * search. After an event only the searches that it invalidates are repeated, and only the switches
 * next to a changed distance get a new table.
 */
public final class ShortestPathRoutes {
  private static final long MAX_SWITCH_BLOCK_PAIRS = 1_000_000_000;

  private final Topology topology;
  private final AddressTrie trie;
  private final SwitchGraph graph;
  private final List<Map<Prefix, IntArrayList>> tables;
  private final BitSet changedLinks = new BitSet();
  private final BitSet staleSwitches = new BitSet();
  private Map<IntArrayList, byte[]> distancesByNeighbors = Map.of();

  /** For each block, the hop counts to the nearest neighbor of its switches; initially empty. */
  private final byte[][] blockDistances;

  /** The bounds of the runs of blocks that share their distances. */
  private final IntArrayList segmentBounds = new IntArrayList();

  public ShortestPathRoutes(Topology topology) {
    this.topology = topology;
    trie = new AddressTrie(topology);
    if ((long) trie.getBlockCount() * topology.getSwitchCount() > MAX_SWITCH_BLOCK_PAIRS) {
      throw new InvalidInputException(
          ("cannot derive routes: %d switches times %d address blocks exceeds %d; host addresses"
                  + " must be mostly contiguous within each rack")
              .formatted(topology.getSwitchCount(), trie.getBlockCount(), MAX_SWITCH_BLOCK_PAIRS));
    }
    graph = new SwitchGraph(topology);
    tables = new ArrayList<>(Collections.nCopies(topology.getSwitchCount(), Map.of()));
    blockDistances = new byte[trie.getBlockCount()][0];
    staleSwitches.set(0, topology.getSwitchCount());
  }

  /** Links start up. The state of a host link affects no route. */
  public void setLinkState(int link, boolean isUp) {
    if (!topology.isHostLink(link) && graph.isUp(link) != isUp) {
      graph.setLinkState(link, isUp);
      changedLinks.set(link);
      staleSwitches.set(topology.getSourceDevice(2 * link));
      staleSwitches.set(topology.getTargetDevice(2 * link));
    }
  }

  /**
   * Returns the changes since the previous call, dated timeMs; the first call gives full tables.
   */
  public List<RouteUpdate> deriveUpdates(long timeMs) {
    List<RouteUpdate> updates = new ArrayList<>();
    if (!staleSwitches.isEmpty()) {
      updateDistances();
      staleSwitches.stream().forEach(device -> updateTable(device, timeMs, updates));
      staleSwitches.clear();
      changedLinks.clear();
    }
    return updates;
  }

  /** Returns the table of {@code device} as of the last {@link #deriveUpdates}. */
  List<RouteUpdate> listRoutes(int device, long timeMs) {
    String name = topology.getDeviceName(device);
    return new TreeMap<>(tables.get(device))
        .entrySet().stream()
            .map(
                route ->
                    new RouteUpdate(timeMs, name, route.getKey(), route.getValue().toIntArray()))
            .toList();
  }

  @SuppressWarnings("ReferenceEquality") // Blocks with equal neighbors share one array.
  private void updateDistances() {
    Map<IntArrayList, byte[]> current = new HashMap<>();
    Set<List<byte[]>> comparedPairs = new HashSet<>();
    segmentBounds.clear();
    for (int block = 0; block < blockDistances.length; block++) {
      IntStream neighbors =
          Arrays.stream(topology.listAttachedSwitches(trie.getHost(block)))
              .flatMap(device -> Arrays.stream(graph.getNeighbors(device)));
      byte[] distances =
          current.computeIfAbsent(
              IntArrayList.toList(neighbors.sorted().distinct()), this::findDistances);
      byte[] previous = blockDistances[block];
      if (previous != distances && comparedPairs.add(List.of(previous, distances))) {
        markDifferences(previous, distances);
      }
      blockDistances[block] = distances;
      if (block == 0 || blockDistances[block - 1] != distances) {
        segmentBounds.add(block);
      }
    }
    segmentBounds.add(blockDistances.length);
    distancesByNeighbors = current;
  }

  private byte[] findDistances(IntArrayList neighbors) {
    byte[] known = distancesByNeighbors.get(neighbors);
    return known != null
            && changedLinks.stream().allMatch(link -> graph.preservesDistances(link, known))
        ? known
        : graph.computeDistances(neighbors);
  }

  private void markDifferences(byte[] previous, byte[] distances) {
    for (int device = 0; device < previous.length; device++) {
      if (previous[device] != distances[device]) {
        staleSwitches.set(device);
        Arrays.stream(graph.getNeighbors(device)).forEach(staleSwitches::set);
      }
    }
  }

  private void updateTable(int device, long timeMs, List<RouteUpdate> updates) {
    Map<Prefix, IntArrayList> previous = tables.get(device);
    Map<Prefix, IntArrayList> table = new TableBuilder(device).buildTable();
    Map<Prefix, IntArrayList> changes = new TreeMap<>(table);
    previous.forEach(
        (prefix, group) -> {
          if (!changes.remove(prefix, group)) {
            changes.putIfAbsent(prefix, new IntArrayList());
          }
        });
    String name = topology.getDeviceName(device);
    changes.forEach(
        (prefix, group) -> updates.add(new RouteUpdate(timeMs, name, prefix, group.toIntArray())));
    tables.set(device, table);
  }

  /** Labels each block with its group. Own and unreachable blocks may take any label. */
  private final class TableBuilder {
    private final int device;
    private final int[] neighbors;
    private final int[] ifindexes;
    private final List<IntArrayList> groups = new ArrayList<>();
    private final Object2IntMap<IntArrayList> labelByGroup = new Object2IntOpenHashMap<>();
    private final AddressTrie.LabelRuns runs = new AddressTrie.LabelRuns();
    private final IntArrayList group = new IntArrayList();
    private IntArrayList previousGroup = new IntArrayList();

    TableBuilder(int device) {
      this.device = device;
      neighbors = graph.getNeighbors(device);
      ifindexes = graph.getIfindexes(device);
    }

    Map<Prefix, IntArrayList> buildTable() {
      for (int segment = 0; segment + 1 < segmentBounds.size(); segment++) {
        labelSegment(segmentBounds.getInt(segment), segmentBounds.getInt(segment + 1));
      }
      Map<Prefix, IntArrayList> table = new HashMap<>();
      trie.aggregatePrefixes(runs, (prefix, label) -> table.put(prefix, groups.get(label)));
      return table;
    }

    private void labelSegment(int startBlock, int endBlock) {
      byte[] distances = blockDistances[startBlock];
      while (startBlock < endBlock && topology.isAttached(trie.getHost(startBlock), device)) {
        startBlock++;
      }
      if (distances[device] == 0) {
        for (int block = startBlock; block < endBlock; block++) {
          for (int port = 0; port < neighbors.length; port++) {
            if (topology.isAttached(trie.getHost(block), neighbors[port])) {
              addMember(ifindexes[port]);
            }
          }
          finishGroup(block);
        }
      } else if (startBlock < endBlock) {
        int nextDistance = distances[device] - 1;
        for (int port = 0; port < neighbors.length; port++) {
          if (distances[neighbors[port]] == nextDistance) {
            addMember(ifindexes[port]);
          }
        }
        finishGroup(startBlock);
      }
    }

    /** A multi-chassis LAG has one ifindex for several neighbors. */
    private void addMember(int ifindex) {
      if (group.isEmpty() || group.topInt() != ifindex) {
        group.add(ifindex);
      }
    }

    private void finishGroup(int block) {
      if (!group.isEmpty() && !group.equals(previousGroup)) {
        int label = labelByGroup.getOrDefault(group, groups.size());
        if (label == groups.size()) {
          groups.add(group.clone());
          labelByGroup.put(groups.getLast(), label);
        }
        previousGroup = groups.get(label);
        runs.add(block, label);
      }
      group.clear();
    }
  }
}
