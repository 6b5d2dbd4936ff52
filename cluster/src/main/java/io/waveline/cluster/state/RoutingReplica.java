package io.waveline.cluster.state;

import io.waveline.analysis.AnalysisSettings;
import io.waveline.analysis.WindowContext;
import io.waveline.cluster.blob.BlobStore;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the topology and the routing history.
 *
 * <p>The history has one writer, so the work on it is a series of jobs on the compute pool, one at
 * a time. After each job {@link #startNextJob} derives the next one from the state alone, which
 * makes an installed snapshot or an unavailable blob no special case.
 */
public final class RoutingReplica {
  /** The largest {@link AnalysisSettings#routingLookbackMs} that a later setting can ask for. */
  private static final long MAX_LOOKBACK_MS = 3_600_000;

  private static final long RETRY_DELAY_MS = 500;
  private static final int CACHED_TOPOLOGY_COUNT = 3;

  private final EventLoop loop;
  private final ClusterState state;
  private final BlobCache<Topology> topologies;
  private final BlobCache<RouteBatch> batches;
  private final BlobCache<RoutingHistory> snapshots;
  private final List<ContextRequest> requests = new ArrayList<>();
  private RoutingHistory history = new RoutingHistory();
  private long appliedEntryCount;
  private long appliedWatermarkMs = RouteLog.NO_WATERMARK;
  private boolean jobRunning;
  private @Nullable Consumer<EncodedSnapshot> snapshotCallback;

  private record ContextRequest(
      long windowStartMs, long minWatermarkMs, Consumer<WindowContext> callback) {}

  /** A routing history to store as a blob, and the command to propose afterwards. */
  record EncodedSnapshot(byte[] bytes, Command.CompactRoutes command) {}

  /** What a window's context depends on besides the routes, which never change. */
  private record Inputs(
      ContentHash topologyHash, ContentHash previousTopologyHash, AnalysisSettings settings) {}

  public RoutingReplica(EventLoop loop, BlobStore blobs, ClusterState state) {
    this.loop = loop;
    this.state = state;
    topologies =
        new BlobCache<>(
            loop,
            blobs,
            CACHED_TOPOLOGY_COUNT,
            blob -> Topology.decode(Compression.decompress(blob)));
    batches = new BlobCache<>(loop, blobs, 0, RouteBatch::decode);
    snapshots =
        new BlobCache<>(
            loop, blobs, 0, blob -> RoutingHistory.decode(Compression.decompress(blob)));
    state.addListener(this::startNextJob);
  }

  /** Saves fetching and decoding a topology that this node has parsed itself. */
  public void cacheTopology(EncodedTopology encoded) {
    topologies.put(encoded.blobHash(), encoded.topology());
  }

  /** Returns the topology of the next window, or null if this node has not loaded it yet. */
  public @Nullable Topology getCurrentTopology() {
    return state.hasTopology()
        ? topologies.getIfPresent(state.getTopologyHash(state.getNextWindowStartMs()))
        : null;
  }

  /**
   * Passes the topology with {@code hash} to {@code callback}; retries while the state names it.
   */
  public void loadTopology(ContentHash hash, Consumer<Topology> callback) {
    topologies.load(
        hash,
        topology -> {
          if (topology.isPresent()) {
            callback.accept(topology.get());
          } else if (state.getRetainedBlobs().contains(hash)) {
            loop.schedule(RETRY_DELAY_MS, () -> loadTopology(hash, callback));
          }
        });
  }

  /** Requires {@link ClusterState#hasTopology}. */
  public void loadTopology(long windowStartMs, Consumer<Topology> callback) {
    loadTopology(state.getTopologyHash(windowStartMs), callback);
  }

  /**
   * Passes the window's context to {@code callback} once its routes are committed. The context
   * agrees with the state at the time of the call to {@code callback}. There is no call for a
   * window before {@link ClusterState#getFirstRecentWindowStartMs}.
   */
  public void loadContext(long windowStartMs, Consumer<WindowContext> callback) {
    loadPartialContext(windowStartMs, Long.MAX_VALUE, callback);
  }

  /** Like {@link #loadContext}, but waits for the routes only up to {@code minWatermarkMs}. */
  public void loadPartialContext(
      long windowStartMs, long minWatermarkMs, Consumer<WindowContext> callback) {
    requests.add(
        new ContextRequest(windowStartMs, Math.max(windowStartMs, minWatermarkMs), callback));
    startNextJob();
  }

  /** Encodes the history once it has every entry. A later request replaces an unanswered one. */
  void encodeSnapshot(Consumer<EncodedSnapshot> callback) {
    snapshotCallback = callback;
    startNextJob();
  }

  private void startNextJob() {
    if (jobRunning || !state.hasTopology()) {
      return;
    }
    RouteLog routes = state.getRoutes();
    if (appliedEntryCount == routes.getEntryCount()) {
      appliedWatermarkMs = routes.getWatermarkMs();
    }
    requests.removeIf(request -> request.windowStartMs() < state.getFirstRecentWindowStartMs());
    OptionalLong readyWindowMs =
        requests.stream()
            .filter(request -> isSatisfied(request, appliedWatermarkMs))
            .mapToLong(ContextRequest::windowStartMs)
            .min();
    if (appliedEntryCount < routes.getFirstEntryIndex()) {
      restoreSnapshot(routes.getSnapshots().getLast());
    } else if (readyWindowMs.isPresent() && !hasPendingRewind()) {
      createContext(readyWindowMs.getAsLong());
    } else if (appliedEntryCount < routes.getEntryCount()) {
      applyEntries(routes);
    } else if (snapshotCallback != null) {
      createSnapshot(snapshotCallback);
    } else if (getCurrentTopology() == null) {
      loadBlob(topologies, state.getTopologyHash(state.getNextWindowStartMs()), _ -> finishJob());
    }
  }

  /** Returns whether the history may have a watermark that the log has taken back. */
  private boolean hasPendingRewind() {
    RouteLog routes = state.getRoutes();
    long appliedCount = appliedEntryCount - routes.getFirstEntryIndex();
    return appliedCount < 0
        || routes.getEntries().stream()
            .skip(appliedCount)
            .anyMatch(entry -> entry.payload() instanceof RoutePayload.Rewind);
  }

  private boolean isSatisfied(ContextRequest request, long watermarkMs) {
    long startMs = request.windowStartMs();
    return watermarkMs
        >= Math.min(request.minWatermarkMs(), state.getSettings(startMs).getRoutingToMs(startMs));
  }

  private void restoreSnapshot(RouteLog.Snapshot snapshot) {
    loadBlob(
        snapshots,
        snapshot.hash(),
        restored -> {
          history = restored;
          appliedEntryCount = snapshot.entryCount();
          appliedWatermarkMs = restored.getWatermarkMs();
          finishJob();
        });
  }

  /** Applies the next entry if it is a blob, and otherwise all entries up to the next blob. */
  private void applyEntries(RouteLog routes) {
    List<RouteLog.Entry> pending =
        routes
            .getEntries()
            .subList(
                (int) (appliedEntryCount - routes.getFirstEntryIndex()),
                routes.getEntries().size());
    RouteLog.Entry first = pending.getFirst();
    if (first.payload() instanceof RoutePayload.Stored stored) {
      loadBlob(batches, stored.hash(), batch -> applyBatches(List.of(first), _ -> batch));
    } else if (first.payload() instanceof RoutePayload.Rewind rewind) {
      runJob(
          () -> {
            history.rewindWatermark(rewind.timeMs());
            return history.getWatermarkMs();
          },
          watermarkMs -> recordApplied(1, watermarkMs));
    } else if (first.payload() instanceof RoutePayload.Restore) {
      runJob(
          () -> {
            history.advanceWatermark(first.previousWatermarkMs());
            history.markRestored();
            return history.getWatermarkMs();
          },
          watermarkMs -> recordApplied(1, watermarkMs));
    } else {
      applyBatches(
          pending.stream()
              .takeWhile(entry -> entry.payload() instanceof RoutePayload.Inline)
              .toList(),
          payload -> RouteBatch.decode(((RoutePayload.Inline) payload).encodedBatch()));
    }
  }

  private void applyBatches(
      List<RouteLog.Entry> entries, Function<RoutePayload, RouteBatch> decoder) {
    long liveFromMs = state.getRoutes().getLiveFromMs();
    long version1Count = state.getRoutes().getVersion1EntryCount() - appliedEntryCount;
    runJob(
        () -> {
          for (int index = 0; index < entries.size(); index++) {
            RouteLog.Entry entry = entries.get(index);
            history.advanceWatermark(entry.previousWatermarkMs());
            RouteBatch batch = decoder.apply(entry.payload());
            history.addUpdates(
                index >= version1Count
                    ? batch
                    : batch.selectUpdates(
                        timeMs -> timeMs > entry.previousWatermarkMs(), batch.getWatermarkMs()));
          }
          if (liveFromMs != ClusterState.NO_WINDOW
              && liveFromMs - MAX_LOOKBACK_MS > history.getRetainedFromMs()) {
            history.discardBefore(liveFromMs - MAX_LOOKBACK_MS);
          }
          return history.getWatermarkMs();
        },
        watermarkMs -> recordApplied(entries.size(), watermarkMs));
  }

  private void recordApplied(int entryCount, long watermarkMs) {
    appliedEntryCount += entryCount;
    appliedWatermarkMs = watermarkMs;
  }

  private void createContext(long windowStartMs) {
    Inputs inputs = getInputs(windowStartMs);
    loadBlob(
        topologies,
        inputs.previousTopologyHash(),
        previous ->
            loadBlob(
                topologies,
                inputs.topologyHash(),
                topology -> createContext(windowStartMs, inputs, topology, previous)));
  }

  private void createContext(
      long windowStartMs, Inputs inputs, Topology topology, Topology previous) {
    long watermarkMs = appliedWatermarkMs;
    Consumer<RoutingHistory> createFrom =
        source ->
            runJob(
                () -> {
                  history.advanceWatermark(watermarkMs);
                  return WindowContext.createPartial(
                      windowStartMs, topology, previous, source, inputs.settings());
                },
                context -> {
                  if (inputs.equals(getInputs(windowStartMs)) && !hasPendingRewind()) {
                    List<ContextRequest> answered = new ArrayList<>();
                    requests.removeIf(
                        request ->
                            request.windowStartMs() == windowStartMs
                                && isSatisfied(request, watermarkMs)
                                && answered.add(request));
                    answered.forEach(request -> request.callback().accept(context));
                  }
                });
    RouteLog.Snapshot archived = state.getRoutes().findSnapshot(windowStartMs);
    if (archived == null
        || inputs.settings().getRoutingFromMs(windowStartMs) >= history.getRetainedFromMs()) {
      createFrom.accept(history);
    } else {
      loadBlob(snapshots, archived.hash(), createFrom);
    }
  }

  private void createSnapshot(Consumer<EncodedSnapshot> callback) {
    snapshotCallback = null;
    long watermarkMs = appliedWatermarkMs;
    long entryCount = appliedEntryCount;
    long fromWindowMs = state.getRoutes().getLiveFromMs();
    long untilWindowMs = state.getNextWindowStartMs();
    runJob(
        () -> {
          history.advanceWatermark(watermarkMs);
          byte[] bytes = Compression.compress(history.encode());
          return new EncodedSnapshot(
              bytes,
              new Command.CompactRoutes(
                  new RouteLog.Snapshot(
                      ContentHash.of(bytes), entryCount, fromWindowMs, untilWindowMs)));
        },
        callback);
  }

  private Inputs getInputs(long windowStartMs) {
    return new Inputs(
        state.getTopologyHash(windowStartMs),
        state.getTopologyHash(windowStartMs - Windows.LENGTH_MS),
        state.getSettings(windowStartMs));
  }

  /** Starts or continues a job; if the blob is unavailable, the job ends after a delay. */
  private <T> void loadBlob(BlobCache<T> cache, ContentHash hash, Consumer<T> continuation) {
    jobRunning = true;
    cache.load(
        hash,
        value ->
            value.ifPresentOrElse(
                continuation, () -> loop.schedule(RETRY_DELAY_MS, this::finishJob)));
  }

  private <T> void runJob(Supplier<T> work, Consumer<T> onResult) {
    jobRunning = true;
    loop.offload(
        work,
        result -> {
          onResult.accept(result);
          finishJob();
        });
  }

  private void finishJob() {
    jobRunning = false;
    startNextJob();
  }
}
