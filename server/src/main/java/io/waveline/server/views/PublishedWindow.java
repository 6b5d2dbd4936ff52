package io.waveline.server.views;

import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.NodeAccess;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where the details of one published window are stored.
 *
 * @param recent null if only the archive has the window
 * @param page null if the window is not archived yet
 * @param gapLine null unless the window is in a gap
 */
public record PublishedWindow(
    long startMs,
    @Nullable CommittedWindow recent,
    @Nullable ArchivePage page,
    @Nullable WindowLine gapLine) {

  /** Returns empty unless the window at {@code startMs} is published and retained. */
  public static Optional<PublishedWindow> findWindow(ClusterState state, long startMs) {
    CommittedWindow recent = state.getRecentWindow(startMs);
    ArchivePage page = state.getArchive().findPage(startMs).orElse(null);
    return recent == null && page == null
        ? Optional.empty()
        : Optional.of(new PublishedWindow(startMs, recent, page, state.findGapLine(startMs)));
  }

  /**
   * Returns a verdict that is {@linkplain ArchiveReader#loadVerdict reduced} unless it is recent.
   */
  public Verdict loadVerdict(NodeAccess node) {
    CommittedWindow window = recent;
    if (window != null) {
      return node.load((analyzer, callback) -> analyzer.getHistory().loadVerdict(window, callback));
    }
    Verdict verdict = node.getArchive().loadVerdict(Objects.requireNonNull(page), startMs);
    return gapLine == null ? verdict : verdict.withWindow(gapLine);
  }

  public RoutingView loadRoutes(NodeAccess node) {
    ArchivePage archived = page;
    if (archived == null) {
      return node.<WindowContext>load(
              (analyzer, callback) -> analyzer.getRouting().queryContext(startMs, callback))
          .routing();
    }
    Optional<Topology> cached =
        node.query(
            analyzer ->
                Optional.ofNullable(
                    analyzer
                        .getRouting()
                        .getTopologies()
                        .getIfPresent(archived.topology().hash())));
    return node.getArchive().loadRoutes(archived, startMs, cached.orElse(null));
  }

  WindowLine loadLine(NodeAccess node) {
    if (recent != null) {
      return recent.line();
    }
    return gapLine != null ? gapLine : loadArchivedFindings(node).window();
  }

  /** Returns nothing if the line has all findings, or no reachable node has a recent verdict. */
  Optional<Findings> loadLongerFindings(NodeAccess node) {
    CommittedWindow window = recent;
    if (window == null) {
      return Optional.ofNullable(loadArchivedFindings(node).details().findings());
    }
    if (!window.line().findings().hasFullList(Findings.MAX_LINE_COUNT)) {
      return Optional.empty();
    }
    Optional<Verdict> verdict =
        node.await((analyzer, callback) -> analyzer.getHistory().loadVerdict(window, callback));
    return verdict.map(loaded -> loaded.details().findings());
  }

  List<Maintenance> loadMaintenance(NodeAccess node) {
    if (page == null) {
      return node.query(analyzer -> analyzer.getState().getMaintenance().listPeriods(startMs));
    }
    List<Maintenance> archived = node.getArchive().loadMaintenance(page, startMs);
    return node.query(analyzer -> analyzer.getState().getMaintenance().applyEarlyEnds(archived));
  }

  private Verdict loadArchivedFindings(NodeAccess node) {
    return node.getArchive().loadFindings(Objects.requireNonNull(page), startMs);
  }
}
