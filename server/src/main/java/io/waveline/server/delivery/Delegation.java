package io.waveline.server.delivery;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.server.NodeAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Selects the node that delivers to one receiver: the leader, unless a node that could not reach
 * the receiver has recently named another member.
 *
 * <p>The choice is a delivery cursor, which only increases. From its highest bits, it has the
 * number of delegations, the member's id, and the second of log time at which it was named.
 */
final class Delegation {
  /** Bounds the delay by a member whose configuration lacks the receiver. */
  private static final long DURATION_S = 60;

  private static final long TIME_MODULUS_S = 1 << 20;
  private static final long ID_MODULUS = 1 << 14;

  private final String cursorKey;

  Delegation(Receiver receiver) {
    cursorKey = receiver.getName() + "/delegate";
  }

  boolean isLocalNodeSelected(Analyzer analyzer) {
    // Until a backup is applied no alarm is open, so every firing alert would be resolved.
    if (analyzer.isAwaitingInitialState()) {
      return false;
    }
    Membership membership = analyzer.getControlLog();
    long cursor = analyzer.getState().getDeliveryCursor(cursorKey);
    int delegateId = (int) (cursor / TIME_MODULUS_S % ID_MODULUS);
    long ageS = Math.floorMod(membership.getLogTimeMs() / 1000 - cursor, TIME_MODULUS_S);
    boolean isDelegated =
        cursor > 0
            && ageS < DURATION_S
            && membership.findMember(delegateId).isPresent()
            && membership.isProbablyAlive(delegateId);
    return isDelegated
        ? delegateId == membership.getLocalMember().id() && membership.isReady()
        : membership.isLeader();
  }

  /** Names another live member, if there is one and this node is selected. */
  void delegateDelivery(NodeAccess node) {
    node.query(this::createCommand).ifPresent(node::commit);
  }

  private Optional<Command> createCommand(Analyzer analyzer) {
    Membership membership = analyzer.getControlLog();
    long delegationCount =
        analyzer.getState().getDeliveryCursor(cursorKey) / TIME_MODULUS_S / ID_MODULUS + 1;
    long timeS = membership.getLogTimeMs() / 1000 % TIME_MODULUS_S;
    return selectSuccessor(membership)
        .filter(_ -> isLocalNodeSelected(analyzer))
        .map(
            successor ->
                new Command.SetDeliveryCursor(
                    cursorKey,
                    (delegationCount * ID_MODULUS + successor.id()) * TIME_MODULUS_S + timeS));
  }

  /** Returns the next live member in a cycle that alternates between the zones. */
  private static Optional<Member> selectSuccessor(Membership membership) {
    Map<String, Integer> zoneSizes = new HashMap<>();
    SortedMap<Integer, List<Member>> membersByRank = new TreeMap<>();
    for (Member member : membership.getMembers()) {
      membersByRank
          .computeIfAbsent(zoneSizes.merge(member.zone(), 1, Integer::sum), _ -> new ArrayList<>())
          .add(member);
    }
    List<Member> cycle = membersByRank.values().stream().flatMap(List::stream).toList();
    int localId = membership.getLocalMember().id();
    return Stream.concat(cycle.stream().dropWhile(member -> member.id() != localId), cycle.stream())
        .filter(member -> member.id() != localId && membership.isProbablyAlive(member.id()))
        .findFirst();
  }
}
