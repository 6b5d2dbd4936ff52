package io.waveline.consensus.peer;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Refuses the handshakes and frames of peers that have another history than this node. */
public final class HistoryFilter {
  private long localId = HistoryIds.NONE;
  private long configuredPeersId = HistoryIds.NONE;
  private BiPredicate<Integer, Endpoint> isConfigured = (_, _) -> true;
  private BiPredicate<Integer, Endpoint> isKnownMember = (_, _) -> true;
  private BooleanSupplier mayJoinAnyHistory = () -> true;

  HistoryFilter() {}

  public void setLocalId(long historyId) {
    localId = historyId;
  }

  /**
   * Limits a node without a history to that of the peers that satisfy {@code isConfigured}. Until
   * one of those has stated a history, {@code mayJoinAnyHistory} decides on all other peers.
   */
  public void restrictJoining(
      BiPredicate<Integer, Endpoint> isConfigured, BooleanSupplier mayJoinAnyHistory) {
    this.isConfigured = isConfigured;
    this.mayJoinAnyHistory = mayJoinAnyHistory;
  }

  /**
   * Limits the peers that may state {@link HistoryIds#UNASSIGNED}, which fits any earlier history.
   */
  public void restrictUnassignedIds(BiPredicate<Integer, Endpoint> isKnownMember) {
    this.isKnownMember = isKnownMember;
  }

  long getLocalId() {
    return localId;
  }

  /** Throws {@link InvalidInputException}, which closes the connection, if the peer is refused. */
  void requireCompatible(int peerId, Endpoint peerAddress, long historyId) {
    if (historyId == HistoryIds.NONE) {
      return;
    }
    if (historyId == HistoryIds.UNASSIGNED && !isKnownMember.test(peerId, peerAddress)) {
      throw new InvalidInputException(
          "refused node %d at %s: it has no history id yet, and neither the log nor 'members' lists it at that address"
              .formatted(peerId, peerAddress));
    }
    if (localId == HistoryIds.NONE && isConfigured.test(peerId, peerAddress)) {
      configuredPeersId = historyId;
    }
    long expectedId = localId == HistoryIds.NONE ? configuredPeersId : localId;
    if (expectedId == HistoryIds.NONE) {
      if (!mayJoinAnyHistory.getAsBoolean()) {
        throw new InvalidInputException(
            "refused node %d at %s: it is not a configured member, and this node has no log yet"
                .formatted(peerId, peerAddress));
      }
    } else if (!HistoryIds.areCompatible(expectedId, historyId)) {
      throw new InvalidInputException(
          "refused node %d at %s: it has history %x, expected %x; one of the two data directories predates a restore or belongs to another cluster"
              .formatted(peerId, peerAddress, historyId, expectedId));
    }
  }
}
