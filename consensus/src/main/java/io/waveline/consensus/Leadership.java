package io.waveline.consensus;

import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** A leader's duties in one term: batching proposals, and making the group match the directory. */
final class Leadership {
  private static final int MAX_UNCOMMITTED_ENTRIES = 2;
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 64;
  private static final int MAX_LOG_TIME_STEP_MS = 1_000;

  private final EventLoop loop;
  private final RaftHost raft;
  private final RaftState state;
  private final DurableStore store;

  private final FollowerTracker followers;
  private final GroupReconciler reconciler;
  private final int term;
  private final Queue<Proposal> queue = new ArrayDeque<>();
  private int queuedBytes;
  private long lastBatchMs;
  private boolean waitingForSync;

  Leadership(
      EventLoop loop,
      RaftHost raft,
      DurableStore store,
      Directory directory,
      CopyTracker copies,
      Supplier<LiveMember> leader) {
    this.loop = loop;
    this.raft = raft;
    this.state = raft.getState();
    this.store = store;

    this.followers = new FollowerTracker(loop, raft, directory, copies, leader);
    this.reconciler = new GroupReconciler(loop, raft, directory, followers, copies);
    this.term = state.term();
    this.lastBatchMs = loop.getMonotonicMs();
  }

  FollowerTracker getFollowers() {
    return followers;
  }

  boolean isCurrent() {
    return raft.isLeader() && state.term() == term;
  }

  boolean isEstablished() {
    return isCurrent() && raft.hasCommittedInTerm() && followers.hasMajority();
  }

  /** Queues a proposal, or drops it if the queue is full. */
  void enqueue(Proposal proposal) {
    if (proposal.kind() == Proposal.PUT_MEMBER || proposal.kind() == Proposal.REMOVE_MEMBER) {
      reconciler.enqueueChange(proposal);
    } else if (queuedBytes < MAX_QUEUED_BYTES) {
      queue.add(proposal);
      queuedBytes += getSize(proposal);
    }
  }

  /** Appends the queued proposals as one entry, so that all that arrive during a sync share one. */
  void appendBatch() {
    if ((queue.isEmpty() && !reconciler.hasChanges())
        || !isEstablished()
        || !raft.mayAppend()
        || reconciler.isLeaderLeaving()
        || raft.getLastEntry().getIndex() - state.commitIndex() >= MAX_UNCOMMITTED_ENTRIES) {
      return;
    }
    if (!store.isSynced()) {
      if (!waitingForSync) {
        waitingForSync = true;
        store.runWhenSynced(() -> raft.runTask(() -> waitingForSync = false));
      }
      return;
    }
    List<Proposal> proposals = new ArrayList<>();
    reconciler.pollChange().ifPresent(proposals::add);
    int remainingBytes = ControlLog.MAX_COMMAND_BYTES;
    while (!queue.isEmpty() && remainingBytes > 0) {
      Proposal proposal = queue.remove();
      queuedBytes -= getSize(proposal);
      remainingBytes -= getSize(proposal);
      proposals.add(proposal);
    }
    if (proposals.isEmpty()) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    int elapsedMs = (int) Math.min(nowMs - lastBatchMs, MAX_LOG_TIME_STEP_MS);
    lastBatchMs = nowMs;
    raft.replicate(
        new Batch(
            elapsedMs,
            state.commitIndex(),
            findMembersAtCommitIndex(),
            followers.getSilentIds(),
            List.of(),
            proposals));
  }

  void reconcileGroup(IntConsumer onHandover) {
    if (isEstablished()) {
      reconciler.reconcileGroup(onHandover);
    }
  }

  private BitSet findMembersAtCommitIndex() {
    LeaderState leaderState = state.leaderState();
    BitSet memberIds = new BitSet();
    memberIds.set(NodeId.getMemberId(state.localEndpoint()));
    leaderState
        .getFollowerStates()
        .forEach(
            (id, follower) ->
                memberIds.set(
                    NodeId.getMemberId(id), follower.matchIndex() >= state.commitIndex()));
    return memberIds;
  }

  private static int getSize(Proposal proposal) {
    return PROPOSAL_OVERHEAD_BYTES + proposal.payload().length;
  }
}
