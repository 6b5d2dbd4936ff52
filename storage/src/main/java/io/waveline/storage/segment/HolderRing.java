package io.waveline.storage.segment;

import io.waveline.consensus.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides where copies belong: on the origin and its successors in a ring that interleaves zones.
 * Without {@code acrossZones}, messages stay in a zone that has enough members, and leave it only
 * if too few are eligible. Every node therefore exchanges segments with a few neighbours only, and
 * holds as many as they do.
 */
final class HolderRing {
  /** Three members in each of three zones. It bounds a node's connections for copies. */
  private static final int CANDIDATE_COUNT = 3 * SegmentStore.COPY_COUNT;

  private final List<Member> ring;
  private final boolean acrossZones;
  private final Map<String, Integer> zoneSizes = new HashMap<>();

  HolderRing(List<Member> members, boolean acrossZones) {
    this.acrossZones = acrossZones;
    Map<Integer, Integer> rankInZone = new HashMap<>();
    for (Member member : members) {
      rankInZone.put(member.id(), zoneSizes.merge(member.zone(), 1, Integer::sum));
    }
    Comparator<Member> byRelativeRank =
        Comparator.comparingDouble(
            member ->
                (rankInZone.getOrDefault(member.id(), 0) - 0.5)
                    / zoneSizes.getOrDefault(member.zone(), 1));
    ring = members.stream().sorted(byRelativeRank.thenComparing(Member::zone)).toList();
  }

  /** Returns up to {@code limit} eligible members in order of preference. */
  List<Integer> selectHolders(SegmentKind kind, int originId, IntPredicate isEligible, int limit) {
    return selectMembers(kind, originId, listSuccessors(originId, isEligible), limit).stream()
        .map(Member::id)
        .toList();
  }

  /** Like {@link #selectHolders}, but among the nearest few a lower cost counts before distance. */
  List<Integer> selectCheapestHolders(
      SegmentKind kind,
      int originId,
      IntPredicate isEligible,
      IntToLongFunction getCost,
      int limit) {
    List<Member> byCost =
        selectMembers(kind, originId, listSuccessors(originId, isEligible), CANDIDATE_COUNT)
            .stream()
            .sorted(Comparator.comparingLong(member -> getCost.applyAsLong(member.id())))
            .toList();
    return selectMembers(kind, originId, byCost, limit).stream().map(Member::id).toList();
  }

  /**
   * Returns the eligible members that can be candidates for the same origin as {@code memberId}.
   */
  List<Integer> listNeighbours(int memberId, IntPredicate isEligible) {
    List<Member> others = listSuccessors(memberId, isEligible.and(id -> id != memberId));
    return Stream.of(others, others.reversed())
        .flatMap(
            members ->
                Stream.of(SegmentKind.INDEX, SegmentKind.DATA)
                    .flatMap(
                        kind -> selectMembers(kind, memberId, members, CANDIDATE_COUNT).stream()))
        .map(Member::id)
        .distinct()
        .toList();
  }

  private List<Member> listSuccessors(int originId, IntPredicate isEligible) {
    int start = findPosition(originId);
    return IntStream.range(0, ring.size())
        .mapToObj(distance -> ring.get((start + distance) % ring.size()))
        .filter(member -> isEligible.test(member.id()))
        .toList();
  }

  private List<Member> selectMembers(
      SegmentKind kind, int originId, List<Member> members, int limit) {
    String zone = ring.get(findPosition(originId) % ring.size()).zone();
    boolean staysInZone =
        !acrossZones
            && !kind.spansZones()
            && zoneSizes.getOrDefault(zone, 0) >= kind.getHolderCount();
    return interleaveZones(members)
        .sorted(Comparator.comparing(member -> staysInZone && !member.zone().equals(zone)))
        .limit(limit)
        .toList();
  }

  /** Returns the first member of each zone, then the second, and so on. */
  private static Stream<Member> interleaveZones(List<Member> members) {
    Map<String, Integer> memberCounts = new HashMap<>();
    Map<Integer, Integer> rankById = new HashMap<>();
    members.forEach(
        member -> rankById.put(member.id(), memberCounts.merge(member.zone(), 1, Integer::sum)));
    return members.stream()
        .sorted(Comparator.comparingInt(member -> rankById.getOrDefault(member.id(), 0)));
  }

  private int findPosition(int originId) {
    for (int position = 0; position < ring.size(); position++) {
      if (ring.get(position).id() == originId) {
        return position;
      }
    }
    return originId; // A removed member: any position does on which all nodes agree.
  }
}
