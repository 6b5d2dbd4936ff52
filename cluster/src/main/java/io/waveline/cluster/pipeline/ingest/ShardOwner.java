package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.Attempt;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Windows;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.protocol.Frame;
import io.waveline.runtime.Connection;
import io.waveline.storage.segment.SegmentStore;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this node's batches from receipt to acknowledgement, in bounded memory.
 *
 * <p>The total is one and a half times the limit. The oldest window may take the whole limit, and
 * an eighth more for its {@link ShedMessages}. A receipt cannot be taken back within an attempt, so
 * later windows may fill only the rest. Committed batches that await their answers count too.
 */
public final class ShardOwner {
  private static final Logger LOG = LoggerFactory.getLogger(ShardOwner.class);

  /**
   * Lets the other senders go on while a window waits for one of them. It includes the longest
   * horizon.
   */
  private static final int NEAR_WINDOW_COUNT = 4;

  /**
   * Applies during the oldest window's step. In a backlog, receiving and copying each further
   * window would delay that step by most of a window's cost.
   */
  private static final int STEP_WINDOW_COUNT = 2;

  /** Live traffic explains a commit that is this many windows behind the routes. */
  private static final int MAX_LIVE_WINDOW_COUNT = 3;

  /** A backlog of small windows is accepted further ahead, so that their latencies overlap. */
  private static final int FAR_WINDOW_COUNT = 32;

  private static final long MAX_FAR_BYTES = 64 << 20;

  /** Well below the 10 s after which a sender with a full buffer gives up its answers. */
  private static final long PROGRESS_TIMEOUT_MS = 5_000;

  /** Half of the time after which a sender repeats an unanswered batch of a committed window. */
  private static final long RECEIPT_PERIOD_MS = 5_000;

  private final NodeServices services;
  private final ClusterState state;
  private final CommitLookup lookup;
  private final PipelineCounters counters;

  private final NavigableMap<Long, OpenWindow> windows = new TreeMap<>();

  /** The counted batches that are acknowledged once they have their copies. */
  private final NavigableMap<Long, OpenWindow> committedWindows = new TreeMap<>();

  private Consumer<HeldBatch> onCountedBatch = _ -> {};
  private Runnable onCapacityAvailable = () -> {};
  private Predicate<HeldBatch> isOwned = _ -> false;
  private long maxBytes;
  private long heapBytes;
  private long lastCommittedBytes;
  private long lastQueriedWindowMs = Long.MIN_VALUE;
  private long lastCountedWindowMs = Long.MIN_VALUE;
  private long sealedBeforeMs = Long.MIN_VALUE;

  /** Until this window is frozen or committed, senders resend nothing else. */
  private long urgentWindowMs = ClusterState.NO_WINDOW;

  /** When the oldest window last got a batch, was frozen or was committed. */
  private long lastProgressMs;

  private long lastReceiptsMs;
  private long lastShedWindowMs = ClusterState.NO_WINDOW;

  public ShardOwner(
      NodeServices services, CommitLookup lookup, PipelineCounters counters, long maxBytes) {
    this.services = services;
    this.state = services.state();
    this.lookup = lookup;
    this.counters = counters;
    this.maxBytes = maxBytes;
    lastReceiptsMs = services.loop().getMonotonicMs();
    lookup.setCopyListener(this::startSegments);
  }

  public long getHeapBytes() {
    return heapBytes + committedWindows.values().stream().mapToLong(OpenWindow::getHeapBytes).sum();
  }

  public long getFreeBytes() {
    return maxBytes - getHeapBytes();
  }

  /** Returns whether more windows await their commit than live traffic explains. */
  public boolean hasBacklog() {
    return windows.size() + committedWindows.size() > MAX_LIVE_WINDOW_COUNT
        || (hasLargeWindows() && isBehindRoutes())
        || heapBytes >= maxBytes / 2;
  }

  /**
   * Returns the start of the first window that is not accepted now. The windows after the run that
   * follows a skipped span wait for its commit, because they may be skipped too.
   */
  long getAcceptBeforeMs() {
    long runEndMs = state.getSkippedWindows().getRunEndMs();
    return Math.min(
        findMemoryLimitMs(), state.getNextWindowStartMs() < runEndMs ? runEndMs : Long.MAX_VALUE);
  }

  /** Returns the start of the first window for which there is no room now. */
  private long findMemoryLimitMs() {
    long oldestMs = getOldestWindowMs();
    if (oldestMs == Long.MAX_VALUE) {
      return oldestMs;
    }
    int windowCount = 1;
    if (oldestMs == urgentWindowMs) {
      return oldestMs + Windows.LENGTH_MS;
    } else if (!hasLargeWindows()) {
      windowCount = FAR_WINDOW_COUNT;
    } else if (heapBytes < maxBytes && heapBytes - getWindowBytes(oldestMs) < getMaxLaterBytes()) {
      OpenWindow oldest = windows.get(oldestMs);
      windowCount =
          oldest != null && oldest.isFrozen() && lastQueriedWindowMs >= oldestMs
              ? STEP_WINDOW_COUNT + (lastCountedWindowMs >= oldestMs ? 1 : 0)
              : NEAR_WINDOW_COUNT;
    }
    return oldestMs + windowCount * Windows.LENGTH_MS;
  }

  /** Returns the first held window from {@code fromMs} on, or {@code Long.MAX_VALUE}. */
  public long findNextWindowMs(long fromMs) {
    return Objects.requireNonNullElse(windows.ceilingKey(fromMs), Long.MAX_VALUE);
  }

  /** Sets who is told when {@link #getAcceptBeforeMs} may have risen without a commit. */
  public void setCapacityListener(Runnable listener) {
    onCapacityAvailable = listener;
  }

  /**
   * Makes room for the next window of a backlog already when the step has passed over this node's
   * records. It then arrives while the localizer concludes, instead of slowing the next step down.
   */
  public void markWindowCounted(long startMs) {
    lastCountedWindowMs = startMs;
    onCapacityAvailable.run();
  }

  /** Until its first query, a frozen window may wait for the windows within its horizon. */
  public void markWindowQueried(long startMs) {
    lastQueriedWindowMs = startMs;
  }

  /**
   * Returns the counted batches of the windows that start from {@code fromMs} and before {@code
   * toMs}. Further batches of those are late, since an earlier window's verdict would lack them.
   */
  public List<byte[]> sealWindows(long fromMs, long toMs) {
    sealedBeforeMs = Math.max(sealedBeforeMs, toMs);
    Collection<OpenWindow> sealed = windows.subMap(fromMs, toMs).values();
    sealed.forEach(OpenWindow::seal);
    startSegments();
    return sealed.stream()
        .flatMap(window -> window.listCountedBatches().stream())
        .map(batch -> batch.messages)
        .toList();
  }

  /** Resumes deferred copies, and tells senders that they need not repeat the waiting batches. */
  public void onTick() {
    long nowMs = services.loop().getMonotonicMs();
    startSegments();
    if (services.segments().areCrossZoneCopiesSlow() && !committedWindows.isEmpty()) {
      services.segments().recordBusyPeriod();
    }
    if (nowMs - lastReceiptsMs >= RECEIPT_PERIOD_MS) {
      lastReceiptsMs = nowMs;
      committedWindows
          .values()
          .forEach(window -> window.getBatches().forEach(HeldBatch::sendReceipt));
      lookup.listUnstoredBatches().forEach(HeldBatch::sendReceipt);
    }
  }

  /** Returns whether the batch is held already. Its answer then goes to {@code connection} too. */
  boolean acceptRepeat(Connection connection, Frame.Batch frame) {
    OpenWindow window =
        windows.getOrDefault(frame.windowStartMs(), committedWindows.get(frame.windowStartMs()));
    HeldBatch repeated =
        window == null
            ? null
            : window.findBatch(new HeldBatch.Key(frame.senderId(), frame.requestId()));
    if (repeated != null) {
      repeated.addConnection(connection);
      repeated.sendReceipt();
    }
    return repeated != null;
  }

  /** Makes the answers to all held batches of {@code senderId} go to {@code connection} too. */
  void addConnection(long senderId, Connection connection) {
    listAllWindows().stream()
        .flatMap(window -> window.getBatches().stream())
        .filter(batch -> batch.getSenderId() == senderId)
        .forEach(batch -> batch.addConnection(connection));
  }

  /** Takes a valid batch of an owned shard and an uncommitted window, if there is room. */
  void acceptBatch(Connection connection, Frame.Batch frame, int messageCount) {
    HeldBatch batch = new HeldBatch(connection, frame, frame.messages(), messageCount);
    long startMs = batch.windowStartMs;

    if (startMs >= getAcceptBeforeMs() || state.getSkippedWindows().isSkipped(startMs)) {
      batch.sendRetry();
      return;
    }
    long oldestMs = getOldestWindowMs();
    if (startMs > oldestMs
        && heapBytes - getWindowBytes(oldestMs) + batch.getHeapBytes() > getMaxLaterBytes()) {
      urgentWindowMs = oldestMs;
      batch.sendRetry();
      return;
    }
    if (getWindowBytes(startMs) >= maxBytes
        || getWindowBytes(startMs) + batch.getHeapBytes() > getMaxWindowBytes()) {
      batch = shedBatch(connection, frame, messageCount);
    } else if (!committedWindows.isEmpty()
        && getHeapBytes() + batch.getHeapBytes() > getMaxWindowBytes() + getMaxLaterBytes()) {
      batch.sendRetry();
      return;
    }
    holdBatch(batch);
    recordProgress(startMs);
    counters.receivedBytes += frame.messages().length;
    batch.sendReceipt();
    startSegments();
  }

  private void recordProgress(long windowStartMs) {
    if (windowStartMs <= getOldestWindowMs()) {
      lastProgressMs = services.loop().getMonotonicMs();
    }
  }

  /** Includes a margin for the batch with which a window reaches the limit. */
  private long getMaxWindowBytes() {
    return maxBytes + maxBytes / 16;
  }

  private long getMaxLaterBytes() {
    return maxBytes * 3 / 2 - getMaxWindowBytes() - getMaxShedBytes();
  }

  private long getMaxShedBytes() {
    return maxBytes / 8;
  }

  private void holdBatch(HeldBatch batch) {
    OpenWindow window = getWindow(batch.windowStartMs);
    if (batch.windowStartMs < sealedBeforeMs) {
      window.seal();
    }
    window.addBatch(batch);
    if (batch.messages.length > 0 && !window.isSealed()) {
      onCountedBatch.accept(batch);
    }
    heapBytes += batch.getHeapBytes();
  }

  /** Returns the batches that count in the window, or will once it is frozen in this attempt. */
  public List<HeldBatch> listCountedBatches(long startMs) {
    OpenWindow window = windows.get(startMs);
    return window == null ? List.of() : window.listCountedBatches();
  }

  /** Sets who is told of each addition to {@link #listCountedBatches}. */
  public void setBatchListener(Consumer<HeldBatch> listener) {
    onCountedBatch = listener;
  }

  /** See {@link OpenWindow#freeze}. */
  public void freezeWindow(long attempt, long startMs, Consumer<byte[]> onDurable) {
    OpenWindow window = getWindow(startMs);
    counters.shedMessageCount += window.shedMessages.getMessageCount();
    for (HeldBatch batch : window.shedMessages.removeBatches()) {
      if (isOwned.test(batch) && startMs >= sealedBeforeMs) {
        counters.shedMessageCount -= batch.messageCount;
        holdBatch(batch);
      }
    }
    window.freeze(attempt, onDurable);
    recordProgress(startMs);
    urgentWindowMs = ClusterState.NO_WINDOW;
    onCapacityAvailable.run();
    startSegments();
  }

  /** Keeps the batches whose shards have stayed here; their senders resend the others. */
  public void startAttempt(Attempt attempt, long newMaxBytes, IntPredicate isHolderIntact) {
    maxBytes = newMaxBytes;
    lastQueriedWindowMs = Long.MIN_VALUE;
    sealedBeforeMs = Long.MIN_VALUE;
    isOwned = batch -> attempt.ownsShard(batch.shardIndex, batch.attempt);
    urgentWindowMs = hasLargeWindows() ? state.getNextAnalyzedWindowMs() : ClusterState.NO_WINDOW;
    for (OpenWindow window : windows.values()) {
      window.reopen();
      window.retainBatchesAndCopies(isOwned, isHolderIntact);
    }
    committedWindows
        .values()
        .forEach(window -> window.retainBatchesAndCopies(_ -> true, isHolderIntact));
    windows.values().removeIf(OpenWindow::isEmpty);
    heapBytes = windows.values().stream().mapToLong(OpenWindow::getHeapBytes).sum();
    startSegments();
  }

  /** Answers the batches of the windows that are committed, and drops those of skipped ones. */
  public void releaseCommittedWindows() {
    while (!windows.isEmpty() && windows.firstKey() < state.getNextWindowStartMs()) {
      long startMs = windows.firstKey();
      OpenWindow window = windows.pollFirstEntry().getValue();
      counters.shedMessageCount += window.shedMessages.getMessageCount();
      lastCommittedBytes = window.getHeapBytes();
      heapBytes -= lastCommittedBytes;
      CommittedWindow commit = state.isInGap(startMs) ? null : state.getRecentWindow(startMs);
      for (HeldBatch batch : window.removeUncountedBatches(commit)) {
        if (batch.messages.length == 0 || !lookup.submitBatch(batch)) {
          batch.sendRetry();
        }
      }
      committedWindows.put(startMs, window);
      recordProgress(startMs);
      loadRejectedMessages(window, commit);
      advanceCopies();
    }
    while (!windows.isEmpty() && windows.firstKey() < state.getNextAnalyzedWindowMs()) {
      OpenWindow skipped = windows.pollFirstEntry().getValue();
      heapBytes -= skipped.getHeapBytes();
      skipped.removeUncountedBatches(null).forEach(HeldBatch::sendRetry);
      startSegments();
    }
  }

  private void loadRejectedMessages(OpenWindow window, @Nullable CommittedWindow commit) {
    if (commit == null || window.listCountedBatches().isEmpty()) {
      window.rejected = new RejectedMessages();
      return;
    }
    lookup.fetchManifest(
        commit,
        manifest -> {
          window.rejected = manifest.rejected();
          advanceCopies();
        },
        () -> {
          window.removeUncountedBatches(null).forEach(HeldBatch::sendRetry);
          advanceCopies();
        });
  }

  private void advanceCopies() {
    for (OpenWindow window : committedWindows.values()) {
      RejectedMessages rejected = window.rejected;
      if (rejected != null) {
        for (HeldBatch batch : window.removeStoredBatches()) {
          batch.sendOutcomes(
              rejected.isEmpty()
                  ? batch.repeatOutcome(Frame.Outcome.ACKED)
                  : batch.computeOutcomes(_ -> Frame.Outcome.ACKED, rejected),
              counters);
        }
      }
    }
    committedWindows.values().removeIf(OpenWindow::isEmpty);
    windows.values().forEach(OpenWindow::answerFreeze);
    startSegments();
  }

  private boolean hasLargeWindows() {
    return Math.max(heapBytes, lastCommittedBytes) >= Math.min(MAX_FAR_BYTES, maxBytes / 4);
  }

  private boolean mayDeferCopies(long startMs) {
    return Stream.concat(
                committedWindows.values().stream(),
                windows.headMap(startMs, true).values().stream())
            .mapToLong(OpenWindow::computeUnstoredBytes)
            .sum()
        <= maxBytes / 4;
  }

  private List<OpenWindow> listAllWindows() {
    return Stream.concat(committedWindows.values().stream(), windows.values().stream()).toList();
  }

  /**
   * Drops a batch of a window that alone exceeds the memory. Refusing it would hold its sender's
   * watermark back, and the window with it, forever. After the commit its messages are reported as
   * late, except for the {@link ShedMessages}.
   */
  private HeldBatch shedBatch(Connection connection, Frame.Batch frame, int messageCount) {
    counters.shedMessageCount +=
        getWindow(frame.windowStartMs())
            .shedMessages
            .addBatch(frame, messageCount, getMaxShedBytes());
    if (frame.windowStartMs() != lastShedWindowMs) {
      lastShedWindowMs = frame.windowStartMs();
      LOG.warn(
          "window {} exceeds this node's {} bytes of message memory and will lack the rest;"
              + " add memory or analyzers",
          lastShedWindowMs,
          maxBytes);
    }
    return new HeldBatch(connection, frame, new byte[0], messageCount);
  }

  /** Returns whether overdue windows are advancing over slow links, which copies would share. */
  private boolean shouldDeferCopies() {
    return services.segments().areCrossZoneCopiesSlow()
        && isBehindRoutes()
        && services.loop().getMonotonicMs() - lastProgressMs < PROGRESS_TIMEOUT_MS
        && !windows.isEmpty()
        && mayDeferCopies(windows.lastKey());
  }

  private boolean isBehindRoutes() {
    return getOldestWindowMs() + MAX_LIVE_WINDOW_COUNT * Windows.LENGTH_MS
        < state.getRoutingWatermarkMs();
  }

  private void startSegments() {
    if (shouldDeferCopies()) {
      return;
    }
    int limit = services.segments().getConcurrencyLimit();
    boolean isLimited = limit < SegmentStore.MAX_CONCURRENCY;
    int availableCount = isLimited ? limit - lookup.getCopyingCount() : limit;
    for (OpenWindow window : listAllWindows()) {
      availableCount -= window.startSegments(availableCount, this::advanceCopies);
    }
    lookup.startCopies(isLimited ? availableCount : Integer.MAX_VALUE);
  }

  private long getOldestWindowMs() {
    if (state.getNextWindowStartMs() != ClusterState.NO_WINDOW) {
      return state.getNextAnalyzedWindowMs();
    }
    return windows.entrySet().stream()
        .filter(entry -> entry.getValue().getHeapBytes() > 0)
        .mapToLong(entry -> entry.getKey())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private long getWindowBytes(long startMs) {
    OpenWindow window = windows.get(startMs);
    return window == null ? 0 : window.getHeapBytes();
  }

  private OpenWindow getWindow(long startMs) {
    return windows.computeIfAbsent(
        startMs, _ -> new OpenWindow(services, startMs, () -> mayDeferCopies(startMs)));
  }
}
