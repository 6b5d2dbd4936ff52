package io.waveline.cluster.control;

import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessage;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * Decides whether one of two voters may admit the other without a barrier, which it cannot commit
 * alone. That requires that no later group has committed entries without this node. The first such
 * group either lacks this node or has a promoted learner.
 */
final class PairAdmission {
  private final PeerMessenger messenger;
  private final DurableStore store;
  private final RaftHost raft;
  private final Directory directory;

  PairAdmission(PeerMessenger messenger, DurableStore store, RaftHost raft, Directory directory) {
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
    return (store.getCommittedGroupIndex() == state.effectiveGroupMembers().getLogIndex()
            || state.votingMembers().containsAll(state.committedGroupMembers().getVotingMembers()))
        && state.votingMemberCount() == 2
        && state.isVotingMember(state.localEndpoint())
        && state.isVotingMember(new NodeId(peerId))
        && !isLocalRemovalLogged();
  }

  /** Runs {@code onConfirmed} if every learner answers that it knows of no later voters. */
  void queryLearners(Runnable onConfirmed, Runnable onFailure) {
    RaftState state = raft.getState();
    queryLearners(
        state.members().stream()
            .filter(id -> !state.isVotingMember(id))
            .map(NodeId::getMemberId)
            .toList(),
        onConfirmed,
        onFailure);
  }

  /**
   * A log that ends in an earlier term than the sender's has no committed entry that the sender
   * lacks.
   */
  void handleQuery(PeerMessage request, BinaryReader reader) {
    long senderGroupIndex = reader.readVarLong();
    int senderLastTerm = reader.readVarInt();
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
    request.respond(new BinaryWriter().writeBoolean(hasLaterGroup).toByteArray());
  }

  private void queryLearners(List<Integer> learnerIds, Runnable onConfirmed, Runnable onFailure) {
    if (learnerIds.isEmpty()) {
      onConfirmed.run();
      return;
    }
    messenger.sendRequest(
        learnerIds.getFirst(),
        Channel.CONTROL,
        raft.getHeartbeatTimeoutMs(),
        response -> {
          if (response.createReader().readBoolean()) {
            onFailure.run();
          } else {
            queryLearners(learnerIds.subList(1, learnerIds.size()), onConfirmed, onFailure);
          }
        },
        onFailure,
        new BinaryWriter()
            .writeByte(MessageType.GROUP_QUERY)
            .writeVarLong(raft.getState().effectiveGroupMembers().getLogIndex())
            .writeVarLong(raft.getLastEntry().getTerm())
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
