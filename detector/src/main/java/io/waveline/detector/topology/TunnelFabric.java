package io.waveline.detector.topology;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The tunnel endpoints (VTEPs) of a fabric with VXLAN between switches, and the links between them.
 * Immutable.
 */
public final class TunnelFabric {
  private static final Map<Topology, TunnelFabric> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** A comparison takes time in the square of the links. */
  private static final int MAX_SIBLING_COUNT = 128;

  private final Object2IntMap<IpAddress> switchesByVtep = new Object2IntOpenHashMap<>();
  private final BitSet endpoints = new BitSet();
  private final Int2ObjectMap<int[]> siblingsByLink = new Int2ObjectOpenHashMap<>();

  private TunnelFabric(Topology topology) {
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      IpAddress vtep = topology.getDevice(device).getVtepAddress();
      if (vtep != null) {
        switchesByVtep.putIfAbsent(vtep, device);
        endpoints.set(device);
      }
    }
    if (!isEmpty()) {
      groupSiblings(topology);
    }
  }

  /** Returns the tunnels of {@code topology}, which are computed once for each instance. */
  public static TunnelFabric of(Topology topology) {
    return CACHE.computeIfAbsent(topology, TunnelFabric::new);
  }

  public boolean isEmpty() {
    return endpoints.isEmpty();
  }

  /** Returns the lowest switch whose VTEP has {@code address}, or {@link Topology#NONE}. */
  public int findEndpoint(IpAddress address) {
    return switchesByVtep.getOrDefault(address, Topology.NONE);
  }

  /**
   * Returns whether switch {@code device} hashes outer headers, so that no inner header predicts
   * its selections.
   */
  public boolean isTransitSwitch(int device) {
    return !isEmpty() && !endpoints.get(device);
  }

  /**
   * Returns the links, in ascending order, among which outer headers select where they select
   * {@code link}. The result is empty unless both of its ends are transit switches. Callers do not
   * modify it.
   */
  public int[] getSiblings(int link) {
    return siblingsByLink.getOrDefault(link, IntArrays.EMPTY_ARRAY);
  }

  /**
   * An inner record gives the first hop and so the plane, within which parallel links have the same
   * possible flows.
   */
  private void groupSiblings(Topology topology) {
    int[] planes = findPlanes(topology);
    ParallelLinks parallel = ParallelLinks.of(topology);
    Map<List<Integer>, IntArrayList> linksByGroup = new HashMap<>();
    for (int link = topology.getHostLinkCount(); link < topology.getLinkCount(); link++) {
      int source = topology.getSourceDevice(2 * link);
      if (isTransitSwitch(source) && isTransitSwitch(topology.getTargetDevice(2 * link))) {
        int set = parallel.getSet(2 * link)[0];
        linksByGroup
            .computeIfAbsent(List.of(planes[source], set), _ -> new IntArrayList())
            .add(link);
      }
    }
    for (IntArrayList group : linksByGroup.values()) {
      int[] links = group.toIntArray();
      if (links.length > 1 && links.length <= MAX_SIBLING_COUNT) {
        Arrays.stream(links).forEach(link -> siblingsByLink.put(link, links));
      }
    }
  }

  /** Returns, by transit switch, the lowest one that it reaches without passing an endpoint. */
  private int[] findPlanes(Topology topology) {
    int[] planes = new int[topology.getSwitchCount()];
    BitSet visited = (BitSet) endpoints.clone();
    for (int first = visited.nextClearBit(0);
        first < planes.length;
        first = visited.nextClearBit(first)) {
      visited.set(first);
      for (IntArrayList pending = IntArrayList.of(first); !pending.isEmpty(); ) {
        int device = pending.popInt();
        planes[device] = first;
        for (int port = 0; port < topology.getPortCount(device); port++) {
          int neighbor = topology.getTargetDevice(topology.getEgressLink(device, port));
          if (!topology.isHost(neighbor) && !visited.get(neighbor)) {
            visited.set(neighbor);
            pending.push(neighbor);
          }
        }
      }
    }
    return planes;
  }
}
