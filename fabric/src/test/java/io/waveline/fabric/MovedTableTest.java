package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.forwarding.RegionSet;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The switch s1 moves to the feed of s2, which then restarts with plain lines of s1. */
final class MovedTableTest {
  enum TableForm {
    ABSENT,
    PLAIN,
    SNAPSHOT
  }

  private final LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
  private final Topology topology = assignNewFeed(List.of("s1", "s2"));
  private final RoutingHistory history = new RoutingHistory();

  @ParameterizedTest
  @EnumSource
  void plainTablesOfARestartedFeedStateTheSwitch(TableForm formerTable) {
    moveSwitch(formerTable, TableForm.PLAIN);

    restartFeed(createTable("s1", TableForm.PLAIN), createTable("s2", TableForm.PLAIN));

    assertThat(isSwitchUnknown()).isFalse();
  }

  @Test
  void plainTableBesideASnapshotStatesTheSwitch() {
    moveSwitch(TableForm.PLAIN, TableForm.SNAPSHOT);

    restartFeed(createTable("s1", TableForm.PLAIN), createTable("s2", TableForm.SNAPSHOT));

    assertThat(isSwitchUnknown()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void changesOfAResumedFeedDoNotStateTheSwitch(TableForm formerTable) {
    moveSwitch(formerTable, TableForm.PLAIN);

    restartFeed(
        createTable("s1", TableForm.PLAIN).subList(0, 1),
        createTable("s2", TableForm.PLAIN).subList(0, 1));

    assertThat(isSwitchUnknown()).isTrue();
  }

  private void moveSwitch(TableForm formerTable, TableForm otherTable) {
    commitBatch("old", RouteBatch.of(createTable("s1", formerTable), 1_000));
    commitBatch("new", RouteBatch.of(createTable("s2", otherTable), 1_000));
    history.assignFeeds(assignNewFeed(List.of("s2")), topology, 0, /* hasRegionalFeeds= */ true);
    history.advanceWatermark(2_000);
    assertThat(isSwitchUnknown()).isTrue();
  }

  private void restartFeed(List<RouteUpdate> movedLines, List<RouteUpdate> otherLines) {
    List<RouteUpdate> lines = new ArrayList<>(movedLines);
    lines.addAll(otherLines);
    CompactedFeed feed = new CompactedFeed(/* replacesTables= */ false);
    feed.addBatch(RouteBatch.of(lines, 3_000));
    commitBatch("new", feed.createTakeover(history.getWatermarkMs()));
  }

  private void commitBatch(String feedName, RouteBatch batch) {
    history.recordWriter(RouteBatch.decode(batch.encode()), RegionSet.ofFeed(List.of(feedName)));
    history.apply(batch);
  }

  private boolean isSwitchUnknown() {
    long timeMs = history.getWatermarkMs();
    return history.getView(topology, timeMs, timeMs).hasUnknownRoute(topology.findDevice("s1"));
  }

  private List<RouteUpdate> createTable(String name, TableForm form) {
    List<RouteUpdate> table = new ArrayList<>();
    if (form == TableForm.SNAPSHOT) {
      table.add(RouteUpdate.createMark(RouteUpdate.Kind.SNAPSHOT, 0, name));
    }
    if (form != TableForm.ABSENT) {
      fabric.updates.stream().filter(route -> route.deviceName().equals(name)).forEach(table::add);
    }
    return table;
  }

  private Topology assignNewFeed(List<String> names) {
    return RandomFabric.buildTopology(
        fabric.devices.stream()
            .map(
                device ->
                    device.name().startsWith("h")
                        ? device
                        : device.withRouteFeed(names.contains(device.name()) ? "new" : "old"))
            .toList(),
        fabric.links);
  }
}
