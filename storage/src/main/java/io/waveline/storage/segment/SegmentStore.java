package io.waveline.storage.segment;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One node's access to the cluster's segments. Used only on the event loop. */
public final class SegmentStore {
  public static final int MAX_CONCURRENCY = 8;

  static final int COPY_COUNT = 3;

  private static final long RETENTION_PERIOD_MS = 2_000;
  private static final long REPAIR_PERIOD_MS = 30_000;
  private static final long BUSY_BYTES_PER_MS = 20_000;

  private final EventLoop loop;
  private final int localId;
  private final LongSupplier nextWindowMs;
  private final SegmentLog dataLog;
  private final SegmentLog indexLog;
  private final SegmentTransport transport;
  private final HolderSelector selector;
  private final SegmentRepair repair;
  private final SegmentCopies copies;
  private int concurrencyLimit;

  /**
   * Scans the local files, which blocks, and starts serving peers.
   *
   * @param nextWindowMs returns the first uncommitted window, or {@link Long#MIN_VALUE}
   */
  public SegmentStore(
      Environment environment,
      Membership membership,
      PeerMessenger messenger,
      Retention retention,
      CopyPolicy policy,
      LongSupplier nextWindowMs,
      SegmentUsage usage)
      throws IOException {
    this.nextWindowMs = nextWindowMs;
    concurrencyLimit = policy.acrossZones() ? 1 : MAX_CONCURRENCY;
    loop = environment.loop();
    localId = messenger.getLocalId();
    dataLog = new SegmentLog(environment, SegmentKind.DATA, retention, nextWindowMs);
    indexLog = new SegmentLog(environment, SegmentKind.INDEX, retention, nextWindowMs);
    selector = new HolderSelector(loop, membership, policy);
    transport =
        new SegmentTransport(
            loop, messenger, membership, this::getLog, selector::recordWorkBacklog);
    repair = new SegmentRepair(loop, localId, transport, selector, this::getLog);
    transport.start(repair::acceptOffer);
    Map<Integer, Long> failureStartTimesMs = new HashMap<>();
    copies =
        new SegmentCopies(
            loop,
            membership,
            dataLog,
            indexLog,
            selector,
            nextWindowMs,
            repair::getCatchUpDelayMs,
            onFinished -> {
              if (nextWindowMs.getAsLong() == Long.MIN_VALUE) {
                onFinished.accept(
                    new SegmentCatchUp.Result(true, Set.of(), Long.MAX_VALUE, Set.of()));
              } else {
                new SegmentCatchUp(
                        loop,
                        localId,
                        transport,
                        selector,
                        repair,
                        () -> getMaxFetchCount(membership.areCopiesMissing()),
                        nextWindowMs,
                        (windowMs, onResult) -> usage.findUnusedSegments(this, windowMs, onResult),
                        failureStartTimesMs,
                        onFinished)
                    .start();
              }
            });
    membership.addCopyStore(copies);
    loop.scheduleRepeating(
        RETENTION_PERIOD_MS,
        () -> {
          if (dataLog.takeAppendedBytes() > BUSY_BYTES_PER_MS * RETENTION_PERIOD_MS) {
            repair.recordBusyPeriod();
          }
          dataLog.refreshFreeBytes();
          indexLog.refreshFreeBytes();
          copies.runMaintenance();
        });
    loop.scheduleRepeating(
        REPAIR_PERIOD_MS,
        () -> {
          if (membership.isReady()) {
            repair.sendOffers(nextWindowMs.getAsLong());
          }
        });
  }

  /**
   * Sets the members that take copies in a new attempt: their incarnations by id.
   *
   * @param sparedId a member that takes no copies of others if enough remain, or -1
   */
  public void startAttempt(Map<Integer, Long> incarnations, int sparedId) {
    dataLog.recordNewAttempt();
    indexLog.recordNewAttempt();
    if (selector.setLiveMembers(incarnations, sparedId)) {
      repair.recordMemberChange(nextWindowMs.getAsLong());
    }
  }

  /** Returns how a new segment of messages is stored. */
  public SegmentKind selectMessageKind() {
    return selector.selectMessageKind();
  }

  /** Returns whether this node's latest copies took seconds to reach another zone. */
  public boolean areCrossZoneCopiesSlow() {
    return transport.areCrossZoneCopiesSlow();
  }

  /**
   * Returns how many segments should be under way at a time. With copies across zones it starts at
   * 1, and grows with each segment that is stored while those are not slow.
   */
  public int getConcurrencyLimit() {
    return areCrossZoneCopiesSlow() ? 1 : concurrencyLimit;
  }

  /** Returns the id that {@link #store} gives to the content with {@code hash}. */
  public SegmentId createId(SegmentKind kind, long windowStartMs, ContentHash hash) {
    return new SegmentId(kind, windowStartMs, localId, hash);
  }

  /** Keeps trying until enough nodes have synced {@code content}. */
  public SegmentReplication store(
      SegmentKind kind,
      long windowStartMs,
      SegmentContent content,
      Consumer<StoredSegment> onStored) {
    SegmentId id = createId(kind, windowStartMs, content.hash());
    SegmentReplication replication =
        new SegmentReplication(
            loop,
            transport,
            selector,
            id,
            content,
            stored -> {
              if (kind != SegmentKind.INDEX) {
                concurrencyLimit =
                    areCrossZoneCopiesSlow() ? 1 : Math.min(MAX_CONCURRENCY, concurrencyLimit + 1);
              }
              onStored.accept(stored);
            });
    replication.start();
    return replication;
  }

  /** Reads a segment from its holders, or else from where repair would have put it. */
  public void fetch(StoredSegment segment, Consumer<FetchResult> onResult) {
    Deque<Integer> sourceIds = new ArrayDeque<>();
    Stream.concat(
            segment.holderIds().stream().filter(selector::isMember),
            selector.listPossibleHolders(segment.id()).stream())
        .distinct()
        .sorted(Comparator.comparingInt(id -> id == localId ? 0 : selector.isLive(id) ? 1 : 2))
        .forEach(sourceIds::add);
    if (segment.id().kind() == SegmentKind.CODED_DATA && !sourceIds.isEmpty()) {
      new FragmentReader(loop, segment.id())
          .readSegment(
              transport,
              sourceIds,
              result ->
                  fetchFromNext(
                      segment.id().withKind(SegmentKind.DATA), sourceIds, result, onResult));
    } else {
      loop.execute(
          () -> fetchFromNext(segment.id(), sourceIds, new FetchResult.Expired(), onResult));
    }
  }

  /** Returns whether this node would have deleted the segment, had it been one of its holders. */
  public boolean isPastRetention(SegmentId id) {
    return getLog(id.kind()).isPastRetention(id.windowStartMs());
  }

  /** Asks each live member in turn for its data segments of a window. */
  public void findSegments(long windowStartMs, Consumer<List<StoredSegment>> onResult) {
    listFromNext(
        windowStartMs,
        selector
            .selectHolders(SegmentKind.DATA, localId, selector::isLive, Integer.MAX_VALUE)
            .iterator(),
        new LinkedHashMap<>(),
        onResult);
  }

  /** Makes the members of {@code zones} a last resort for new copies. */
  public void setUnreachableZones(List<String> zones) {
    selector.setUnreachableZones(zones);
  }

  /** Sets how far this node is behind with its analysis. Peers then prefer other holders. */
  public void setWorkBacklogMs(long backlogMs) {
    transport.setWorkBacklogMs(backlogMs);
  }

  public void setRepairThrottled(boolean throttled) {
    repair.setThrottled(throttled);
  }

  /** For a while, repair fetches only the copies that a change of the live members has lost. */
  public void recordBusyPeriod() {
    repair.recordBusyPeriod();
  }

  /** Returns whether this process has read and checked all the segments that it started with. */
  public boolean hasVerifiedFiles() {
    return copies.hasVerifiedFiles();
  }

  public long getStoredBytes() {
    return dataLog.getStoredBytes() + indexLog.getStoredBytes();
  }

  /** Returns how many copies this process has fetched to replace lost ones. */
  public long getRepairedCount() {
    return repair.getRepairedCount();
  }

  /** Returns how many segments a {@link SegmentCatchUp} may fetch at a time. */
  private int getMaxFetchCount(boolean areCopiesMissing) {
    return repair.isThrottled() ? 1 : areCopiesMissing ? MAX_CONCURRENCY : getConcurrencyLimit();
  }

  private void fetchFromNext(
      SegmentId id, Deque<Integer> sourceIds, FetchResult result, Consumer<FetchResult> onResult) {
    if (result instanceof FetchResult.Found || sourceIds.isEmpty()) {
      onResult.accept(result);
      return;
    }
    transport.readCopy(
        sourceIds.remove(),
        id,
        next ->
            fetchFromNext(
                id, sourceIds, next instanceof FetchResult.Expired ? result : next, onResult));
  }

  private void listFromNext(
      long windowStartMs,
      Iterator<Integer> memberIds,
      Map<SegmentId, List<Integer>> holderIds,
      Consumer<List<StoredSegment>> onResult) {
    if (!memberIds.hasNext()) {
      onResult.accept(
          holderIds.entrySet().stream()
              .map(entry -> new StoredSegment(entry.getKey(), entry.getValue()))
              .toList());
      return;
    }
    int memberId = memberIds.next();
    transport.listCopies(
        memberId,
        windowStartMs,
        ids -> {
          ids.forEach(id -> holderIds.computeIfAbsent(id, _ -> new ArrayList<>()).add(memberId));
          listFromNext(windowStartMs, memberIds, holderIds, onResult);
        });
  }

  private SegmentLog getLog(SegmentKind kind) {
    return kind == SegmentKind.INDEX ? indexLog : dataLog;
  }
}
