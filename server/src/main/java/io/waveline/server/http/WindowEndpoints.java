package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.History;
import io.waveline.cluster.state.TimingLog;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.WindowTimes;
import io.waveline.window.verdict.Verdict;
import java.io.IOException;
import java.util.Comparator;

/** Published windows and their verdicts. */
final class WindowEndpoints {
  private static final int DEFAULT_LIMIT = 1_000;
  static final String LATEST = "latest";

  private final NodeAccess node;

  WindowEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/windows", this::listWindows);
    routes.get("/api/v1/windows/{start_ms}", this::getVerdict);
    routes.post("/api/v1/windows/{start_ms}/verify", this::verifyWindow);
    routes.get("/api/v1/timings", this::listTimings);
  }

  private void listWindows(Context context) throws IOException {
    long fromMs = Requests.getTimeMs(context, "from_ms", Long.MIN_VALUE);
    Responses.<History.EncodedLine>streamLines(
        context,
        Requests.getLong(context, "limit", DEFAULT_LIMIT, 0, Long.MAX_VALUE),
        History.EncodedLine::json,
        (last, limit) ->
            node.load(
                (analyzer, callback) ->
                    analyzer
                        .getHistory()
                        .loadWindowLines(
                            last == null ? fromMs : last.startMs() + 1, limit, callback)));
  }

  private void listTimings(Context context) throws IOException {
    long fromMs = Requests.getTimeMs(context, "from_ms", Long.MIN_VALUE);
    long toMs = Requests.getTimeMs(context, "to_ms", Long.MAX_VALUE);
    long limit = Requests.getLong(context, "limit", DEFAULT_LIMIT, 0, Long.MAX_VALUE);
    Comparator<WindowTiming> order =
        Requests.getBoolean(context, "slowest")
            ? TimingLog.SLOWEST_FIRST
            : Comparator.comparingLong(WindowTiming::getStartMs);
    Responses.sendLines(
        context,
        node.query(analyzer -> analyzer.getState().getTimings().listTimings()).stream()
            .filter(timing -> timing.getStartMs() >= fromMs && timing.getStartMs() < toMs)
            .sorted(order)
            .limit(limit)
            .map(WindowTimes::of)
            .toList());
  }

  private void getVerdict(Context context) {
    Responses.sendJson(context, loadVerdict(node, context.pathParam("start_ms")));
  }

  private void verifyWindow(Context context) {
    long startMs =
        Requests.parseLong("start_ms", context.pathParam("start_ms"), 0, Requests.MAX_TIME_MS);
    Verification verification =
        node.await((analyzer, callback) -> analyzer.getPipeline().verifyWindow(startMs, callback));
    Responses.sendJson(context, verification);
  }

  /**
   * Loads the verdict of the window that starts at {@code startMsOrLatest}, with its publication
   * time.
   */
  static Verdict loadVerdict(NodeAccess node, String startMsOrLatest) {
    CommittedWindow window = findRecentWindow(node, startMsOrLatest);
    Verdict verdict =
        node.load((analyzer, callback) -> analyzer.getHistory().loadVerdict(window, callback));
    return new Verdict(
        window.line(),
        verdict.alarmChanges(),
        verdict.advisoryChanges(),
        verdict.details(),
        verdict.exporters());
  }

  static CommittedWindow findRecentWindow(NodeAccess node, String text) {
    long startMs =
        text.equals(LATEST) ? 0 : Requests.parseLong("start_ms", text, 0, Long.MAX_VALUE);
    return node.query(
        analyzer -> {
          ClusterState state = analyzer.getState();
          CommittedWindow window =
              text.equals(LATEST) ? state.getLastWindow() : state.getRecentWindow(startMs);
          if (window == null) {
            throw new NotFoundResponse(
                state.getLastWindow() == null
                    ? "no window is published yet"
                    : "window %s is not among those whose detail is retained, which start from %d and before %d"
                        .formatted(
                            text,
                            state.getFirstRecentWindowStartMs(),
                            state.getNextWindowStartMs()));
          }
          return window;
        });
  }
}
