package io.waveline.benchmarks.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs three analyzers and a route connector as processes, feeds the connector from simulated
 * switches, and compares the cluster's routing history with what was sent. Arguments: a directory
 * with an inventory, a new work directory, fpm, gnmi or gnmi-gateway, and the number of switches.
 */
public final class RouteConnectorBenchmark {
  private static final int CHANGES_PER_S = 100;
  private static final int DURATION_S = 60;
  private static final long STARTUP_TIMEOUT_MS = 300_000;

  /** The default of {@code convergence_bound_ms}. */
  private static final long MAX_TIME_ERROR_MS = 1_000;

  private static final String METRICS_ADDRESS = "127.0.0.1:7420";
  private static final String KNOWN_SWITCHES = "waveline_route_connector_switches{state=\"known\"}";
  private static final String LAG = "waveline_route_connector_lag_seconds";
  private static final String CPU_TIME = "process_cpu_seconds_total";

  private record RouteKey(String deviceName, Prefix prefix) {
    RouteKey(RouteUpdate update) {
      this(update.deviceName(), update.prefix());
    }
  }

  private final Path directory;
  private final Map<String, List<RouteUpdate>> tables = new LinkedHashMap<>();
  private final List<RouteUpdate> changes = new ArrayList<>();

  private RouteConnectorBenchmark(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createDirectory(Path.of(arguments[1])).toAbsolutePath();
    RouteConnectorBenchmark benchmark = new RouteConnectorBenchmark(directory);
    benchmark.createInventory(Topology.load(Path.of(arguments[0])), Integer.parseInt(arguments[3]));
    SimulatedSwitches switches =
        arguments[2].equals("fpm")
            ? new FpmSwitches(benchmark.tables)
            : new GnmiSwitches(benchmark.tables, arguments[2].equals("gnmi-gateway"), directory);
    Files.writeString(
        directory.resolve("routes.yaml"),
        "cluster: cluster\nhttp_listen: " + METRICS_ADDRESS + "\n" + switches.formatConfig());
    benchmark.startCommand("cluster start --dataset . --directory cluster").waitFor();
    Process connector = benchmark.startCommand("connect routes --config routes.yaml");
    try {
      benchmark.measureStartup(switches);
      benchmark.measureChanges(switches);
      benchmark.checkHistory();
    } finally {
      connector.destroyForcibly();
      switches.close();
      benchmark.startCommand("cluster stop --directory cluster").waitFor();
    }
  }

  /** Keeps the first {@code switchCount} switches, and the routes over the links between them. */
  private void createInventory(Topology full, int switchCount) throws IOException {
    TopologyBuilder builder = new TopologyBuilder();
    IntPredicate isKept =
        device -> (full.isHost(device) ? full.getAttachedSwitch(device) : device) < switchCount;
    IntStream.range(0, full.getDeviceCount())
        .filter(isKept)
        .mapToObj(full::getDevice)
        .forEach(builder::addDevice);
    IntStream.range(0, full.getLinkCount())
        .filter(
            link ->
                isKept.test(full.getSourceDevice(2 * link))
                    && isKept.test(full.getTargetDevice(2 * link)))
        .mapToObj(full::getLink)
        .forEach(builder::addLink);
    Topology topology = builder.build();
    topology.writeCsv(directory);
    for (RouteUpdate route : new ShortestPathRoutes(topology).deriveUpdates(0)) {
      tables.computeIfAbsent(route.deviceName(), _ -> new ArrayList<>()).add(route);
    }
  }

  private void measureStartup(SimulatedSwitches switches) throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    waitForKnownSwitches(0);
    switches.openConnections();
    waitForKnownSwitches(tables.size());
    System.out.printf(
        "%,d switches and %,.0f routes known after %.1f s%n",
        tables.size(),
        fetchMetric("waveline_route_connector_routes"),
        (System.currentTimeMillis() - startMs) / 1e3);
    waitForCommit();
    System.out.printf(
        "All tables committed after %.1f s%n", (System.currentTimeMillis() - startMs) / 1e3);
  }

  /** Each change removes a member of a group or restores it. A few switches have most changes. */
  private void measureChanges(SimulatedSwitches switches) throws IOException, InterruptedException {
    List<RouteUpdate> routes =
        tables.values().stream()
            .flatMap(List::stream)
            .filter(route -> route.nextHops().length > 1)
            .toList();
    BitSet reducedRoutes = new BitSet();
    Random random = new Random(1);
    double startCpuS = fetchMetric(CPU_TIME);
    long startMs = System.currentTimeMillis();
    while (changes.size() < CHANGES_PER_S * DURATION_S) {
      Thread.sleep(
          Math.max(
              1, startMs + 1_000L * changes.size() / CHANGES_PER_S - System.currentTimeMillis()));
      int index = (int) (routes.size() * Math.pow(random.nextDouble(), 2));
      RouteUpdate route = routes.get(index);
      reducedRoutes.flip(index);
      int[] nextHops =
          Arrays.copyOf(
              route.nextHops(), route.nextHops().length - (reducedRoutes.get(index) ? 1 : 0));
      changes.add(
          new RouteUpdate(
              System.currentTimeMillis(), route.deviceName(), route.prefix(), nextHops));
      switches.sendChange(changes.getLast());
    }
    double durationS = (System.currentTimeMillis() - startMs) / 1e3;
    System.out.printf(
        "%,d changes in %.1f s: %.2f cores, %,.0f MiB resident, watermark %.1f s old%n",
        changes.size(),
        durationS,
        (fetchMetric(CPU_TIME) - startCpuS) / durationS,
        fetchMetric("process_resident_memory_bytes") / (1 << 20),
        fetchMetric(LAG));
    waitForCommit();
  }

  private void checkHistory() throws IOException {
    Map<RouteKey, Deque<RouteUpdate>> expected = new HashMap<>();
    Stream.concat(tables.values().stream().flatMap(List::stream), changes.stream())
        .forEach(
            update ->
                expected
                    .computeIfAbsent(new RouteKey(update), _ -> new ArrayDeque<>(1))
                    .add(update));
    long maxErrorMs = 0;
    long lossCount = 0;
    Process export = startCommand("routes export --cluster cluster");
    try (RouteFeedReader reader = new RouteFeedReader("export", export.getInputStream(), null)) {
      for (RouteBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        for (RouteUpdate actual : batch.getUpdates()) {
          if (actual.kind() == RouteUpdate.Kind.ROUTE) {
            maxErrorMs =
                Math.max(
                    maxErrorMs,
                    matchRoute(actual, requireNonNull(expected.get(new RouteKey(actual)))));
          } else if (actual.kind() == RouteUpdate.Kind.UNKNOWN
              && actual.timeMs() >= changes.getFirst().timeMs()) {
            lossCount++;
          }
        }
      }
    }
    long missingCount =
        expected.values().stream()
            .flatMap(Deque::stream)
            .filter(update -> update.timeMs() >= 0)
            .count();
    System.out.printf(
        "Missing routes and changes: %d. Lost switches: %d. Largest error of a time: %d ms%n",
        missingCount, lossCount, maxErrorMs);
    if (missingCount > 0 || lossCount > 0 || maxErrorMs > MAX_TIME_ERROR_MS) {
      throw new IllegalStateException("the cluster's routing history differs from the switches'");
    }
  }

  /**
   * Returns the error of the time of {@code actual}. The version that it matches stays first in
   * {@code versions}, with the time -1, because a snapshot repeats it.
   */
  private static long matchRoute(RouteUpdate actual, Deque<RouteUpdate> versions) {
    if (versions.getFirst().timeMs() < 0
        && !Arrays.equals(actual.nextHops(), versions.getFirst().nextHops())) {
      versions.removeFirst();
    }
    RouteUpdate sent = versions.pollFirst();
    if (sent == null || !Arrays.equals(actual.nextHops(), sent.nextHops())) {
      throw new IllegalStateException("the cluster has " + actual + "; expected " + sent);
    }
    versions.addFirst(sent.withTimeMs(-1));
    return sent.timeMs() > 0 ? Math.abs(actual.timeMs() - sent.timeMs()) : 0;
  }

  private void waitForKnownSwitches(int switchCount) throws InterruptedException {
    waitUntil(switchCount + " known switches", () -> fetchMetric(KNOWN_SWITCHES) >= switchCount);
  }

  private void waitForCommit() throws InterruptedException {
    long timeMs = System.currentTimeMillis();
    waitUntil(
        "the watermark",
        () -> System.currentTimeMillis() - 1_000 * fetchMetric(LAG) > timeMs + MAX_TIME_ERROR_MS);
  }

  private static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineMs = System.currentTimeMillis() + STARTUP_TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      if (System.currentTimeMillis() > deadlineMs) {
        throw new IllegalStateException("timeout while waiting for " + description);
      }
      Thread.sleep(500);
    }
  }

  /** Returns NaN if the connector does not answer with that series. */
  private static double fetchMetric(String series) {
    try (InputStream input =
        URI.create("http://" + METRICS_ADDRESS + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(series + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException _) {
      return Double.NaN;
    }
  }

  private Process startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ", -1)));
    command.addFirst(Path.of("bin/waveline").toAbsolutePath().toString());
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
