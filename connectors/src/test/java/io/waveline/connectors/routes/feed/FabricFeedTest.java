package io.waveline.connectors.routes.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class FabricFeedTest implements RouteSource {
  private static final long TIMEOUT_MS = 3_000;
  private static final Prefix PREFIX = Prefix.parse("10.0.0.0/24");

  private final PublishedRoutes published = new PublishedRoutes();
  private FabricFeed feed = new FabricFeed(PublishedRoutes.createSettings(), this);
  private SwitchFeed leaf;

  @Override
  public void addSwitch(SwitchFeed added) {
    leaf = added;
  }

  @Override
  public void removeSwitch(SwitchFeed removed) {
    leaf = null;
  }

  @Override
  public void checkSwitches(long watermarkMs) {}

  @Override
  public void close() {}

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  /** The switch keeps changing during an outage, which the source notices only at the timeout. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyWatermarkHasTheSwitchsRoutesOrNone(int seed) {
    Random random = new Random(seed);
    SwitchModel model = new SwitchModel();
    NavigableMap<Long, Map<String, String>> expectedRoutes = new TreeMap<>();
    ForwardingTable table = connectSwitch();
    long outageMs = Long.MAX_VALUE;
    int knownCount = 0;
    for (long nowMs = 100; nowMs < 200_000; nowMs += 100) {
      Consumer<ForwardingTable> change = model.applyRandomChange(random);
      expectedRoutes.put(nowMs, model.resolveRoutes());
      if (nowMs < outageMs) {
        change.accept(table);
        leaf.commitChanges(nowMs);
        leaf.markKnown(nowMs);
        outageMs = random.nextInt(200) == 0 ? nowMs : outageMs;
      } else if (nowMs - outageMs == TIMEOUT_MS) {
        table = leaf.openTable();
        model.copyTo(table);
        outageMs = Long.MAX_VALUE;
      }
      feed.takeBatch(nowMs - TIMEOUT_MS).ifPresent(published::applyBatch);
      if (published.findRoutes().isPresent()) {
        knownCount++;
        assertThat(published.findRoutes())
            .contains(expectedRoutes.floorEntry(published.getWatermarkMs()).getValue());
      }
    }
    assertThat(knownCount).as("batches with known routes, of 2,000").isGreaterThan(1_000);
  }

  @Test
  void changeOfAGroupIsOneUpdate() {
    ForwardingTable table = sendRoute(new Egress("", 1));
    table.putNextHop(2, new Egress("", 2));
    table.putGroup(7, List.of(new Member(1, 1), new Member(2, 1)));
    for (int rack = 0; rack < 25_000; rack++) {
      leaf.prepareChanges(2_000);
      table.putRoute(Prefix.parse("11.%d.%d.0/24".formatted(rack >> 8, rack & 0xff)), 7);
    }
    assertThat(feed.takeBatch(2_000).orElseThrow().getUpdateCount()).isEqualTo(1);

    table.putGroup(7, List.of(new Member(2, 1)));
    leaf.commitChanges(3_000);

    RouteBatch batch = feed.takeBatch(3_000).orElseThrow();
    assertThat(batch.countRoutes()).isEqualTo(25_000);
    assertThat(batch.getUpdates()).extracting(RouteUpdate::nextHops).containsExactly(new int[] {2});
  }

  @Test
  void resolvesNamesAgainInANewInventory() {
    sendRoute(new Egress("Ethernet2", null));

    feed.setTopology(PublishedRoutes.createTopology(100, "own"), 2_000);

    assertThat(publishThrough(2_000)).contains(Map.of("10.0.0.0/24", "[102]"));
  }

  @Test
  void routeIsUnknownIfTheSwitchContradictsTheInventorysIfindex() {
    sendRoute(new Egress("Ethernet2", 3));

    assertThat(published.findRoutes()).contains(Map.of("10.0.0.0/24", "unknown"));
  }

  @Test
  void switchThatMovesToAnotherFeedBecomesUnknown() {
    sendRoute(new Egress("", 1));

    feed.setTopology(PublishedRoutes.createTopology(0, "other"), 2_000);

    assertThat(publishThrough(2_000)).isEmpty();
    assertThat(leaf).isNull();
  }

  @Test
  void feedWithoutKnownSwitchesLagsEnoughForAStandbyToTakeOver() {
    connectSwitch();

    assertThat(feed.takeBatch(100_000).orElseThrow().getWatermarkMs()).isLessThan(96_000);
    leaf.markKnown(100_000);
    assertThat(feed.takeBatch(100_000).orElseThrow().getWatermarkMs()).isEqualTo(100_000);
  }

  @Test
  void snapshotReplacesTheChangesOfALongClusterOutage() {
    ForwardingTable table = sendRoute(new Egress("", 1));

    for (int change = 1; change <= 100_001; change++) {
      table.putNextHop(1, new Egress("", 1 + change % 2));
      leaf.commitChanges(1_000 + change);
    }

    RouteBatch batch = feed.takeBatch(200_000).orElseThrow();
    published.applyBatch(batch);
    assertThat(batch.getUpdateCount()).isLessThan(2_000);
    assertThat(published.getUnknownSinceMs()).isEqualTo(1_001);
    assertThat(published.findRoutes()).contains(Map.of("10.0.0.0/24", "[2]"));
  }

  @Test
  void roundsWeightsThatExceedTheLimitOfARoute() {
    ForwardingTable table = sendRoute(new Egress("", 1));
    table.putNextHop(2, new Egress("", 2));
    table.putRoute(PREFIX, List.of(new Member(1, 300_000_001), new Member(2, 100_000_000)));
    leaf.commitChanges(2_000);

    int[] nextHops = feed.takeBatch(2_000).orElseThrow().getUpdates().getFirst().nextHops();

    assertThat(Arrays.stream(nextHops).average().orElseThrow()).isBetween(1.249, 1.251);
  }

  @Test
  void sendsOnlyRoutesThatOverlapTheConfiguredPrefixes() {
    feed = new FabricFeed(new FeedSettings(List.of("own"), Map.of(), List.of(PREFIX), false), this);
    ForwardingTable table = connectSwitch();
    for (String prefix : List.of("0.0.0.0/0", "10.0.0.7/32", "10.0.1.0/24", "::/0")) {
      table.putRoute(Prefix.parse(prefix), List.of());
    }
    leaf.markKnown(1_000);

    assertThat(publishThrough(1_000).orElseThrow()).containsOnlyKeys("0.0.0.0/0", "10.0.0.7/32");
  }

  private ForwardingTable connectSwitch() {
    feed.setTopology(PublishedRoutes.createTopology(0, "own"), 0);
    return leaf.openTable();
  }

  private ForwardingTable sendRoute(Egress egress) {
    ForwardingTable table = connectSwitch();
    table.putNextHop(1, egress);
    table.putRoute(PREFIX, List.of(new Member(1, 1)));
    leaf.markKnown(1_000);
    publishThrough(1_000);
    return table;
  }

  private Optional<Map<String, String>> publishThrough(long timeMs) {
    published.applyBatch(feed.takeBatch(timeMs).orElseThrow());
    return published.findRoutes();
  }

  /** A table with few ids and prefixes, which resolves every route anew. */
  private static final class SwitchModel {
    private final Map<Long, Integer> nextHops = new HashMap<>();
    private final Map<Long, List<Member>> groups = new HashMap<>();
    private final Map<Prefix, Long> routes = new HashMap<>();

    Consumer<ForwardingTable> applyRandomChange(Random random) {
      long id = random.nextInt(4);
      int ifindex = 1 + random.nextInt(PublishedRoutes.PORT_COUNT);
      Prefix prefix = Prefix.parse("10.0." + random.nextInt(5) + ".0/24");
      List<Member> members =
          random.longs(random.nextInt(3), 0, 4).mapToObj(member -> new Member(member, 7)).toList();
      return switch (random.nextInt(8)) {
        case 0 -> {
          nextHops.remove(id);
          yield table -> table.removeNextHop(id);
        }
        case 1, 2, 3 -> {
          nextHops.put(id, ifindex);
          yield table -> table.putNextHop(id, new Egress("", ifindex));
        }
        case 4 -> {
          groups.put(id, members);
          Consumer<ForwardingTable> putGroup = table -> table.putGroup(id, members);
          yield putGroup.andThen(applyRandomChange(random));
        }
        case 5 -> {
          routes.remove(prefix);
          Consumer<ForwardingTable> removeRoute = table -> table.removeRoute(prefix);
          yield removeRoute.andThen(applyRandomChange(random));
        }
        default -> {
          routes.put(prefix, id);
          yield table -> table.putRoute(prefix, id);
        }
      };
    }

    void copyTo(ForwardingTable table) {
      routes.forEach(table::putRoute);
      groups.forEach(table::putGroup);
      nextHops.forEach((id, ifindex) -> table.putNextHop(id, new Egress("", ifindex)));
    }

    Map<String, String> resolveRoutes() {
      Map<String, String> resolved = new TreeMap<>();
      routes.forEach(
          (prefix, id) -> {
            List<Integer> ifindexes =
                groups.getOrDefault(id, List.of()).stream()
                    .map(member -> nextHops.getOrDefault(member.nextHopId(), 0))
                    .toList();
            resolved.put(
                prefix.toString(),
                ifindexes.isEmpty() || ifindexes.contains(0) ? "unknown" : ifindexes.toString());
          });
      return resolved;
    }
  }
}
