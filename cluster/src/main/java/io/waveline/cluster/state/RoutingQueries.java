package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.runtime.EventLoop;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates contexts for the API from a copy of the routing history, so that the step neither waits
 * for them nor loses its compiled tables. Windows are served in order of request, with at most half
 * of one compute thread.
 */
final class RoutingQueries {
  private static final int MAX_QUEUED_COUNT = 4_096;

  /** A longer duration of one query is more likely a pause of the process. */
  private static final long MAX_DELAY_MS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(RoutingQueries.class);

  private final EventLoop loop;
  private final ClusterState state;
  private final BlobCache<Topology> topologies;
  private final BlobCache<RoutingHistory> snapshots;
  private final BiConsumer<RoutingHistory, Runnable> copyHistory;
  private final RoutingHistory history = new RoutingHistory();
  private final SequencedMap<Long, List<Consumer<Optional<WindowContext>>>> callbacksByWindow =
      new LinkedHashMap<>();
  private int queuedCount;
  private boolean isBusy;

  /** The {@link RouteLog#getGeneration} of {@link #history}. */
  private long generation;

  private record Query(long windowStartMs, List<Consumer<Optional<WindowContext>>> callbacks) {}

  /** {@code copyHistory} copies all committed routes to its first argument, and runs the second. */
  RoutingQueries(
      EventLoop loop,
      ClusterState state,
      BlobCache<Topology> topologies,
      BlobCache<RoutingHistory> snapshots,
      BiConsumer<RoutingHistory, Runnable> copyHistory) {
    this.loop = loop;
    this.state = state;
    this.topologies = topologies;
    this.snapshots = snapshots;
    this.copyHistory = copyHistory;
  }

  void addQuery(long windowStartMs, Consumer<Optional<WindowContext>> callback) {
    if (queuedCount == MAX_QUEUED_COUNT) {
      loop.execute(() -> callback.accept(Optional.empty()));
      return;
    }
    queuedCount++;
    callbacksByWindow.computeIfAbsent(windowStartMs, _ -> new ArrayList<>()).add(callback);
    if (!isBusy) {
      isBusy = true;
      loop.execute(this::startNextQuery);
    }
  }

  private void startNextQuery() {
    isBusy = !callbacksByWindow.isEmpty();
    if (!isBusy) {
      return;
    }
    var entry = callbacksByWindow.pollFirstEntry();
    Query query = new Query(entry.getKey(), entry.getValue());
    queuedCount -= query.callbacks().size();
    if (hasRoutes(query.windowStartMs())) {
      loadInputs(query);
    } else {
      copyHistory.accept(
          history,
          () -> {
            generation = state.getRoutes().getGeneration();
            loadInputs(query);
          });
    }
  }

  private boolean hasRoutes(long startMs) {
    return generation == state.getRoutes().getGeneration()
        && history.getWatermarkMs() >= state.getSettings(startMs).getRoutingToMs(startMs);
  }

  /** Selects all inputs at once, because the window can expire while they are loaded. */
  private void loadInputs(Query query) {
    long startMs = query.windowStartMs();
    if (startMs < state.getFirstRecentWindowStartMs() || !hasRoutes(startMs)) {
      finishQuery(query, Optional.empty(), 0);
      return;
    }
    WindowInputVersions inputs = WindowInputVersions.of(state, startMs);
    Consumer<RoutingHistory> onSource =
        source ->
            loadBlob(
                query,
                topologies,
                inputs.previousTopologyHash(),
                previous ->
                    loadBlob(
                        query,
                        topologies,
                        inputs.topologyHash(),
                        topology ->
                            createContext(
                                query,
                                () ->
                                    WindowContext.create(
                                            startMs, topology, previous, source, inputs.settings())
                                        .withMaintenance(inputs.maintenance()))));
    RouteLog.Snapshot archived = state.getRoutes().findSnapshot(startMs);
    long retainedFromMs = state.getRoutes().getRetainedFromMs();
    if (archived == null
        || inputs.settings().getRoutingFromMs(startMs)
            >= Math.max(retainedFromMs, history.getRetainedFromMs())) {
      if (inputs.settings().getRoutingFromMs(startMs) < retainedFromMs) {
        // The copy may be older than the trimming that limits this window's view.
        history.discardBefore(retainedFromMs);
      }
      onSource.accept(history);
    } else {
      loadBlob(query, snapshots, archived.hash(), onSource);
    }
  }

  private <T> void loadBlob(
      Query query, BlobCache<T> cache, ContentHash hash, Consumer<T> continuation) {
    cache.load(
        hash,
        value ->
            value.ifPresentOrElse(continuation, () -> finishQuery(query, Optional.empty(), 0)));
  }

  private void createContext(Query query, Supplier<WindowContext> factory) {
    loop.<Runnable>offload(
        () -> {
          long startedMs = loop.getMonotonicMs();
          try {
            WindowContext context = factory.get();
            long durationMs = loop.getMonotonicMs() - startedMs;
            return () ->
                finishQuery(query, Optional.of(context), Math.min(durationMs, MAX_DELAY_MS));
          } catch (RuntimeException failure) {
            LOG.error(
                "cannot create the routing view of window {}", query.windowStartMs(), failure);
            return () -> finishQuery(query, Optional.empty(), 0);
          }
        },
        Runnable::run);
  }

  private void finishQuery(Query query, Optional<WindowContext> result, long delayMs) {
    query.callbacks().forEach(callback -> callback.accept(result));
    loop.schedule(delayMs, this::startNextQuery);
  }
}
