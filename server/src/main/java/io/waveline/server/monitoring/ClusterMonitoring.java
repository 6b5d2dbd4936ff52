package io.waveline.server.monitoring;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.RouteLog;
import io.waveline.cluster.state.SkippedWindows;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.PublicationTracker;
import io.waveline.window.verdict.Verdict;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Combines the progress of the cluster with its latest verdict, which counts only while it is
 * recent.
 */
public final class ClusterMonitoring {
  private static final long STALL_TIMEOUT_MS = 30_000;

  /** With the time that evidence takes, a longer lag puts an alarm beyond 120 s. */
  private static final long MAX_LAG_MS = 90_000;

  /** Fetching a verdict from a peer must not hold up a scrape or a client's discovery. */
  private static final long VERDICT_TIMEOUT_MS = 1_000;

  private ClusterMonitoring() {}

  public static Monitoring assess(NodeAccess node) {
    return assess(node, System.nanoTime());
  }

  /** {@code nowNs} is a value of {@link System#nanoTime}. */
  public static Monitoring assess(NodeAccess node, long nowNs) {
    return node.query(analyzer -> startAssessment(analyzer, node.getPublication(), nowNs)).join();
  }

  private static CompletableFuture<Monitoring> startAssessment(
      Analyzer analyzer, PublicationTracker publication, long nowNs) {
    Topology topology = analyzer.getRouting().getCurrentTopology();
    int linkCount = topology == null ? 0 : topology.getLinkCount();
    CommittedWindow window = analyzer.getState().getLastWindow();
    Long startMs = window == null ? null : window.line().startMs();
    Map<GapCause, List<String>> outages =
        analyzer.isReady()
            ? findOutages(analyzer.getState(), publication, nowNs)
            : Map.of(GapCause.NOT_READY, List.of());
    if (window == null || !outages.isEmpty()) {
      return CompletableFuture.completedFuture(Monitoring.ofOutage(linkCount, startMs, outages));
    }
    ClusterState state = analyzer.getState();
    List<String> mutedLinks =
        state.getMutedAlarms().stream().map(muted -> muted.alarm().link()).toList();
    boolean isOverloaded =
        SkippedWindows.isInOverloadRun(
            Stream.iterate(
                    window,
                    Objects::nonNull,
                    later -> state.getRecentWindow(later.line().startMs() - Windows.LENGTH_MS))
                .map(CommittedWindow::line));
    CompletableFuture<Optional<Verdict>> verdict = new CompletableFuture<>();
    analyzer.getHistory().loadVerdict(window, verdict::complete);
    return verdict
        .completeOnTimeout(Optional.empty(), VERDICT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenApply(
            loaded ->
                loaded.isPresent()
                    ? Monitoring.ofVerdict(
                        loaded.get(),
                        linkCount,
                        topology == null ? Map.of() : Monitoring.indexLinks(topology, mutedLinks))
                    : Monitoring.ofOutage(
                        linkCount, startMs, Map.of(GapCause.VERDICT_UNAVAILABLE, List.of())))
        .thenApply(monitoring -> isOverloaded ? monitoring.withOverload() : monitoring);
  }

  /** Returns why the latest window says nothing about the present, with each cause's subjects. */
  public static Map<GapCause, List<String>> findOutages(
      ClusterState state, PublicationTracker publication, long nowNs) {
    Map<GapCause, List<String>> outages = new EnumMap<>(GapCause.class);
    CommittedWindow window = state.getLastWindow();
    if (window != null && publication.getIdleMs(nowNs) <= STALL_TIMEOUT_MS) {
      return publication.getLagMs(nowNs) > MAX_LAG_MS
          ? Map.of(GapCause.PUBLICATION_LAG, List.of())
          : Map.of();
    }
    if (!state.hasTopology()) {
      outages.put(GapCause.TOPOLOGY, List.of());
    }
    if (window == null
        ? state.getRoutingWatermarkMs() < publication.getClusterTimeMs() - STALL_TIMEOUT_MS
        : !state.isWindowRouted(state.getNextWindowStartMs())) {
      outages.put(GapCause.ROUTE_FEED, describeSlowestFeeds(state));
    }
    // The last sender stays registered after its exit, so that its backlog is not late.
    if (state.getSenders().isEmpty() || !publication.hasSenderConnection()) {
      outages.put(GapCause.SENDERS, List.of());
    }
    return outages.isEmpty() ? Map.of(GapCause.WINDOWS, List.of()) : outages;
  }

  private static List<String> describeSlowestFeeds(ClusterState state) {
    long watermarkMs = state.getRoutingWatermarkMs();
    String progress =
        watermarkMs == RouteLog.NO_WATERMARK
            ? " has received no routes"
            : " has routes up to " + Instant.ofEpochMilli(watermarkMs);
    List<String> regions =
        state.getRegionWatermarksMs().entrySet().stream()
            .filter(region -> region.getValue() <= watermarkMs)
            .map(region -> "region '" + region.getKey() + "'" + progress)
            .toList();
    return regions.isEmpty() ? List.of("the cluster" + progress) : regions;
  }
}
