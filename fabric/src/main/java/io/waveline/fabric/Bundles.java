package io.waveline.fabric;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The link aggregation groups (LAGs) of a topology, for each direction.
 *
 * <p>A bundle is two or more directed links from one device to one neighbor, among which the device
 * selects by a hash. They have the same bundle ifindex, or else one end is a host. A multi-chassis
 * LAG is therefore one bundle, or one link, for each neighbor. A bundle's lowest member is its
 * <em>leader</em>, which stands for it in forwarding tables. Callers do not modify the arrays.
 */
public final class Bundles {
  private final Topology topology;
  private final List<int[]> members = new ArrayList<>();

  /** By directed link; empty without bundles. */
  private final int[] bundleIndexes;

  /** One bit for each directed link stays in the cache, which {@link #bundleIndexes} does not. */
  private final long[] bundledWords;

  private final int[] leaders;

  private final Long2ObjectMap<int[]> linksByInterface = new Long2ObjectOpenHashMap<>();
  private final BitSet multiChassisSwitches = new BitSet();

  Bundles(Topology topology) {
    this.topology = topology;
    boolean mayHaveBundles = topology.hasBundleIfindexes() || topology.hasMultihomedHosts();
    for (int device = 0; mayHaveBundles && device < topology.getDeviceCount(); device++) {
      addBundles(device);
    }
    bundleIndexes = new int[members.isEmpty() ? 0 : topology.getDirectedLinkCount()];
    Arrays.fill(bundleIndexes, Topology.NONE);
    // The last word is empty, and stands for all larger indexes.
    bundledWords = new long[Math.ceilDiv(bundleIndexes.length, Long.SIZE) + 1];
    for (int bundle = 0; bundle < members.size(); bundle++) {
      for (int member : members.get(bundle)) {
        bundleIndexes[member] = bundle;
        bundledWords[member / Long.SIZE] |= 1L << member;
      }
    }
    leaders = members.stream().mapToInt(links -> links[0]).toArray();
  }

  public int size() {
    return members.size();
  }

  public boolean isEmpty() {
    return bundleIndexes.length == 0;
  }

  /** Returns the index of the bundle that contains {@code directedLink}, or NONE. */
  public int findBundle(int directedLink) {
    return testBundled(directedLink) != 0 ? bundleIndexes[directedLink] : Topology.NONE;
  }

  /** Returns 1 if {@code hop} is a directed link of a bundle, and otherwise 0, without a branch. */
  public int testBundled(int hop) {
    return (int) (bundledWords[Math.min(hop >> 6, bundledWords.length - 1)] >>> hop) & 1;
  }

  /** Like {@link #findBundle}, for a link that has a bundle. */
  public int getBundle(int directedLink) {
    return bundleIndexes[directedLink];
  }

  /** Returns the directed links of the bundle with index {@code bundle}, in ascending order. */
  public int[] getMembers(int bundle) {
    return members.get(bundle);
  }

  /** Returns the members of the bundle of {@code directedLink}, or only that link without one. */
  public int[] expandLink(int directedLink) {
    int bundle = findBundle(directedLink);
    return bundle == Topology.NONE ? new int[] {directedLink} : members.get(bundle);
  }

  /** Returns the leader of the bundle of {@code directedLink}, or that link without one. */
  public int getLeader(int directedLink) {
    int bundle = findBundle(directedLink);
    return bundle == Topology.NONE ? directedLink : leaders[bundle];
  }

  /**
   * Returns the directed links that leave switch {@code device} by the LAG with {@code ifindex}, in
   * ascending order, to whichever neighbor. The result is empty if there is no such LAG.
   */
  public int[] findEgressLinks(int device, int ifindex) {
    return linksByInterface.getOrDefault(packInterface(device, ifindex), IntArrays.EMPTY_ARRAY);
  }

  /**
   * Returns the one directed link that leaves {@code device} by a port or LAG {@code ifindex}, or
   * NONE.
   */
  public int findReportedCable(int device, int ifindex) {
    int link = topology.findEgressLink(device, ifindex);
    if (link != Topology.NONE || linksByInterface.isEmpty()) {
      return link;
    }
    int[] links = findEgressLinks(device, ifindex);
    return links.length == 1 ? links[0] : Topology.NONE;
  }

  /**
   * Returns the leader for a port or LAG {@code ifindex}; NONE if it is unknown or has several
   * neighbors.
   */
  public int findReportedLeader(int device, int ifindex) {
    int link = topology.findEgressLink(device, ifindex);
    if (link != Topology.NONE) {
      return getLeader(link);
    }
    int[] links = findEgressLinks(device, ifindex);
    return links.length > 0 && expandLink(links[0]).length >= links.length
        ? getLeader(links[0])
        : Topology.NONE;
  }

  /** Returns whether a LAG of switch {@code device} leads to several switches. */
  public boolean hasMultiChassisLag(int device) {
    return multiChassisSwitches.get(device);
  }

  static long packInterface(int device, int ifindex) {
    return (long) device << 32 | Integer.toUnsignedLong(ifindex);
  }

  private void addBundles(int device) {
    Long2ObjectMap<IntArrayList> byNeighbor = new Long2ObjectLinkedOpenHashMap<>();
    Long2ObjectMap<IntArrayList> byInterface = new Long2ObjectLinkedOpenHashMap<>();
    for (int link : topology.listEgressLinks(device).sorted().toArray()) {
      int ifindex = topology.getSourceBundleIfindex(link);
      boolean isHostLink = topology.isHostLink(link >> 1);
      if (isHostLink || ifindex != Link.NO_BUNDLE) {
        long key = packInterface(topology.getTargetDevice(link), isHostLink ? 0 : ifindex);
        byNeighbor.computeIfAbsent(key, _ -> new IntArrayList()).add(link);
      }
      if (ifindex != Link.NO_BUNDLE && !topology.isHost(device)) {
        byInterface
            .computeIfAbsent(packInterface(device, ifindex), _ -> new IntArrayList())
            .add(link);
      }
    }
    byNeighbor.values().stream()
        .filter(links -> links.size() > 1)
        .forEach(links -> members.add(links.toIntArray()));
    for (Long2ObjectMap.Entry<IntArrayList> entry : byInterface.long2ObjectEntrySet()) {
      linksByInterface.put(entry.getLongKey(), entry.getValue().toIntArray());
      if (entry.getValue().intStream().map(topology::getTargetDevice).distinct().count() > 1) {
        multiChassisSwitches.set(device);
      }
    }
  }
}
