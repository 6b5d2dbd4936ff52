package io.waveline.cluster.archive;

import io.waveline.cluster.state.ArchivePage;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes archive pages on the calling thread and the common pool, so that no query occupies the
 * compute pool. One page of routes and one of verdicts are decoded at a time, and only the most
 * recently used pages stay in memory.
 */
public final class ArchiveReader {
  private final Function<ContentHash, byte[]> fetchBlob;

  /** The minute before a window can begin in the previous page. */
  private final SequencedMap<ContentHash, VerdictPage> verdictPages =
      new LinkedHashMap<>(4, 1, true);

  /** Is reused, because most of its compiled tables remain valid for another page. */
  private RoutingHistory history = new RoutingHistory();

  private @Nullable LoadedRoutes loaded;

  private record LoadedRoutes(ArchivePage page, Topology topology) {}

  /** {@code fetchBlob} blocks, and throws if the blob is unavailable. */
  public ArchiveReader(Function<ContentHash, byte[]> fetchBlob) {
    this.fetchBlob = fetchBlob;
  }

  /**
   * Returns a verdict without its changes, sample flows and the diagnostics that affect no state.
   * For a window of a gap, it is that of the window before the gap.
   */
  public Verdict loadVerdict(ArchivePage page, long windowStartMs) {
    return loadVerdictPage(page).decodeVerdict(windowStartMs);
  }

  /** Like {@link #loadVerdict}, but faster, because its link sets are empty. */
  public Verdict loadFindings(ArchivePage page, long windowStartMs) {
    return loadVerdictPage(page).decodeFindings(windowStartMs);
  }

  public List<Maintenance> loadMaintenance(ArchivePage page, long windowStartMs) {
    return loadVerdictPage(page).listMaintenance(windowStartMs);
  }

  /**
   * Returns the routes of a window and of the page's margin around it.
   *
   * @param cachedTopology the page's topology, if the caller has it
   */
  public synchronized RoutingView loadRoutes(
      ArchivePage page, long windowStartMs, @Nullable Topology cachedTopology) {
    LoadedRoutes routes = loaded;
    if (routes == null || !routes.page.equals(page)) {
      loaded = null;
      byte[] routesBlob = fetchBlob.apply(page.routesHash());
      ForkJoinTask<RoutingHistory> decoding =
          ForkJoinPool.commonPool()
              .submit(() -> RoutingHistory.decode(Compression.decompress(routesBlob)));
      if (routes != null && routes.page.topology().hash().equals(page.topology().hash())) {
        routes = new LoadedRoutes(page, routes.topology);
      } else {
        history = new RoutingHistory();
        routes =
            new LoadedRoutes(
                page, cachedTopology != null ? cachedTopology : loadTopology(page.topology()));
      }
      history.copyRoutesFrom(decoding.join());
      loaded = routes;
    }
    return history.getView(
        routes.topology,
        windowStartMs - page.routeMarginMs(),
        windowStartMs + Windows.LENGTH_MS + page.routeMarginMs());
  }

  public Topology loadTopology(ArchivePage.StoredTopology stored) {
    try {
      return stored.loadTopology(fetchBlob::apply);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private VerdictPage loadVerdictPage(ArchivePage page) {
    synchronized (verdictPages) {
      VerdictPage verdicts =
          verdictPages.computeIfAbsent(
              page.verdictsHash(), hash -> new VerdictPage(fetchBlob.apply(hash)));
      if (verdictPages.size() > 2) {
        verdictPages.pollFirstEntry();
      }
      return verdicts;
    }
  }
}
