package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.DeviceTable;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Streams updates of random prefix sets through discards and snapshots, while a view's span moves
 * both ways. Every view must agree with a linear search for the longest prefix at every time, and
 * with a history that got a row for each prefix.
 */
class GroupedRoutesPropertyTest {
  private static final int ROUTER_COUNT = 3;
  private static final int RACK_COUNT = 24;
  private static final int END_MS = 40;
  private static final int HASH_COUNT = 6;

  @Test
  void everyLookupMatchesTheLongestPrefixAtEveryTime() {
    for (int seed = 0; seed < 30; seed++) {
      new Run(seed).checkViews();
    }
  }

  private static final class Run {
    final int seed;
    final SplittableRandom random;
    final Topology topology;
    final List<Prefix> universe;
    final List<Map<String, Map<Prefix, int[]>>> tablesByTime = new ArrayList<>();
    final RoutingHistory expandedHistory = new RoutingHistory();
    RoutingHistory history = new RoutingHistory();

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      List<Device> devices = new ArrayList<>();
      List<Link> links = new ArrayList<>();
      TreeSet<Prefix> prefixes = new TreeSet<>();
      for (int rack = 0; rack < RACK_COUNT; rack++) {
        devices.add(
            new Device("s" + rack, "tor", "", null, EcmpHash.MURMUR3, rack, SamplingMode.NONE, 0));
        for (int router = 0; router < Math.min(rack, ROUTER_COUNT); router++) {
          links.add(
              new Link(
                  "l" + router + "-" + rack, "s" + router, 1 + rack, "s" + rack, 1 + router, 100));
        }
        // With two subnets, a switch has several classes, between which other racks may lie.
        for (int subnet :
            List.of(rack, RACK_COUNT + random.nextInt(RACK_COUNT) * RACK_COUNT + rack)) {
          boolean isIpv4 = random.nextInt(4) > 0;
          for (int host = 1; host <= 2; host++) {
            IpAddress address = createAddress(isIpv4, subnet, host);
            String name = "h" + subnet + "-" + host;
            devices.add(Device.ofHost(name, "", address));
            links.add(new Link("l" + name, name, 1, "s" + rack, 1000 + 2 * subnet + host, 25));
            addPrefixes(address, prefixes);
          }
        }
      }
      // Loopback addresses, which match no host, take half of the seeds past the row-wise digest.
      for (int index = seed % 2 * 400; index > 0; index--) {
        prefixes.add(Prefix.ofAddress(createAddress(true, index, 200)));
      }
      universe = List.copyOf(prefixes);
      topology = RandomFabric.buildTopology(devices, links);
    }

    void checkViews() {
      Map<String, Map<Prefix, int[]>> tables = new HashMap<>();
      for (int timeMs = 0; timeMs <= END_MS; timeMs++) {
        for (int batchCount = random.nextInt(1, 3); batchCount > 0; batchCount--) {
          RouteBatch batch = RouteBatch.of(createUpdates(timeMs), timeMs - 1);
          batch.getUpdates().forEach(update -> applyToModel(update, tables));
          history.apply(RouteBatch.decode(batch.encode()));
          expandedHistory.apply(batch.expandPrefixes());
        }
        Map<String, Map<Prefix, int[]>> copy = new HashMap<>();
        tables.forEach((name, table) -> copy.put(name, Map.copyOf(table)));
        tablesByTime.add(copy);
        history.advanceWatermark(timeMs);
        expandedHistory.advanceWatermark(timeMs);
        history.discardBefore(Math.max(0, timeMs - random.nextInt(6, 12)));
        if (random.nextInt(12) == 0) {
          history = RoutingHistory.decode(history.encode());
        }
        long toMs = Math.max(history.getRetainedFromMs(), timeMs - random.nextInt(3));
        checkView(random.nextLong(history.getRetainedFromMs(), toMs + 1), toMs);
      }
    }

    private void checkView(long fromMs, long toMs) {
      String description = "seed %d, from %d to %d ms".formatted(seed, fromMs, toMs);
      RoutingView view = history.getView(topology, fromMs, toMs);
      RoutingView expected =
          RoutingHistory.decode(expandedHistory.createSnapshot().encode(/* isGrouped= */ false))
              .getView(topology, fromMs, toMs);
      assertThat(view.getDigest()).as(description).isEqualTo(expected.getDigest());
      for (int router = 0; router < ROUTER_COUNT; router++) {
        int device = topology.findDevice("s" + router);
        DeviceTable table = view.getForwarding().tables()[device];
        if (view.getForwarding().classes().size() == expected.getForwarding().classes().size()) {
          assertThat(table.runStarts)
              .as(description)
              .isEqualTo(expected.getForwarding().tables()[device].runStarts);
        }
        for (int host = RACK_COUNT; host < topology.getDeviceCount(); host++) {
          if (topology.getAttachedSwitch(host) != device) {
            checkLookups(view, device, topology.getDevice(host).address(), description);
          }
        }
      }
      for (int link = 0; link < topology.getDirectedLinkCount(); link++) {
        if (view.isRouted(link) != expected.isRouted(link)
            || view.isLinkOnAnyPath(link) != expected.isLinkOnAnyPath(link)) {
          throw new AssertionError(description + ": the use of link " + link + " differs");
        }
      }
    }

    private void checkLookups(RoutingView view, int device, IpAddress address, String description) {
      Forwarding forwarding = view.getForwarding();
      GroupTimeline timeline =
          forwarding.tables()[device].getTimeline(
              (int) (forwarding.classes().getLocation(address) >>> 32));
      List<Prefix> matches =
          universe.stream()
              .filter(prefix -> prefix.contains(address))
              .sorted(Comparator.comparingInt(Prefix::length).reversed())
              .toList();
      for (int timeMs = (int) view.getFromMs(); timeMs <= view.getToMs(); timeMs++) {
        Map<Prefix, int[]> table =
            tablesByTime.get(timeMs).getOrDefault(topology.getDeviceName(device), Map.of());
        int[] nextHops =
            matches.stream().filter(table::containsKey).findFirst().map(table::get).orElse(null);
        for (int hash = 0; hash < HASH_COUNT; hash++) {
          int expectedLink =
              nextHops == null
                  ? Topology.NONE
                  : topology.findEgressLink(device, nextHops[hash % nextHops.length]);
          if (timeline.selectLink(hash, timeMs, timeMs) != expectedLink) {
            throw new AssertionError(
                "%s: switch %d toward %s at %d ms".formatted(description, device, address, timeMs));
          }
        }
      }
    }

    private List<RouteUpdate> createUpdates(int timeMs) {
      List<RouteUpdate> updates = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        String name = "s" + random.nextInt(ROUTER_COUNT);
        if (seed % 4 >= 2 && random.nextInt(10) == 0) {
          updates.add(RouteUpdate.createMark(Kind.SNAPSHOT, timeMs, name));
        }
        int[] nextHops = random.ints(random.nextInt(4), 5, 8).toArray();
        PrefixSet prefixes = selectPrefixes();
        updates.add(new RouteUpdate(timeMs, name, prefixes, nextHops));
        // Similar tables are compiled from each other.
        for (int router = 0; seed % 4 < 2 && router < ROUTER_COUNT; router++) {
          PrefixSet shared = prefixes.subtract(PrefixSet.of(universe.get(7 * router)));
          if (!shared.isEmpty()) {
            updates.add(new RouteUpdate(timeMs, "s" + router, shared, nextHops));
          }
        }
      }
      return updates;
    }

    private PrefixSet selectPrefixes() {
      int start = random.nextInt(2) * random.nextInt(universe.size());
      int length = List.of(1, 1, 5, 40, universe.size()).get(random.nextInt(5));
      double share = random.nextBoolean() ? 1 : random.nextDouble();
      int first = length == 1 ? random.nextInt(universe.size()) : start;
      return PrefixSet.of(
          IntStream.range(first, Math.min(universe.size(), first + length))
              .filter(index -> index == first || random.nextDouble() < share)
              .mapToObj(universe::get)
              .toList());
    }

    /** A third of the seeds have prefixes that divide a rack. */
    private void addPrefixes(IpAddress address, Set<Prefix> prefixes) {
      int bitCount = address.isIpv4() ? 32 : 128;
      prefixes.add(Prefix.containing(address, bitCount - 8));
      prefixes.add(Prefix.containing(address, bitCount - random.nextInt(8, 20)));
      if (random.nextInt(40) == 0) {
        prefixes.add(Prefix.containing(address, 0));
      }
      if (seed % 3 == 0 && random.nextInt(30) == 0) {
        prefixes.add(Prefix.ofAddress(address));
      }
    }

    private static IpAddress createAddress(boolean isIpv4, int subnet, int host) {
      int lowBits = 10 << 24 | subnet << 8 | host;
      return isIpv4 ? IpAddress.ofIpv4(lowBits) : new IpAddress(0xfd00L << 48, lowBits);
    }

    private static void applyToModel(RouteUpdate update, Map<String, Map<Prefix, int[]>> tables) {
      Map<Prefix, int[]> table = tables.computeIfAbsent(update.deviceName(), _ -> new HashMap<>());
      if (update.kind() == Kind.SNAPSHOT) {
        table.clear();
      } else if (update.nextHops().length == 0) {
        update.prefixes().forEach(table::remove);
      } else {
        update.prefixes().forEach(prefix -> table.put(prefix, update.nextHops()));
      }
    }
  }
}
