package io.waveline.consensus;

import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;

/** Sends Raft messages and proposals, each once the state that it promises is durable. */
final class RaftTransport {
  /** MicroRaft repeats an unanswered request every few seconds, however large it is. */
  private static final int MAX_BACKLOG_BYTES = 64 << 10;

  private final PeerMessenger messenger;
  private final DurableStore store;

  RaftTransport(PeerMessenger messenger, DurableStore store) {
    this.messenger = messenger;
    this.store = store;
  }

  /**
   * A leader's requests promise nothing, so they overlap with its own sync. A leader whose disk has
   * stalled falls silent instead, and is replaced. {@link PairAdmission} needs group entries to be
   * synced first.
   */
  void sendMessage(int receiverId, Envelope envelope, RaftMessage message) {
    if (message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest) {
      if (store.getStallMs() < messenger.scaleTimeout(RaftHost.HEARTBEAT_TIMEOUT_MS)
          && messenger.getQueuedBytes(receiverId, Channel.CONTROL) < MAX_BACKLOG_BYTES) {
        if (changesGroup(message)) {
          store.runWhenSynced(() -> transmit(receiverId, envelope, message));
        } else {
          transmit(receiverId, envelope, message);
        }
      }
    } else if (!store.isBacklogFull()) {
      store.runWhenSynced(() -> transmit(receiverId, envelope, message));
    }
  }

  static boolean isRequest(RaftMessage message) {
    return switch (message) {
      case AppendEntriesRequest _, InstallSnapshotRequest _, PreVoteRequest _, VoteRequest _ ->
          true;
      default -> false;
    };
  }

  void sendProposal(int leaderId, Proposal proposal) {
    BinaryWriter writer = new BinaryWriter().writeByte(MessageType.PROPOSAL);
    proposal.writeTo(writer);
    messenger.send(leaderId, Channel.CONTROL, writer.toByteArray());
  }

  void sendHandover(int successorId, int term) {
    messenger.send(
        successorId,
        Channel.CONTROL,
        new BinaryWriter().writeByte(MessageType.HANDOVER).writeVarLong(term).toByteArray());
  }

  private static boolean changesGroup(RaftMessage message) {
    return message instanceof AppendEntriesRequest request
        && request.getLogEntries().stream()
            .anyMatch(entry -> entry.getOperation() instanceof UpdateRaftGroupMembersOp);
  }

  private void transmit(int receiverId, Envelope envelope, RaftMessage message) {
    BinaryWriter writer = new BinaryWriter().writeByte(MessageType.RAFT);
    envelope.writeTo(writer);
    MessageCodec.writeMessage(message, writer);
    if (isRequest(message)) {
      messenger.send(receiverId, Channel.CONTROL, writer.toByteArray());
    } else {
      messenger.sendReply(receiverId, Channel.CONTROL, writer.toByteArray());
    }
  }
}
