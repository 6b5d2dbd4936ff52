package io.waveline.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Admits a leader's changes of the directory one at a time, and makes the Raft group follow them.
 */
final class GroupReconciler {
  /** Shorter than {@link PendingProposals#TIMEOUT_MS}, so that the proposer gets the refusal. */
  private static final long MAX_REMOVAL_DELAY_MS = 5_000;

  private record QueuedChange(Proposal proposal, long deadlineMs) {}

  private final EventLoop loop;
  private final RaftHost raft;
  private final RaftState state;
  private final Directory directory;
  private final FollowerTracker followers;
  private final Queue<QueuedChange> changes = new ArrayDeque<>();
  private final CopyTracker copies;
  private long lastChangeIndex;

  /** The members that were silent when this leader last requested a pass over the copies. */
  private BitSet silentIdsAtPass = new BitSet();

  private long silentIdsVersionAtPass;
  private long passEntryIndex;

  /** Whether {@link #appendPassEntry} has run for the first queued change. */
  private boolean hasPassEntry;

  GroupReconciler(
      EventLoop loop,
      RaftHost raft,
      Directory directory,
      FollowerTracker followers,
      CopyTracker copies) {
    this.copies = copies;
    this.loop = loop;
    this.raft = raft;
    this.state = raft.getState();
    this.directory = directory;
    this.followers = followers;
  }

  void enqueueChange(Proposal proposal) {
    changes.add(new QueuedChange(proposal, loop.getMonotonicMs() + MAX_REMOVAL_DELAY_MS));
  }

  /** Returns whether the leader has left the directory, and the other voters can do without it. */
  boolean isLeaderLeaving() {
    int leaderId = NodeId.getMemberId(state.localEndpoint());
    return directory.isRemoved(leaderId) && hasMajorityWithout(leaderId);
  }

  boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Returns the change, or its refusal, that the caller must append in the next entry. */
  Optional<Proposal> pollChange() {
    QueuedChange change = changes.peek();
    if (change == null || state.lastApplied() < lastChangeIndex) {
      return Optional.empty();
    }
    Optional<Proposal> proposal =
        change.proposal().kind() == Proposal.REMOVE_MEMBER
            ? checkRemoval(change)
            : Optional.of(change.proposal());
    if (proposal.isPresent()) {
      changes.remove();
      hasPassEntry = false;
      lastChangeIndex = raft.getLastEntry().getIndex() + 1;
    }
    return proposal;
  }

  /**
   * Makes at most one change: removes a node, adds a learner, or promotes one that has its copies.
   * A leader that is leaving passes its successor to {@code onHandover} instead. If it appended its
   * own removal and then failed, it could have the best log and be unable to campaign.
   */
  void reconcileGroup(IntConsumer onHandover) {
    if (!raft.isGroupStable() || state.lastApplied() < lastChangeIndex) {
      return;
    }
    if (isLeaderLeaving()) {
      findSuccessor().ifPresent(onHandover);
      return;
    }
    for (int memberId : listLeavingIds()) {
      if (hasMajorityWithout(memberId)) {
        changeGroup(new NodeId(memberId), MembershipChangeMode.REMOVE_MEMBER);
        return;
      }
    }
    for (Member member : directory.getMembers()) {
      NodeId id = new NodeId(member.id());
      if (!state.isKnownMember(id)) {
        changeGroup(id, MembershipChangeMode.ADD_LEARNER);
        return;
      }
      if (!state.isVotingMember(id)
          && followers.isCaughtUp(id.id())
          && followers.getCompleteGroupIndex(id.id()) != CopyTracker.INCOMPLETE) {
        changeGroup(id, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        return;
      }
    }
  }

  /** Returns the proposal, its refusal, or empty while it waits. */
  private Optional<Proposal> checkRemoval(QueuedChange change) {
    Proposal proposal = change.proposal();
    int memberId = proposal.createPayloadReader().readVarInt();
    if (directory.findMember(memberId).isEmpty()) {
      return Optional.of(proposal);
    }
    String obstacle;
    if (!raft.isGroupStable() || !listLeavingIds().isEmpty()) {
      obstacle = "another change of the members is in progress";
    } else if (!hasMajorityWithout(memberId)) {
      return Optional.of(
          proposal.toRefusal(
              "without member " + memberId + ", no majority of the voters would be reachable"));
    } else if (followers.getSilentIds().get(memberId)) {
      return Optional.of(proposal);
    } else if (countReachableMembers() <= copies.getMinSourceCount()) {
      obstacle = describeNeedForFragments(memberId);
    } else {
      List<Integer> awaitingIds = listOtherReachableIds(memberId, this::awaitsAbsentMembers);
      if (haveMembersFailedSincePass() || (!awaitingIds.isEmpty() && !hasPassEntry)) {
        appendPassEntry();
        return Optional.empty();
      }
      copies.requestPass(passEntryIndex);
      List<Integer> copyingIds = listOtherReachableIds(memberId, this::mayLackCopies);
      if (copyingIds.isEmpty()) {
        return Optional.of(proposal);
      }
      obstacle =
          awaitingIds.isEmpty() || followers.getSilentIds().isEmpty()
              ? "members " + copyingIds + " are still copying the history"
              : describeNeedForFragments(memberId);
    }
    return loop.getMonotonicMs() < change.deadlineMs()
        ? Optional.empty()
        : Optional.of(proposal.toRefusal(obstacle + "; repeat the request later"));
  }

  private String describeNeedForFragments(int memberId) {
    return "erasure-coded records need member %d until the unreachable members %s return or are removed"
        .formatted(memberId, followers.getSilentIds());
  }

  private long countReachableMembers() {
    return directory.getMembers().stream()
        .filter(member -> !followers.getSilentIds().get(member.id()))
        .count();
  }

  /** An earlier pass has counted on the copies of members that are now silent. */
  private boolean haveMembersFailedSincePass() {
    return followers.getSilentIdsVersion() != silentIdsVersionAtPass
        && !(followers.getSilentIds().isEmpty() && silentIdsAtPass.isEmpty());
  }

  /**
   * A pass takes the silent members from the last applied entry, and runs once for each index. It
   * is requested when this entry has committed.
   */
  private void appendPassEntry() {
    hasPassEntry = true;
    silentIdsVersionAtPass = followers.getSilentIdsVersion();
    silentIdsAtPass = followers.getSilentIds();
    passEntryIndex = raft.getLastEntry().getIndex() + 1;
    lastChangeIndex = passEntryIndex;
    raft.replicate(
        new Batch(0, state.commitIndex(), new BitSet(), silentIdsAtPass, List.of(), List.of()));
  }

  private long getRequiredPassIndex() {
    return Math.max(state.committedGroupMembers().getLogIndex(), copies.getRequestedPassIndex());
  }

  /** The result is that of the last pass: since then, members may have returned. */
  private boolean awaitsAbsentMembers(int memberId) {
    return followers.getCompleteGroupIndex(memberId) == CopyTracker.AWAITING_ABSENT_MEMBERS;
  }

  /** A learner does not report that it awaits absent members until it is promoted. */
  private boolean mayLackCopies(int memberId) {
    return !state.isVotingMember(new NodeId(memberId))
        || followers.getCompleteGroupIndex(memberId) < getRequiredPassIndex();
  }

  private List<Integer> listOtherReachableIds(int memberId, IntPredicate isSelected) {
    return directory.getMembers().stream()
        .map(Member::id)
        .filter(id -> id != memberId && !followers.getSilentIds().get(id) && isSelected.test(id))
        .toList();
  }

  private OptionalInt findSuccessor() {
    return state.remoteVotingMembers().stream()
        .filter(
            id ->
                state.leaderState().getFollowerState(id).matchIndex()
                    == raft.getLastEntry().getIndex())
        .mapToInt(NodeId::getMemberId)
        .filter(followers::isCaughtUp)
        .findFirst();
  }

  private List<Integer> listLeavingIds() {
    return state.members().stream()
        .map(NodeId::getMemberId)
        .filter(id -> directory.findMember(id).isEmpty())
        .toList();
  }

  private void changeGroup(RaftEndpoint id, MembershipChangeMode mode) {
    Set<RaftEndpoint> members = new LinkedHashSet<>(state.members());
    Set<RaftEndpoint> voters = new LinkedHashSet<>(state.votingMembers());
    switch (mode) {
      case ADD_LEARNER -> members.add(id);
      case ADD_OR_PROMOTE_TO_FOLLOWER -> voters.add(id);
      case REMOVE_MEMBER -> {
        members.remove(id);
        voters.remove(id);
      }
    }
    raft.replicate(
        LogCodec.MODELS
            .createUpdateRaftGroupMembersOpBuilder()
            .setEndpoint(id)
            .setMode(mode)
            .setMembers(members)
            .setVotingMembers(voters)
            .build());
  }

  private boolean hasMajorityWithout(int memberId) {
    int[] remainingIds =
        state.votingMembers().stream()
            .mapToInt(NodeId::getMemberId)
            .filter(id -> id != memberId)
            .toArray();
    return Arrays.stream(remainingIds).filter(followers::isCaughtUp).count()
        > remainingIds.length / 2;
  }
}
