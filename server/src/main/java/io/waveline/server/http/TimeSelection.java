package io.waveline.server.http;

import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.FabricAtTime;
import io.waveline.server.views.PublishedWindow;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reads the parameter {@code time_ms}, or its synonym {@code window_ms}. */
final class TimeSelection {
  /** A time up to this long after the latest window stands for the present. */
  private static final long MAX_PUBLICATION_DELAY_MS = 30_000;

  private static final long ABSENT = -1;

  /** The span in which link states and routes are known, and the size of its archive. */
  record RetainedSpan(long fromMs, long toMs, long archiveBytes) {}

  private TimeSelection() {}

  static OptionalLong findTimeMs(Context context) {
    return Stream.of("time_ms", "window_ms")
        .mapToLong(name -> Requests.getLong(context, name, ABSENT, 0, Requests.MAX_TIME_MS))
        .filter(timeMs -> timeMs != ABSENT)
        .findFirst();
  }

  static FabricAtTime loadFabric(NodeAccess node, Context context) {
    LinkEndpoints.loadCurrentTopology(node);
    return FabricAtTime.load(node, findPastWindow(node, context).orElse(null));
  }

  /** Returns the topology of the selected window, or of the next one. */
  static Topology loadTopology(NodeAccess node, Context context) {
    Topology current = LinkEndpoints.loadCurrentTopology(node);
    return findPastWindow(node, context)
        .map(window -> node.loadTopology(node.getNearestTopologyVersion(window.startMs())))
        .orElse(current);
  }

  /** Returns empty if the request is for the present. */
  static Optional<PublishedWindow> findPastWindow(NodeAccess node, Context context) {
    OptionalLong timeMs = findPublishedTimeMs(node, context);
    return timeMs.isEmpty()
        ? Optional.empty()
        : Optional.of(
            node.query(analyzer -> requireWindow(analyzer.getState(), timeMs.getAsLong())));
  }

  /**
   * Returns empty if the request is for the present, and refuses a window that is not published.
   */
  static OptionalLong findPublishedTimeMs(NodeAccess node, Context context) {
    OptionalLong timeMs = findTimeMs(context);
    if (timeMs.isEmpty()) {
      return timeMs;
    }
    RetainedSpan span = node.query(analyzer -> requireRetainedSpan(analyzer.getState()));
    long delayMs = timeMs.getAsLong() - span.toMs;
    if (delayMs >= (context.queryParam("time_ms") == null ? 0 : MAX_PUBLICATION_DELAY_MS)) {
      throw new NotFoundResponse(describeAbsence(span, timeMs.getAsLong()));
    }
    return delayMs < 0 ? timeMs : OptionalLong.empty();
  }

  static RetainedSpan requireRetainedSpan(ClusterState state) {
    if (state.getLastWindow() == null) {
      throw new NotFoundResponse("no window is published yet");
    }
    return new RetainedSpan(
        state.getArchive().listPages().stream()
            .mapToLong(ArchivePage::startMs)
            .reduce(state.getFirstRecentWindowStartMs(), Math::min),
        state.getNextWindowStartMs(),
        state.getArchive().countBytes());
  }

  static PublishedWindow requireWindow(ClusterState state, long timeMs) {
    return PublishedWindow.findWindow(state, Windows.getStartMs(timeMs))
        .orElseThrow(
            () -> new NotFoundResponse(describeAbsence(requireRetainedSpan(state), timeMs)));
  }

  private static String describeAbsence(RetainedSpan span, long timeMs) {
    String cause =
        timeMs >= span.toMs
            ? "is not published yet"
            : timeMs < span.fromMs
                ? "is before the retained history"
                : "was lost before it was archived";
    return "time_ms %d (%s) %s; link states and routes are retained from %s to %s"
        .formatted(
            timeMs,
            EventViews.formatTime(timeMs),
            cause,
            EventViews.formatTime(span.fromMs),
            EventViews.formatTime(span.toMs));
  }
}
