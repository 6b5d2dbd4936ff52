package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.Tracer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RoutingHistoryTest {
  @Test
  void viewsDoNotDependOnBatchingAndReplicasHaveEqualSnapshots() {
    for (int seed = 0; seed < 60; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3);
      RoutingHistory streamed = new RoutingHistory();
      RoutingHistory replica = new RoutingHistory();
      for (long timeMs = 0; timeMs <= RandomFabric.END_MS; timeMs += 5) {
        long watermarkMs = timeMs;
        // Each batch repeats a part of the previous one.
        List<RouteUpdate> updates =
            fabric.updates.stream()
                .filter(update -> update.timeMs() > watermarkMs - 8)
                .filter(update -> update.timeMs() <= watermarkMs)
                .toList();
        streamed.apply(RouteBatch.decode(RouteBatch.of(updates, watermarkMs).encode()));
        streamed.discardBefore(timeMs - 15);
        replica.addUpdates(RouteBatch.of(updates, watermarkMs));
        LongStream.rangeClosed(timeMs - 4, timeMs).forEach(replica::advanceWatermark);
        if (fabric.random.nextInt(4) == 0) {
          streamed = RoutingHistory.decode(streamed.encode());
        }
        assertThat(streamed.getView(fabric.topology, timeMs - 12, timeMs).getDigest())
            .isEqualTo(fabric.createView(timeMs - 12, timeMs).getDigest());
      }
      replica.discardBefore(RandomFabric.END_MS - 15);
      assertThat(streamed.encode()).isEqualTo(replica.encode());
    }
  }

  @Test
  void earlierViewsStayValidWhileTheFlatTablesAreRebuilt() {
    LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
    // Each version appends 32 KiB of members, so the tables are rebuilt several times.
    for (int timeMs = 1; timeMs <= 150; timeMs++) {
      int[] nextHops = new int[RouteUpdate.MAX_NEXT_HOPS];
      Arrays.fill(nextHops, 11 + timeMs % 2);
      nextHops[timeMs] = 12 - timeMs % 2;
      fabric.addRoute(timeMs, "t1", "0.0.0.0/0", nextHops);
    }
    RoutingHistory history = fabric.createHistory();
    List<RoutingView> views =
        LongStream.rangeClosed(1, 150)
            .mapToObj(timeMs -> history.getView(fabric.topology, timeMs, timeMs))
            .toList();
    FlowKey key = LeafSpine.createKey(1);
    for (RoutingView view : views) {
      FlowBatch batch = new FlowBatch();
      batch.add(key, view.getToMs(), view.getToMs());
      new Tracer(view).trace(batch);
      assertThat(batch.getDataPaths().getHop(0, 1))
          .isEqualTo(
              new ReferenceTracer(fabric.topology, fabric.updates)
                  .traceFlow(key, view.getToMs(), view.getToMs())
                  .links()
                  .getFirst());
    }
  }

  @Test
  void digestChangesWithRoutesButNotWithRepeatedEntries() {
    LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
    var unchanged = fabric.createView().getDigest();
    fabric.addRoute(500, "t1", "0.0.0.0/0", 11, 12);
    fabric.addRoute(500, "t1", "10.9.0.0/16");
    assertThat(fabric.createView().getDigest()).isEqualTo(unchanged);
    fabric.addRoute(600, "t1", "0.0.0.0/0", 12, 11);
    assertThat(fabric.createView().getDigest()).isNotEqualTo(unchanged);
  }

  @Test
  void lateUpdateTakesEffectAfterTheWatermarkUnlessALaterOneReplacedIt() {
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(List.of(createUpdate(0, 11), createUpdate(100)), 1000));
    history.discardBefore(500);
    history = RoutingHistory.decode(history.encode());
    history.apply(RouteBatch.of(List.of(createUpdate(0, 11)), 2000));
    history.apply(RouteBatch.of(List.of(createUpdate(200, 12)), 3000));
    history.apply(RouteBatch.of(List.of(createUpdate(300, 11, 12)), 4000));

    RoutingHistory expected = new RoutingHistory();
    expected.apply(
        RouteBatch.of(List.of(createUpdate(3001, 11, 12), createUpdate(2001, 12)), 4000));
    Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;
    assertThat(history.getView(topology, 500, 4000).getDigest())
        .isEqualTo(expected.getView(topology, 500, 4000).getDigest());
  }

  @Test
  void readsASnapshotOfVersion1() {
    LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
    RouteColumns columns = new RouteColumns();
    fabric.updates.forEach(columns::add);
    BinaryWriter writer = new BinaryWriter().writeByte(1).writeLong(1000).writeLong(Long.MIN_VALUE);
    columns.writeTo(writer);
    assertThat(
            RoutingHistory.decode(writer.toByteArray())
                .getView(fabric.topology, 0, 1000)
                .getDigest())
        .isEqualTo(fabric.createHistory().getView(fabric.topology, 0, 1000).getDigest());
  }

  @Test
  void routesSurviveTopologyChange() {
    LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
    RoutingHistory history = fabric.createHistory();
    history.getView(fabric.topology, 0, 10);
    fabric.links.removeIf(link -> link.id().equals("t1-s2"));
    Topology recabled = RandomFabric.buildTopology(fabric.devices, fabric.links);
    Tracer tracer = new Tracer(history.getView(recabled, 0, 10));
    for (int port = 0; port < 20; port++) {
      boolean usesFirstUplink = fabric.selectUplink(LeafSpine.createKey(port), 2) == 0;
      assertThat(tracer.traceFlow(LeafSpine.createKey(port), 5, 5).status())
          .isEqualTo(usesFirstUplink ? TraceStatus.EXACT : TraceStatus.UNTRACEABLE);
    }
  }

  @Test
  void refusesSpanOutsideHistory() {
    LeafSpine fabric = new LeafSpine(EcmpHash.MURMUR3);
    RoutingHistory history = fabric.createHistory();
    history.discardBefore(100);
    assertThatThrownBy(() -> history.getView(fabric.topology, 99, 200))
        .hasMessageContaining("not within the routing history from 100 to 1000");
    assertThatThrownBy(() -> history.getView(fabric.topology, 100, 1001))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesUnknownVersions() {
    byte[] encoded = {9, 0, 0, 0, 0, 0, 0, 0, 0, 0};
    assertThatThrownBy(() -> RoutingHistory.decode(encoded))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("routing history format version 9");
    assertThatThrownBy(() -> RouteBatch.decode(encoded))
        .hasMessageContaining("route batch format version 9");
    assertThatThrownBy(() -> Topology.decode(encoded))
        .hasMessageContaining("topology format version 9");
  }

  private static RouteUpdate createUpdate(long timeMs, int... nextHops) {
    return new RouteUpdate(timeMs, "t1", Prefix.parse("0.0.0.0/0"), nextHops);
  }
}
