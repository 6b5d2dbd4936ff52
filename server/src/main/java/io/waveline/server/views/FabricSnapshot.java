package io.waveline.server.views;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.verdict.AdvisoryEvent;
import io.waveline.analysis.verdict.AlarmEvent;
import io.waveline.analysis.verdict.Verdict;
import io.waveline.analysis.verdict.WindowLine;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Windows;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The published results from which states are derived.
 *
 * @param recentWindows the windows of the last minute, latest first
 * @param verdict of the latest window; null before the first, like {@code routing}
 */
public record FabricSnapshot(
    List<AlarmEvent> openAlarms,
    List<AdvisoryEvent> openAdvisories,
    List<WindowLine> recentWindows,
    @Nullable Verdict verdict,
    @Nullable RoutingView routing) {
  static final long RECENT_SPAN_MS = 60_000;

  public static FabricSnapshot load(NodeAccess node) {
    List<CommittedWindow> windows = node.query(analyzer -> listRecentWindows(analyzer.getState()));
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
        node.query(analyzer -> analyzer.getState().getOpenAlarms()),
        node.query(analyzer -> analyzer.getState().getOpenAdvisories()),
        windows.stream().map(CommittedWindow::line).toList(),
        verdict,
        routing);
  }

  private static List<CommittedWindow> listRecentWindows(ClusterState state) {
    List<CommittedWindow> windows = new ArrayList<>();
    for (CommittedWindow window = state.getLastWindow();
        window != null && windows.size() < RECENT_SPAN_MS / Windows.LENGTH_MS;
        window = state.getRecentWindow(window.line().startMs() - Windows.LENGTH_MS)) {
      windows.add(window);
    }
    return windows;
  }
}
