package io.waveline.benchmarks.fabric;

import io.waveline.common.Compression;
import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.Topology;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.HistorySnapshot;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures a history in which every switch has a route for every rack, while rack uplinks fail.
 * Each failure changes the rack's own table and one route of every other rack, at times within 1 s,
 * and is repaired {@link #OUTAGE_EVENT_COUNT} events later.
 *
 * <pre>
 * FullTableBenchmark full|aggregated PODS_PER_REGION MINUTES EVENTS_PER_MINUTE DEGRADED_RACKS
 * </pre>
 *
 * 347 pods give 24,984 racks and 666M routes. The degraded racks lack an uplink throughout.
 */
public final class FullTableBenchmark {
  private static final long START_MS = 1_799_000_000_000L;
  private static final long LOOKBACK_MS = 180_000;
  private static final long WINDOW_MS = 5_000;
  private static final int OUTAGE_EVENT_COUNT = 9;

  private final FabricBenchmark reporter = new FabricBenchmark();
  private final SplittableRandom random = new SplittableRandom(4);
  private final boolean isFull;
  private final Topology topology;
  private final List<Rack> racks = new ArrayList<>();
  private final PrefixSet rackPrefixes;

  private record Rack(String name, PrefixSet prefix, int[] uplinks) {
    int[] listUplinksWithout(int plane) {
      return IntStream.range(0, uplinks.length)
          .filter(index -> index != plane)
          .map(index -> uplinks[index])
          .toArray();
    }
  }

  private FullTableBenchmark(boolean isFull, int podsPerRegion) {
    this.isFull = isFull;
    topology = BenchmarkFabric.createTopology(podsPerRegion, EcmpHash.MURMUR3, false);
    for (int host = 0; host < topology.getHostCount(); host += BenchmarkFabric.HOSTS_PER_RACK) {
      IpAddress address = BenchmarkFabric.getHostAddress(topology, host);
      int device = topology.getAttachedSwitch(topology.getSwitchCount() + host);
      int[] uplinks =
          topology
              .listEgressLinks(device)
              .filter(link -> !topology.isHostLink(link >> 1))
              .map(topology::getSourceIfindex)
              .sorted()
              .toArray();
      racks.add(
          new Rack(
              topology.getDeviceName(device),
              PrefixSet.of(Prefix.containing(address, 27)),
              uplinks));
    }
    rackPrefixes = PrefixSet.of(racks.stream().map(rack -> rack.prefix().getFirst()).toList());
  }

  public static void main(String[] arguments) {
    new FullTableBenchmark(arguments[0].equals("full"), Integer.parseInt(arguments[1]))
        .measureHistory(
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]));
  }

  private void measureHistory(int minuteCount, int eventsPerMinute, int degradedRackCount) {
    long baseBytes = measureLiveBytes();
    byte[] tables = createTables(degradedRackCount).encode();
    reporter.reportStep("create and encode the tables in " + tables.length + " bytes");
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.decode(tables));
    reporter.reportStep("decode and apply them");
    RoutingView view = history.getView(topology, START_MS - LOOKBACK_MS, START_MS);
    reporter.reportStep("compile the first view");
    reportMemory(history, baseBytes);
    reporter.measureTracing("no changes", view, 1);
    int[] failedRacks = random.ints(minuteCount * eventsPerMinute + 1, 0, racks.size()).toArray();
    int event = 0;
    for (int minute = 0; minute < minuteCount; minute++) {
      double[][] timesMs = new double[3][(int) (60_000 / WINDOW_MS)];
      for (int window = 0; window < timesMs[0].length; window++) {
        long toMs = START_MS + 60_000L * minute + WINDOW_MS * (window + 1);
        List<RouteUpdate> updates = new ArrayList<>();
        for (;
            START_MS + 60_000L * event / Math.max(1, eventsPerMinute) < toMs && eventsPerMinute > 0;
            event++) {
          int failure = event % 2 == 0 ? event : Math.max(0, event - OUTAGE_EVENT_COUNT);
          addEvent(
              START_MS + 1 + 60_000L * event / eventsPerMinute,
              racks.get(failedRacks[failure]),
              event % 2 == 0 ? failure / 2 % 4 : -1,
              updates);
        }
        byte[] batch = RouteBatch.of(updates, toMs).encode();
        long startNs = System.nanoTime();
        history.apply(RouteBatch.decode(batch));
        history.discardBefore(toMs - LOOKBACK_MS);
        long appliedNs = System.nanoTime();
        view = history.getView(topology, toMs - LOOKBACK_MS, toMs);
        long compiledNs = System.nanoTime();
        view.isOnAnyPath(topology.findDevice("spine-0-0-0"));
        timesMs[0][window] = (appliedNs - startNs) / 1e6;
        timesMs[1][window] = (compiledNs - appliedNs) / 1e6;
        timesMs[2][window] = (System.nanoTime() - compiledNs) / 1e6;
      }
      reporter.reportStep(
          "minute %d, median and longest ms of a window: apply %s, view %s, used links %s"
              .formatted(
                  minute + 1,
                  formatTimes(timesMs[0]),
                  formatTimes(timesMs[1]),
                  formatTimes(timesMs[2])));
    }
    reportMemory(history, baseBytes);
    reporter.measureTracing(eventsPerMinute + " events a minute", view, 1);
    HistorySnapshot copy = history.createSnapshot();
    reporter.reportStep("copy the history");
    byte[] snapshot = Compression.compress(copy.encode(/* isGrouped= */ true));
    reporter.reportStep("encode it in " + snapshot.length + " bytes");
    RoutingHistory restored = RoutingHistory.decode(Compression.decompress(snapshot));
    reporter.reportStep("decode it");
    RoutingView restoredView = restored.getView(topology, view.getFromMs(), view.getToMs());
    reporter.reportStep(
        "compile its view; equal digests: " + restoredView.getDigest().equals(view.getDigest()));
  }

  private RouteBatch createTables(int degradedRackCount) {
    List<RouteUpdate> updates = new ArrayList<>();
    Map<Prefix, PrefixSet> racksByAggregate = new HashMap<>();
    Map<String, PrefixSet> ownPrefixes =
        racks.stream().collect(Collectors.toMap(Rack::name, Rack::prefix));
    List<RouteUpdate> aggregates =
        new ArrayList<>(new ShortestPathRoutes(topology).deriveUpdates(0));
    aggregates.sort(Comparator.comparingInt(route -> route.prefix().length()));
    for (RouteUpdate route : aggregates) {
      PrefixSet prefixes =
          isFull
              ? racksByAggregate
                  .computeIfAbsent(route.prefix(), this::selectRacks)
                  .subtract(ownPrefixes.getOrDefault(route.deviceName(), PrefixSet.EMPTY))
              : route.prefixes();
      if (!prefixes.isEmpty()) {
        updates.add(new RouteUpdate(0, route.deviceName(), prefixes, route.nextHops()));
      }
    }
    for (int plane = 0; plane < 4 && degradedRackCount > 0; plane++) {
      PrefixSet degraded =
          PrefixSet.of(
              random
                  .ints(degradedRackCount / 4, 0, racks.size())
                  .mapToObj(index -> racks.get(index).prefix().getFirst())
                  .toList());
      for (Rack rack : racks) {
        updates.add(
            new RouteUpdate(
                0, rack.name(), degraded.subtract(rack.prefix()), rack.listUplinksWithout(plane)));
      }
    }
    return RouteBatch.of(updates, START_MS);
  }

  private PrefixSet selectRacks(Prefix aggregate) {
    return PrefixSet.of(
        racks.stream()
            .map(rack -> rack.prefix().getFirst())
            .filter(prefix -> aggregate.contains(prefix.address()))
            .toList());
  }

  /** {@code failedPlane} is -1 for a repair. */
  private void addEvent(long timeMs, Rack target, int failedPlane, List<RouteUpdate> updates) {
    PrefixSet ownTable =
        isFull ? rackPrefixes.subtract(target.prefix()) : PrefixSet.of(Prefix.parse("0.0.0.0/0"));
    for (Rack rack : racks) {
      updates.add(
          new RouteUpdate(
              timeMs + random.nextInt(1_000),
              rack.name(),
              Objects.equals(rack, target) ? ownTable : target.prefix(),
              rack.listUplinksWithout(failedPlane)));
    }
  }

  private void reportMemory(RoutingHistory history, long baseBytes) {
    long liveBytes = measureLiveBytes() - baseBytes;
    reporter.reportStep("collect garbage; history and view have " + (liveBytes >> 20) + " MiB");
    reporter.reportStep("estimate " + (history.estimateHeapBytes() >> 20) + " MiB for admission");
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static String formatTimes(double[] timesMs) {
    Arrays.sort(timesMs);
    return "%.0f %.0f".formatted(timesMs[timesMs.length / 2], timesMs[timesMs.length - 1]);
  }
}
