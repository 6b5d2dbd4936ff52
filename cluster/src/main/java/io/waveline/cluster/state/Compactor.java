package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Membership;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import java.util.List;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the state small: on the leader, moves old windows, feed events and routes into blobs. */
public final class Compactor {
  static final int MAX_ROUTE_ENTRY_COUNT = 2_048;
  private static final long MAX_INLINE_ROUTE_BYTES = 512 << 10;
  private static final long MAX_ROUTE_BLOB_COUNT = 32;

  /** Beyond this, a lost blob leaves a hole in the archive instead of an ever larger state. */
  private static final int MAX_UNSEALED_WINDOW_COUNT = 4 * ClusterState.RECENT_WINDOW_COUNT;

  private static final long CHECK_PERIOD_MS = 1_000;

  /** In the time of the published windows. */
  private static final long TRIM_CHECK_PERIOD_MS = 60_000;

  private static final long OVERSIZE_RETRY_DELAY_MS = 3_600_000;
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  private final EventLoop loop;
  private final Membership membership;
  private final StateLog stateLog;
  private final RoutingReplica routing;
  private boolean sealing;
  private boolean compactingRoutes;
  private long trimCheckWindowMs = ClusterState.NO_WINDOW;

  private Compactor(
      EventLoop loop, Membership membership, StateLog stateLog, RoutingReplica routing) {
    this.loop = loop;
    this.membership = membership;
    this.stateLog = stateLog;
    this.routing = routing;
  }

  public static void start(
      EventLoop loop, Membership membership, StateLog stateLog, RoutingReplica routing) {
    loop.scheduleRepeating(
        CHECK_PERIOD_MS, new Compactor(loop, membership, stateLog, routing)::compactState);
  }

  private void compactState() {
    if (!membership.isLeader()) {
      return;
    }
    ClusterState state = stateLog.getState();
    if (!isAwaitingArchive(state)) {
      sealPage(state.getWindows(), Command.SealWindowPage::new);
    }
    sealPage(state.getAlarms().getEntries(), Command.SealAlarmPage::new);
    sealPage(state.getAdvisories().getEvents(), Command.SealAdvisoryPage::new);
    if (!compactingRoutes && isOverLimit(state.getRoutes().getEntries())) {
      compactingRoutes = true;
      routing.encodeSnapshot(this::proposeSnapshot);
    } else if (!compactingRoutes
        && state.getNextWindowStartMs() > trimCheckWindowMs + TRIM_CHECK_PERIOD_MS) {
      compactingRoutes = true;
      trimCheckWindowMs = state.getNextWindowStartMs();
      routing.checkTrimming(this::trimRoutes);
    }
  }

  /** Only a compaction releases old changes, and they may fill the limit while the log is short. */
  private void trimRoutes(boolean needsTrimming) {
    if (!needsTrimming) {
      compactingRoutes = false;
    } else if (!stateLog.getState().getRoutes().getEntries().isEmpty()) {
      routing.encodeSnapshot(this::proposeSnapshot);
    } else {
      // A snapshot is accepted only if it replaces an entry, so a batch without effect precedes it.
      RoutePayload emptyBatch =
          new RoutePayload.Inline(RouteBatch.of(List.of(), RouteLog.NO_WATERMARK).encode());
      stateLog.propose(
          new Command.AppendRoutes(RouteLog.NO_WATERMARK, emptyBatch, List.of(), List.of()),
          _ -> routing.encodeSnapshot(this::proposeSnapshot));
    }
  }

  /** Sealing releases the verdicts, routes and topologies from which the archive is built. */
  private static boolean isAwaitingArchive(ClusterState state) {
    PagedLog<CommittedWindow> windows = state.getWindows();
    long pageEndMs = state.getWindowStartMs(windows.getTailIndex() + windows.getPageSize());
    return state.getArchive().getEndMs() < pageEndMs
        && windows.getEndIndex() - windows.getTailIndex() < MAX_UNSEALED_WINDOW_COUNT;
  }

  private void proposeSnapshot(RoutingReplica.EncodedSnapshot snapshot) {
    if (snapshot.bytes().length > BlobStore.MAX_BYTES) {
      LOG.error(
          "cannot compact the routing history: it has {} bytes, and the limit is {}",
          snapshot.bytes().length,
          BlobStore.MAX_BYTES);
      loop.schedule(OVERSIZE_RETRY_DELAY_MS, () -> compactingRoutes = false);
    } else {
      stateLog.proposeWithBlob(snapshot.command(), snapshot.bytes(), _ -> compactingRoutes = false);
    }
  }

  private <T> void sealPage(PagedLog<T> log, BiFunction<Long, ContentHash, Command> createCommand) {
    if (sealing || !log.canSealPage()) {
      return;
    }
    sealing = true;
    long pageIndex = log.getNextPageIndex();
    List<T> entries = log.copyTail(log.getTailIndex(), log.getTailIndex() + log.getPageSize());
    loop.offload(
        () -> log.encodePage(entries),
        page ->
            stateLog.proposeWithBlob(
                createCommand.apply(pageIndex, ContentHash.of(page)),
                page,
                result -> {
                  sealing = false;
                  if (result == CommandResult.ACCEPTED) {
                    compactState();
                  }
                }));
  }

  private static boolean isOverLimit(List<RouteLog.Entry> entries) {
    long inlineBytes = 0;
    long blobCount = 0;
    for (RouteLog.Entry entry : entries) {
      if (entry.payload() instanceof RoutePayload.Inline inline) {
        inlineBytes += inline.encodedBatch().length;
      } else {
        blobCount++;
      }
    }
    return entries.size() > MAX_ROUTE_ENTRY_COUNT
        || inlineBytes > MAX_INLINE_ROUTE_BYTES
        || blobCount > MAX_ROUTE_BLOB_COUNT;
  }
}
