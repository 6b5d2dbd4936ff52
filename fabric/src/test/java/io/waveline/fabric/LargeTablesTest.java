package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.DeviceTable;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.HistorySnapshot;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The costs and the stated times of tables with a route for each of 2,000 racks. */
class LargeTablesTest {
  private static final int RACK_COUNT = 2_000;
  private static final int[] BOTH_UPLINKS = {11, 12};
  private static final long MERGED_MS = 600_000;
  private static final List<Prefix> RACKS =
      IntStream.range(0, RACK_COUNT)
          .mapToObj(rack -> new Prefix(IpAddress.ofIpv4(10 << 24 | rack << 8), 24))
          .toList();
  private static final PrefixSet ALL_RACKS = PrefixSet.of(RACKS);

  private final Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;
  private final RoutingHistory history = new RoutingHistory();

  @Test
  void memoryFollowsTheSwitchesAndNotTheRoutes() {
    history.apply(createTables(RACK_COUNT));

    assertThat(history.estimateHeapBytes() / RACK_COUNT).isLessThan(4_000);
    assertThat(history.encode().length / RACK_COUNT).isLessThan(200);
  }

  @Test
  void tablesThatArriveWithARowForEachPrefixAreCompressedToo() {
    history.apply(createTables(100).expandPrefixes());

    assertThat(history.estimateHeapBytes() / (100 * RACK_COUNT)).isLessThan(20);
  }

  @Test
  void memoryStaysBoundedWhileOneRackAfterTheOtherFlaps() {
    int switchCount = 50;
    history.apply(createTables(switchCount));
    long initialBytes = history.estimateHeapBytes();

    for (int event = 0; event < 2 * RACK_COUNT; event++) {
      long timeMs = 1_000 + 30_000L * event;
      List<RouteUpdate> updates = new ArrayList<>();
      for (int index = 0; index < switchCount; index++) {
        int[] nextHops = event % 2 == 0 ? new int[] {11} : BOTH_UPLINKS;
        updates.add(new RouteUpdate(timeMs + index, "t" + index, RACKS.get(event / 2), nextHops));
      }
      history.apply(RouteBatch.of(updates, timeMs + switchCount));
      history.discardBefore(timeMs - 180_000);
    }

    // An entry for each route would add 7 MB.
    assertThat(history.estimateHeapBytes() - initialBytes).isLessThan(500_000);
  }

  @Test
  void aChangeKeepsTheTimelinesOfOtherDestinationsAndTheTablesOfOtherSwitches() {
    history.apply(
        RouteBatch.of(
            List.of(
                new RouteUpdate(0, "s1", ALL_RACKS, new int[] {1}),
                new RouteUpdate(0, "s2", ALL_RACKS, new int[] {1})),
            100));
    DeviceTable[] before = history.getView(topology, 50, 100).getForwarding().tables();

    history.apply(
        RouteBatch.of(List.of(new RouteUpdate(150, "s1", RACKS.get(2), new int[] {2})), 200));
    DeviceTable[] after = history.getView(topology, 60, 200).getForwarding().tables();

    int changed = topology.findDevice("s1");
    assertThat(after[changed].getTimeline(0)).isSameAs(before[changed].getTimeline(0));
    assertThat(after[changed].getTimeline(1).changeTimesMs).containsExactly(150);
    assertThat(after[topology.findDevice("s2")]).isSameAs(before[topology.findDevice("s2")]);
  }

  @Test
  void aSnapshotIsUnaffectedByLaterUpdates() {
    history.apply(createTables(3));
    history.apply(createChange(5_000, 5_000, 2_000, 11));
    byte[] expected = history.encode();
    HistorySnapshot snapshot = history.createSnapshot();

    history.apply(createChange(6_000, 6_000, 7_000, 12));
    history.discardBefore(7_000);

    assertThat(snapshot.encode(/* isGrouped= */ true)).isEqualTo(expected);
  }

  @Test
  void aLineFromBeforeTheMergedTimesIsUnknownIfItDiffers() {
    createMergedHistory().forEach(history::apply);
    RoutingHistory restored = RoutingHistory.decode(history.encode());

    for (RoutingHistory replica : List.of(history, restored)) {
      replica.apply(createChange(MERGED_MS + 10, 2_000, MERGED_MS + 10, 11));
      assertThat(selectLink(replica)).isEqualTo(getUplink(11));
      replica.apply(createChange(MERGED_MS + 20, 0, MERGED_MS + 20, 12));
      assertThat(selectLink(replica)).as("a line of the snapshot").isEqualTo(getUplink(11));
      replica.apply(createChange(MERGED_MS + 30, 3_000, MERGED_MS + 30, 12));
      assertThat(selectLink(replica)).isEqualTo(GroupTimeline.AMBIGUOUS);
      replica.apply(createChange(MERGED_MS + 40, MERGED_MS + 40, MERGED_MS + 40, 12));
      assertThat(selectLink(replica)).isEqualTo(getUplink(12));
    }
  }

  @Test
  void aLateLineAfterTheMergedTimesTakesEffect() {
    createMergedHistory().forEach(history::apply);

    history.apply(createChange(MERGED_MS + 10, 4_001, MERGED_MS + 10, 12));

    assertThat(selectLink(history)).isEqualTo(getUplink(12));
  }

  /** The true route is that of the line with the latest stated time. */
  @Test
  void lateAndRepeatedLinesNeverGiveAWrongRouteAndAWholeRepeatLeavesItKnown() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RoutingHistory replica = new RoutingHistory();
      replica.apply(createTables(2));
      TreeMap<Long, Integer> uplinksByTimeMs = new TreeMap<>();
      long nowMs = 0;
      for (int step = 0; step < 30; step++) {
        nowMs += random.nextInt(1, 400_000);
        long statedMs = random.nextInt(3) == 0 ? random.nextLong(1, nowMs + 1) : nowMs;
        int uplink = uplinksByTimeMs.computeIfAbsent(statedMs, _ -> random.nextInt(11, 13));
        int previousLink = selectLink(replica);
        if (step > 0 && random.nextInt(4) == 0 && previousLink != GroupTimeline.AMBIGUOUS) {
          for (Map.Entry<Long, Integer> line : uplinksByTimeMs.entrySet()) {
            if (line.getKey() != statedMs) {
              replica.apply(createChange(nowMs, line.getKey(), nowMs++, line.getValue()));
            }
          }
          assertThat(selectLink(replica)).as("repeat, seed %d", seed).isEqualTo(previousLink);
        }
        replica.apply(createChange(nowMs, statedMs, nowMs, uplink));
        replica = random.nextInt(5) == 0 ? RoutingHistory.decode(replica.encode()) : replica;
        assertThat(selectLink(replica))
            .as("seed %d", seed)
            .isIn(getUplink(uplinksByTimeMs.lastEntry().getValue()), GroupTimeline.AMBIGUOUS);
      }
    }
  }

  @Test
  void aNewSnapshotFromBeforeTheMergedTimesMakesTheSwitchUnknown() {
    createMergedHistory().forEach(history::apply);

    long timeMs = MERGED_MS + 10;
    history.apply(
        RouteBatch.of(
            List.of(RouteUpdate.createMark(Kind.SNAPSHOT, 3_000, "t1").withTimeMs(timeMs)),
            timeMs));

    assertThat(selectLink(history)).isEqualTo(GroupTimeline.AMBIGUOUS);
  }

  @Test
  void aTakeoverTellsWhichTimesItsFeedHasMerged() {
    CompactedFeed feed = new CompactedFeed(/* replacesTables= */ false);
    createMergedHistory().forEach(feed::addBatch);
    feed.addBatch(RouteBatch.of(List.of(), 2 * MERGED_MS));

    history.apply(RouteBatch.decode(feed.createTakeover(Long.MIN_VALUE).encode()));
    assertThat(selectLink(history)).isEqualTo(getUplink(11));
    history.apply(createChange(2 * MERGED_MS + 1, 3_000, 2 * MERGED_MS + 1, 12));

    assertThat(selectLink(history)).isEqualTo(GroupTimeline.AMBIGUOUS);
  }

  /** The route of t1 toward rack 2 changes to uplink 11 at 2,000 ms, and another at 4,000. */
  private static List<RouteBatch> createMergedHistory() {
    List<RouteBatch> batches = new ArrayList<>();
    batches.add(createTables(2));
    batches.add(createChange(2_000, 2_000, 2_000, 11));
    batches.add(
        RouteBatch.of(List.of(new RouteUpdate(4_000, "t1", RACKS.get(7), new int[] {12})), 4_000));
    for (long timeMs : new long[] {MERGED_MS - 1, MERGED_MS}) {
      batches.add(
          RouteBatch.of(
              List.of(new RouteUpdate(timeMs, "t0", RACKS.get(5), BOTH_UPLINKS)), timeMs));
    }
    return batches;
  }

  private static RouteBatch createTables(int switchCount) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (int index = 0; index < switchCount; index++) {
      PrefixSet otherRacks = ALL_RACKS.subtract(PrefixSet.of(RACKS.get(index)));
      updates.add(RouteUpdate.createMark(Kind.SNAPSHOT, 0, "t" + index));
      updates.add(new RouteUpdate(0, "t" + index, otherRacks, BOTH_UPLINKS));
    }
    return RouteBatch.of(updates, 0);
  }

  private static RouteBatch createChange(
      long timeMs, long statedTimeMs, long watermarkMs, int uplink) {
    return RouteBatch.of(
        List.of(new RouteUpdate(timeMs, "t1", RACKS.get(2), new int[] {uplink}, statedTimeMs)),
        watermarkMs);
  }

  private int selectLink(RoutingHistory source) {
    long timeMs = source.getWatermarkMs();
    RoutingView view = source.getView(topology, timeMs, timeMs);
    DeviceTable table = view.getForwarding().tables()[topology.findDevice("t1")];
    return table.getTimeline(1).selectLink(0, timeMs, timeMs);
  }

  private int getUplink(int ifindex) {
    return topology.findEgressLink(topology.findDevice("t1"), ifindex);
  }
}
