package io.waveline.benchmarks.history;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.detector.step.IdleWindows;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.server.NodeAccess;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.local.ClusterDirectory;
import io.waveline.server.node.NodeServer;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Commits a week of window lines and alarm events to one node, restarts it, and times queries.
 * Arguments: a dataset, a new directory and a base port.
 */
public final class HistoryBenchmark {
  private static final int WINDOW_COUNT = 7 * 86_400 / 5;
  private static final int WINDOWS_PER_BATCH = 120;
  private static final int WINDOWS_PER_ALARM_EVENT = 12;
  private static final int ALARMED_LINK_COUNT = 2_000;
  private static final int QUERY_COUNT = 21;
  private static final long FIRST_WINDOW_MS = 1_799_000_000_000L;
  static final byte[] CHECKPOINT = Compression.compress(new byte[0]);
  private static final byte[] VERDICT =
      new Verdict(
              IdleWindows.createLine(FIRST_WINDOW_MS),
              List.of(),
              List.of(),
              Details.NONE,
              new ExporterReport(0, 0, 0, 0, List.of(), 0, List.of(), 0, List.of(), List.of()))
          .encode();

  private final SplittableRandom random = new SplittableRandom(1);

  private HistoryBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path root = Path.of(arguments[1]);
    ClusterDirectory directory =
        ClusterDirectory.openOrCreate(
            root, 1, Path.of(arguments[0]), Integer.parseInt(arguments[2]));
    NodeSettings settings = NodeSettings.load(directory.getConfigFile(0), null);
    HistoryBenchmark benchmark = new HistoryBenchmark();
    try (NodeServer server = NodeServer.start(settings)) {
      benchmark.commitWeek(server.getNode());
    }
    try (NodeServer server = NodeServer.start(settings);
        ClusterClient client = ClusterClient.open(root.toString(), null)) {
      waitUntil(server.getNode(), Analyzer::isReady);
      benchmark.timeQueries(client);
    }
  }

  private void commitWeek(NodeAccess node) throws InterruptedException {
    waitUntil(node, analyzer -> analyzer.isReady() && analyzer.getState().getAttempt() > 0);
    long attempt = node.query(analyzer -> analyzer.getState().getAttempt());
    for (int batchStart = 0; batchStart < WINDOW_COUNT; batchStart += WINDOWS_PER_BATCH) {
      int firstIndex = batchStart;
      node.commit(
          (analyzer, callback) -> {
            analyzer.getBlobs().replicate(List.of(VERDICT), _ -> {}, _ -> {});
            for (int offset = 1; offset < WINDOWS_PER_BATCH; offset++) {
              analyzer
                  .getStateLog()
                  .propose(createCommit(attempt, firstIndex + offset - 1), _ -> {});
            }
            analyzer
                .getStateLog()
                .proposeWithBlob(
                    createCommit(attempt, firstIndex + WINDOWS_PER_BATCH - 1),
                    CHECKPOINT,
                    callback);
          });
    }
    waitUntil(
        node,
        analyzer ->
            analyzer.getState().getFirstRecentWindowStartMs() >= getWindowMs(WINDOW_COUNT - 1_000));
  }

  private Command createCommit(long attempt, int windowIndex) {
    long startMs = getWindowMs(windowIndex);
    ContentHash digest = new ContentHash(random.nextLong(), random.nextLong());
    List<Findings.Congestion> congestion =
        random
            .ints(3, 0, 310_000)
            .mapToObj(link -> new Findings.Congestion("L" + link, random.nextInt(1_000) / 1e3))
            .toList();
    WindowLine line =
        new WindowLine(
            startMs,
            startMs + Windows.LENGTH_MS,
            WindowLine.Status.COMPLETE,
            1 - random.nextInt(100) / 1e4,
            random.nextInt(19_000_000, 21_000_000),
            digest.toString(),
            new Findings(List.of(), congestion, List.of(), List.of()),
            null);
    int eventIndex = windowIndex / WINDOWS_PER_ALARM_EVENT;
    String link = "L" + eventIndex / 2 % ALARMED_LINK_COUNT;
    Evidence evidence = new Evidence(1_000, 100, 10);
    AlarmChange change =
        eventIndex % 2 == 0
            ? AlarmChange.raise(link, evidence, true)
            : AlarmChange.supersede(link, AlarmReason.RECOVERED, evidence);
    return new Command.CommitWindow(
        attempt,
        line,
        windowIndex % WINDOWS_PER_ALARM_EVENT == 0 ? List.of(change) : List.of(),
        List.of(),
        ContentHash.of(CHECKPOINT),
        ContentHash.of(VERDICT),
        digest,
        startMs);
  }

  private void timeQueries(ClusterClient client) throws IOException {
    timeQuery(
        client,
        "1,000 windows",
        1_000,
        _ -> "windows?from_ms=" + getWindowMs(random.nextInt(WINDOW_COUNT - 1_000)));
    timeQuery(client, "all windows", WINDOW_COUNT, _ -> "windows?limit=" + WINDOW_COUNT);
    timeQuery(client, "all alarm events", WINDOW_COUNT / WINDOWS_PER_ALARM_EVENT, _ -> "alarms");
    timeQuery(client, "one link's events", 6, index -> "links/L" + index + "/alarms");
  }

  static void timeQuery(
      ClusterClient client,
      String name,
      long expectedLineCount,
      Function<Integer, String> createPath)
      throws IOException {
    double[] timesMs = new double[QUERY_COUNT];
    for (int index = 0; index < QUERY_COUNT; index++) {
      long startNs = System.nanoTime();
      byte[] body = client.get("/api/v1/" + createPath.apply(index));
      timesMs[index] = (System.nanoTime() - startNs) / 1e6;
      long lineCount = new String(body, StandardCharsets.UTF_8).lines().count();
      if (lineCount != expectedLineCount) {
        throw new IllegalStateException(
            name + ": expected " + expectedLineCount + " lines, got " + lineCount);
      }
    }
    Arrays.sort(timesMs);
    System.out.printf(
        "%s: median %.0f ms, worst %.0f ms%n",
        name, timesMs[QUERY_COUNT / 2], timesMs[QUERY_COUNT - 1]);
  }

  private static long getWindowMs(int windowIndex) {
    return FIRST_WINDOW_MS + windowIndex * Windows.LENGTH_MS;
  }

  static void waitUntil(NodeAccess node, Function<Analyzer, Boolean> condition)
      throws InterruptedException {
    while (!node.query(condition)) {
      Thread.sleep(20);
    }
  }
}
