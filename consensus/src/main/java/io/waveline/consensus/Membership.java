package io.waveline.consensus;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** One node's view of the cluster and of its own state in it. Used only on the event loop. */
public interface Membership {
  Member getLocalMember();

  /** Returns a random number that identifies this process. */
  long getLocalIncarnation();

  int getLocalAnalysisVersion();

  /**
   * Returns the id of this node's history, or {@link io.waveline.consensus.peer.HistoryIds#NONE} if
   * it has none yet. A ready node has one. Each founding and each restore draws a new id.
   */
  long getHistoryId();

  /** Returns all members in order of id, including one that does not vote yet. */
  List<Member> getMembers();

  Optional<Member> findMember(int memberId);

  boolean isVoter(int memberId);

  /** Returns the smallest number of voters that is more than half of them. */
  int getMajoritySize();

  OptionalInt getLeaderId();

  int getTerm();

  /** Returns whether this node leads a majority and has applied all entries of earlier terms. */
  boolean isLeader();

  /** Returns whether this node was caught up with the leader of a majority in the last seconds. */
  boolean isReady();

  /**
   * Returns the live members in order of id, the leader included. It is empty on other nodes, and
   * on a new leader until every member has answered or timed out. It never shrinks below a
   * majority.
   */
  Optional<List<LiveMember>> getLiveMembers();

  /** Returns whether a member answered the leader when the last applied entry was written. */
  boolean isProbablyAlive(int memberId);

  /** Returns the time of the last applied entry: it advances with the log, by 1 s at most. */
  long getLogTimeMs();

  /**
   * Returns whether a command with {@code lease} would apply {@code marginMs} of log time after the
   * last applied entry, unless the group changes again.
   */
  boolean isLeaseValid(Lease lease, long marginMs);

  /** Registers a store that must be complete before this node is promoted or another is removed. */
  void addCopyStore(CopyStore copyStore);

  /** Returns whether this node has yet to complete its {@link CopyStore}s on a new or lost disk. */
  boolean areCopiesMissing();

  /** Reports that files of a {@link CopyStore} are missing or corrupt. */
  void reportLostCopies();

  /** Adds a listener for changes of leader, readiness, members and live members. */
  void addListener(Runnable listener);
}
