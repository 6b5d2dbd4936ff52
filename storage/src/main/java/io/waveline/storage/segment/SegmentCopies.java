package io.waveline.storage.segment;

import io.waveline.consensus.CopyStore;
import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects this node's lost and corrupt segments, and has them fetched again. */
final class SegmentCopies implements CopyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCopies.class);

  /** The period of the passes that find out whether the unreadable segments have expired. */
  private static final long ABSENT_HOLDER_RETRY_MS = 300_000;

  /** The wait for a segment of an uncommitted window can end with the next attempt or commit. */
  private static final long OPEN_WINDOW_RETRY_MS = 5_000;

  private final EventLoop loop;
  private final Membership membership;
  private final SegmentLog dataLog;
  private final SegmentLog indexLog;
  private final HolderSelector selector;
  private final LongSupplier nextWindowMs;
  private final Consumer<Consumer<SegmentCatchUp.Result>> catchUp;
  private final SegmentScrubber scrubber;
  private Set<Integer> awaitedIds = Set.of();
  private long nextRetryMs;

  /** The members that the last complete pass could not ask for copies. */
  private Set<Integer> unaskedIds = Set.of();

  private boolean hasCorruptCopies;
  private boolean replacingCorruptCopies;

  /** {@code catchUp} runs one {@link SegmentCatchUp}. */
  SegmentCopies(
      EventLoop loop,
      Membership membership,
      SegmentLog dataLog,
      SegmentLog indexLog,
      HolderSelector selector,
      LongSupplier nextWindowMs,
      LongSupplier scrubDelayMs,
      Consumer<Consumer<SegmentCatchUp.Result>> catchUp) {
    this.loop = loop;
    this.membership = membership;
    this.dataLog = dataLog;
    this.indexLog = indexLog;
    this.selector = selector;
    this.nextWindowMs = nextWindowMs;
    this.catchUp = catchUp;
    scrubber = new SegmentScrubber(loop, List.of(indexLog, dataLog), scrubDelayMs);
    scrubber.start();
    dataLog.setUnreadableListener(this::handleUnreadableSegment);
    indexLog.setUnreadableListener(this::handleUnreadableSegment);
    if (dataLog.wasIncompleteAtStart() || indexLog.wasIncompleteAtStart()) {
      membership.reportLostCopies();
    }
  }

  /** The result waits for the scrubber, because unverified files do not count as copies. */
  @Override
  public void fetchMissingCopies(Consumer<Boolean> onFinished) {
    Consumer<Boolean> onPassFinished =
        complete -> scrubber.runAfterFullPass(() -> onFinished.accept(complete));
    Runnable fetch = () -> reportLostFiles(() -> runPass(onPassFinished));
    if (membership.areCopiesMissing()) {
      scrubber.runAfterFullPass(fetch);
    } else {
      fetch.run();
    }
  }

  @Override
  public void verifyCopies(Runnable onFinished) {
    scrubber.restartFullPass();
    scrubber.runAfterFullPass(
        () -> {
          // A member that an earlier pass could not ask may have returned.
          reportLossIf(findUnrepairedDamage().isPresent());
          reportLostFiles(onFinished);
        });
  }

  @Override
  public Optional<String> findUnrepairedDamage() {
    if (dataLog.hasUnscannedSegments() || indexLog.hasUnscannedSegments()) {
      return Optional.of(
          "a segment file on this disk has a damaged header, and its segments cannot be written again");
    }
    return unaskedIds.isEmpty() || !(dataLog.hasDamage() || indexLog.hasDamage())
        ? Optional.empty()
        : Optional.of(
            "segments on this disk are damaged, and the absent members %s may have their only copies; start those members and repeat the command, unless their disks are lost"
                .formatted(unaskedIds));
  }

  boolean hasVerifiedFiles() {
    return scrubber.hasFirstPassEnded();
  }

  /** A member that is being added has lost no fragment. */
  @Override
  public boolean awaitsAbsentMembers() {
    return !awaitedIds.isEmpty() && membership.isVoter(membership.getLocalMember().id());
  }

  @Override
  public int getMinSourceCount() {
    return dataLog.listSegments().stream()
            .anyMatch(id -> selector.selectRepairedId(id).kind() == SegmentKind.CODED_DATA)
        ? SegmentFragment.DATA_COUNT
        : 1;
  }

  void runMaintenance() {
    for (SegmentLog log : List.of(dataLog, indexLog)) {
      log.syncLengths();
      if (!membership.areCopiesMissing() && (unaskedIds.isEmpty() || !log.hasLostFiles())) {
        log.recordRepairedLoss();
      }
    }
    reportLostFiles(() -> {});
    if (membership.areCopiesMissing() && awaitsAbsentMembers() && isRetryDue()) {
      nextRetryMs = Long.MAX_VALUE;
      membership.reportLostCopies();
    }
    if (hasCorruptCopies
        && !replacingCorruptCopies
        && membership.isReady()
        && !membership.areCopiesMissing()) {
      hasCorruptCopies = false;
      replacingCorruptCopies = true;
      catchUp.accept(
          result -> {
            replacingCorruptCopies = false;
            hasCorruptCopies |= !result.complete();
          });
    }
  }

  /** A torn write was never acknowledged, so it is replaced without making the node unready. */
  private void handleUnreadableSegment(boolean wasSynced) {
    if (wasSynced) {
      scrubber.startFullPass();
      membership.reportLostCopies();
    } else {
      hasCorruptCopies = true;
    }
  }

  private void runPass(Consumer<Boolean> onFinished) {
    nextRetryMs = Long.MAX_VALUE;
    long firstUncommittedMs = nextWindowMs.getAsLong();
    catchUp.accept(
        result -> {
          if (result.complete()) {
            awaitedIds = result.awaitedIds();
            unaskedIds = result.unaskedIds();
            boolean isOpen = result.firstAwaitedWindowMs() >= firstUncommittedMs;
            nextRetryMs =
                loop.getMonotonicMs() + (isOpen ? OPEN_WINDOW_RETRY_MS : ABSENT_HOLDER_RETRY_MS);
            if (membership.areCopiesMissing() && awaitsAbsentMembers()) {
              LOGGER.warn(
                  "too few fragments to refill this disk; start or remove the members {}",
                  awaitedIds);
            }
          }
          onFinished.accept(result.complete());
        });
  }

  private boolean isRetryDue() {
    return nextRetryMs != Long.MAX_VALUE
        && (loop.getMonotonicMs() >= nextRetryMs
            || !selector.listAbsentIds().containsAll(awaitedIds));
  }

  private void reportLostFiles(Runnable onFinished) {
    dataLog.detectLostFiles(
        dataLost -> {
          reportLossIf(dataLost);
          indexLog.detectLostFiles(
              indexesLost -> {
                reportLossIf(indexesLost);
                onFinished.run();
              });
        });
  }

  private void reportLossIf(boolean isLost) {
    if (isLost) {
      membership.reportLostCopies();
    }
  }
}
