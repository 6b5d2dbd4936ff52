package io.waveline.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.HistoryIds;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides whether one of two voters may admit the other without a barrier, which it cannot commit
 * alone. That requires that no later group has committed entries without this node. The first such
 * group either lacks this node or has a promoted learner. The previous group must not have done so
 * either, with a voter whose removal this node takes for done.
 */
final class PairAdmission {
  private final PeerMessenger messenger;
  private final DurableStore store;
  private final RaftHost raft;
  private final Directory directory;
  private final Witnesses witnesses;

  PairAdmission(
      PeerMessenger messenger,
      DurableStore store,
      RaftHost raft,
      Directory directory,
      Witnesses witnesses) {
    this.witnesses = witnesses;
    this.messenger = messenger;
    this.store = store;
    this.raft = raft;
    this.directory = directory;
  }

  /**
   * Returns whether this node and {@code peerId} are the only voters, and this node is not leaving.
   */
  boolean isPairedWith(int peerId) {
    RaftState state = raft.getState();
    return state.votingMemberCount() == 2
        && state.isVotingMember(state.localEndpoint())
        && state.isVotingMember(new NodeId(peerId))
        && !isLocalRemovalLogged();
  }

  /**
   * Runs {@code onConfirmed} if every node that could have formed a majority with the other voter
   * denies that. A learner could only after this node had witnessed its log.
   */
  void queryPossibleVoters(Runnable onConfirmed, Runnable onFailure) {
    RaftState state = raft.getState();
    Stream<RaftEndpoint> formerVoters =
        isGroupCommitted()
            ? Stream.empty()
            : state.committedGroupMembers().getVotingMembers().stream();
    queryNodes(
        Stream.concat(
                formerVoters,
                state.members().stream()
                    .filter(id -> witnesses.getIndex(NodeId.getMemberId(id)) > 0))
            .filter(id -> !state.isVotingMember(id))
            .map(NodeId::getMemberId)
            .toList(),
        onConfirmed,
        onFailure);
  }

  /**
   * A later entry states the commit index. Since logs have a history id, a leader also syncs a
   * group entry before it sends it, so one that the other voter sent in this term is on both disks.
   */
  private boolean isGroupCommitted() {
    RaftState state = raft.getState();
    long groupIndex = state.effectiveGroupMembers().getLogIndex();
    if (raft.isGroupStable()
        || store.getCommittedGroupIndex() == groupIndex
        || state.votingMembers().stream()
            .anyMatch(id -> witnesses.getIndex(NodeId.getMemberId(id)) >= groupIndex)) {
      return true;
    }
    return store.getHistoryId() != HistoryIds.UNASSIGNED
        && state.log().getLogEntry(groupIndex).getTerm() == state.term()
        && !state.localEndpoint().equals(state.votedEndpoint());
  }

  /**
   * A log that ends in an earlier term than the sender's has no committed entry that the sender
   * lacks.
   */
  void handleQuery(PeerMessage request, BinaryReader reader) {
    long senderGroupIndex = reader.readVarLong();
    int senderLastTerm = reader.readVarInt();
    boolean isFormerVoter = reader.readBoolean();
    RaftState state = raft.getState();
    RaftGroupMembersState group =
        state.isVotingMember(state.localEndpoint())
            ? state.effectiveGroupMembers()
            : state.committedGroupMembers();
    // A disk that is not intact may have lost its promotion.
    boolean hasLaterGroup =
        store.getDiskState() != DiskState.INTACT
            || (group.getLogIndex() > senderGroupIndex
                && raft.getLastEntry().getTerm() >= senderLastTerm);
    boolean hasLaterTerm =
        isFormerVoter
            && (raft.getLastEntry().getTerm() > senderLastTerm || state.candidateState() != null);
    request.respond(new BinaryWriter().writeBoolean(hasLaterGroup || hasLaterTerm).toByteArray());
  }

  private void queryNodes(List<Integer> nodeIds, Runnable onConfirmed, Runnable onFailure) {
    if (nodeIds.isEmpty()) {
      onConfirmed.run();
      return;
    }
    messenger.sendRequest(
        nodeIds.getFirst(),
        Channel.CONTROL,
        raft.getHeartbeatTimeoutMs(),
        response -> {
          if (response.createReader().readBoolean()) {
            onFailure.run();
          } else {
            queryNodes(nodeIds.subList(1, nodeIds.size()), onConfirmed, onFailure);
          }
        },
        onFailure,
        new BinaryWriter()
            .writeByte(MessageType.GROUP_QUERY)
            .writeVarLong(raft.getState().effectiveGroupMembers().getLogIndex())
            .writeVarLong(raft.getLastEntry().getTerm())
            .writeBoolean(!raft.getState().isKnownMember(new NodeId(nodeIds.getFirst())))
            .toByteArray());
  }

  /** The other voter commits the group without this node alone, but not the removal before it. */
  private boolean isLocalRemovalLogged() {
    RaftState state = raft.getState();
    int localId = messenger.getLocalId();
    boolean isMember = directory.isFounded() && directory.findMember(localId).isPresent();
    for (long index = state.lastApplied() + 1; index <= raft.getLastEntry().getIndex(); index++) {
      LogEntry entry = state.log().getLogEntry(index);
      if (entry != null && entry.getOperation() instanceof Batch batch) {
        isMember |= batch.founders().stream().anyMatch(founder -> founder.id() == localId);
        for (Proposal proposal : batch.proposals()) {
          BinaryReader payload = proposal.createPayloadReader();
          if (proposal.kind() == Proposal.PUT_MEMBER) {
            isMember |= Member.readFrom(payload).id() == localId;
          } else if (isMember
              && proposal.kind() == Proposal.REMOVE_MEMBER
              && payload.readVarInt() == localId) {
            return true;
          }
        }
      }
    }
    return directory.isRemoved(localId);
  }
}
