package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.HistorySlice;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class HistorySliceTest {
  private static final int SWITCH_COUNT = 24;
  private static final Topology TOPOLOGY = buildTopology();

  @Test
  void sliceOfSeveralSourcesHasTheRoutesOfTheWholeHistory() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RoutingHistory history = new RoutingHistory();
      HistorySlice slice = new HistorySlice(TOPOLOGY, 5, 35);
      for (long timeMs = 0; timeMs <= 40; timeMs++) {
        List<RouteUpdate> updates = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
          // The last device is not in the topology.
          int device = random.nextInt(SWITCH_COUNT + 1);
          int[] nextHops = random.ints(random.nextInt(2), 1, 3).toArray();
          updates.add(createUpdate(timeMs, device, random.nextInt(4), nextHops));
        }
        history.apply(RouteBatch.of(updates, timeMs));
        if (timeMs == 10 || timeMs == 20) {
          slice.appendRoutes(history.encode(), timeMs);
        }
      }
      RoutingHistory actual =
          RoutingHistory.decodeForViews(slice.appendRoutes(history, 35).finishHistory().encode());

      for (long timeMs = 5; timeMs < 35; timeMs++) {
        assertThat(actual.getView(TOPOLOGY, timeMs, timeMs + 1).getDigest())
            .as("seed %d at %d ms", seed, timeMs)
            .isEqualTo(history.getView(TOPOLOGY, timeMs, timeMs + 1).getDigest());
      }
    }
  }

  @Test
  @Tag("integration")
  void largestAdmittedHistoryIsArchivedWithinTheHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                HistorySliceTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /**
   * Fills the history to the cluster's limit, two thirds of the heap, and archives it from a
   * snapshot and a copy while every table changes. A further fifth of the heap is in use.
   */
  public static void main(String[] arguments) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    List<byte[]> otherData = new ArrayList<>();
    while (otherData.size() < heapBytes / 5 / 10_000) {
      otherData.add(new byte[10_000]);
    }
    RoutingHistory history = new RoutingHistory();
    long timeMs = 0;
    long limitBytes = heapBytes / 3 * 2;
    for (long usedBytes = 0; usedBytes < limitBytes; usedBytes = history.estimateHeapBytes()) {
      // An estimate reads all sets, so half of the remaining batches are added between two.
      long remainingCount = timeMs * (limitBytes - usedBytes) / Math.max(1, usedBytes);
      for (long count = Math.max(1, remainingCount / 2); count > 0; count--) {
        history.apply(createBatch(timeMs + 1, 1_000 * (int) timeMs, 1_000, 1));
        timeMs++;
      }
    }
    byte[] snapshot = history.encode();
    RoutingHistory copy = new RoutingHistory();
    copy.copyRoutesFrom(history);
    history.apply(createBatch(timeMs + 1, 0, 1, 2));

    HistorySlice slice = new HistorySlice(TOPOLOGY, timeMs - 2, timeMs);
    byte[] page =
        slice
            .appendRoutes(snapshot, timeMs - 1)
            .appendRoutes(copy, timeMs)
            .finishHistory()
            .encode();

    assertThat(List.of(page, history.encode(), otherData.getLast()))
        .allMatch(bytes -> bytes.length > 0);
    assertThat(RoutingHistory.decodeForViews(page).getWatermarkMs()).isEqualTo(timeMs);
    assertThat(history.getWatermarkMs()).isEqualTo(timeMs + 1);
  }

  private static RouteBatch createBatch(long timeMs, int firstPrefix, int count, int nextHop) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (int device = 0; device < SWITCH_COUNT; device++) {
      for (int prefix = firstPrefix; prefix < firstPrefix + count; prefix++) {
        updates.add(createUpdate(timeMs, device, prefix, new int[] {nextHop}));
      }
    }
    return RouteBatch.of(updates, timeMs);
  }

  private static RouteUpdate createUpdate(long timeMs, int device, int prefix, int[] nextHops) {
    return new RouteUpdate(
        timeMs,
        "s" + device,
        new Prefix(IpAddress.ofIpv4((10 << 24) + (prefix << 8)), 24),
        nextHops);
  }

  private static Topology buildTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < SWITCH_COUNT; index++) {
      builder
          .addDevice(
              new Device("s" + index, "tor", "", null, EcmpHash.MURMUR3, 1, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h" + index, "", IpAddress.parse("10.0." + index + ".1")))
          .addLink(new Link("edge" + index, "h" + index, 1, "s" + index, 9, 25));
    }
    for (int index = 0; index < SWITCH_COUNT; index++) {
      builder.addLink(
          new Link("ring" + index, "s" + index, 1, "s" + (index + 1) % SWITCH_COUNT, 2, 100));
    }
    return builder.build();
  }
}
