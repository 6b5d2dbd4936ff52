package io.waveline.cluster.pipeline.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The pairs of members between which requests have failed. Summary senders talk to all reducers, so
 * one fault is reported by many members, and a cut between two groups by both of them.
 */
final class FailedConnections {
  private final Map<Integer, Set<Integer>> peerIdsByMemberId = new TreeMap<>();
  private final Set<Integer> accusedIds = new TreeSet<>();

  void addFailure(int reporterId, int accusedId) {
    peerIdsByMemberId.computeIfAbsent(reporterId, _ -> new TreeSet<>()).add(accusedId);
    peerIdsByMemberId.computeIfAbsent(accusedId, _ -> new TreeSet<>()).add(reporterId);
    accusedIds.add(accusedId);
  }

  /**
   * Returns few members among which is one of each pair: a greedy vertex cover. The member with the
   * most failed peers is the likeliest cause, and of two the accused one. It consumes the pairs.
   */
  List<Integer> selectLikelyCauses() {
    List<Integer> causeIds = new ArrayList<>();
    while (!peerIdsByMemberId.isEmpty()) {
      Integer causeId =
          Collections.max(
                  peerIdsByMemberId.entrySet(),
                  Comparator.<Map.Entry<Integer, Set<Integer>>>comparingInt(
                          entry -> entry.getValue().size())
                      .thenComparing(entry -> accusedIds.contains(entry.getKey())))
              .getKey();
      causeIds.add(causeId);
      peerIdsByMemberId.remove(causeId);
      peerIdsByMemberId.values().forEach(peerIds -> peerIds.remove(causeId));
      peerIdsByMemberId.values().removeIf(Set::isEmpty);
    }
    return causeIds;
  }
}
