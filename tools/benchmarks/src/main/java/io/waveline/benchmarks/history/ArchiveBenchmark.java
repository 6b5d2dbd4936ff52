package io.waveline.benchmarks.history;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.RouteSubmission;
import io.waveline.common.ContentHash;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.consensus.Lease;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.server.NodeAccess;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.local.ClusterDirectory;
import io.waveline.server.node.NodeServer;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Commits hours of windows and 100 route changes a second to one node, restarts it, and times
 * queries for random times. Arguments: a dataset, the verdicts.jsonl of its analysis, a new
 * directory, a base port and the number of hours.
 *
 * <p>The windows repeat the dataset's last verdicts, with their alarms open. An advisory is raised
 * every 25 s, and a host leaves the topology every hour.
 */
public final class ArchiveBenchmark {
  private static final int WINDOWS_PER_MINUTE = 12;
  private static final int ROUTE_CHANGE_INTERVAL_MS = 10;
  private static final int REPEATED_VERDICT_COUNT = 16;
  private static final int WINDOWS_PER_ADVISORY = 5;
  private static final int OPEN_ADVISORY_COUNT = 20;
  private static final long FIRST_WINDOW_MS = 1_700_000_040_000L;
  private static final Evidence EVIDENCE = new Evidence(1_000, 100, 10);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Topology topology;
  private final List<RouteUpdate> initialRoutes;
  private final List<RouteUpdate> multipathRoutes;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<byte[]> verdictBlobs;
  private final List<AlarmChange> alarmChanges = new ArrayList<>();

  private ArchiveBenchmark(Path dataset, Path verdictsFile) throws IOException {
    topology = Topology.load(dataset);
    try (Stream<String> lines = Files.lines(dataset.resolve("routes.jsonl"))) {
      initialRoutes =
          lines
              .map(Json.MAPPER::readTree)
              .takeWhile(line -> line.has("prefix"))
              .map(ArchiveBenchmark::parseRoute)
              .toList();
    }
    multipathRoutes = initialRoutes.stream().filter(route -> route.nextHops().length > 1).toList();
    for (String line : Files.readAllLines(verdictsFile)) {
      verdicts.add(Json.MAPPER.readValue(line, Verdict.class));
      alarmChanges.addAll(verdicts.getLast().alarmChanges());
    }
    verdicts.subList(0, verdicts.size() - REPEATED_VERDICT_COUNT).clear();
    verdictBlobs = verdicts.stream().map(Verdict::encode).toList();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path dataset = Path.of(arguments[0]);
    ArchiveBenchmark benchmark = new ArchiveBenchmark(dataset, Path.of(arguments[1]));
    ClusterDirectory directory =
        ClusterDirectory.openOrCreate(
            Path.of(arguments[2]), 1, dataset, Integer.parseInt(arguments[3]));
    NodeSettings settings = NodeSettings.load(directory.getConfigFile(0), null);
    try (NodeServer server = NodeServer.start(settings)) {
      for (int minute = 0; minute < 60 * Integer.parseInt(arguments[4]); minute++) {
        benchmark.commitMinute(server.getNode(), minute);
      }
    }
    try (NodeServer server = NodeServer.start(settings);
        ClusterClient client = ClusterClient.open(arguments[2], null)) {
      HistoryBenchmark.waitUntil(
          server.getNode(), analyzer -> analyzer.isReady() && analyzer.getBlobs().isComplete());
      benchmark.timeQueries(client);
    }
  }

  private void commitMinute(NodeAccess node, int minute) throws InterruptedException {
    long startMs = FIRST_WINDOW_MS + minute * 60_000L;
    if (minute % 60 == 59) {
      EncodedTopology changed = EncodedTopology.of(removeHosts(1 + minute / 60));
      node.commit(
          (analyzer, callback) ->
              analyzer.setTopology(changed, startMs, analyzer.getState().getRevision(), callback));
      System.out.printf(
          "hour %d: %,d bytes archived%n",
          1 + minute / 60,
          node.<Long>query(analyzer -> analyzer.getState().getArchive().countBytes()));
    }
    HistoryBenchmark.waitUntil(
        node, analyzer -> analyzer.isReady() && canCommit(analyzer.getState(), startMs));
    RouteBatch routes = createRoutes(startMs);
    var submission =
        new RouteSubmission(_ -> routes, 0, List.of(), RouteSubmission.Source.REQUEST, null);
    RouteAdmission.Outcome outcome =
        node.await(
            (analyzer, callback) ->
                analyzer
                    .getStateLog()
                    .createRouteAdmission(analyzer.getRouting())
                    .appendRoutes(submission, callback));
    if (outcome.result() != CommandResult.ACCEPTED) {
      throw new IllegalStateException("minute " + minute + ": " + outcome);
    }
    if (minute == 0) {
      List<byte[]> blobs =
          Stream.concat(verdictBlobs.stream(), Stream.of(HistoryBenchmark.CHECKPOINT)).toList();
      node.<Lease>await(
          (analyzer, callback) -> analyzer.getBlobs().replicate(blobs, callback, _ -> {}));
    }
    while (!node.commit((analyzer, callback) -> proposeWindows(analyzer, minute, callback))) {
      Thread.sleep(20);
    }
  }

  /** Waits for the archiver, which real time leaves an hour for each page. */
  private static boolean canCommit(ClusterState state, long startMs) {
    return state.getAttempt() > 0
        && !state.isAttemptFenced()
        && Math.max(FIRST_WINDOW_MS, state.getArchive().getEndMs()) > startMs - 3_600_000;
  }

  private void proposeWindows(Analyzer analyzer, int minute, Consumer<CommandResult> callback) {
    for (int offset = 1; offset <= WINDOWS_PER_MINUTE; offset++) {
      Command commit =
          createCommit(analyzer.getState().getAttempt(), minute * WINDOWS_PER_MINUTE + offset - 1);
      analyzer.getStateLog().propose(commit, offset == WINDOWS_PER_MINUTE ? callback : _ -> {});
    }
  }

  private Command createCommit(long attempt, int windowIndex) {
    // Forward and backward, so that consecutive windows differ as much as real ones.
    int lastIndex = REPEATED_VERDICT_COUNT - 1;
    int verdictIndex = Math.abs(windowIndex % (2 * lastIndex) - lastIndex);
    WindowLine model = verdicts.get(verdictIndex).window();
    long startMs = FIRST_WINDOW_MS + windowIndex * Windows.LENGTH_MS;
    String digest = new ContentHash(random.nextLong(), random.nextLong()).toString();
    ContentHash checkpointHash = ContentHash.of(HistoryBenchmark.CHECKPOINT);
    return new Command.CommitWindow(
        attempt,
        new WindowLine(
            startMs,
            startMs + Windows.LENGTH_MS,
            model.status(),
            model.coverage(),
            model.recordCount(),
            digest,
            model.findings(),
            null),
        windowIndex == 10 * WINDOWS_PER_MINUTE ? alarmChanges : List.of(),
        windowIndex % WINDOWS_PER_ADVISORY == 0
            ? createAdvisories(windowIndex / WINDOWS_PER_ADVISORY)
            : List.of(),
        checkpointHash,
        ContentHash.of(verdictBlobs.get(verdictIndex)),
        checkpointHash,
        startMs);
  }

  private List<AdvisoryChange> createAdvisories(int link) {
    AdvisoryCause cause = AdvisoryCause.HOST_OR_LINK;
    AdvisoryChange raise = AdvisoryChange.raise(List.of(topology.getLinkId(link)), cause, EVIDENCE);
    if (link < OPEN_ADVISORY_COUNT) {
      return List.of(raise);
    }
    List<String> oldest = List.of(topology.getLinkId(link - OPEN_ADVISORY_COUNT));
    return List.of(
        raise, AdvisoryChange.supersede(oldest, cause, AdvisoryReason.RECOVERED, EVIDENCE));
  }

  /** Each change removes a member from a random route, or restores the route. */
  private RouteBatch createRoutes(long minuteStartMs) {
    List<RouteUpdate> updates =
        new ArrayList<>(minuteStartMs == FIRST_WINDOW_MS ? initialRoutes : List.of());
    long watermarkMs = minuteStartMs + 60_000 + Windows.LENGTH_MS;
    for (long slotMs = watermarkMs - 60_000;
        slotMs < watermarkMs;
        slotMs += ROUTE_CHANGE_INTERVAL_MS) {
      RouteUpdate route = multipathRoutes.get(random.nextInt(multipathRoutes.size()));
      int removed =
          random.nextBoolean() ? route.nextHops()[random.nextInt(route.nextHops().length)] : 0;
      updates.add(
          new RouteUpdate(
              slotMs + 1 + random.nextInt(ROUTE_CHANGE_INTERVAL_MS),
              route.deviceName(),
              route.prefix(),
              IntStream.of(route.nextHops()).filter(ifindex -> ifindex != removed).toArray()));
    }
    return RouteBatch.of(updates, watermarkMs);
  }

  private Topology removeHosts(int count) {
    Set<String> removed =
        IntStream.rangeClosed(1, count)
            .mapToObj(index -> getHostName(7_919L * index))
            .collect(Collectors.toSet());
    TopologyBuilder builder = new TopologyBuilder();
    IntStream.range(0, topology.getDeviceCount())
        .mapToObj(topology::getDevice)
        .filter(device -> !removed.contains(device.name()))
        .forEach(builder::addDevice);
    IntStream.range(0, topology.getLinkCount())
        .mapToObj(topology::getLink)
        .filter(link -> !removed.contains(link.aDevice()))
        .forEach(builder::addLink);
    return builder.build();
  }

  private void timeQueries(ClusterClient client) throws IOException {
    JsonNode span = client.getJson("/api/v1/history", JsonNode.class);
    System.out.println(span);
    long fromMs = span.get("from_ms").asLong();
    long toMs = span.get("to_ms").asLong();
    String paths =
        "paths/report?source=%s&destination=%s&"
            .formatted(getHostName(0), getHostName(topology.getHostCount() - 1));
    for (String path : List.of(paths, "overview?", "links/" + topology.getLinkId(0) + "?")) {
      HistoryBenchmark.timeQuery(
          client, path + " at any time", 1, _ -> path + "time_ms=" + random.nextLong(fromMs, toMs));
      HistoryBenchmark.timeQuery(
          client,
          path + " minute by minute",
          1,
          index -> path + "time_ms=" + ((fromMs + toMs) / 2 + 60_000L * index));
    }
  }

  private String getHostName(long index) {
    return topology.getDeviceName(
        topology.getSwitchCount() + (int) (index % topology.getHostCount()));
  }

  private static RouteUpdate parseRoute(JsonNode line) {
    return new RouteUpdate(
        FIRST_WINDOW_MS - 600_000,
        line.get("device").asString(),
        Prefix.parse(line.get("prefix").asString()),
        line.get("next_hops").valueStream().mapToInt(JsonNode::asInt).toArray());
  }
}
