package io.waveline.cluster.state;

import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.HistorySnapshot;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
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
  /** With more changes, the history keeps only those that the present settings need. */
  private static final long MAX_UNTRIMMED_CHANGE_COUNT = 250_000;

  private static final long RETRY_DELAY_MS = 500;
  private static final int CACHED_TOPOLOGY_COUNT = 3;

  private final EventLoop loop;
  private final ClusterState state;
  private final BlobCache<Topology> topologies;
  private final BlobCache<RouteBatch> batches;
  private final BlobCache<RoutingHistory> snapshots;
  private final List<ContextRequest> requests = new ArrayList<>();

  /** The contexts with all routes, which the roles of this node share until their commit. */
  private final List<CompleteContext> completeContexts = new ArrayList<>();

  private final RoutingQueries queries;
  private final FeedRegions feedRegions;
  private final UploadBudget uploadBudget = new UploadBudget(Runtime.getRuntime().maxMemory() / 2);
  private final RouteCapacity capacity;
  private final Deque<Runnable> pendingCopies = new ArrayDeque<>();
  private RoutingHistory history = new RoutingHistory();
  private long appliedEntryCount;
  private long reloadCount;
  private long appliedWatermarkMs = RouteLog.NO_WATERMARK;
  private boolean jobRunning;

  /** Whether {@link #history} has served a window, after which each window keeps it compiled. */
  private boolean hasServedWindow;

  /** Whether it has got a snapshot or a large batch since {@link #precompileView}. */
  private boolean hasUncompiledTables;

  private @Nullable Consumer<EncodedSnapshot> snapshotCallback;

  private record ContextRequest(
      long attempt, long windowStartMs, long minWatermarkMs, Consumer<WindowContext> callback) {}

  private record CompleteContext(long attempt, WindowInputVersions inputs, WindowContext context) {}

  /** A routing history to store as a blob, and the command to propose afterwards. */
  record EncodedSnapshot(byte[] bytes, Command.CompactRoutes command) {}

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
    queries =
        new RoutingQueries(
            loop,
            state,
            topologies,
            new BlobCache<>(
                loop,
                blobs,
                0,
                blob -> RoutingHistory.decodeForViews(Compression.decompress(blob))),
            this::copyHistory);
    capacity = RouteCapacity.createForHeap(loop, Runtime.getRuntime().maxMemory());
    feedRegions = new FeedRegions(state, topologies);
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
   * Passes the context of a recent or open window to {@code callback}, without delaying the step.
   * The result is empty if the window's routes are not committed, retained or reachable, or too
   * many queries wait. Requires {@link ClusterState#hasTopology}.
   */
  public void queryContext(long windowStartMs, Consumer<Optional<WindowContext>> callback) {
    queries.addQuery(windowStartMs, callback);
  }

  /**
   * Passes the window's context to {@code callback} once all its routes, or those up to {@code
   * minWatermarkMs}, are committed. The request is dropped when {@code attempt} is fenced or
   * replaced, or the window is committed.
   */
  public void loadPartialContext(
      long attempt, long windowStartMs, long minWatermarkMs, Consumer<WindowContext> callback) {
    for (CompleteContext cached : completeContexts) {
      if (cached.attempt() == attempt
          && cached.context().startMs() == windowStartMs
          && cached.inputs().equals(WindowInputVersions.of(state, windowStartMs))) {
        loop.execute(
            () -> {
              if (!isObsolete(attempt, windowStartMs)) {
                callback.accept(cached.context());
              }
            });
        return;
      }
    }
    requests.add(
        new ContextRequest(
            attempt, windowStartMs, Math.max(windowStartMs, minWatermarkMs), callback));
    startNextJob();
  }

  /** Returns the budget of the route requests of both HTTP and the ingest port. */
  public UploadBudget getUploadBudget() {
    return uploadBudget;
  }

  /** {@link #releaseCapacity} must follow the result of the batch. */
  void reserveCapacity(RouteCapacity.Check check) {
    capacity.addCheck(check, appliedEntryCount == state.getRoutes().getEntryCount());
    startNextJob();
  }

  void releaseCapacity(RouteBatch batch) {
    capacity.recordResult(batch);
    startNextJob();
  }

  public BlobCache<Topology> getTopologies() {
    return topologies;
  }

  FeedRegions getFeedRegions() {
    return feedRegions;
  }

  /** Encodes the history once it has every entry. A later request replaces an unanswered one. */
  void encodeSnapshot(Consumer<EncodedSnapshot> callback) {
    snapshotCallback = callback;
    startNextJob();
  }

  /** Copies all committed routes that are still in memory to {@code target}. */
  public void copyHistory(RoutingHistory target, Runnable onCopied) {
    pendingCopies.add(
        () -> {
          long watermarkMs = appliedWatermarkMs;
          long generation = state.getRoutes().getGeneration();
          runJob(
              () -> {
                history.advanceWatermark(watermarkMs);
                target.copyRoutesFrom(history);
                return target;
              },
              _ -> {
                if (generation == state.getRoutes().getGeneration()) {
                  pendingCopies.removeFirst();
                  onCopied.run();
                }
              });
        });
    startNextJob();
  }

  /** Tells {@code callback} whether a compaction would trim the history to the lookback. */
  void checkTrimming(Consumer<Boolean> callback) {
    pendingCopies.add(
        () -> {
          long retainedFromMs = state.getRoutes().getRetainedFromMs();
          pendingCopies.removeFirst();
          runJob(
              () -> {
                history.discardBefore(retainedFromMs);
                return needsTrimming();
              },
              callback);
        });
    startNextJob();
  }

  private boolean needsTrimming() {
    return history.countReplacedRoutes() > MAX_UNTRIMMED_CHANGE_COUNT;
  }

  private boolean isObsolete(long attempt, long windowStartMs) {
    return attempt < state.getAttempt()
        || (attempt == state.getAttempt() && state.isAttemptFenced())
        || windowStartMs < state.getNextWindowStartMs();
  }

  private void startNextJob() {
    requests.removeIf(request -> isObsolete(request.attempt(), request.windowStartMs()));
    completeContexts.removeIf(cached -> isObsolete(cached.attempt(), cached.context().startMs()));
    if (jobRunning || !state.hasTopology()) {
      return;
    }
    RouteLog routes = state.getRoutes();
    if (reloadCount != routes.getReloadCount()) {
      reloadCount = routes.getReloadCount();
      appliedEntryCount = routes.getSnapshots().isEmpty() ? appliedEntryCount : 0;
    }
    if (appliedEntryCount == routes.getEntryCount()) {
      appliedWatermarkMs = routes.getWatermarkMs();
      capacity.recordCurrentHistory(history.getMaxHeapBytes(), state.getLargeRouteBytes());
    }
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
    } else if (capacity.isCheckDue()) {
      RouteCapacity.Check check = capacity.removeCheck();
      long watermarkMs = appliedWatermarkMs;
      long retainedFromMs = routes.getRetainedFromMs();
      runJob(
          () -> {
            history.discardBefore(retainedFromMs);
            return RouteCapacity.measureSizes(history, watermarkMs, check);
          },
          sizes -> capacity.finishCheck(check, sizes));
    } else if (snapshotCallback != null) {
      createSnapshot(snapshotCallback);
    } else if (getCurrentTopology() == null) {
      loadBlob(topologies, state.getTopologyHash(state.getNextWindowStartMs()), _ -> finishJob());
    } else if (!pendingCopies.isEmpty()) {
      pendingCopies.getFirst().run();
    } else if (hasUncompiledTables && !hasServedWindow) {
      precompileView(Objects.requireNonNull(getCurrentTopology()));
    }
  }

  /** Compiles the tables while no window waits for them. The first one then needs only a patch. */
  private void precompileView(Topology topology) {
    hasUncompiledTables = false;
    long watermarkMs = appliedWatermarkMs;
    if (watermarkMs == RouteLog.NO_WATERMARK) {
      return;
    }
    long nextStartMs = state.getNextWindowStartMs();
    long startMs = nextStartMs == ClusterState.NO_WINDOW ? watermarkMs : nextStartMs;
    AnalysisSettings settings = state.getSettings(startMs);
    long toMs = Math.min(watermarkMs, settings.getRoutingToMs(startMs));
    runJob(
        () -> {
          history.advanceWatermark(watermarkMs);
          long fromMs = Math.max(history.getRetainedFromMs(), settings.getRoutingFromMs(startMs));
          return fromMs <= toMs
              ? Optional.of(history.getView(topology, fromMs, toMs))
              : Optional.empty();
        },
        _ -> {});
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
    return request.attempt() == state.getAttempt()
        && !isObsolete(request.attempt(), startMs)
        && watermarkMs
            >= Math.min(
                request.minWatermarkMs(), state.getSettings(startMs).getRoutingToMs(startMs));
  }

  private void restoreSnapshot(RouteLog.Snapshot snapshot) {
    loadBlob(
        snapshots,
        snapshot.hash(),
        restored -> {
          history = restored;
          hasServedWindow = false;
          hasUncompiledTables = true;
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
    switch (first.payload()) {
      case RoutePayload.Stored stored ->
          loadBlob(batches, stored.hash(), batch -> applyBatches(List.of(first), batch));
      case RoutePayload.Inline _ ->
          applyBatches(
              pending.stream()
                  .takeWhile(entry -> entry.payload() instanceof RoutePayload.Inline)
                  .toList(),
              null);
      case RoutePayload.AssignFeeds assign ->
          loadBlob(
              topologies,
              assign.previousTopologyHash(),
              previous ->
                  loadBlob(
                      topologies,
                      assign.topologyHash(),
                      topology -> applyEntry(first, List.of(previous, topology))));
      default -> applyEntry(first, List.of());
    }
  }

  private void applyEntry(RouteLog.Entry entry, List<Topology> entryTopologies) {
    runJob(
        () -> {
          entry.applyTo(history, null, entryTopologies, /* isVersion1= */ false);
          return history.getWatermarkMs();
        },
        watermarkMs -> recordApplied(1, watermarkMs));
  }

  private void applyBatches(List<RouteLog.Entry> entries, @Nullable RouteBatch storedBatch) {
    long retainedFromMs = state.getRoutes().getRetainedFromMs();
    hasUncompiledTables |= storedBatch != null;
    long version1Count = state.getRoutes().getVersion1EntryCount() - appliedEntryCount;
    runJob(
        () -> {
          for (int index = 0; index < entries.size(); index++) {
            entries.get(index).applyTo(history, storedBatch, List.of(), index < version1Count);
          }
          history.discardBefore(retainedFromMs);
          return history.getWatermarkMs();
        },
        watermarkMs -> recordApplied(entries.size(), watermarkMs));
  }

  private void recordApplied(int entryCount, long watermarkMs) {
    appliedEntryCount += entryCount;
    appliedWatermarkMs = watermarkMs;
  }

  private void createContext(long windowStartMs) {
    WindowInputVersions inputs = WindowInputVersions.of(state, windowStartMs);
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
      long windowStartMs, WindowInputVersions inputs, Topology topology, Topology previous) {
    hasServedWindow = true;
    long watermarkMs = appliedWatermarkMs;
    long retainedFromMs = state.getRoutes().getRetainedFromMs();
    runJob(
        () -> {
          history.advanceWatermark(watermarkMs);
          history.discardBefore(retainedFromMs);
          return WindowContext.createPartial(
                  windowStartMs, topology, previous, history, inputs.settings())
              .withMaintenance(inputs.maintenance());
        },
        context -> {
          if (inputs.equals(WindowInputVersions.of(state, windowStartMs))) {
            List<ContextRequest> answered = new ArrayList<>();
            requests.removeIf(
                request ->
                    request.windowStartMs() == windowStartMs
                        && isSatisfied(request, watermarkMs)
                        && answered.add(request));
            if (context.hasAllRoutes() && !answered.isEmpty()) {
              completeContexts.add(new CompleteContext(state.getAttempt(), inputs, context));
            }
            answered.forEach(request -> request.callback().accept(context));
          }
        });
  }

  /** Only the copy is a job. It is encoded beside the jobs that follow. */
  private void createSnapshot(Consumer<EncodedSnapshot> callback) {
    snapshotCallback = null;
    long watermarkMs = appliedWatermarkMs;
    long entryCount = appliedEntryCount;
    long fromWindowMs = state.getRoutes().getLiveFromMs();
    long untilWindowMs = state.getNextWindowStartMs();
    boolean isGrouped = state.getLogVersion() >= RouteLog.MIN_VERSION_WITH_PREFIX_SETS;
    this.<Supplier<EncodedSnapshot>>runJob(
        () -> {
          history.advanceWatermark(watermarkMs);
          boolean isTrimmed = needsTrimming();
          HistorySnapshot copy = history.createSnapshot();
          return () -> {
            byte[] bytes = Compression.compress(copy.encode(isGrouped));
            return new EncodedSnapshot(
                bytes,
                new Command.CompactRoutes(
                    new RouteLog.Snapshot(
                        ContentHash.of(bytes), entryCount, fromWindowMs, untilWindowMs),
                    isTrimmed));
          };
        },
        encoder -> loop.offload(encoder, callback));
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
