package io.waveline.storage.segment;

import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Combines the {@link HolderRing} with what this node knows of its members' health. */
final class HolderSelector {
  /** A member that failed a write is a last resort for this long. */
  private static final long BACKOFF_MS = 30_000;

  private final EventLoop loop;
  private final Membership membership;
  private final CopyPolicy policy;
  private final Map<Integer, Long> failureTimesMs = new HashMap<>();
  private final HolderDelays delays = new HolderDelays();
  private List<String> unreachableZones = List.of();
  private int sparedId = -1;
  private List<Member> members = List.of();
  private HolderRing ring;
  private Map<Integer, Long> liveIncarnations = Map.of();

  HolderSelector(EventLoop loop, Membership membership, CopyPolicy policy) {
    this.policy = policy;
    ring = new HolderRing(List.of(membership.getLocalMember()), policy.acrossZones());
    this.loop = loop;
    this.membership = membership;
  }

  /**
   * Sets the live members and their incarnations. A new process starts without a backoff. Returns
   * whether they changed.
   */
  boolean setLiveMembers(Map<Integer, Long> incarnations, int newSparedId) {
    sparedId = incarnations.size() > 2 * SegmentFragment.HOLDER_COUNT ? newSparedId : -1;
    boolean changed = !incarnations.equals(liveIncarnations);
    failureTimesMs
        .keySet()
        .removeIf(
            id ->
                !incarnations.containsKey(id)
                    || !incarnations.get(id).equals(liveIncarnations.get(id)));
    liveIncarnations = incarnations;
    return changed;
  }

  void setUnreachableZones(List<String> zones) {
    unreachableZones = zones;
  }

  boolean isLive(int memberId) {
    return liveIncarnations.containsKey(memberId);
  }

  /** Returns how a new segment of messages is stored. */
  SegmentKind selectMessageKind() {
    String zone = membership.getLocalMember().zone();
    long holderCount =
        membership.getMembers().stream()
            .filter(member -> isHealthy(member.id()))
            .filter(
                member ->
                    switch (policy.coding()) {
                      case NEVER -> false;
                      case IN_LARGE_ZONES -> member.zone().equals(zone);
                      case ALWAYS -> true;
                    })
            .limit(SegmentFragment.HOLDER_COUNT)
            .count();
    return holderCount == SegmentFragment.HOLDER_COUNT ? SegmentKind.CODED_DATA : SegmentKind.DATA;
  }

  boolean takesCopiesOf(int originId, int memberId) {
    return isLive(memberId) && (memberId != sparedId || memberId == originId);
  }

  /**
   * With fewer members than fragments, further removals would leave too few, so repair makes
   * copies.
   */
  SegmentId selectRepairedId(SegmentId id) {
    return id.kind() == SegmentKind.CODED_DATA
            && membership.getMembers().size() < SegmentFragment.HOLDER_COUNT
        ? id.withKind(SegmentKind.DATA)
        : id;
  }

  boolean isMember(int memberId) {
    return membership.findMember(memberId).isPresent();
  }

  /** Returns the other members that do not answer the leader. */
  List<Integer> listAbsentIds() {
    return membership.getMembers().stream()
        .map(Member::id)
        .filter(id -> id != membership.getLocalMember().id() && !membership.isProbablyAlive(id))
        .toList();
  }

  boolean isHealthy(int memberId) {
    Long failureMs = failureTimesMs.get(memberId);
    return takesCopiesOf(membership.getLocalMember().id(), memberId)
        && membership
            .findMember(memberId)
            .filter(member -> unreachableZones.contains(member.zone()))
            .isEmpty()
        && (failureMs == null || loop.getMonotonicMs() - failureMs >= BACKOFF_MS);
  }

  void recordWorkBacklog(int memberId, long backlogMs) {
    delays.recordWorkBacklog(memberId, backlogMs);
  }

  void recordFailure(int memberId) {
    failureTimesMs.put(memberId, loop.getMonotonicMs());
  }

  /** Any majority can provide this many copies, so it is all that a commit can insist on. */
  int getMinCopyCount() {
    return Math.min(SegmentStore.COPY_COUNT, membership.getMajoritySize());
  }

  /** Returns false if all of {@code holderIds} are in one zone whose loss leaves a majority. */
  boolean survivesZoneLoss(List<Integer> holderIds) {
    List<String> zones =
        holderIds.stream()
            .flatMap(id -> membership.findMember(id).stream())
            .map(Member::zone)
            .distinct()
            .toList();
    return zones.size() > 1
        || membership.getMembers().stream()
                .filter(member -> membership.isVoter(member.id()) && !zones.contains(member.zone()))
                .count()
            < membership.getMajoritySize();
  }

  List<Integer> selectHolders(SegmentKind kind, int originId, IntPredicate isEligible, int limit) {
    return getRing().selectHolders(kind, originId, isEligible, limit);
  }

  /** Returns the members, live or not, that may hold a fragment from {@code originId}. */
  List<Integer> listFragmentCandidates(int originId) {
    return selectHolders(
        SegmentKind.CODED_DATA, originId, _ -> true, 4 * SegmentFragment.HOLDER_COUNT);
  }

  List<Integer> listAliveNeighbours() {
    return getRing().listNeighbours(membership.getLocalMember().id(), membership::isProbablyAlive);
  }

  /** Selects among the members that answer the leader, which the attempt may not include yet. */
  List<Integer> selectAliveHolders(SegmentKind kind, int originId) {
    int localId = membership.getLocalMember().id();
    return selectHolders(
        kind,
        originId,
        id ->
            (id == localId || membership.isProbablyAlive(id)) && (id != sparedId || id == originId),
        SegmentFragment.HOLDER_COUNT);
  }

  /**
   * Returns the live members that an origin's writes or a repair may have chosen. The attempt may
   * not list them yet, and an earlier release or policy may have spread the copies like an index.
   */
  List<Integer> listPossibleHolders(SegmentId id) {
    return Stream.<IntPredicate>of(this::isLive, membership::isProbablyAlive)
        .flatMap(
            isEligible ->
                Stream.of(id.kind(), SegmentKind.INDEX)
                    .flatMap(
                        kind ->
                            selectHolders(
                                kind, id.originId(), isEligible, 2 * id.kind().getHolderCount())
                                .stream()))
        .distinct()
        .toList();
  }

  /** Selects holders for a new segment: the origin and the chosen ones first, then the fastest. */
  List<Integer> selectFastestHolders(
      SegmentKind kind, int originId, IntPredicate isEligible, IntPredicate isChosen, int limit) {
    long nowMs = loop.getMonotonicMs();
    return getRing()
        .selectCheapestHolders(
            kind,
            originId,
            isEligible,
            id ->
                id == originId || isChosen.test(id) ? -1 : delays.estimateExcessDelayMs(id, nowMs),
            limit);
  }

  /** Records the start of a write, and returns the action to run at its end. */
  Runnable recordWrite(int memberId) {
    long startMs = loop.getMonotonicMs();
    delays.recordStart(memberId, startMs);
    return () -> delays.recordEnd(memberId, startMs, loop.getMonotonicMs());
  }

  private HolderRing getRing() {
    if (!members.equals(membership.getMembers())) {
      members = List.copyOf(membership.getMembers());
      ring = new HolderRing(members, policy.acrossZones());
    }
    return ring;
  }
}
