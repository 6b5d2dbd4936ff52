package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.TestFabric.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.HistoryExport;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares every route that a simulated cluster has ever known with the true one, for tables that
 * share their prefixes and for tables that share nothing. The feeds send in small parts, and some
 * are killed during their takeovers. The property {@code routeFeedSeeds} runs more seeds.
 */
@Tag("integration")
final class LargeTablePropertyTest {
  private static final List<String> SWITCHES =
      IntStream.range(0, 12).mapToObj(rack -> "t" + rack).toList();
  private static final int PREFIX_COUNT = 300;
  private static final long PART_WEIGHT = 40;

  /** Each route is a number of repeats of the switch's only uplink. */
  private final Map<String, NavigableMap<Long, Map<Prefix, Integer>>> trueTables = new HashMap<>();

  private final List<Feed> feeds = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private Random random;
  private PipelineCluster cluster;
  private boolean isCompressible;
  private long maxHeapBytes = Long.MAX_VALUE;
  private long nowMs;
  private int machineCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("routeFeedSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyKnownRouteIsTrue(int seed) throws IOException {
    startCluster(seed, /* sharesPrefixes= */ seed % 2 == 0);
    for (int round = 0; round < 4; round++) {
      feeds.add(new Feed());
      runSeconds(random.nextInt(2, 6));
      long epoch = getEpoch();
      feeds.removeFirst().kill();
      if (random.nextBoolean()) {
        interruptTakeover(epoch);
      }
      runSeconds(6);
    }

    assertThat(compareKnownRoutes())
        .as("switches that are known at the end")
        .hasSameSizeAs(SWITCHES);
    assertThat(refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTablesThatShareNothingExceedTheLimit(boolean sharesPrefixes) throws IOException {
    maxHeapBytes = 512 << 10;

    startCluster(1, sharesPrefixes);

    assertThat(compareKnownRoutes()).hasSize(sharesPrefixes ? SWITCHES.size() : 0);
    assertThat(refusals)
        .hasSize(sharesPrefixes ? 0 : 1)
        .allMatch(reason -> reason.contains("share too few prefixes") && reason.contains("-Xmx"));
  }

  private void startCluster(int seed, boolean sharesPrefixes) throws IOException {
    random = new Random(seed);
    isCompressible = sharesPrefixes;
    cluster = new PipelineCluster(new Simulation(seed), 1, 1, 64 << 20, PipelineCluster.RETENTION);
    new ClusterWrites(cluster).setTopology(TOPOLOGY, Command.NEXT_WINDOW);
    nowMs = Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs();
    for (String name : SWITCHES) {
      Map<Prefix, Integer> table = new HashMap<>();
      for (int index = 0; index < PREFIX_COUNT; index++) {
        table.put(createPrefix(name, index), isCompressible ? 4 : random.nextInt(1, 9));
      }
      table.remove(createPrefix(name, SWITCHES.indexOf(name)));
      trueTables.put(name, new TreeMap<>(Map.of(Long.MIN_VALUE, table)));
    }
    feeds.add(new Feed());
    runSeconds(3);
  }

  private Prefix createPrefix(String name, int index) {
    int table = isCompressible ? 0 : SWITCHES.indexOf(name);
    return new Prefix(IpAddress.ofIpv4(10 << 24 | table << 16 | index << 4), 28);
  }

  /** Kills the only feed at a random point after its first part, and starts another. */
  private void interruptTakeover(long epoch) throws IOException {
    for (int second = 0; second < 6 && getEpoch() == epoch; second++) {
      long endMs = cluster.simulation.getNowMs() + 1_000;
      if (cluster.simulation.runUntil(() -> getEpoch() > epoch, 1_000)) {
        cluster.simulation.runFor(random.nextInt(20));
        feeds.removeFirst().kill();
      }
      cluster.simulation.runFor(Math.max(0, endMs - cluster.simulation.getNowMs()));
      changeTables();
    }
    assertThat(feeds).as("feeds after the interrupted takeover").isEmpty();
    feeds.add(new Feed());
  }

  private long getEpoch() {
    return cluster.getAnalyzer(0).getState().getRoutes().getWriterStatus(List.of()).epoch();
  }

  private void runSeconds(int count) throws IOException {
    for (int second = 0; second < count; second++) {
      cluster.simulation.runFor(1_000);
      changeTables();
    }
  }

  /** Changes a whole group of one switch, one prefix on all switches, or scattered prefixes. */
  private void changeTables() throws IOException {
    int kind = random.nextInt(3);
    int commonIndex = random.nextInt(PREFIX_COUNT);
    int repeatCount = random.nextInt(kind == 0 ? 1 : 0, 5);
    String chosen = SWITCHES.get(random.nextInt(SWITCHES.size()));
    for (String name : kind == 0 ? List.of(chosen) : SWITCHES) {
      Map<Prefix, Integer> table = new HashMap<>(trueTables.get(name).lastEntry().getValue());
      Map<Prefix, Integer> changes = new HashMap<>();
      switch (kind) {
        case 0 -> table.keySet().forEach(prefix -> changes.put(prefix, repeatCount));
        case 1 -> changes.put(createPrefix(name, commonIndex), repeatCount);
        default ->
            random
                .ints(isCompressible ? 2 : 40, 0, PREFIX_COUNT)
                .forEach(index -> changes.put(createPrefix(name, index), random.nextInt(5)));
      }
      table.putAll(changes);
      table.values().removeIf(count -> count == 0);
      long timeMs = nowMs + random.nextInt(1, 1_000);
      trueTables.get(name).put(timeMs, table);
      for (Feed feed : feeds) {
        for (RouteUpdate update : createUpdates(timeMs, name, changes)) {
          feed.writer.writeUpdate(update);
        }
      }
    }
    nowMs += 1_000;
    for (Feed feed : feeds) {
      feed.sendLines();
    }
  }

  private static List<RouteUpdate> createUpdates(
      long timeMs, String name, Map<Prefix, Integer> routes) {
    return routes.keySet().stream().collect(Collectors.groupingBy(routes::get)).entrySet().stream()
        .map(
            group ->
                new RouteUpdate(
                    timeMs,
                    name,
                    PrefixSet.of(group.getValue()),
                    Collections.nCopies(group.getKey(), 2).stream()
                        .mapToInt(port -> port)
                        .toArray(),
                    timeMs))
        .toList();
  }

  /** Replays the export, at every time of a true or an exported change. Returns who is known. */
  private Set<String> compareKnownRoutes() throws IOException {
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    try (RouteFeedWriter writer = new RouteFeedWriter(export)) {
      HistoryExport.writeFeed(TestBackups.loadRoutes(cluster), TOPOLOGY, writer);
    }
    RouteFeedReader reader =
        new RouteFeedReader("export", new ByteArrayInputStream(export.toByteArray()), null);
    Map<String, Map<Prefix, NextHops>> tables = new HashMap<>();
    Set<String> unknownSwitches = new HashSet<>();
    long previousMs = Long.MIN_VALUE;
    for (RouteBatch batch; (batch = reader.readBatch()) != null; ) {
      for (String name : tables.keySet()) {
        for (long timeMs :
            trueTables.get(name).subMap(previousMs, batch.getWatermarkMs()).keySet()) {
          compareTable(name, timeMs, tables.get(name), unknownSwitches);
        }
      }
      for (RouteUpdate update : batch.expandPrefixes().getUpdates()) {
        if (SWITCHES.contains(update.deviceName())) {
          applyUpdate(update, tables, unknownSwitches);
        }
      }
      previousMs = batch.getWatermarkMs();
      for (String name : tables.keySet()) {
        compareTable(name, previousMs, tables.get(name), unknownSwitches);
      }
    }
    assertThat(tables.isEmpty() || previousMs >= nowMs - 2_000).as("current watermark").isTrue();
    tables.values().removeIf(table -> table.values().stream().anyMatch(NextHops::isUnknown));
    tables.keySet().removeAll(unknownSwitches);
    return tables.keySet();
  }

  private static void applyUpdate(
      RouteUpdate update, Map<String, Map<Prefix, NextHops>> tables, Set<String> unknownSwitches) {
    Map<Prefix, NextHops> table = tables.computeIfAbsent(update.deviceName(), _ -> new HashMap<>());
    switch (update.kind()) {
      case SNAPSHOT -> {
        table.clear();
        unknownSwitches.remove(update.deviceName());
      }
      case UNKNOWN -> unknownSwitches.add(update.deviceName());
      default ->
          table.compute(
              update.prefix(),
              (_, _) -> update.nextHops().length == 0 ? null : new NextHops(update.nextHops()));
    }
  }

  private void compareTable(
      String name, long timeMs, Map<Prefix, NextHops> table, Set<String> unknownSwitches) {
    if (unknownSwitches.contains(name)) {
      return;
    }
    Map<Prefix, Integer> expected =
        new HashMap<>(trueTables.get(name).floorEntry(timeMs).getValue());
    Map<Prefix, Integer> known = new HashMap<>();
    table.forEach(
        (prefix, nextHops) -> {
          if (nextHops.isUnknown()) {
            expected.remove(prefix);
          } else {
            known.put(prefix, nextHops.ifindexes.length);
          }
        });
    assertThat(known).as("known routes of %s at %d ms", name, timeMs).isEqualTo(expected);
  }

  /** Begins with the present tables, as snapshots or as plain lines with {@code --full-tables}. */
  private final class Feed {
    private final String host = "feed" + machineCount++;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private final boolean usesPrefixSets = random.nextBoolean();
    private final Sender sender;
    RouteFeedWriter writer = createWriter();

    Feed() throws IOException {
      TestSender client = cluster.startSender(host, 0, 0);
      client.routeRefusalListener = refusals::add;
      sender = client.sender;
      boolean hasPlainTables = random.nextBoolean();
      sender.setRouteOptions(
          new RouteFeedOptions(List.of(), RouteFeedOptions.Timing.LIVE, hasPlainTables)
              .withLimits(PART_WEIGHT, maxHeapBytes));
      for (String name : SWITCHES) {
        List<RouteUpdate> routes =
            createUpdates(nowMs, name, trueTables.get(name).lastEntry().getValue());
        if (hasPlainTables) {
          for (RouteUpdate route : routes) {
            writer.writeUpdate(route);
          }
        } else {
          writer.writeSnapshot(nowMs, name, routes, /* isOrderVerified= */ false);
        }
      }
      sendLines();
    }

    void sendLines() throws IOException {
      writer.writeWatermark(nowMs);
      writer.flush();
      try (RouteFeedReader reader =
          RouteFeedReader.openResumable(host, new ByteArrayInputStream(lines.toByteArray()))) {
        sender.addRoutes(reader.readBatch());
      }
      lines.reset();
      writer = createWriter();
    }

    void kill() {
      cluster.simulation.getMachine(host).kill();
    }

    private RouteFeedWriter createWriter() {
      RouteFeedWriter created = new RouteFeedWriter(lines);
      if (usesPrefixSets) {
        created.usePrefixSets();
      }
      return created;
    }
  }
}
