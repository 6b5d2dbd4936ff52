package io.waveline.server.views;

import io.waveline.cluster.archive.OpenEventHistory;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.MutedAlarm;
import io.waveline.common.Windows;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import io.waveline.server.PublicationTracker;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.GapCause;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The published results from which states are derived.
 *
 * @param recentWindows the windows of the last minute, latest first
 * @param earlierFindings the longer lists of those windows, but the latest, whose line has a full
 *     one
 * @param verdict of the latest window; null before the first, like {@code routing}
 * @param staleCause why the latest window does not describe the present; null if it does
 */
public record FabricSnapshot(
    List<AlarmEvent> openAlarms,
    List<MutedAlarm> mutedAlarms,
    List<AdvisoryEvent> openAdvisories,
    List<Maintenance> maintenance,
    List<WindowLine> recentWindows,
    List<Findings> earlierFindings,
    @Nullable Verdict verdict,
    @Nullable RoutingView routing,
    @Nullable GapCause staleCause) {
  private static final long RECENT_SPAN_MS = 60_000;

  /** What is read in one query, so that no link is between two of the lists. */
  private record Published(
      List<AlarmEvent> openAlarms,
      List<MutedAlarm> mutedAlarms,
      List<AdvisoryEvent> openAdvisories,
      List<Maintenance> maintenance,
      List<PublishedWindow> windows,
      Set<GapCause> outages) {}

  public static FabricSnapshot load(NodeAccess node) {
    return loadDetails(
        node, node.query(analyzer -> readState(analyzer.getState(), node.getPublication())));
  }

  /** Returns the results as of {@code window}. Its verdict has the muted links of that time. */
  public static FabricSnapshot loadPast(NodeAccess node, PublishedWindow window) {
    OpenEventHistory.FeedStates feeds = PastEvents.loadStates(node, window.startMs());
    return loadDetails(
        node,
        new Published(
            feeds.alarms().openEvents(),
            List.of(),
            feeds.advisories().openEvents(),
            window.loadMaintenance(node),
            node.query(analyzer -> listRecentWindows(analyzer.getState(), window.startMs())),
            Set.of()));
  }

  /** Returns the links whose alarm an operator has closed, and that have not recovered. */
  Set<String> listMutedLinks() {
    Set<String> links = new HashSet<>();
    mutedAlarms.forEach(muted -> links.add(muted.alarm().link()));
    if (verdict != null) {
      // A past mute, or one without a duration, is known only as an alarm of the detector.
      verdict.details().links().stream()
          .filter(link -> link.status() == LinkExplanation.Status.ALARM)
          .forEach(link -> links.add(link.link()));
      links.addAll(verdict.window().findings().confirmedAlarms());
    }
    openAlarms.forEach(alarm -> links.remove(alarm.link()));
    return links;
  }

  /** Returns the time since the last of the recent windows whose messages were discarded. */
  OptionalLong findTimeSinceDiscardMs() {
    return LongStream.range(0, recentWindows.size())
        .filter(age -> recentWindows.get((int) age).discardsMessages())
        .map(age -> age * Windows.LENGTH_MS)
        .findFirst();
  }

  private static FabricSnapshot loadDetails(NodeAccess node, Published published) {
    List<PublishedWindow> windows = published.windows;
    // Archived routes take longer to decode than all the rest.
    CompletableFuture<RoutingView> routes =
        windows.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.supplyAsync(
                () -> windows.getFirst().loadRoutes(node), Thread::startVirtualThread);
    return new FabricSnapshot(
        published.openAlarms,
        published.mutedAlarms,
        published.openAdvisories,
        published.maintenance,
        windows.stream().map(window -> window.loadLine(node)).toList(),
        windows.stream()
            .skip(1)
            .flatMap(window -> window.loadLongerFindings(node).stream())
            .toList(),
        windows.isEmpty() ? null : windows.getFirst().loadVerdict(node),
        awaitRoutes(routes),
        published.outages.stream().findFirst().orElse(null));
  }

  private static RoutingView awaitRoutes(CompletableFuture<RoutingView> routes) {
    try {
      return routes.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static Published readState(ClusterState state, PublicationTracker publication) {
    return new Published(
        state.getOpenAlarms(),
        state.getMutedAlarms(),
        state.getOpenAdvisories(),
        state.listActiveMaintenance(),
        state.getLastWindow() == null
            ? List.of()
            : listRecentWindows(state, state.getNextWindowStartMs() - Windows.LENGTH_MS),
        ClusterMonitoring.findOutages(state, publication, System.nanoTime()).keySet());
  }

  private static List<PublishedWindow> listRecentWindows(ClusterState state, long latestMs) {
    return LongStream.range(0, RECENT_SPAN_MS / Windows.LENGTH_MS)
        .mapToObj(age -> PublishedWindow.findWindow(state, latestMs - age * Windows.LENGTH_MS))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }
}
