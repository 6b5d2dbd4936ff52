package io.waveline.protocol.sender;

import io.waveline.fabric.forwarding.CompactedFeed;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a route feed sends next. As the writer of its regions it numbers its batches. As a
 * standby it only asks for the writer's progress, and takes over with its whole input when that
 * stops. The cluster fences the previous writer, so the timeouts here affect only delay.
 */
final class RouteWriter {
  /** A standby takes over if the writer is this far behind it, or has been silent this long. */
  private static final long TAKEOVER_TIMEOUT_MS = 3_000;

  private static final String MISSING_TABLES_WARNING =
      "the cluster has routes but no route writer, as after a restore, and this input has not stated"
          + " whole tables: its plain lines may be changes. Restored routes stay unknown until you send a snapshot of each"
          + " switch, or restart the feed with its current tables and `routes send --full-tables`";

  private static final Logger LOGGER = LoggerFactory.getLogger(RouteWriter.class);

  /** {@code batch} must be called once, on any thread, before the next request is created. */
  record Request(WriterStamp stamp, Supplier<RouteBatch> batch) {}

  private final String writerId;
  private final boolean isLive;
  private final boolean isDataset;
  private final CompactedFeed feed;
  private long epoch;

  /** The number of the latest request; 0 for a standby. */
  private long sequence;

  private long inputWatermarkMs = Long.MIN_VALUE;
  private long committedMs = Long.MIN_VALUE;
  private boolean hasUncommittedUpdates;

  /** The answer to the latest request, if that was not committed. */
  private @Nullable WriterStatus status;

  private long progressMs;
  private long silenceMs;
  private boolean hasLoggedStandby;

  /**
   * The further parts that this writer's latest takeover had. Another writer's may have as many.
   */
  private int takeoverPartCount;

  /** When a status first showed the present epoch. */
  private long epochStartMs;

  private boolean mayBeTakingOver;

  /** Whether the cluster had routes at the first status; null before that status. */
  private @Nullable Boolean hasPredecessor;

  RouteWriter(String writerId, RouteFeedOptions options) {
    this.writerId = writerId;
    isLive = options.timing() == RouteFeedOptions.Timing.LIVE;
    isDataset = options.isDataset();
    feed = new CompactedFeed(options.replacesTables(), options.maxHeapBytes());
  }

  RouteProgress getProgress(long waitMs) {
    return new RouteProgress(sequence > 0 && status == null, committedMs, waitMs);
  }

  /** Returns whether a standby has input that the cluster may lack. */
  boolean hasUncommittedInput() {
    return hasUncommittedUpdates || inputWatermarkMs > committedMs;
  }

  /** At the end of its input a standby takes over at once, so that none of its lines is dropped. */
  boolean isTakeoverDue(boolean hasInputEnded) {
    return status != null
        && hasUncommittedInput()
        && (status.sequence() == 0
            || hasInputEnded
            || silenceMs >= TAKEOVER_TIMEOUT_MS
            || (inputWatermarkMs > committedMs + TAKEOVER_TIMEOUT_MS && !mayBeTakingOver));
  }

  /** Consumes the next {@code batches} of the input; only a standby may have none. */
  Request createRequest(List<RouteBatch> batches, boolean hasInputEnded) {
    // The decision compares the status with the input at the time of its request.
    if (status != null && isTakeoverDue(hasInputEnded)) {
      epoch = status.epoch() + 1;
      sequence = 1;
    } else if (sequence > 0) {
      sequence++;
    }
    for (RouteBatch batch : batches) {
      inputWatermarkMs = Math.max(inputWatermarkMs, batch.getWatermarkMs());
      hasUncommittedUpdates |= batch.getUpdateCount() > 0;
    }
    WriterStamp stamp = new WriterStamp(writerId, epoch, sequence);
    long knownCommittedMs = committedMs;
    long watermarkMs = inputWatermarkMs;
    boolean isLiveStandby = isLive && hasLoggedStandby && !hasInputEnded;
    boolean followsPredecessor = Boolean.TRUE.equals(hasPredecessor) && !isDataset;
    boolean isWriterAbsent = status != null && status.sequence() == 0;
    return new Request(
        stamp,
        () -> {
          if (isLiveStandby && stamp.isTakeover()) {
            feed.recordStandby();
          }
          if (followsPredecessor) {
            feed.recordPredecessor();
          }
          List<RouteBatch> recorded = batches.stream().map(feed::addBatch).toList();
          if (isWriterAbsent && knownCommittedMs != Long.MIN_VALUE) {
            feed.recordAbsentWriter(knownCommittedMs);
          }
          feed.compactBatches(knownCommittedMs);
          if (stamp.isStatusRequest()) {
            return RouteBatch.of(List.of(), watermarkMs);
          }
          if (isWriterAbsent && knownCommittedMs != Long.MIN_VALUE && feed.lacksTables()) {
            LOGGER.warn(MISSING_TABLES_WARNING);
          }
          return stamp.isTakeover()
              ? feed.createTakeover(knownCommittedMs)
              : RouteBatch.concatenate(recorded);
        });
  }

  /** Records that the latest request has {@code count} parts after its first. */
  void recordFurtherParts(int count) {
    takeoverPartCount = sequence == 1 ? count : takeoverPartCount;
  }

  /** Returns the stamp of a request's next part, once the previous one has been committed. */
  WriterStamp createPartStamp() {
    return new WriterStamp(writerId, epoch, ++sequence);
  }

  /** Records that all parts of the latest request have been committed. */
  void recordAcknowledgement() {
    if (hasLoggedStandby) {
      hasLoggedStandby = false;
      LOGGER.info("took over as the route writer of epoch {}", epoch);
    }
    status = null;
    committedMs = inputWatermarkMs;
    hasUncommittedUpdates = false;
  }

  /** Records that the latest request was not committed. {@code nowMs} is monotonic. */
  void recordStatus(WriterStatus newStatus, long nowMs) {
    if (hasPredecessor == null) {
      hasPredecessor = newStatus.sequence() != 0 || newStatus.watermarkMs() != Long.MIN_VALUE;
    }
    if (status == null
        || newStatus.epoch() != status.epoch()
        || newStatus.sequence() != status.sequence()) {
      if (status != null && !hasLoggedStandby) {
        hasLoggedStandby = true;
        LOGGER.info("standing by for the route writer of epoch {}", newStatus.epoch());
      }
      progressMs = nowMs;
    }
    silenceMs = nowMs - progressMs;
    // A watermark stands still during a takeover in parts. Two feeds must not interrupt each other.
    epochStartMs = status == null || newStatus.epoch() != status.epoch() ? nowMs : epochStartMs;
    mayBeTakingOver = nowMs - epochStartMs < TAKEOVER_TIMEOUT_MS * takeoverPartCount;
    status = newStatus;
    sequence = 0;
    committedMs = newStatus.watermarkMs();
    // A cluster without a writer is new or restored, and lacks what was committed before.
    hasUncommittedUpdates |= newStatus.sequence() == 0;
  }
}
