package io.waveline.storage.segment;

import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * One pass that asks the live neighbours for their segments, and fetches those that belong here.
 *
 * <p>If a neighbour answers, one that this node has long been unable to reach counts as down. Two
 * could hold both other copies of a segment.
 */
final class SegmentCatchUp {
  private static final long UNREACHABLE_TIMEOUT_MS = 15_000;

  /**
   * The result of a pass.
   *
   * @param awaitedIds the absent members without which a retained segment has too few fragments
   * @param firstAwaitedWindowMs the oldest window with such a segment, or {@code Long.MAX_VALUE}
   * @param unaskedIds the members whose copies the pass could not list
   */
  record Result(
      boolean complete,
      Set<Integer> awaitedIds,
      long firstAwaitedWindowMs,
      Set<Integer> unaskedIds) {}

  private final EventLoop loop;
  private final int localId;
  private final SegmentTransport transport;
  private final HolderSelector selector;
  private final SegmentRepair repair;
  private final IntSupplier maxFetchCount;
  private final LongSupplier nextWindowMs;
  private final BiConsumer<Long, Consumer<Predicate<SegmentId>>> findUnusedSegments;
  private final Consumer<Result> onFinished;

  /** For each peer, the start of its consecutive failed listings. It is shared with the retries. */
  private final Map<Integer, Long> failureStartTimesMs;

  private final Map<SegmentId.Origin, List<List<Integer>>> holderIdsByOrigin = new HashMap<>();
  private final Map<SegmentId, Deque<Integer>> sourceIds = new LinkedHashMap<>();
  private final Map<SegmentId, BitSet> fragmentIndexes = new HashMap<>();
  private final Deque<Map.Entry<SegmentId, Deque<Integer>>> queue = new ArrayDeque<>();
  private final Set<Integer> queriedIds = new HashSet<>();
  private final Set<Integer> absentIds = new HashSet<>();
  private final List<Integer> listedIds = new ArrayList<>();

  /** For each segment with too few fragments, the absent members that could complete it. */
  private final Map<SegmentId, List<Integer>> absentHolderIds = new HashMap<>();

  private int unreachableCount;
  private int openRequestCount;
  private boolean complete = true;
  private boolean needsListing;

  SegmentCatchUp(
      EventLoop loop,
      int localId,
      SegmentTransport transport,
      HolderSelector selector,
      SegmentRepair repair,
      IntSupplier maxFetchCount,
      LongSupplier nextWindowMs,
      BiConsumer<Long, Consumer<Predicate<SegmentId>>> findUnusedSegments,
      Map<Integer, Long> failureStartTimesMs,
      Consumer<Result> onFinished) {
    this.failureStartTimesMs = failureStartTimesMs;
    this.loop = loop;
    this.localId = localId;
    this.transport = transport;
    this.selector = selector;
    this.repair = repair;
    this.maxFetchCount = maxFetchCount;
    this.nextWindowMs = nextWindowMs;
    this.findUnusedSegments = findUnusedSegments;
    this.onFinished = onFinished;
  }

  void start() {
    List<Integer> peerIds = selector.listAliveNeighbours();
    queriedIds.addAll(peerIds);
    queriedIds.add(localId);
    absentIds.addAll(selector.listAbsentIds());
    long startMs = loop.getMonotonicMs();
    needsListing = !peerIds.isEmpty();
    openRequestCount = peerIds.size() + 1;
    for (int peerId : peerIds) {
      transport.listAllCopies(
          peerId,
          listing -> {
            needsListing = false;
            listedIds.add(peerId);
            failureStartTimesMs.remove(peerId);
            repair.markDuplicateFragments(listing.copies());
            listing.copies().stream()
                .filter(copy -> repair.needsCopy(copy.id()))
                .forEach(copy -> addSource(peerId, copy));
            finishListing();
          },
          () -> {
            long failureStartMs = failureStartTimesMs.computeIfAbsent(peerId, _ -> startMs);
            unreachableCount++;
            complete &= unreachableCount < SegmentStore.COPY_COUNT - 1;
            complete &= loop.getMonotonicMs() - failureStartMs >= UNREACHABLE_TIMEOUT_MS;
            finishListing();
          });
    }
    finishListing();
  }

  private void recordAbsentHolders(SegmentId id) {
    BitSet indexes = fragmentIndexes.get(id);
    if (indexes == null) {
      return;
    }
    List<Integer> holderIds =
        selector.listFragmentCandidates(id.originId()).stream()
            .filter(absentIds::contains)
            .toList();
    int fragmentCount = indexes.cardinality() + (repair.hasFragment(id) ? 1 : 0);
    if (!holderIds.isEmpty() && fragmentCount + holderIds.size() >= SegmentFragment.DATA_COUNT) {
      absentHolderIds.put(id, holderIds);
    }
  }

  /**
   * Ignores the segments that have expired or have whole copies. A listing from before the fetches
   * may be outdated.
   */
  private void listPeersAgain() {
    openRequestCount = listedIds.size();
    Runnable onAnswer =
        () -> {
          if (--openRequestCount == 0) {
            ignoreUnusedSegments();
          }
        };
    for (int peerId : listedIds) {
      transport.listAllCopies(
          peerId,
          listing -> {
            absentHolderIds.keySet().removeIf(id -> id.windowStartMs() < listing.retainedFromMs());
            listing.copies().stream()
                .map(ListedCopy::id)
                .filter(id -> id.kind() == SegmentKind.DATA)
                .forEach(id -> absentHolderIds.remove(id.withKind(SegmentKind.CODED_DATA)));
            onAnswer.run();
          },
          () -> {
            complete = false;
            onAnswer.run();
          });
    }
  }

  /**
   * A crash can leave a segment partly stored. This checks one window at a time, and ends at the
   * first that needs an absent member.
   */
  private void ignoreUnusedSegments() {
    absentHolderIds
        .entrySet()
        .removeIf(entry -> willBeStoredAgain(entry.getKey(), entry.getValue()));
    OptionalLong firstWindowMs = findFirstAwaitedWindowMs();
    if (firstWindowMs.isEmpty()) {
      finishPass();
      return;
    }
    Predicate<SegmentId> isInWindow = id -> id.windowStartMs() == firstWindowMs.getAsLong();
    findUnusedSegments.accept(
        firstWindowMs.getAsLong(),
        isUnused -> {
          absentHolderIds.keySet().removeIf(isInWindow.and(isUnused));
          if (absentHolderIds.keySet().stream().anyMatch(isInWindow)) {
            finishPass();
          } else {
            ignoreUnusedSegments();
          }
        });
  }

  /**
   * No message of an uncommitted window is acknowledged. In an attempt without the absent holders,
   * its owner replaces their fragments, or its sender repeats it.
   */
  private boolean willBeStoredAgain(SegmentId id, List<Integer> holderIds) {
    return id.windowStartMs() >= nextWindowMs.getAsLong()
        && selector.isLive(localId)
        && holderIds.stream().noneMatch(selector::isLive);
  }

  private OptionalLong findFirstAwaitedWindowMs() {
    return absentHolderIds.keySet().stream().mapToLong(SegmentId::windowStartMs).min();
  }

  private void finishPass() {
    Set<Integer> awaitedIds = new HashSet<>();
    absentHolderIds.values().forEach(awaitedIds::addAll);
    if (complete) {
      failureStartTimesMs.clear();
    }
    Set<Integer> unaskedIds = new TreeSet<>(queriedIds);
    unaskedIds.addAll(absentIds);
    unaskedIds.remove(localId);
    listedIds.forEach(unaskedIds::remove);
    onFinished.accept(
        new Result(
            complete, awaitedIds, findFirstAwaitedWindowMs().orElse(Long.MAX_VALUE), unaskedIds));
  }

  private void addSource(int peerId, ListedCopy copy) {
    sourceIds.computeIfAbsent(copy.id(), _ -> new ArrayDeque<>()).add(peerId);
    if (copy.fragmentIndex() != ListedCopy.NO_FRAGMENT) {
      fragmentIndexes.computeIfAbsent(copy.id(), _ -> new BitSet()).set(copy.fragmentIndex());
    }
  }

  /** An origin prefers fast disks, so any segment with too few copies may have been on this one. */
  private boolean belongsHere(SegmentId id, int sourceCount) {
    BitSet indexes = fragmentIndexes.get(id);
    int copyCount = indexes == null ? sourceCount : indexes.cardinality();
    List<List<Integer>> holderIdsByPolicy =
        holderIdsByOrigin.computeIfAbsent(
            selector.selectRepairedId(id).getOrigin(),
            origin -> selector.selectAliveHolders(origin.kind(), origin.memberId()));
    int rank = holderIdsByPolicy.getFirst().indexOf(localId);
    int holderCount = selector.selectRepairedId(id).kind().getHolderCount();
    return (rank >= 0 && rank < holderCount)
        || (copyCount < holderCount
            && holderIdsByPolicy.stream().anyMatch(queriedIds::containsAll));
  }

  /** Fetches the oldest first, which is the order in which retention deletes files. */
  private void finishListing() {
    if (--openRequestCount == 0) {
      sourceIds.entrySet().stream()
          .filter(entry -> belongsHere(entry.getKey(), entry.getValue().size()))
          .sorted(Map.Entry.comparingByKey(Comparator.comparingLong(SegmentId::windowStartMs)))
          .forEach(queue::add);
      startFetches();
    }
  }

  private void startFetches() {
    while (!queue.isEmpty() && openRequestCount < maxFetchCount.getAsInt()) {
      Map.Entry<SegmentId, Deque<Integer>> next = queue.remove();
      if (repair.needsCopy(next.getKey())) {
        openRequestCount++;
        fetchFromNextSource(next.getKey(), next.getValue(), true);
      }
    }
    if (openRequestCount == 0) {
      complete &= !needsListing;
      if (complete && !absentHolderIds.isEmpty()) {
        listPeersAgain();
      } else {
        finishPass();
      }
    }
  }

  private void fetchFromNextSource(SegmentId id, Deque<Integer> peerIds, boolean allExpired) {
    repair.fetchCopy(
        List.copyOf(peerIds),
        id,
        succeeded -> {
          peerIds.remove();
          if (repair.needsCopy(id)) {
            if (!peerIds.isEmpty() && id.kind() != SegmentKind.CODED_DATA) {
              fetchFromNextSource(id, peerIds, allExpired && succeeded);
              return;
            }
            complete &= allExpired && succeeded;
            recordAbsentHolders(id);
          }
          loop.schedule(
              repair.getCatchUpDelayMs(),
              () -> {
                openRequestCount--;
                startFetches();
              });
        });
  }
}
