package io.waveline.consensus;

import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * This process's requests to remove a member. One succeeds when the member has left both the
 * directory and the voters, because its node may be stopped as soon as the caller has the answer.
 */
final class PendingRemovals {
  private static final long TIMEOUT_MS = 2 * PendingProposals.TIMEOUT_MS;

  private record Removal(
      int memberId, long deadlineMs, Runnable onSuccess, Consumer<ChangeFailure> onFailure) {}

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final RaftHost raft;
  private final Directory directory;
  private final List<Removal> removals = new ArrayList<>();
  private boolean localRemovalConfirmed;

  PendingRemovals(EventLoop loop, PeerMessenger messenger, RaftHost raft, Directory directory) {
    this.loop = loop;
    this.messenger = messenger;
    this.raft = raft;
    this.directory = directory;
  }

  /** Returns the action to run if the proposal fails. */
  Consumer<ChangeFailure> addRemoval(
      int memberId, Runnable onSuccess, Consumer<ChangeFailure> onFailure) {
    Removal removal =
        new Removal(
            memberId,
            loop.getMonotonicMs() + messenger.scaleTimeout(TIMEOUT_MS),
            onSuccess,
            onFailure);
    removals.add(removal);
    return failure -> failRemoval(removal, failure);
  }

  void finishRemovals() {
    for (Removal removal : List.copyOf(removals)) {
      if (hasLeft(removal.memberId())) {
        removals.remove(removal);
        loop.execute(removal.onSuccess());
      } else if (loop.getMonotonicMs() >= removal.deadlineMs()) {
        failRemoval(
            removal, new ChangeFailure("member " + removal.memberId() + " still votes", false));
      }
    }
  }

  /** The leader stops sending to a node before its removal commits, so that node has to ask. */
  void queryLocalRemoval() {
    if (removals.stream().anyMatch(removal -> removal.memberId() == messenger.getLocalId())) {
      List<Member> members = directory.getMembers();
      messenger.sendRequest(
          members.get(loop.getRandom().nextInt(members.size())).id(),
          Channel.CONTROL,
          raft.getHeartbeatTimeoutMs(),
          response ->
              raft.runTask(() -> localRemovalConfirmed |= response.createReader().readBoolean()),
          () -> {},
          new byte[] {MessageType.REMOVAL_QUERY});
    }
  }

  void handleQuery(PeerMessage request) {
    request.respond(new BinaryWriter().writeBoolean(hasLeft(request.senderId())).toByteArray());
  }

  private boolean hasLeft(int memberId) {
    return (memberId == messenger.getLocalId() && localRemovalConfirmed)
        || (directory.isRemoved(memberId)
            && !raft.getState().committedGroupMembers().isVotingMember(new NodeId(memberId)));
  }

  private void failRemoval(Removal removal, ChangeFailure failure) {
    if (removals.remove(removal)) {
      loop.execute(() -> removal.onFailure().accept(failure));
    }
  }
}
