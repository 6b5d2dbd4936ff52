package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.RouteFeedModel.formatLine;
import static io.waveline.cluster.pipeline.TestFabric.TOPOLOGY;
import static io.waveline.cluster.pipeline.TrueRoutes.SWITCHES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.fabric.Device;
import io.waveline.fabric.Link;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a simulated cluster with the {@link TrueRoutes}, while independent feeds that reach
 * different switches replace each other. Every known route must be the true one, and a switch must
 * be known once its writer has stated it. The property {@code routeFeedSeeds} runs more seeds.
 */
@Tag("integration")
final class RouteTakeoverPropertyTest {
  private static final List<String> FEED_NAMES = List.of("", "named");

  private final TrueRoutes truth = new TrueRoutes();
  private final List<Source> sources = new ArrayList<>();

  /** The switch {@code t5} stays in the second feed, so that both always exist. */
  private final Set<String> namedSwitches = new HashSet<>(Set.of("t5"));

  /** The names in the inventory that differ from those in {@link TrueRoutes}. */
  private final Map<String, String> newNames = new HashMap<>();

  private final NavigableMap<Long, Topology> topologies = new TreeMap<>();
  private final List<String> events = new ArrayList<>();
  private Random random;
  private PipelineCluster cluster;
  private long nowMs;
  private int machineCount;
  private long maxPartWeight = RouteFeedOptions.DEFAULT.maxPartWeight();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("routeFeedSeeds", 24));
  }

  static IntStream listSeedsForParts() {
    return listSeeds().filter(seed -> seed % 2 == 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(ints = 162)
  void knownRoutesAreTrueAndStatedRoutesAreKnown(int seed) throws IOException {
    checkEvents(seed, /* resumesAnyInput= */ false);
  }

  /** Standbys, and the feeds of a restored cluster, also begin at any line of their input. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(ints = {73, 177})
  void knownRoutesAreTrueAfterResumedStandbysAndRestores(int seed) throws IOException {
    checkEvents(seed, /* resumesAnyInput= */ true);
  }

  /** Each device of a request is in a part of its own. */
  @ParameterizedTest
  @MethodSource("listSeedsForParts")
  void knownRoutesAreTrueWhenRequestsGoInParts(int seed) throws IOException {
    maxPartWeight = 1;
    checkEvents(seed, /* resumesAnyInput= */ seed % 3 > 0);
  }

  private void checkEvents(int seed, boolean resumesAnyInput) throws IOException {
    random = new Random(seed);
    cluster = new PipelineCluster(new Simulation(seed), 1, 1, 64 << 20, PipelineCluster.RETENTION);
    nowMs = Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs();
    long startMs = nowMs;
    loadTopology();
    FEED_NAMES.forEach(feed -> sources.add(new Source(feed)));
    runSeconds(8);
    if (resumesAnyInput) {
      publishWindow();
    }

    for (int count = 0; count < 10; count++) {
      int index = random.nextInt(sources.size());
      Source source = sources.get(index);
      switch (random.nextInt(resumesAnyInput ? 10 : 6)) {
        case 0 -> failOver(index);
        case 1 -> resumeSource(source);
        case 2 -> repeatFile(source);
        case 3 -> moveSwitch();
        case 4 -> renameSwitch();
        case 5 -> source.toggleSwitch(pickSwitch());
        case 6, 7 -> failOverToResumedStandby(index);
        default -> restoreBackup();
      }
      runSeconds(8);
      assertStatedSwitchesAreKnown();
    }

    RoutingHistory history = TestBackups.loadRoutes(cluster);
    for (long timeMs = startMs; timeMs <= history.getWatermarkMs(); timeMs += 250) {
      for (String name : SWITCHES) {
        assertKnownRoutesAreTrue(history, name, timeMs);
      }
    }
  }

  /** The primary reads some switches again after the standby's start. */
  private void failOver(int index) throws IOException {
    Source primary = sources.get(index);
    Source standby = new Source(primary.feed);
    sources.add(standby);
    runSeconds(random.nextInt(4, 15));
    primary.toggleSwitch(pickSwitch());
    runSeconds(2);
    primary.killSender();
    sources.set(index, sources.removeLast());
    events.add(nowMs + ": takeover of feed '" + primary.feed + "'");
  }

  private void failOverToResumedStandby(int index) throws IOException {
    Source standby = new Source(sources.get(index).feed);
    sources.add(standby);
    standby.killSender();
    runSeconds(random.nextInt(2, 10));
    standby.resumeAtAnyLine();
    runSeconds(random.nextInt(4, 10));
    sources.get(index).killSender();
    sources.set(index, sources.removeLast());
    events.add(nowMs + ": takeover of '" + standby.feed + "' from line " + standby.startLine);
  }

  /** A backup needs a published window. */
  private void publishWindow() throws IOException {
    TestSender exporter = cluster.startSender("exporter", 0, 1);
    exporter.sendWindows(0, 1);
    exporter.sender.finish(() -> {});
    do {
      runSeconds(1);
    } while (!exporter.isResolved());
  }

  private void restoreBackup() throws IOException {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    runSeconds(random.nextInt(20));
    TestBackups.restoreDisk(cluster, 0, backup.toByteArray());
    cluster.startNode(0);
    for (Source source : sources) {
      if (random.nextBoolean()) {
        source.killSender();
        source.resumeAtAnyLine();
      }
      source.forgetTablesBeforeStart();
      events.add(nowMs + ": restore, feed '" + source.feed + "' from line " + source.startLine);
    }
    runSeconds(8);
  }

  /** Resumes at any committed line, but {@code --full-tables} needs the first one. */
  private void resumeSource(Source source) throws IOException {
    int committedCount =
        source.lines.indexOf(
            formatWatermark(cluster.getAnalyzer(0).getState().getRoutingWatermarkMs()));
    source.killSender();
    runSeconds(random.nextInt(12));
    source.toggleSwitch(pickSwitch());
    runSeconds(random.nextInt(3));
    int firstLine = source.hasPlainTables ? 0 : random.nextInt(committedCount + 1);
    source.startSender(firstLine);
    events.add(nowMs + ": feed '" + source.feed + "' resumes at line " + firstLine);
  }

  private void repeatFile(Source source) throws IOException {
    Sender sender = source.createSender("file" + machineCount++, RouteFeedOptions.Timing.RECORDED);
    sendLines(source.lines.subList(0, random.nextInt(source.lines.size() - 6)), sender);
    sender.finish(() -> {});
    events.add(nowMs + ": repeated file of feed '" + source.feed + "'");
  }

  /** The new feed sends only changes at first, and the former one keeps sending what it reads. */
  private void moveSwitch() throws IOException {
    String name = SWITCHES.get(random.nextInt(SWITCHES.size() - 1));
    if (!namedSwitches.remove(name)) {
      namedSwitches.add(name);
    }
    loadTopology();
    events.add(nowMs + ": move of " + name);
    for (Source source : sources) {
      source.statedSwitches.remove(name);
    }
    runSeconds(random.nextInt(10));
  }

  /** To the cluster, the renamed switch is a new one, which nobody has stated yet. */
  private void renameSwitch() throws IOException {
    String name = pickSwitch();
    newNames.put(name, name + "-" + nowMs);
    loadTopology();
    events.add(nowMs + ": renaming of " + name);
    for (Source source : sources) {
      source.statedSwitches.remove(name);
      source.reachedSwitches.remove(name);
      source.printedSwitches.remove(name);
    }
  }

  private String pickSwitch() {
    return SWITCHES.get(random.nextInt(SWITCHES.size()));
  }

  private String getName(String name) {
    return newNames.getOrDefault(name, name);
  }

  private String getFeed(String name) {
    return FEED_NAMES.get(namedSwitches.contains(name) ? 1 : 0);
  }

  /** The devices and links keep their indexes. */
  private void loadTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < TOPOLOGY.getDeviceCount(); index++) {
      Device old = TOPOLOGY.getDevice(index);
      builder.addDevice(
          TOPOLOGY.isHost(index)
              ? old
              : new Device(
                      getName(old.name()),
                      old.role(),
                      old.region(),
                      old.address(),
                      old.ecmpHash(),
                      old.ecmpSeed(),
                      old.samplingMode(),
                      old.samplingInterval())
                  .withRouteFeed(getFeed(old.name())));
    }
    for (int rack = 0; rack < TestFabric.RACK_COUNT; rack++) {
      String name = getName("t" + rack);
      builder
          .addLink(new Link("edge" + rack, "h" + rack, 1, name, 1, 25))
          .addLink(new Link("core" + rack, name, 2, getName("spine"), rack + 1, 100));
    }
    topologies.put(nowMs, builder.build());
    new ClusterWrites(cluster).setTopology(topologies.get(nowMs), Command.NEXT_WINDOW);
  }

  private void runSeconds(int count) throws IOException {
    for (int second = 0; second < count; second++) {
      String name = pickSwitch();
      Map<String, List<Integer>> change = truth.changeRoute(name, nowMs + 500, random);
      nowMs += 1_000;
      cluster.simulation.runFor(1_000);
      for (Source source : sources) {
        if (source.reachedSwitches.contains(name)) {
          source.lines.add(RouteFeedModel.formatRoutes(nowMs - 500, getName(name), change));
        }
        source.finishSecond();
      }
    }
  }

  private void assertStatedSwitchesAreKnown() throws IOException {
    RoutingHistory history = TestBackups.loadRoutes(cluster);
    assertThat(history.getWatermarkMs())
        .as("watermark after %s", events)
        .isGreaterThan(nowMs - 3_000);
    for (Source source : sources) {
      for (String name : source.statedSwitches) {
        assertThat(findNextHops(history, name, 2, history.getWatermarkMs()))
            .as("%s at %d ms, after %s", name, nowMs, events)
            .contains(truth.findNextHops(name, 2, history.getWatermarkMs()));
      }
    }
  }

  /** Every true table has a default route, so a switch without a route has not been stated. */
  private void assertKnownRoutesAreTrue(RoutingHistory history, String name, long timeMs) {
    for (int rack : RouteFeedModel.DESTINATION_RACKS) {
      findNextHops(history, name, rack, timeMs)
          .filter(nextHops -> !nextHops.isEmpty())
          .ifPresent(
              nextHops ->
                  assertThat(nextHops)
                      .as("%s to rack %d at %d ms, after %s", name, rack, timeMs, events)
                      .isEqualTo(truth.findNextHops(name, rack, timeMs)));
    }
  }

  private Optional<List<Integer>> findNextHops(
      RoutingHistory history, String name, int rack, long timeMs) {
    Forwarding forwarding =
        history.getView(topologies.floorEntry(timeMs).getValue(), timeMs, timeMs).getForwarding();
    return RouteFeedPropertyTest.findNextHops(forwarding, name, rack, timeMs);
  }

  private static String formatWatermark(long timeMs) {
    return formatLine(timeMs, "\"watermark\":true");
  }

  /** Sends the lines up to the last watermark, and returns their number. */
  private static int sendLines(List<String> lines, Sender sender) throws IOException {
    int count = lines.size();
    while (count > 0 && !lines.get(count - 1).contains("watermark")) {
      count--;
    }
    byte[] text = String.join("", lines.subList(0, count)).getBytes(UTF_8);
    RouteFeedReader reader =
        RouteFeedReader.openResumable("routes", new ByteArrayInputStream(text));
    for (RouteBatch batch; (batch = reader.readBatch()) != null; ) {
      sender.addRoutes(batch);
    }
    return count;
  }

  /** A program that appends what it reads from some switches to a log, and its sender. */
  private final class Source {
    final String feed;
    final boolean hasPlainTables = random.nextInt(3) == 0;

    final List<String> lines = new ArrayList<>();

    final Set<String> reachedSwitches = new HashSet<>();
    final Set<String> printedSwitches = new HashSet<>();

    /** The reached switches whose tables were printed while they belonged to this feed. */
    final Set<String> statedSwitches = new HashSet<>();

    /** The index of the first line of each switch's latest table. */
    final Map<String, Integer> tableLines = new HashMap<>();

    int startLine;

    private Optional<Sender> sender = Optional.empty();
    private String host = "";
    private int nextLine;

    /** A source that reads its first tables at once may leave out the line for its region. */
    Source(String feed) {
      this.feed = feed;
      if (random.nextBoolean()) {
        lines.add(formatLine(nowMs, "\"region\":\"" + feed + "\",\"unknown\":true"));
      }
      String firstName = feed.isEmpty() ? pickSwitch() : "t5";
      SWITCHES.stream()
          .filter(name -> name.equals(firstName) || random.nextInt(4) > 0)
          .forEach(this::toggleSwitch);
      lines.add(formatWatermark(nowMs));
      startSender(0);
    }

    /** Loses a switch, or prints its table. A reached switch may also be read again. */
    void toggleSwitch(String name) {
      long timeMs = nowMs + (host.isEmpty() ? 0 : 1);
      if (reachedSwitches.contains(name) && random.nextBoolean()) {
        reachedSwitches.remove(name);
        statedSwitches.remove(name);
        lines.add(formatLine(timeMs, "\"device\":\"" + getName(name) + "\",\"unknown\":true"));
        return;
      }
      Map<String, List<Integer>> table = truth.getTable(name, timeMs);
      String text =
          printedSwitches.add(name) && hasPlainTables
              ? RouteFeedModel.formatRoutes(timeMs, getName(name), table)
              : RouteFeedModel.formatSnapshot(timeMs, getName(name), table);
      tableLines.put(name, lines.size());
      text.lines().forEach(line -> lines.add(line + "\n"));
      reachedSwitches.add(name);
      if (getFeed(name).equals(feed)) {
        statedSwitches.add(name);
      }
    }

    void finishSecond() throws IOException {
      lines.add(formatWatermark(nowMs));
      if (sender.isPresent()) {
        nextLine += sendLines(lines.subList(nextLine, lines.size()), sender.get());
      }
    }

    void startSender(int firstLine) {
      host = "feed" + machineCount++;
      sender = Optional.of(createSender(host, RouteFeedOptions.Timing.LIVE));
      startLine = firstLine;
      nextLine = firstLine;
    }

    void resumeAtAnyLine() {
      startSender(hasPlainTables ? 0 : random.nextInt(lines.size()));
      forgetTablesBeforeStart();
    }

    void forgetTablesBeforeStart() {
      statedSwitches.removeIf(name -> tableLines.getOrDefault(name, 0) < startLine);
    }

    void killSender() {
      cluster.simulation.getMachine(host).kill();
      sender = Optional.empty();
    }

    Sender createSender(String senderHost, RouteFeedOptions.Timing timing) {
      Sender created = cluster.startSender(senderHost, 0, 0).sender;
      created.setRouteOptions(
          new RouteFeedOptions(List.of(feed), timing, hasPlainTables)
              .withLimits(maxPartWeight, Long.MAX_VALUE));
      return created;
    }
  }
}
