package io.waveline.server.views;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.MutedAlarm;
import io.waveline.common.Windows;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import io.waveline.server.PublicationTracker;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.GapCause;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
      List<CommittedWindow> windows,
      Set<GapCause> outages) {}

  public static FabricSnapshot load(NodeAccess node) {
    return loadDetails(
        node, node.query(analyzer -> readState(analyzer.getState(), node.getPublication())));
  }

  /** Returns the results as of {@code window}. Its verdict has the muted links of that time. */
  public static FabricSnapshot loadPast(NodeAccess node, CommittedWindow window) {
    long startMs = window.line().startMs();
    return loadDetails(
        node,
        new Published(
            PastEvents.loadOpenEvents(node, Feed.ALARMS, startMs).stream()
                .map(AlarmEvent.class::cast)
                .toList(),
            List.of(),
            PastEvents.loadOpenEvents(node, Feed.ADVISORIES, startMs).stream()
                .map(AdvisoryEvent.class::cast)
                .toList(),
            node.query(analyzer -> analyzer.getState().getMaintenance().listPeriods(startMs)),
            node.query(analyzer -> listRecentWindows(analyzer.getState(), window)),
            Set.of()));
  }

  private static FabricSnapshot loadDetails(NodeAccess node, Published published) {
    List<CommittedWindow> windows = published.windows;
    Verdict verdict = null;
    RoutingView routing = null;
    if (!windows.isEmpty()) {
      CommittedWindow latest = windows.getFirst();
      verdict =
          node.load((analyzer, callback) -> analyzer.getHistory().loadVerdict(latest, callback));
      routing =
          node.load(
              (analyzer, callback) ->
                  analyzer
                      .getRouting()
                      .queryContext(
                          latest.line().startMs(),
                          context -> callback.accept(context.map(WindowContext::routing))));
    }
    return new FabricSnapshot(
        published.openAlarms,
        published.mutedAlarms,
        published.openAdvisories,
        published.maintenance,
        windows.stream().map(CommittedWindow::line).toList(),
        windows.stream()
            .skip(1)
            .flatMap(window -> loadLongerFindings(node, window).stream())
            .toList(),
        verdict,
        routing,
        published.outages.stream().findFirst().orElse(null));
  }

  /** Returns nothing if the line has all findings, or no reachable node has the verdict. */
  private static Optional<Findings> loadLongerFindings(NodeAccess node, CommittedWindow window) {
    if (!window.line().findings().hasFullList(Findings.MAX_LINE_COUNT)) {
      return Optional.empty();
    }
    Optional<Verdict> verdict =
        node.await((analyzer, callback) -> analyzer.getHistory().loadVerdict(window, callback));
    return verdict.map(loaded -> loaded.details().findings());
  }

  private static Published readState(ClusterState state, PublicationTracker publication) {
    return new Published(
        state.getOpenAlarms(),
        state.getMutedAlarms(),
        state.getOpenAdvisories(),
        state.listActiveMaintenance(),
        listRecentWindows(state, state.getLastWindow()),
        ClusterMonitoring.findOutages(state, publication, System.nanoTime()).keySet());
  }

  private static List<CommittedWindow> listRecentWindows(
      ClusterState state, @Nullable CommittedWindow latest) {
    List<CommittedWindow> windows = new ArrayList<>();
    for (CommittedWindow window = latest;
        window != null && windows.size() < RECENT_SPAN_MS / Windows.LENGTH_MS;
        window = state.getRecentWindow(window.line().startMs() - Windows.LENGTH_MS)) {
      windows.add(window);
    }
    return windows;
  }
}
