package io.waveline.benchmarks.fabric;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.Tracer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Run in two processes, so that loading is timed on a cold JVM:
 *
 * <pre>
 * FabricBenchmark write DIRECTORY PODS_PER_REGION murmur3|crc32|opaque ipv4|ipv6 EXTRA_ROUTES rack|host
 * FabricBenchmark run DIRECTORY
 * </pre>
 */
public final class FabricBenchmark {
  private static final long START_MS = 1_799_000_000_000L;
  private static final long DURATION_MS = 180_000;
  private static final long LOOKBACK_MS = 120_000;
  private static final long CHANGE_INTERVAL_MS = 600;
  private static final long FLOW_SPAN_MS = 12_500;
  private static final int FLOW_COUNT = 1 << 22;
  private static final int ROUND_COUNT = 7;

  /** Consecutive flows from one rack, as in one export message. */
  private static final int FLOWS_PER_MESSAGE = 24;

  private long stepStartNs = System.nanoTime();

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[1]);
    if (arguments[0].equals("write")) {
      Topology topology =
          BenchmarkFabric.createTopology(
              Integer.parseInt(arguments[2]),
              EcmpHash.valueOf(arguments[3].toUpperCase(Locale.ROOT)),
              arguments[4].equals("ipv6"));
      new FabricBenchmark()
          .writeDataset(
              directory, topology, Integer.parseInt(arguments[5]), arguments[6].equals("host"));
    } else {
      new FabricBenchmark().measureDataset(directory);
    }
  }

  /** Writes full tables and 100 link events a minute; a link stays down for 10 events. */
  private void writeDataset(Path directory, Topology topology, int extraCount, boolean isPerHost)
      throws IOException {
    topology.writeCsv(Files.createDirectories(directory));
    reportStep("write topology");
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    List<RouteUpdate> tables = routes.deriveUpdates(0);
    reportStep("derive " + tables.size() + " routes");
    List<RouteUpdate> changes = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(2);
    int[] downLinks = new int[5];
    for (int event = 0; event < DURATION_MS / CHANGE_INTERVAL_MS; event++) {
      int slot = event / 2 % downLinks.length;
      if (event % 2 == 1) {
        // A rack uplink changes the tables of all racks, so only every tenth failure is one.
        do {
          downLinks[slot] = random.nextInt(topology.getHostCount(), topology.getLinkCount());
        } while ((topology.getTier(topology.getSourceDevice(2 * downLinks[slot])) == 1)
            != (event % 20 == 1));
      }
      routes.setLinkState(downLinks[slot], event % 2 == 0);
      changes.addAll(routes.deriveUpdates(START_MS + 1 + event * CHANGE_INTERVAL_MS));
    }
    reportStep("derive " + changes.size() + " updates for 300 events");
    try (RouteFeedWriter writer =
        new RouteFeedWriter(Files.newOutputStream(directory.resolve("routes.jsonl")))) {
      writer.writeBatch(
          RouteBatch.of(
              BenchmarkFabric.addSpecificRoutes(topology, tables, extraCount, isPerHost), 0));
      writer.writeBatch(RouteBatch.of(changes, START_MS + DURATION_MS));
    }
  }

  private void measureDataset(Path directory) throws IOException {
    Topology topology = Topology.load(directory);
    reportStep(
        "load %d switches, %d links".formatted(topology.getSwitchCount(), topology.getLinkCount()));
    RoutingHistory history = new RoutingHistory();
    try (RouteFeedReader reader =
        RouteFeedReader.open(directory.resolve("routes.jsonl"), topology)) {
      loadFullTables(reader, history);
      RoutingView view = history.getView(topology, START_MS - LOOKBACK_MS, START_MS);
      reportStep("compile first view");
      measureTracing("no changes", view, 1);
      measureTracing("no changes, 1/16 of the racks", view, 16);
      int updateCount = 0;
      for (long toMs = START_MS; toMs <= START_MS + DURATION_MS; toMs += 5000) {
        RouteBatch batch = reader.readThrough(toMs);
        updateCount += batch.getUpdateCount();
        history.apply(batch);
        history.discardBefore(toMs - LOOKBACK_MS);
        view = history.getView(topology, toMs - LOOKBACK_MS, toMs);
      }
      reportStep("read, apply and compile " + updateCount + " updates in 36 windows");
      measureTracing("100 changes a minute", view, 1);
    }
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    reportStep("collect garbage; " + (heapBytes >> 20) + " MiB live");
    byte[] snapshot = history.encode();
    reportStep("encode history in " + snapshot.length + " bytes");
    RoutingHistory.decode(snapshot);
    reportStep("decode history");
    byte[] encoded = topology.encode();
    reportStep("encode topology in " + encoded.length + " bytes");
    Topology.decode(encoded);
    reportStep("decode topology");
  }

  private void loadFullTables(RouteFeedReader reader, RoutingHistory history) throws IOException {
    RouteBatch tables = reader.readThrough(START_MS);
    reportStep("read " + tables.getUpdateCount() + " routes");
    history.apply(tables);
    reportStep("apply");
    reportStep("encode batch in " + tables.encode().length + " bytes");
  }

  /** Each round has a new tracer, as each window does. */
  void measureTracing(String title, RoutingView view, int shardCount) {
    long[] flows = createFlows(view.getTopology(), shardCount);
    double[] nsPerFlow = new double[ROUND_COUNT];
    String summary = "";
    for (int round = 0; round < ROUND_COUNT; round++) {
      Tracer tracer = new Tracer(view);
      FlowBatch batch = new FlowBatch();
      long elapsedNs = 0;
      long hopCount = 0;
      long failureCount = 0;
      for (int first = 0; first < FLOW_COUNT; first += FlowBatch.CAPACITY) {
        batch.clear();
        for (int flow = first; !batch.isFull(); flow++) {
          long toMs = view.getToMs() - flow % 5000;
          int offset = 4 * flow;
          batch.add(
              flows[offset],
              flows[offset + 1],
              flows[offset + 2],
              flows[offset + 3],
              (flow * 31 + round) & 0xffff,
              443,
              6,
              toMs - FLOW_SPAN_MS,
              toMs);
        }
        long startNs = System.nanoTime();
        tracer.trace(batch);
        elapsedNs += System.nanoTime() - startNs;
        PathColumns paths = batch.getDataPaths();
        for (int flow = 0; flow < batch.size(); flow++) {
          hopCount += paths.getHopCount(flow);
          TraceStatus status = paths.getStatus(flow);
          failureCount += status == TraceStatus.EXACT || status == TraceStatus.OPAQUE ? 0 : 1;
        }
      }
      nsPerFlow[round] = (double) elapsedNs / FLOW_COUNT;
      summary =
          "%.3f links a path, %d changed or untraceable, %d bundles"
              .formatted((double) hopCount / FLOW_COUNT, failureCount, tracer.getBundleCount());
    }
    Arrays.sort(nsPerFlow);
    System.out.printf(
        "%8.1f ns a flow (%.1f to %.1f), %s; %s%n",
        nsPerFlow[ROUND_COUNT / 2], nsPerFlow[0], nsPerFlow[ROUND_COUNT - 1], title, summary);
    stepStartNs = System.nanoTime();
  }

  /** Destinations: 10% in the rack, 20% in the pod, 60% in the region, 10% anywhere. */
  private static long[] createFlows(Topology topology, int shardCount) {
    SplittableRandom random = new SplittableRandom(3);
    int hostCount = topology.getHostCount();
    int rackSize = BenchmarkFabric.HOSTS_PER_RACK;
    long[] flows = new long[4 * FLOW_COUNT];
    int firstHostOfRack = 0;
    for (int flow = 0; flow < FLOW_COUNT; flow++) {
      if (flow % FLOWS_PER_MESSAGE == 0) {
        firstHostOfRack = rackSize * drawSkewed(random, hostCount / rackSize / shardCount);
      }
      int source = firstHostOfRack + random.nextInt(rackSize);
      int scope =
          switch (random.nextInt(10)) {
            case 0 -> rackSize;
            case 1, 2 -> rackSize * BenchmarkFabric.RACKS_PER_POD;
            case 3 -> hostCount;
            default -> hostCount / BenchmarkFabric.REGION_COUNT;
          };
      int destination = source - source % scope + drawSkewed(random, scope);
      putAddress(flows, 4 * flow, BenchmarkFabric.getHostAddress(topology, source));
      putAddress(flows, 4 * flow + 2, BenchmarkFabric.getHostAddress(topology, destination));
    }
    return flows;
  }

  /** The busiest 1% of the values, scattered over the range, get 32% of the draws. */
  private static int drawSkewed(SplittableRandom random, int bound) {
    long rank = (long) (bound * Math.pow(random.nextDouble(), 4));
    return (int) (rank * 1_000_003 % bound);
  }

  private static void putAddress(long[] flows, int offset, IpAddress address) {
    flows[offset] = address.high();
    flows[offset + 1] = address.low();
  }

  void reportStep(String description) {
    System.out.printf("%8.0f ms %s%n", (System.nanoTime() - stepStartNs) / 1e6, description);
    stepStartNs = System.nanoTime();
  }
}
