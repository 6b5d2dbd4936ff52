package io.waveline.cluster.pipeline.leader;

import io.waveline.consensus.LiveMember;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Tells a failed member from one that is silent because the links between sites are congested.
 * Moving the shards of the latter would add traffic, and so silence others.
 *
 * <p>During congestion each member is pinged by witnesses in its own site. A silent member keeps
 * its roles only while it or one of its witnesses answers the leader on some channel, and no
 * witness has reported it as unreachable. See journal/bugs/saturated-site-links.md.
 */
final class SilentMembers {
  /** Two more retransmissions than the leader's liveness view waits for. */
  static final long GRACE_PERIOD_MS = 12_000;

  /** Outlasts the time from a witness's first report to the timeout of the liveness view. */
  private static final long REPORT_LIFETIME_MS = 4_000;

  private static final int WITNESS_COUNT = 2;

  /** Shorter than the timeout of the liveness view, so that it does not delay a site's failover. */
  static final long ANSWER_LIFETIME_MS = 2_500;

  private record Contact(LiveMember member, long timeMs) {}

  private final Map<Integer, Contact> contactsById = new TreeMap<>();
  private final Map<Integer, Long> reportTimesMs = new HashMap<>();

  /**
   * Returns {@code live}, and if {@code isCongested} also the members in their grace period.
   *
   * @param hasAnswered accepts the members that answered within {@link #ANSWER_LIFETIME_MS}
   */
  List<LiveMember> updateMembers(
      List<LiveMember> live, IntPredicate hasAnswered, boolean isCongested, long nowMs) {
    reportTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= REPORT_LIFETIME_MS);
    contactsById
        .values()
        .removeIf(contact -> !isCongested || nowMs - contact.timeMs() >= GRACE_PERIOD_MS);
    if (!isCongested) {
      return live;
    }
    Map<Integer, List<Integer>> targetIdsByWitness = assignWitnesses();
    Set<Integer> witnessedIds = new HashSet<>();
    for (LiveMember witness : live) {
      witnessedIds.addAll(targetIdsByWitness.getOrDefault(witness.member().id(), List.of()));
    }
    for (int id : contactsById.keySet()) {
      if (hasAnswered.test(id)) {
        witnessedIds.add(id);
        witnessedIds.addAll(targetIdsByWitness.getOrDefault(id, List.of()));
      }
    }
    witnessedIds.removeAll(reportTimesMs.keySet());
    contactsById.keySet().retainAll(witnessedIds);
    live.forEach(member -> contactsById.put(member.member().id(), new Contact(member, nowMs)));
    return contactsById.values().stream().map(Contact::member).toList();
  }

  void recordUnreachableMember(int memberId, long nowMs) {
    reportTimesMs.put(memberId, nowMs);
  }

  /** Returns the ids that each member pings: its successors in its zone, during congestion. */
  Map<Integer, List<Integer>> assignWitnesses() {
    Map<String, List<Integer>> idsByZone = new HashMap<>();
    contactsById.forEach(
        (id, contact) ->
            idsByZone
                .computeIfAbsent(contact.member().member().zone(), _ -> new ArrayList<>())
                .add(id));
    Map<Integer, List<Integer>> targetIdsByWitness = new TreeMap<>();
    for (List<Integer> ids : idsByZone.values()) {
      for (int index = 0; index < ids.size(); index++) {
        for (int offset = 1; offset <= Math.min(WITNESS_COUNT, ids.size() - 1); offset++) {
          targetIdsByWitness
              .computeIfAbsent(ids.get(index), _ -> new ArrayList<>())
              .add(ids.get((index + offset) % ids.size()));
        }
      }
    }
    return targetIdsByWitness;
  }
}
