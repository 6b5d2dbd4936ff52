package io.waveline.cluster.state;

import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.EventLoop;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Refuses a batch with which the routing history would not fit in this node's heap. Most batches
 * pass on a bound of both sizes; the others wait for a measurement of the history. Other nodes
 * admit batches at the same time, so the command of a large one states how much room was left.
 */
final class RouteCapacity {
  private static final long MEASUREMENT_TIMEOUT_MS = 30_000;

  /** A batch is small below the limit divided by this. Only those may use the last quarter. */
  private static final int SMALL_BATCH_DIVISOR = 32;

  /**
   * A batch, and the callbacks of which exactly one runs.
   *
   * @param staysPending whether its updates wait for the feed of another region
   * @param onAdmitted gets the command to propose, which is {@code command} or contains it
   */
  record Check(
      RouteBatch batch,
      Command.AppendRoutes command,
      boolean staysPending,
      Consumer<Command> onAdmitted,
      Consumer<RouteAdmission.Outcome> onRejected) {}

  /**
   * The estimated heap of the history, of its pending updates alone, and what a batch would add.
   */
  record Sizes(long historyBytes, long pendingBytes, long growthBytes) {}

  private final EventLoop loop;
  private final long limitBytes;
  private final SequencedMap<Check, EventLoop.Timer> checks = new LinkedHashMap<>();

  /** The growth by each admitted batch whose proposal has no result yet. */
  private final IdentityHashMap<RouteBatch, Long> proposedBytes = new IdentityHashMap<>();

  private long unappliedBytes;
  private long maxHistoryBytes;

  /** The {@link ClusterState#getLargeRouteBytes} of the latest {@link #recordCurrentHistory}. */
  private long countedLargeBytes;

  /** The growth that was admitted beyond the limit since a measured batch last fitted. */
  private long excessBytes;

  RouteCapacity(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  static RouteCapacity createForHeap(EventLoop loop, long heapBytes) {
    return new RouteCapacity(loop, heapBytes / 3 * 2);
  }

  /**
   * Admits the batch at once or queues it. {@code isCurrent} is whether the history has all
   * entries.
   */
  void addCheck(Check check, boolean isCurrent) {
    long batchBytes = check.batch().getColumns().estimateHeapBytes();
    long boundBytes = maxHistoryBytes + (check.staysPending() ? limitBytes / 2 : 0);
    if (batchBytes == 0
        || ((isCurrent || isSmall(batchBytes)) && hasRoom(boundBytes, batchBytes))) {
      admitBatch(check, boundBytes, batchBytes);
      return;
    }
    checks.put(
        check,
        loop.schedule(
            MEASUREMENT_TIMEOUT_MS,
            () -> {
              checks.remove(check);
              requestRepeat(
                  check, "this node is still applying earlier routes; repeat the request");
            }));
  }

  /** A batch may repeat one that is being proposed, so it is measured after that. */
  boolean isCheckDue() {
    return !checks.isEmpty() && isSmall(sumAdmittedBytes());
  }

  Check removeCheck() {
    Map.Entry<Check, EventLoop.Timer> first = checks.pollFirstEntry();
    first.getValue().cancel();
    return first.getKey();
  }

  /** Applies the committed {@code watermarkMs} first, since an update in force needs more heap. */
  static Sizes measureSizes(RoutingHistory history, long watermarkMs, Check check) {
    history.advanceWatermark(watermarkMs);
    return new Sizes(
        history.estimateHeapBytes(),
        history.estimatePendingBytes(),
        history.estimateGrowthBytes(check.batch()));
  }

  void finishCheck(Check check, Sizes sizes) {
    if (check.staysPending()
        && !isSmall(sizes.pendingBytes())
        && sizes.historyBytes() > limitBytes / 2) {
      // The rest is kept for the feed that the pending updates wait for.
      requestRepeat(
          check,
          "updates of %d bytes wait for the route feed of another region; repeat the request"
              .formatted(sizes.pendingBytes()));
      return;
    }
    boolean fits = hasRoom(sizes.historyBytes(), sizes.growthBytes());
    if (fits || mayExceedLimit(check, sizes)) {
      excessBytes = fits ? 0 : excessBytes + sizes.growthBytes();
      admitBatch(check, sizes.historyBytes(), sizes.growthBytes());
      return;
    }
    String refusal =
        "the routing history needs %d bytes of memory and these routes %d more, but this node's heap allows %d; raise -Xmx on all analyzers"
            .formatted(
                sizes.historyBytes() + sumAdmittedBytes(),
                sizes.growthBytes(),
                getLimitBytes(sizes.growthBytes()));
    check.onRejected().accept(RouteAdmission.Outcome.ofRefusal(refusal));
  }

  /** Records that the proposal of {@code batch} has ended. */
  void recordResult(RouteBatch batch) {
    unappliedBytes += Objects.requireNonNullElse(proposedBytes.remove(batch), 0L);
  }

  /** Records the bound of a history that has all entries of the log. */
  void recordCurrentHistory(long maxBytes, long largeRouteBytes) {
    maxHistoryBytes = maxBytes;
    countedLargeBytes = largeRouteBytes;
    unappliedBytes = 0;
  }

  private static void requestRepeat(Check check, String reason) {
    check.onRejected().accept(RouteAdmission.Outcome.ofRetry(reason));
  }

  private void admitBatch(Check check, long historyBytes, long growthBytes) {
    proposedBytes.put(check.batch(), growthBytes);
    long maxTotalBytes = countedLargeBytes + getLimitBytes(growthBytes) - historyBytes;
    check
        .onAdmitted()
        .accept(
            isSmall(growthBytes)
                ? check.command()
                : new Command.AppendLargeRoutes(check.command(), growthBytes, maxTotalBytes));
  }

  /** Pending updates are freed only by the slowest region's batch, which may have a few changes. */
  private boolean mayExceedLimit(Check check, Sizes sizes) {
    return !check.staysPending()
        && check.batch().findLatestTimeMs() <= check.batch().getWatermarkMs()
        && (sizes.growthBytes() == 0
            || (isSmall(excessBytes + sizes.growthBytes())
                && hasRoom(sizes.historyBytes() - sizes.pendingBytes(), sizes.growthBytes())));
  }

  private boolean hasRoom(long historyBytes, long growthBytes) {
    return historyBytes + sumAdmittedBytes() + growthBytes <= getLimitBytes(growthBytes);
  }

  private long sumAdmittedBytes() {
    return unappliedBytes + proposedBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private long getLimitBytes(long growthBytes) {
    return isSmall(growthBytes) ? limitBytes : limitBytes - limitBytes / 4;
  }

  private boolean isSmall(long byteCount) {
    return byteCount < limitBytes / SMALL_BATCH_DIVISOR;
  }
}
