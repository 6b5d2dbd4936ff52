package io.waveline.storage.segment;

import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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

  /**
   * The ring of {@link #policy}, and then that of the other one, which may have stored segments.
   */
  private List<HolderRing> rings;

  /** By origin, for the present {@link #members}: the result of {@link #canKeepFragments}. */
  private final Map<Integer, Boolean> keepsFragmentsByOrigin = new HashMap<>();

  private Map<Integer, Long> liveIncarnations = Map.of();

  HolderSelector(EventLoop loop, Membership membership, CopyPolicy policy) {
    this.policy = policy;
    rings = createRings(List.of(membership.getLocalMember()));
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
    return holderCount == SegmentFragment.HOLDER_COUNT
            && canKeepFragments(membership.getLocalMember().id(), this::isHealthy)
        ? SegmentKind.CODED_DATA
        : SegmentKind.DATA;
  }

  boolean takesCopiesOf(int originId, int memberId) {
    return isLive(memberId) && (memberId != sparedId || memberId == originId);
  }

  /**
   * Repair makes copies if the members cannot keep fragments: further removals, or the loss of a
   * zone, would leave too few.
   */
  SegmentId selectRepairedId(SegmentId id) {
    if (id.kind() != SegmentKind.CODED_DATA) {
      return id;
    }
    updateMembers();
    return keepsFragmentsByOrigin.computeIfAbsent(
            id.originId(), originId -> canKeepFragments(originId, _ -> true))
        ? id
        : id.withKind(SegmentKind.DATA);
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

  /**
   * Returns false if the policy requires {@code kind} to survive the loss of a zone, and a loss
   * that leaves a majority would leave too few of {@code holderIds} to read the segment.
   */
  boolean satisfiesZonePolicy(SegmentKind kind, List<Integer> holderIds) {
    List<String> zones =
        holderIds.stream()
            .flatMap(id -> membership.findMember(id).stream())
            .map(Member::zone)
            .toList();
    return !policy.spansZones(kind)
        || zones.stream()
            .filter(
                zone ->
                    zones.size() - Collections.frequency(zones, zone) < kind.getMinSourceCount())
            .noneMatch(this::hasMajorityWithoutZone);
  }

  /** Returns whether messages span zones, and only {@code memberId} is outside this node's. */
  boolean addsRequiredZone(int memberId, List<Integer> holderIds) {
    return policy.acrossZones()
        && isInOtherZone(memberId)
        && holderIds.stream().noneMatch(this::isInOtherZone);
  }

  private boolean isInOtherZone(int memberId) {
    return membership
        .findMember(memberId)
        .filter(member -> !member.zone().equals(membership.getLocalMember().zone()))
        .isPresent();
  }

  private boolean hasMajorityWithoutZone(String zone) {
    return membership.getMembers().stream()
            .filter(member -> membership.isVoter(member.id()) && !member.zone().equals(zone))
            .count()
        >= membership.getMajoritySize();
  }

  List<Integer> selectHolders(SegmentKind kind, int originId, IntPredicate isEligible, int limit) {
    return getRing().selectHolders(kind, originId, isEligible, limit);
  }

  /** Returns the members, live or not, that may hold a fragment from {@code originId}. */
  List<Integer> listFragmentCandidates(int originId) {
    return selectFromBothRings(
        ring ->
            ring.selectHolders(
                SegmentKind.CODED_DATA, originId, _ -> true, 4 * SegmentFragment.HOLDER_COUNT));
  }

  List<Integer> listAliveNeighbours() {
    return selectFromBothRings(
        ring -> ring.listNeighbours(membership.getLocalMember().id(), membership::isProbablyAlive));
  }

  /**
   * Selects among the members that answer the leader, which the attempt may not include yet.
   * Returns the holders under this node's policy, and then those under the other.
   */
  List<List<Integer>> selectAliveHolders(SegmentKind kind, int originId) {
    int localId = membership.getLocalMember().id();
    IntPredicate isEligible =
        id ->
            (id == localId || membership.isProbablyAlive(id)) && (id != sparedId || id == originId);
    updateMembers();
    return rings.stream()
        .map(ring -> ring.selectHolders(kind, originId, isEligible, SegmentFragment.HOLDER_COUNT))
        .toList();
  }

  /**
   * Returns the live members that an origin's writes or a repair may have chosen. The attempt may
   * not list them yet, and an earlier release or configuration may have had the other policy.
   */
  List<Integer> listPossibleHolders(SegmentId id) {
    return Stream.<IntPredicate>of(this::isLive, membership::isProbablyAlive)
        .flatMap(
            isEligible ->
                selectFromBothRings(
                    ring ->
                        ring.selectHolders(
                            id.kind(), id.originId(), isEligible, 2 * id.kind().getHolderCount()))
                    .stream())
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

  /** Returns whether the eligible members give each fragment a holder, as the policy requires. */
  private boolean canKeepFragments(int originId, IntPredicate isEligible) {
    List<Integer> holderIds =
        selectHolders(SegmentKind.CODED_DATA, originId, isEligible, SegmentFragment.HOLDER_COUNT);
    return holderIds.size() == SegmentFragment.HOLDER_COUNT
        && satisfiesZonePolicy(SegmentKind.CODED_DATA, holderIds);
  }

  private List<Integer> selectFromBothRings(Function<HolderRing, List<Integer>> selectMembers) {
    updateMembers();
    return rings.stream().map(selectMembers).flatMap(List::stream).distinct().toList();
  }

  private List<HolderRing> createRings(List<Member> ringMembers) {
    return List.of(
        new HolderRing(ringMembers, policy.acrossZones()),
        new HolderRing(ringMembers, !policy.acrossZones()));
  }

  private HolderRing getRing() {
    updateMembers();
    return rings.getFirst();
  }

  private void updateMembers() {
    if (!members.equals(membership.getMembers())) {
      members = List.copyOf(membership.getMembers());
      rings = createRings(members);
      keepsFragmentsByOrigin.clear();
    }
  }
}
