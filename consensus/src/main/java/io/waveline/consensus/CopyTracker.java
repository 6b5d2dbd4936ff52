package io.waveline.consensus;

import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Completes this node's {@link CopyStore}s after a start, a change of the Raft group or a loss of
 * files. The leader promotes and removes members according to the result.
 */
final class CopyTracker {
  static final long INCOMPLETE = -1;

  /** All stores have ended a pass, but one lacks copies that only absent members can supply. */
  static final long AWAITING_ABSENT_MEMBERS = -2;

  private static final long RETRY_DELAY_MS = 1_000;

  private final EventLoop loop;
  private final DurableStore store;
  private final List<Progress> copyStores = new ArrayList<>();
  private long lossCount;
  private long requestedPassIndex;

  CopyTracker(EventLoop loop, DurableStore store) {
    this.loop = loop;
    this.store = store;
  }

  void addCopyStore(CopyStore copyStore) {
    copyStores.add(new Progress(copyStore));
  }

  /**
   * Returns the log index of the latest group or requested pass for which all stores were complete,
   * {@link #INCOMPLETE} or {@link #AWAITING_ABSENT_MEMBERS}.
   */
  long getCompleteGroupIndex() {
    long groupIndex =
        copyStores.stream().mapToLong(progress -> progress.groupIndex).min().orElse(INCOMPLETE);
    return groupIndex != INCOMPLETE
            && copyStores.stream().anyMatch(progress -> progress.copyStore.awaitsAbsentMembers())
        ? AWAITING_ABSENT_MEMBERS
        : groupIndex;
  }

  /** Requests a pass that starts after the committed entry at {@code index} is applied. */
  void requestPass(long index) {
    requestedPassIndex = Math.max(requestedPassIndex, index);
  }

  long getRequestedPassIndex() {
    return requestedPassIndex;
  }

  int getMinSourceCount() {
    return copyStores.stream()
        .mapToInt(progress -> progress.copyStore.getMinSourceCount())
        .max()
        .orElse(1);
  }

  void verifyCopies(Runnable onFinished) {
    verifyFromStore(0, () -> store.rewriteFile(onFinished));
  }

  Optional<String> findUnrepairedDamage() {
    return copyStores.stream()
        .flatMap(progress -> progress.copyStore.findUnrepairedDamage().stream())
        .findFirst();
  }

  private void verifyFromStore(int storeIndex, Runnable onFinished) {
    if (storeIndex == copyStores.size()) {
      onFinished.run();
    } else {
      copyStores
          .get(storeIndex)
          .copyStore
          .verifyCopies(() -> verifyFromStore(storeIndex + 1, onFinished));
    }
  }

  void recordLoss() {
    lossCount++;
    copyStores.forEach(progress -> progress.groupIndex = INCOMPLETE);
    store.setCopiesMissing(true);
  }

  /** Requires that this node is ready, and has applied the group at {@code groupIndex}. */
  void fetchMissingCopies(long groupIndex) {
    copyStores.forEach(progress -> progress.startIfDue(Math.max(groupIndex, requestedPassIndex)));
  }

  private final class Progress {
    private final CopyStore copyStore;
    private long groupIndex = INCOMPLETE;
    private long nextStartMs = Long.MIN_VALUE;

    Progress(CopyStore copyStore) {
      this.copyStore = copyStore;
    }

    void startIfDue(long targetGroupIndex) {
      if (groupIndex == targetGroupIndex || loop.getMonotonicMs() < nextStartMs) {
        return;
      }
      nextStartMs = Long.MAX_VALUE;
      long initialLossCount = lossCount;
      loop.execute(
          () ->
              copyStore.fetchMissingCopies(
                  complete ->
                      recordResult(targetGroupIndex, complete && lossCount == initialLossCount)));
    }

    private void recordResult(long targetGroupIndex, boolean complete) {
      nextStartMs = loop.getMonotonicMs() + (complete ? 0 : RETRY_DELAY_MS);
      if (complete) {
        groupIndex = targetGroupIndex;
      }
      if (getCompleteGroupIndex() >= 0) {
        store.setCopiesMissing(false);
      }
    }
  }
}
