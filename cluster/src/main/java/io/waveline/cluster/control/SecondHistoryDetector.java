package io.waveline.cluster.control;

import io.waveline.cluster.peer.PeerMessenger;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Detects that members with empty disks and an outdated configuration have founded a history beside
 * that of their cluster.
 */
public final class SecondHistoryDetector {
  private SecondHistoryDetector() {}

  /**
   * Passes the reason to {@code onDetection} if the leader of another history counts all local
   * members as its own.
   */
  public static void start(
      Membership membership, PeerMessenger messenger, Consumer<String> onDetection) {
    messenger
        .getHistoryFilter()
        .observeLeaders(
            () -> membership.isLeader() ? getMemberIds(membership) : new BitSet(),
            (leaderId, followerIds) -> {
              if (membership.isReady()
                  && getMemberIds(membership).stream().allMatch(followerIds::get)) {
                onDetection.accept(
                    "node %d leads members %s with another history; move the data directory away, list all of them in 'members', and start this node again"
                        .formatted(leaderId, followerIds));
              }
            });
  }

  private static BitSet getMemberIds(Membership membership) {
    return membership.getMembers().stream()
        .mapToInt(Member::id)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
