package io.waveline.cluster.pipeline.leader;

import io.waveline.consensus.LiveMember;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets silent members keep their roles for a while if the links between sites are congested. Moving
 * their shards would add traffic, and so silence others (journal/bugs/saturated-site-links.md).
 */
final class SilentMembers {
  /** Two more retransmissions than the leader's liveness view waits for. */
  private static final long GRACE_PERIOD_MS = 12_000;

  private record Contact(LiveMember member, long timeMs) {}

  private final Map<Integer, Contact> contactsById = new TreeMap<>();

  /** Returns {@code live}, and if {@code isCongested} also the members in their grace period. */
  List<LiveMember> updateMembers(List<LiveMember> live, boolean isCongested, long nowMs) {
    contactsById
        .values()
        .removeIf(contact -> !isCongested || nowMs - contact.timeMs() >= GRACE_PERIOD_MS);
    if (!isCongested) {
      return live;
    }
    live.forEach(member -> contactsById.put(member.member().id(), new Contact(member, nowMs)));
    return contactsById.values().stream().map(Contact::member).toList();
  }
}
