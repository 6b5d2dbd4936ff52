package io.waveline.cluster.segment;

import io.waveline.cluster.control.CopyStore;
import io.waveline.cluster.control.Membership;
import io.waveline.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Detects this node's lost and corrupt segments, and has them fetched again. */
final class SegmentCopies implements CopyStore {
  private final Membership membership;
  private final SegmentLog dataLog;
  private final SegmentLog indexLog;
  private final HolderSelector selector;
  private final CopyStore catchUp;
  private final SegmentScrubber scrubber;
  private boolean hasCorruptCopies;
  private boolean replacingCorruptCopies;

  /** {@code catchUp} runs one {@link SegmentCatchUp}. */
  SegmentCopies(
      EventLoop loop,
      Membership membership,
      SegmentLog dataLog,
      SegmentLog indexLog,
      HolderSelector selector,
      LongSupplier scrubDelayMs,
      CopyStore catchUp) {
    this.membership = membership;
    this.dataLog = dataLog;
    this.indexLog = indexLog;
    this.selector = selector;
    this.catchUp = catchUp;
    scrubber =
        new SegmentScrubber(
            loop, List.of(indexLog, dataLog), scrubDelayMs, () -> hasCorruptCopies = true);
    scrubber.start();
  }

  @Override
  public void fetchMissingCopies(Consumer<Boolean> onFinished) {
    Runnable fetch = () -> reportLostFiles(() -> catchUp.fetchMissingCopies(onFinished));
    if (membership.areCopiesMissing()) {
      scrubber.runAfterFirstPass(fetch);
    } else {
      fetch.run();
    }
  }

  @Override
  public int getMinSourceCount() {
    return dataLog.listSegments().stream()
            .anyMatch(id -> selector.selectRepairedId(id).kind() == SegmentKind.CODED_DATA)
        ? SegmentFragment.DATA_COUNT
        : 1;
  }

  void runMaintenance() {
    reportLostFiles(() -> {});
    if (hasCorruptCopies
        && !replacingCorruptCopies
        && membership.isReady()
        && !membership.areCopiesMissing()) {
      hasCorruptCopies = false;
      replacingCorruptCopies = true;
      catchUp.fetchMissingCopies(
          complete -> {
            replacingCorruptCopies = false;
            hasCorruptCopies |= !complete;
          });
    }
  }

  private void reportLostFiles(Runnable onFinished) {
    dataLog.detectLostFiles(
        dataLost ->
            indexLog.detectLostFiles(
                indexesLost -> {
                  if (dataLost || indexesLost) {
                    membership.reportLostCopies();
                  }
                  onFinished.run();
                }));
  }
}
