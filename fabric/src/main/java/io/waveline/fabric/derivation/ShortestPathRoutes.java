package io.waveline.fabric.derivation;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.NextHops;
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
import org.jspecify.annotations.Nullable;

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
  private final DetachedHosts detachedHosts;
  private final List<Map<Prefix, IntArrayList>> tables;
  private final BitSet changedLinks = new BitSet();
  private final BitSet staleSwitches = new BitSet();
  private Map<IntArrayList, byte[]> distancesByNeighbors = Map.of();

  /** For each block, the hop counts to the nearest neighbor of its switches; initially empty. */
  private final byte[][] blockDistances;

  /** The bounds of the runs of blocks that share their distances. */
  private final IntArrayList segmentBounds = new IntArrayList();

  /** The links whose latest event is {@code down}. */
  private final BitSet downLinks = new BitSet();

  /** They are up in {@link #graph}, and down in {@link #reducedRoutes}. */
  private BitSet doubtfulLinks = new BitSet();

  /** Has only distances. It is null without doubtful links. */
  private @Nullable ShortestPathRoutes reducedRoutes;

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
    detachedHosts = new DetachedHosts(topology, graph);
    tables = new ArrayList<>(Collections.nCopies(topology.getSwitchCount(), Map.of()));
    blockDistances = new byte[trie.getBlockCount()][0];
    staleSwitches.set(0, topology.getSwitchCount());
  }

  /** Links start up. See {@link DetachedHosts} for the effect of a host link. */
  public void setLinkState(int link, boolean isUp) {
    downLinks.set(link, !isUp);
    updateLink(link);
  }

  /** Makes the routes unknown that depend on the state of any of {@code links}. */
  public void setDoubtfulLinks(BitSet links) {
    BitSet changed = (BitSet) links.clone();
    changed.xor(doubtfulLinks);
    if (changed.isEmpty()) {
      return;
    }
    doubtfulLinks = (BitSet) links.clone();
    boolean affectsSwitchLinks = changed.nextSetBit(topology.getHostLinkCount()) >= 0;
    if (links.nextSetBit(topology.getHostLinkCount()) < 0) {
      reducedRoutes = null;
    } else if (reducedRoutes == null) {
      reducedRoutes = new ShortestPathRoutes(topology);
      changed.or(downLinks);
    }
    changed.stream().forEach(this::updateLink);
    if (affectsSwitchLinks) {
      staleSwitches.set(0, topology.getSwitchCount());
    }
  }

  private void updateLink(int link) {
    boolean isDoubtful = doubtfulLinks.get(link);
    if (topology.isHostLink(link)) {
      detachedHosts.setLinkState(link, !isDoubtful && !downLinks.get(link), staleSwitches);
      return;
    }
    if (reducedRoutes != null) {
      reducedRoutes.setLinkState(link, !isDoubtful && !downLinks.get(link));
    }
    boolean isUp = isDoubtful || !downLinks.get(link);
    if (graph.isUp(link) != isUp) {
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
      if (reducedRoutes != null) {
        mergeReducedDistances(reducedRoutes);
      }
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

  /** Adds the stale switches and the segments of {@code reduced} to those of this instance. */
  private void mergeReducedDistances(ShortestPathRoutes reduced) {
    reduced.updateDistances();
    staleSwitches.or(reduced.staleSwitches);
    reduced.staleSwitches.clear();
    reduced.changedLinks.clear();
    int[] bounds =
        IntStream.concat(segmentBounds.intStream(), reduced.segmentBounds.intStream())
            .sorted()
            .distinct()
            .toArray();
    segmentBounds.clear();
    segmentBounds.addElements(0, bounds);
  }

  /** Adds the next hops from {@code device} toward {@code block} to the empty {@code group}. */
  private void addMembers(int device, int block, IntArrayList group) {
    byte[] distances = blockDistances[block];
    int[] neighbors = graph.getNeighbors(device);
    int[] ifindexes = graph.getIfindexes(device);
    for (int port = 0; port < neighbors.length; port++) {
      boolean isCloser =
          distances[device] == 0
              ? topology.isAttached(trie.getHost(block), neighbors[port])
              : distances[neighbors[port]] == distances[device] - 1;
      // A multi-chassis LAG has one ifindex for several neighbors.
      if (isCloser && (group.isEmpty() || group.topInt() != ifindexes[port])) {
        group.add(ifindexes[port]);
      }
    }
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
    detachedHosts.addUnknownRoutes(device, table);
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
    private final List<IntArrayList> groups = new ArrayList<>();
    private final Object2IntMap<IntArrayList> labelByGroup = new Object2IntOpenHashMap<>();
    private final AddressTrie.LabelRuns runs = new AddressTrie.LabelRuns();
    private final IntArrayList group = new IntArrayList();
    private IntArrayList previousGroup = new IntArrayList();

    TableBuilder(int device) {
      this.device = device;
    }

    Map<Prefix, IntArrayList> buildTable() {
      for (int segment = 0; segment + 1 < segmentBounds.size(); segment++) {
        labelSegment(segmentBounds.getInt(segment), segmentBounds.getInt(segment + 1));
      }
      Map<Prefix, IntArrayList> table = new HashMap<>();
      trie.aggregatePrefixes(runs, (prefix, label) -> table.put(prefix, groups.get(label)));
      return table;
    }

    /** Only a neighbor of the blocks' switches has a group for each block. */
    private void labelSegment(int startBlock, int endBlock) {
      while (startBlock < endBlock && topology.isAttached(trie.getHost(startBlock), device)) {
        startBlock++;
      }
      for (int block = startBlock; block < endBlock; block++) {
        addMembers(device, block, group);
        if (reducedRoutes != null) {
          compareGroup(block, reducedRoutes);
        }
        finishGroup(block);
        if (blockDistances[block][device] != 0) {
          return;
        }
      }
    }

    /**
     * A group and a distance that are the same with all and with none of the doubtful links are the
     * same with some of them.
     */
    private void compareGroup(int block, ShortestPathRoutes reduced) {
      IntArrayList reducedGroup = new IntArrayList();
      reduced.addMembers(device, block, reducedGroup);
      if (!reducedGroup.equals(group)
          || reduced.blockDistances[block][device] != blockDistances[block][device]) {
        NextHops unknown =
            new NextHops(group.toIntArray()).toUnknownWith(new NextHops(reducedGroup.toIntArray()));
        group.clear();
        group.addElements(0, unknown.ifindexes);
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
