package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.archive.ArchiveReader;
import io.waveline.cluster.archive.OpenEventHistory;
import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.PathSet;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Compares the archived windows that are still recent with their verdicts, routes and feeds. */
final class ArchiveCheck {
  private static final int MAX_WINDOWS_PER_PAGE = 40;

  private final SimulatedCluster cluster;
  private final Analyzer analyzer;
  private final Consumer<BooleanSupplier> waitUntil;
  private final ArchiveReader reader;

  ArchiveCheck(SimulatedCluster cluster, Consumer<BooleanSupplier> waitUntil) {
    this.cluster = cluster;
    this.waitUntil = waitUntil;
    analyzer = cluster.analyzers.getLast().getAnalyzer();
    reader =
        new ArchiveReader(
            hash -> awaitResult(callback -> analyzer.getBlobs().fetch(hash, callback, _ -> {})));
  }

  void comparePages() {
    ClusterState state = analyzer.getState();
    long expectedStartMs = state.getFirstWindowStartMs();
    for (ArchivePage page : state.getArchive().listPages()) {
      requireEqual("start of the page", page.startMs(), page.startMs(), expectedStartMs);
      expectedStartMs = page.endMs();
      long fromMs =
          Math.max(page.startMs(), page.endMs() - MAX_WINDOWS_PER_PAGE * Windows.LENGTH_MS);
      for (long startMs = Math.max(fromMs, state.getFirstRecentWindowStartMs());
          startMs < page.endMs();
          startMs += Windows.LENGTH_MS) {
        compareRoutes(page, startMs);
        compareResults(page, startMs);
      }
      cluster.trace("compared an archive page");
    }
  }

  private void compareRoutes(ArchivePage page, long startMs) {
    RoutingView archived = reader.loadRoutes(page, startMs, null);
    WindowContext context =
        loadResult(callback -> analyzer.getRouting().queryContext(startMs, callback));
    requireEqual(
        "topology",
        startMs,
        archived.getTopology().getContentHash(),
        context.topology().getContentHash());
    requireEqual(
        "paths", startMs, listPaths(archived, startMs), listPaths(context.routing(), startMs));
  }

  private static List<PathSet> listPaths(RoutingView routing, long timeMs) {
    Topology topology = routing.getTopology();
    return IntStream.range(topology.getSwitchCount() + 1, topology.getDeviceCount())
        .mapToObj(
            host ->
                PathSet.findPaths(routing, host - 1, topology.getDevice(host).address(), timeMs))
        .toList();
  }

  private void compareResults(ArchivePage page, long startMs) {
    CommittedWindow window = analyzer.getState().getRecentWindow(startMs);
    Verdict verdict = loadResult(callback -> analyzer.getHistory().loadVerdict(window, callback));
    Verdict archived = reader.loadVerdict(page, startMs);
    requireEqual(
        "unmonitored links",
        startMs,
        archived.details().diagnostics().unmonitored(),
        verdict.details().diagnostics().unmonitored());
    requireEqual(
        "maintenance",
        startMs,
        analyzer.getState().getMaintenance().applyEarlyEnds(reader.loadMaintenance(page, startMs)),
        analyzer.getState().getMaintenance().listPeriods(startMs));
    Map<String, Long> openOffsetByLink = new LinkedHashMap<>();
    for (AlarmEvent event : cluster.publications.alarms) {
      if (event.window().startMs() <= startMs) {
        openOffsetByLink.compute(event.link(), (_, open) -> open == null ? event.offset() : null);
      }
    }
    OpenEventHistory.FeedStates feeds =
        loadResult(
            callback ->
                analyzer.getOpenEventHistory().loadStates(startMs + Windows.LENGTH_MS, callback));
    requireEqual(
        "open alarms",
        startMs,
        feeds.alarms().openEvents().stream().map(AlarmEvent::offset).toList(),
        List.copyOf(openOffsetByLink.values()));
  }

  private static void requireEqual(String subject, long startMs, Object actual, Object expected) {
    Invariant.ARCHIVE_EQUALS_PUBLISHED.require(
        Objects.equals(actual, expected),
        "%s of window %d: %s, expected %s",
        subject,
        SimulatedCluster.toRunTimeMs(startMs),
        actual,
        expected);
  }

  private <T> T loadResult(Consumer<Consumer<Optional<T>>> operation) {
    return awaitResult(operation).orElseThrow();
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    waitUntil.accept(() -> !results.isEmpty());
    return results.getFirst();
  }
}
