package io.waveline.storage.segment;

import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores one segment on three nodes, replacing holders that fail or fall behind. Fewer copies, down
 * to {@link HolderSelector#getMinCopyCount}, suffice only when no healthy member is left to try. A
 * coded segment goes to six nodes, and is stored as copies if it finds fewer, or if they violate
 * {@link HolderSelector#satisfiesZonePolicy}. Copies wait for a holder that satisfies it.
 */
public final class SegmentReplication {
  /** A holder is replaced this long after another one synced. Equally slow disks are waited for. */
  private static final long LAG_TIMEOUT_MS = 5_000;

  /** An index is small and delays a commit, so it soon goes to further nodes. */
  private static final long INDEX_HEDGE_DELAY_MS = 300;

  private static final int MAX_HEDGE_COUNT = 4;
  private static final long RETRY_DELAY_MS = 1_000;

  private final EventLoop loop;
  private final SegmentTransport transport;
  private final HolderSelector selector;

  private final SegmentContent content;
  private final Consumer<StoredSegment> onStored;
  private final List<Integer> holderIds = new ArrayList<>();
  private final Set<Integer> pendingIds = new HashSet<>();
  private final Set<Integer> triedIds = new HashSet<>();

  /** By member: the first write whose answer counts. */
  private final Map<Integer, Integer> writeNumbers = new HashMap<>();

  private int writeCount;
  private EventLoop.Timer timer = () -> {};
  private SegmentId id;
  private @Nullable FragmentSource fragments;
  private int hedgeCount;
  private boolean finished;

  SegmentReplication(
      EventLoop loop,
      SegmentTransport transport,
      HolderSelector selector,
      SegmentId id,
      SegmentContent content,
      Consumer<StoredSegment> onStored) {
    this.loop = loop;
    this.transport = transport;
    this.selector = selector;
    this.id = id;
    this.content = content;
    this.onStored = onStored;
  }

  /** Stops trying, without a callback. Copies that were written expire with their window. */
  public void cancel() {
    finished = true;
    timer.cancel();
  }

  /**
   * Replaces the synced and pending copies or fragments on the members that {@code isIntact}
   * rejects, and keeps the others. Returns whether the segment is still stored; otherwise the
   * callback follows, possibly for a second time. It must not follow {@link #cancel}.
   */
  public boolean retainHolders(IntPredicate isIntact) {
    if (!holderIds.removeIf(holderId -> !isIntact.test(holderId)) && finished) {
      return true;
    }
    pendingIds.removeIf(holderId -> !isIntact.test(holderId));
    writeNumbers.keySet().retainAll(pendingIds);
    triedIds.removeIf(holderId -> !holderIds.contains(holderId) && !pendingIds.contains(holderId));
    finished = false;
    scheduleAdvance();
    return false;
  }

  void start() {
    fragments = id.kind() == SegmentKind.CODED_DATA ? new FragmentSource(content) : null;
    scheduleAdvance();
  }

  /** The present copies may suffice, and the callback must not run inside the caller. */
  private void scheduleAdvance() {
    timer.cancel();
    timer = loop.schedule(0, this::advance);
  }

  private void advance() {
    timer.cancel();
    int holderCount = id.kind().getHolderCount();
    startWrites(selector::isHealthy, holderCount + hedgeCount);
    List<Integer> chosenIds = Stream.concat(holderIds.stream(), pendingIds.stream()).toList();
    if (fragments != null
        && (chosenIds.size() < holderCount
            || !selector.satisfiesZonePolicy(id.kind(), chosenIds))) {
      switchToCopies();
      return;
    }
    startWrites(selector::isLive, selector.getMinCopyCount());
    boolean lacksZone = !selector.satisfiesZonePolicy(id.kind(), holderIds);
    if (lacksZone && pendingIds.isEmpty()) {
      startWrites(selector::isLive, holderIds.size() + 1);
    }
    if (!lacksZone
        && holderIds.size() >= (pendingIds.isEmpty() ? selector.getMinCopyCount() : holderCount)) {
      cancel();
      pendingIds.clear();
      onStored.accept(new StoredSegment(id, List.copyOf(holderIds)));
    } else if (pendingIds.isEmpty()) {
      timer = loop.schedule(RETRY_DELAY_MS, this::retryFailedHolders);
    } else if (id.kind() == SegmentKind.INDEX && hedgeCount < MAX_HEDGE_COUNT) {
      timer = loop.schedule(INDEX_HEDGE_DELAY_MS, this::addHedge);
    } else if (!holderIds.isEmpty()) {
      timer =
          loop.schedule(
              LAG_TIMEOUT_MS + transport.estimateMaxTransferMs(id.kind(), content),
              this::replacePendingHolders);
    }
  }

  private void switchToCopies() {
    id = id.withKind(SegmentKind.DATA);
    fragments = null;
    holderIds.clear();
    pendingIds.clear();
    triedIds.clear();
    writeNumbers.clear();
    advance();
  }

  private void startWrites(IntPredicate isEligible, int copyCount) {
    if (holderIds.size() + pendingIds.size() >= copyCount) {
      return;
    }
    // Present holders stay eligible so that their zones count as covered.
    IntPredicate isChosen = member -> holderIds.contains(member) || pendingIds.contains(member);
    IntPredicate isCandidate =
        isChosen.or(member -> isEligible.test(member) && !triedIds.contains(member));
    for (int holderId :
        selector.selectFastestHolders(id.kind(), id.originId(), isCandidate, isChosen, copyCount)) {
      if (holderIds.size() + pendingIds.size() < copyCount
          && (fragments == null || !fragments.isExhausted())
          && triedIds.add(holderId)) {
        pendingIds.add(holderId);
        Runnable recordEnd = selector.recordWrite(holderId);
        long startMs = loop.getMonotonicMs();
        int writeNumber = ++writeCount;
        writeNumbers.putIfAbsent(holderId, writeNumber);
        transport.writeCopy(
            holderId,
            id,
            fragments == null ? content : fragments.takeFragment(),
            synced -> {
              recordEnd.run();
              if (id.kind() != SegmentKind.INDEX
                  && selector.addsRequiredZone(holderId, holderIds)) {
                transport.recordCrossZoneCopy(startMs, content, synced);
              }
              if (writeNumber >= writeNumbers.getOrDefault(holderId, Integer.MAX_VALUE)) {
                finishWrite(holderId, synced);
              }
            });
      }
    }
  }

  private void finishWrite(int holderId, boolean synced) {
    if (finished) {
      return;
    }
    pendingIds.remove(holderId);
    if (!synced) {
      selector.recordFailure(holderId);
    } else if (!holderIds.contains(holderId)) {
      holderIds.add(holderId);
      triedIds.add(holderId);
    }
    advance();
  }

  private void addHedge() {
    hedgeCount++;
    advance();
  }

  private void replacePendingHolders() {
    pendingIds.forEach(selector::recordFailure);
    pendingIds.clear();
    advance();
  }

  private void retryFailedHolders() {
    triedIds.retainAll(holderIds);
    advance();
  }
}
