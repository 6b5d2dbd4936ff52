package io.waveline.storage.segment;

import io.waveline.runtime.EventLoop;
import io.waveline.storage.segment.SegmentFile.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Restores lost copies. Periodically each node offers the segments that it holds to the live
 * members on which they belong, and those fetch what they lack, one at a time, newest first. While
 * windows are overdue they fetch one a second at most, and a busy node fewer: the failure that lost
 * the copies also leaves fewer nodes with a backlog.
 *
 * <p>Without a change of the live members, a missing copy is nearly always on a faster node
 * instead. A busy node does not fetch those.
 */
final class SegmentRepair {
  private static final long THROTTLE_DELAY_MS = 1_000;
  private static final long BUSY_THROTTLE_DELAY_MS = 5_000;

  /** Origins avoid a slow node, and it must not fetch those copies at full speed instead. */
  private static final long SLOW_FETCH_MS = 150;

  private static final long BUSY_DURATION_MS = 10_000;

  private final EventLoop loop;
  private final int localId;
  private final SegmentTransport transport;
  private final HolderSelector selector;
  private final Function<SegmentKind, SegmentLog> logs;

  /** For each peer, what remains of its latest offer. */
  private final NavigableMap<Integer, List<SegmentId>> offers = new TreeMap<>();

  private final Set<SegmentId> activeIds = new HashSet<>();
  private boolean fetching;
  private boolean throttled;
  private long busyUntilMs = Long.MIN_VALUE;

  /** The first window that was uncommitted when the live members last changed. */
  private long memberChangeWindowMs = Long.MAX_VALUE;

  private long repairedCount;
  private long fetchStartMs;

  SegmentRepair(
      EventLoop loop,
      int localId,
      SegmentTransport transport,
      HolderSelector selector,
      Function<SegmentKind, SegmentLog> logs) {
    this.loop = loop;
    this.localId = localId;
    this.transport = transport;
    this.selector = selector;
    this.logs = logs;
  }

  void setThrottled(boolean throttled) {
    this.throttled = throttled;
  }

  boolean isThrottled() {
    return throttled;
  }

  /** Returns the delay between the fetches of a {@link SegmentCatchUp}. */
  long getCatchUpDelayMs() {
    return throttled && loop.getMonotonicMs() < busyUntilMs ? THROTTLE_DELAY_MS : 0;
  }

  void recordBusyPeriod() {
    busyUntilMs = loop.getMonotonicMs() + BUSY_DURATION_MS;
  }

  void recordMemberChange(long nextWindowMs) {
    memberChangeWindowMs = nextWindowMs;
  }

  long getRepairedCount() {
    return repairedCount;
  }

  /** Offers the segments of the windows before {@code nextWindowMs}, which are committed. */
  void sendOffers(long nextWindowMs) {
    Map<SegmentId.Origin, List<Integer>> holdersByOrigin = new HashMap<>();
    Map<Integer, List<ListedCopy>> copiesByPeer = new TreeMap<>();
    for (SegmentKind kind : List.of(SegmentKind.DATA, SegmentKind.INDEX)) {
      for (ListedCopy copy : logs.apply(kind).listCopies()) {
        SegmentId id = copy.id();
        if (id.windowStartMs() < nextWindowMs) {
          List<Integer> holderIds =
              holdersByOrigin.computeIfAbsent(
                  selector.selectRepairedId(id).getOrigin(), this::selectHolders);
          for (int holderId : holderIds) {
            copiesByPeer.computeIfAbsent(holderId, _ -> new ArrayList<>()).add(copy);
          }
        }
      }
    }
    copiesByPeer.remove(localId);
    copiesByPeer.forEach(transport::offerCopies);
  }

  /** Of two holders with the same fragment, the one with the higher id replaces it. */
  void acceptOffer(int peerId, List<ListedCopy> copies) {
    if (peerId < localId) {
      markDuplicateFragments(copies);
    }
    offers.put(peerId, new ArrayList<>(copies.stream().map(ListedCopy::id).toList()));
    fetchNextCopy();
  }

  void markDuplicateFragments(List<ListedCopy> peerCopies) {
    peerCopies.forEach(logs.apply(SegmentKind.CODED_DATA)::markIfDuplicate);
  }

  private List<Integer> selectHolders(SegmentId.Origin origin) {
    return selector.selectHolders(
        origin.kind(),
        origin.memberId(),
        id -> selector.takesCopiesOf(origin.memberId(), id),
        origin.kind().getHolderCount());
  }

  private void fetchNextCopy() {
    while (!fetching && !offers.isEmpty()) {
      int peerId = offers.firstKey();
      List<SegmentId> ids = offers.firstEntry().getValue();
      if (ids.isEmpty()) {
        offers.remove(peerId);
        continue;
      }
      SegmentId id = ids.removeLast();
      boolean isDue =
          id.windowStartMs() < memberChangeWindowMs || loop.getMonotonicMs() >= busyUntilMs;
      if (isDue && needsCopy(id) && !activeIds.contains(id)) {
        fetching = true;
        fetchStartMs = loop.getMonotonicMs();
        fetchCopy(List.of(peerId), id, succeeded -> finishFetch(peerId, succeeded));
      }
    }
  }

  /** Returns whether a segment that {@link #needsCopy} has a fragment here that no peer has. */
  boolean hasFragment(SegmentId id) {
    return !logs.apply(id.kind()).needsCopy(id);
  }

  boolean needsCopy(SegmentId id) {
    return logs.apply(id.kind()).needsCopy(selector.selectRepairedId(id));
  }

  /**
   * Passes true to {@code onFinished} if the copy is synced here, or its sources no longer have it.
   * A whole copy is read from the first of {@code peerIds}, and fragments from all.
   */
  void fetchCopy(List<Integer> peerIds, SegmentId id, Consumer<Boolean> onFinished) {
    activeIds.add(id);
    Consumer<Boolean> onStored =
        succeeded -> {
          activeIds.remove(id);
          onFinished.accept(succeeded);
        };
    if (id.kind() != SegmentKind.CODED_DATA) {
      transport.readCopy(
          peerIds.getFirst(), id, result -> storeCopy(id, result, List::of, onStored));
      return;
    }
    FragmentReader reader = new FragmentReader(loop, id);
    Set<Integer> sourceIds = new TreeSet<>(selector.listPossibleHolders(id));
    sourceIds.addAll(peerIds);
    sourceIds.add(localId);
    Function<byte[], List<byte[]>> encoder =
        segment ->
            SegmentFragment.encodeFragments(
                    List.of(segment),
                    reader.selectUnusedIndex(
                        localId, selector.listFragmentCandidates(id.originId())))
                .getFirst()
                .parts();
    SegmentId repairedId = selector.selectRepairedId(id);
    reader.readSegment(
        transport,
        sourceIds,
        result ->
            storeCopy(repairedId, result, repairedId.equals(id) ? encoder : List::of, onStored));
  }

  private void storeCopy(
      SegmentId id,
      FetchResult result,
      Function<byte[], List<byte[]>> encoder,
      Consumer<Boolean> onFinished) {
    if (result instanceof FetchResult.Found(byte[] content)) {
      logs.apply(id.kind())
          .append(
              new Content(id, encoder.apply(content), 0),
              synced -> {
                repairedCount += synced ? 1 : 0;
                onFinished.accept(synced);
              });
    } else {
      onFinished.accept(result instanceof FetchResult.Expired);
    }
  }

  private void finishFetch(int peerId, boolean keepsOffer) {
    if (!keepsOffer) {
      offers.remove(peerId);
    }
    long nowMs = loop.getMonotonicMs();
    long delayMs = throttled && nowMs < busyUntilMs ? BUSY_THROTTLE_DELAY_MS : THROTTLE_DELAY_MS;
    loop.schedule(
        throttled || nowMs - fetchStartMs > SLOW_FETCH_MS ? delayMs : 0,
        () -> {
          fetching = false;
          fetchNextCopy();
        });
  }
}
