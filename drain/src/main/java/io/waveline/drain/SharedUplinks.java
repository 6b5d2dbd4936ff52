package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LOAD_UPDATE_COST;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Checks the traffic between two switches that lose uplinks to different planes. It can use only
 * the uplinks to the planes that both keep, which are fewer than either has.
 */
final class SharedUplinks {
  /**
   * A switch with its remaining uplinks.
   *
   * @param upperSwitches those that each uplink leads to, as in {@link #findUpperSwitches}
   * @param totalGbps what it sends upward, and what it receives
   */
  private record Uplinks(
      int device,
      int[] links,
      BitSet[] upperSwitches,
      BitSet allUpperSwitches,
      double[] totalGbps) {}

  private final Topology topology;
  private final LinkLoads loads;
  private final BitSet unavailableLinks;

  /** The switches with an unavailable uplink whose traffic with another switch can be largest. */
  private final List<Uplinks> peers;

  private final Int2ObjectMap<BitSet> upperSwitchesByDevice = new Int2ObjectOpenHashMap<>();

  /** Numbers the upper switches densely, so that their sets are small. */
  private final Int2IntMap bitIndexBySwitch = new Int2IntOpenHashMap();

  SharedUplinks(Topology topology, LinkLoads loads, BitSet unavailableLinks) {
    this.topology = topology;
    this.loads = loads;
    this.unavailableLinks = unavailableLinks;
    BitSet reducedSwitches = new BitSet();
    unavailableLinks.stream()
        .filter(link -> !topology.isHostLink(link))
        .forEach(link -> reducedSwitches.set(topology.getSourceDevice(2 * link)));
    Map<DoubleArrayList, List<Uplinks>> peersByCabling = new HashMap<>();
    reducedSwitches.stream()
        .mapToObj(device -> describeUplinks(device, unavailableLinks::get))
        .forEach(
            peer ->
                peersByCabling
                    .computeIfAbsent(describeCabling(peer), _ -> new ArrayList<>())
                    .add(peer));
    peers =
        peersByCabling.values().stream()
            .flatMap(group -> selectBusiest(group).stream())
            .sorted(Comparator.comparingInt(Uplinks::device))
            .toList();
  }

  /** Switches with equal results differ only in their loads. */
  private DoubleArrayList describeCabling(Uplinks peer) {
    DoubleArrayList cabling = new DoubleArrayList(loads.computeEvenShares(peer.links));
    for (int uplink : peer.links) {
      cabling.add(topology.getTargetDevice(uplink));
      cabling.add(loads.getSpeedGbps(uplink));
    }
    return cabling;
  }

  /** Keeps two switches for each direction, since one may be that of the drained link. */
  private static List<Uplinks> selectBusiest(List<Uplinks> group) {
    return IntStream.range(0, 2)
        .boxed()
        .flatMap(
            direction ->
                group.stream()
                    .sorted(Comparator.comparingDouble(peer -> -peer.totalGbps[direction]))
                    .limit(2))
        .distinct()
        .toList();
  }

  /**
   * Returns a sentence if such traffic can fill an uplink once {@code link} is drained.
   *
   * @param isUnavailable differs from the constructor's links only at the lower end of {@code link}
   */
  Optional<String> describeOverload(int link, IntPredicate isUnavailable) {
    int device = topology.getSourceDevice(2 * link);
    if (topology.isHost(device)) {
      return Optional.empty();
    }
    BitSet upperSwitches = findUpperSwitches(topology.getTargetDevice(2 * link));
    Uplinks own = describeUplinks(device, isUnavailable.or(other -> other == link));
    loads.budget.spendOperations(peers.size());
    return peers.stream()
        .filter(
            peer ->
                peer.device != device && topology.getTier(peer.device) == topology.getTier(device))
        .filter(peer -> upperSwitches.intersects(peer.allUpperSwitches))
        .filter(peer -> canFillUplink(own, peer) || canFillUplink(peer, own))
        .map(
            peer ->
                "The traffic between %s and %s could fill the paths that both would keep."
                    .formatted(topology.getDeviceName(device), topology.getDeviceName(peer.device)))
        .findFirst();
  }

  private Uplinks describeUplinks(int device, IntPredicate isUnavailable) {
    int[] links = loads.listLinks(device, 1, 0, uplink -> !isUnavailable.test(uplink >> 1));
    loads.budget.spendOperations((long) LOAD_UPDATE_COST * links.length);
    BitSet[] upperSwitches = new BitSet[links.length];
    BitSet allUpperSwitches = new BitSet();
    for (int index = 0; index < links.length; index++) {
      upperSwitches[index] = findUpperSwitches(topology.getTargetDevice(links[index]));
      allUpperSwitches.or(upperSwitches[index]);
    }
    return new Uplinks(
        device,
        links,
        upperSwitches,
        allUpperSwitches,
        new double[] {loads.sumUplinkGbps(device, 0), loads.sumUplinkGbps(device, 1)});
  }

  private boolean canFillUplink(Uplinks own, Uplinks peer) {
    loads.budget.spendOperations(2L * own.links.length);
    IntArrayList sharedIndexes = new IntArrayList();
    double minSpeedGbps = Double.POSITIVE_INFINITY;
    for (int index = 0; index < own.links.length; index++) {
      if (peer.allUpperSwitches.intersects(own.upperSwitches[index])) {
        sharedIndexes.add(index);
        minSpeedGbps = Math.min(minSpeedGbps, loads.getSpeedGbps(own.links[index]));
      }
    }
    if (sharedIndexes.size() == own.links.length
        || Math.max(own.totalGbps[0], own.totalGbps[1]) <= minSpeedGbps) {
      return false;
    }
    int[] sharedLinks = Arrays.stream(sharedIndexes.toIntArray()).map(i -> own.links[i]).toArray();
    double[] shares = loads.computeEvenShares(own.links);
    double[] pairShares = loads.computeEvenShares(sharedLinks);
    for (int direction = 0; direction < 2; direction++) {
      double totalGbps = own.totalGbps[direction];
      double pairGbps = Math.min(totalGbps, peer.totalGbps[direction ^ 1]);
      for (int index = 0; index < sharedLinks.length; index++) {
        if (pairGbps * pairShares[index]
                + (totalGbps - pairGbps) * shares[sharedIndexes.getInt(index)]
            > loads.getSpeedGbps(sharedLinks[index])) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the switches that {@code start} reaches without descending, including itself. */
  private BitSet findUpperSwitches(int start) {
    BitSet switches = upperSwitchesByDevice.get(start);
    if (switches != null) {
      return switches;
    }
    switches = new BitSet();
    switches.set(getBitIndex(start));
    IntArrayList queue = IntArrayList.of(start);
    for (int head = 0; head < queue.size(); head++) {
      for (int link : listAvailableLinks(queue.getInt(head), 0)) {
        int neighbor = topology.getTargetDevice(link);
        if (!switches.get(getBitIndex(neighbor))) {
          switches.set(getBitIndex(neighbor));
          queue.add(neighbor);
        }
      }
      for (int uplink : listAvailableLinks(queue.getInt(head), 1)) {
        switches.or(findUpperSwitches(topology.getTargetDevice(uplink)));
      }
    }
    upperSwitchesByDevice.put(start, switches);
    return switches;
  }

  private int[] listAvailableLinks(int device, int tierStep) {
    return loads.listLinks(device, tierStep, 0, link -> !unavailableLinks.get(link >> 1));
  }

  private int getBitIndex(int device) {
    return bitIndexBySwitch.computeIfAbsent(device, (int _) -> bitIndexBySwitch.size());
  }
}
