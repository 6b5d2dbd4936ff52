package io.waveline.fabric;

import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers devices and links so that neighbors in the fabric are neighbors in memory, whatever the
 * order of the rows.
 *
 * <p>A device's tier is its distance from the nearest host. The connected components of the
 * switches up to tier 2 are pods, those up to tier 3 are clusters of pods, and so on. Switches are
 * sorted by region and then by these nested components. Ties go by tier, by lowest host address,
 * and last by name.
 */
final class CanonicalOrder {
  private static final int MAX_COMPONENT_TIER = 4;

  /** The tier of a switch that no host can reach. */
  private static final int UNREACHABLE_TIER = Integer.MAX_VALUE;

  final Device[] devices;
  final int[] tiers;
  final Link[] links;

  /** The a and b device of every link. */
  final int[] linkEnds;

  CanonicalOrder(List<Device> inputDevices, List<Link> inputLinks, int[] inputEnds) {
    int[] inputTiers = computeTiers(inputDevices, inputEnds);
    int[] deviceOrder = sortDevices(inputDevices, inputEnds, inputTiers);
    int[] deviceIndexes = invertPermutation(deviceOrder);
    devices = Arrays.stream(deviceOrder).mapToObj(inputDevices::get).toArray(Device[]::new);
    tiers = Arrays.stream(deviceOrder).map(device -> inputTiers[device]).toArray();

    int[] ends = Arrays.stream(inputEnds).map(device -> deviceIndexes[device]).toArray();
    Link[] orientedLinks = new Link[inputLinks.size()];
    Arrays.setAll(orientedLinks, link -> orientLink(inputLinks.get(link), ends, 2 * link));
    int[] linkOrder = sortLinks(orientedLinks, ends);
    links = Arrays.stream(linkOrder).mapToObj(link -> orientedLinks[link]).toArray(Link[]::new);
    linkEnds = new int[ends.length];
    Arrays.setAll(linkEnds, end -> ends[2 * linkOrder[end >> 1] + (end & 1)]);
  }

  /** Adopts arrays that are in canonical order already. */
  CanonicalOrder(Device[] devices, Link[] links, int[] linkEnds) {
    this.devices = devices;
    this.links = links;
    this.linkEnds = linkEnds;
    tiers = computeTiers(Arrays.asList(devices), linkEnds);
  }

  /** Makes the lower tier, or else the lower index, the a end, in the result and in ends. */
  private Link orientLink(Link link, int[] ends, int offset) {
    int a = ends[offset];
    int b = ends[offset + 1];
    boolean isSwapped = tiers[a] != tiers[b] ? tiers[a] > tiers[b] : a > b;
    ends[offset] = isSwapped ? b : a;
    ends[offset + 1] = isSwapped ? a : b;
    return new Link(
        link.id(),
        devices[ends[offset]].name(),
        isSwapped ? link.bIfindex() : link.aIfindex(),
        devices[ends[offset + 1]].name(),
        isSwapped ? link.aIfindex() : link.bIfindex(),
        link.speedGbps(),
        isSwapped ? link.bInterface() : link.aInterface(),
        isSwapped ? link.aInterface() : link.bInterface(),
        link.isSpeedVerified(),
        isSwapped ? link.bBundle() : link.aBundle(),
        isSwapped ? link.aBundle() : link.bBundle());
  }

  private int[] sortLinks(Link[] orientedLinks, int[] ends) {
    // A host's ifindexes need not be distinct, so its links are ordered by their other ends.
    long[] switchPorts = new long[orientedLinks.length];
    long[] firstPorts = new long[devices.length];
    Arrays.fill(firstPorts, Long.MAX_VALUE);
    for (int link = 0; link < switchPorts.length; link++) {
      int a = ends[2 * link];
      switchPorts[link] =
          tiers[a] == 0
              ? Bundles.packInterface(ends[2 * link + 1], orientedLinks[link].bIfindex())
              : Bundles.packInterface(a, orientedLinks[link].aIfindex());
      firstPorts[a] = Math.min(firstPorts[a], switchPorts[link]);
    }
    // First links of hosts, further links of hosts, and links between switches.
    int[] positions = new int[orientedLinks.length];
    for (int link = 0; link < positions.length; link++) {
      int a = ends[2 * link];
      int section = tiers[a] != 0 ? 2 : switchPorts[link] == firstPorts[a] ? 0 : 1;
      positions[link] = section * devices.length + a;
    }
    return sortIndexes(
        positions.length,
        (first, second) ->
            positions[first] != positions[second]
                ? Integer.compare(positions[first], positions[second])
                : Long.compare(switchPorts[first], switchPorts[second]));
  }

  private static int[] computeTiers(List<Device> devices, int[] ends) {
    IndexGroups ports = new IndexGroups(devices.size(), ends);
    int[] tiers = new int[devices.size()];
    int[] queue = new int[devices.size()];
    int queueLength = 0;
    for (int device = 0; device < tiers.length; device++) {
      tiers[device] = devices.get(device).isHost() ? 0 : UNREACHABLE_TIER;
      if (tiers[device] == 0) {
        queue[queueLength++] = device;
      }
    }
    for (int head = 0; head < queueLength; head++) {
      int device = queue[head];
      for (int port = ports.offsets[device]; port < ports.offsets[device + 1]; port++) {
        int neighbor = ends[ports.indexes[port] ^ 1];
        if (tiers[neighbor] == UNREACHABLE_TIER) {
          tiers[neighbor] = tiers[device] + 1;
          queue[queueLength++] = neighbor;
        }
      }
    }
    return tiers;
  }

  private static int[] sortDevices(List<Device> devices, int[] ends, int[] tiers) {
    // A host's own address, and the lowest address attached to a switch.
    @Nullable IpAddress[] hostAddresses = new IpAddress[devices.size()];

    for (int end = 0; end < ends.length; end++) {
      if (tiers[ends[end]] == 0) {
        IpAddress address = Objects.requireNonNull(devices.get(ends[end]).address());
        IpAddress lowest = hostAddresses[ends[end ^ 1]];
        hostAddresses[ends[end]] = address;

        if (lowest == null || Prefix.compareAddresses(address, lowest) < 0) {
          hostAddresses[ends[end ^ 1]] = address;
        }
      }
    }
    int[] tieOrder =
        sortIndexes(
            devices.size(),
            (first, second) -> {
              if (tiers[first] != tiers[second]) {
                return Integer.compare(tiers[first], tiers[second]);
              }
              IpAddress firstAddress = hostAddresses[first];
              IpAddress secondAddress = hostAddresses[second];
              return firstAddress != null
                      && secondAddress != null
                      && !firstAddress.equals(secondAddress)
                  ? Prefix.compareAddresses(firstAddress, secondAddress)
                  : devices.get(first).name().compareTo(devices.get(second).name());
            });
    int[] tieRanks = invertPermutation(tieOrder);

    // Stable sorts, from the least significant key to the most significant.
    int[] switches = Arrays.stream(tieOrder).filter(device -> tiers[device] != 0).toArray();
    for (int tier = 2; tier <= MAX_COMPONENT_TIER; tier++) {
      int[] labels = labelComponents(ends, tiers, tieRanks, tier);
      IntArrays.stableSort(switches, IntComparator.comparingInt(device -> labels[device]));
    }
    IntArrays.stableSort(switches, IntComparator.comparing(device -> devices.get(device).region()));

    int[] switchIndexes = new int[devices.size()];
    for (int index = 0; index < switches.length; index++) {
      switchIndexes[switches[index]] = index;
    }
    int[] firstSwitches = new int[devices.size()];
    Arrays.fill(firstSwitches, Integer.MAX_VALUE);
    for (int end = 0; end < ends.length; end++) {
      firstSwitches[ends[end]] = Math.min(firstSwitches[ends[end]], switchIndexes[ends[end ^ 1]]);
    }
    int[] hosts = Arrays.copyOf(tieOrder, devices.size() - switches.length);
    IntArrays.stableSort(hosts, IntComparator.comparingInt(host -> firstSwitches[host]));
    return IntStream.concat(Arrays.stream(switches), Arrays.stream(hosts)).toArray();
  }

  /** Labels each switch with the lowest rank in its component of the switches up to maxTier. */
  private static int[] labelComponents(int[] ends, int[] tiers, int[] ranks, int maxTier) {
    int[] parents = IntStream.range(0, ranks.length).toArray();
    for (int end = 0; end < ends.length; end += 2) {
      int a = ends[end];
      int b = ends[end + 1];
      if (Math.min(tiers[a], tiers[b]) > 0 && Math.max(tiers[a], tiers[b]) <= maxTier) {
        joinSets(parents, ranks[a], ranks[b]);
      }
    }
    return Arrays.stream(ranks).map(rank -> findRoot(parents, rank)).toArray();
  }

  /** Joins two sets of a disjoint-set forest, in which a root is the lowest element of its set. */
  static void joinSets(int[] parents, int first, int second) {
    int firstRoot = findRoot(parents, first);
    int secondRoot = findRoot(parents, second);
    parents[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot);
  }

  static int findRoot(int[] parents, int element) {
    while (parents[element] != element) {
      parents[element] = parents[parents[element]];
      element = parents[element];
    }
    return element;
  }

  private static int[] sortIndexes(int count, IntComparator comparator) {
    int[] order = IntStream.range(0, count).toArray();
    IntArrays.stableSort(order, comparator);
    return order;
  }

  private static int[] invertPermutation(int[] permutation) {
    int[] inverse = new int[permutation.length];
    for (int index = 0; index < permutation.length; index++) {
      inverse[permutation[index]] = index;
    }
    return inverse;
  }
}
