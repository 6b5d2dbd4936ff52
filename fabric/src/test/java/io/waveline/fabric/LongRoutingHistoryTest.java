package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.Tracer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded histories with enough changes for many segments on each switch. */
final class LongRoutingHistoryTest {
  private static final int BATCH_MS = 10;

  @Test
  void tracesMatchTheReferenceAcrossSegments() {
    for (int seed = 0; seed < 10; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3, EcmpHash.CRC32);
      List<RouteUpdate> allUpdates = new ArrayList<>(fabric.updates);
      RoutingHistory history = createHistory(fabric);
      for (int batch = 0; batch < 100; batch++) {
        List<RouteUpdate> updates = createChanges(fabric, history.getWatermarkMs() + 1);
        allUpdates.addAll(updates);
        history.apply(RouteBatch.of(updates, history.getWatermarkMs() + BATCH_MS));
      }
      ReferenceTracer reference = new ReferenceTracer(fabric.topology, allUpdates);
      for (long endMs = 300; endMs <= history.getWatermarkMs(); endMs += 7) {
        Tracer tracer = new Tracer(history.getView(fabric.topology, endMs - 250, endMs));
        for (int flow = 0; flow < 3; flow++) {
          FlowKey key = fabric.createKey();
          long fromMs = fabric.random.nextLong(endMs - 250, endMs);
          long toMs = fromMs + fabric.random.nextInt(2);
          assertThat(TracerTest.getResult(tracer.traceFlow(key, fromMs, toMs)))
              .as("seed %d from %d ms", seed, fromMs)
              .isEqualTo(reference.traceFlow(key, fromMs, toMs));
        }
      }
    }
  }

  /** The expected hash was recorded with release a09a53a7. */
  @Test
  void viewDigestsEqualThoseOfTheLastRelease() {
    BinaryWriter results = new BinaryWriter();
    for (int seed = 0; seed < 20; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3);
      SplittableRandom random = fabric.random;
      RoutingHistory history = createHistory(fabric);
      for (int batch = 0; batch < 300; batch++) {
        // Some updates are late, and some follow the watermark of their batch.
        long startMs = history.getWatermarkMs() + random.nextInt(-2, 5);
        long endMs = history.getWatermarkMs() + (random.nextInt(10) == 0 ? 0 : BATCH_MS);
        history.apply(RouteBatch.of(createChanges(fabric, startMs), endMs));
        long fromMs = random.nextLong(Math.max(-1, history.getRetainedFromMs()), endMs + 1);
        RoutingView view =
            history.getView(fabric.topology, fromMs, random.nextLong(fromMs, endMs + 1));
        view.getDigest().writeTo(results);
        switch (random.nextInt(150)) {
          case 0 -> history = RoutingHistory.decode(history.encode());
          case 1 -> history.rewindWatermark(view.getToMs());
          case 2, 3, 4 -> history.discardBefore(fromMs);
          case 5, 6, 7 -> writeRetainedDigest(history, fabric, results);
          default -> {}
        }
      }
      writeRetainedDigest(history, fabric, results);
    }

    assertThat(ContentHash.of(results.toByteArray()))
        .hasToString("a096bfc3d7c80393c7ab08110ac2af28");
  }

  private static RoutingHistory createHistory(RandomFabric fabric) {
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(fabric.updates, RandomFabric.END_MS));
    return history;
  }

  /** Restates or withdraws three of the fabric's routes in each millisecond of a batch. */
  private static List<RouteUpdate> createChanges(RandomFabric fabric, long startMs) {
    List<RouteUpdate> changes = new ArrayList<>();
    for (int index = 0; index < 3 * BATCH_MS; index++) {
      RouteUpdate route = fabric.updates.get(fabric.random.nextInt(fabric.updates.size()));
      int[] nextHops = fabric.random.nextInt(3) == 0 ? new int[0] : route.nextHops();
      changes.add(
          new RouteUpdate(startMs + index / 3, route.deviceName(), route.prefix(), nextHops));
    }
    return changes;
  }

  private static void writeRetainedDigest(
      RoutingHistory history, RandomFabric fabric, BinaryWriter results) {
    history
        .getView(fabric.topology, history.getRetainedFromMs(), history.getWatermarkMs())
        .getDigest()
        .writeTo(results);
  }
}
