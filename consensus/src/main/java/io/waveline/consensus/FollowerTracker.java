package io.waveline.consensus;

import io.microraft.impl.state.RaftState;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A leader's view, for one term, of which members answer it. */
final class FollowerTracker {

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A response that was read at {@code timeMs}. It may have waited in a queue, so it proves only
   * that its sender followed this leader at {@code requestTimeMs} or later.
   */
  private record Contact(long timeMs, long requestTimeMs, Envelope envelope) {}

  private final EventLoop loop;
  private final RaftState state;
  private final Directory directory;
  private final CopyTracker copies;
  private final int leaderId;
  private final long leaderIncarnation;
  private final Supplier<LiveMember> leader;
  private final long timeoutMs;
  private final long startMs;
  private final Map<Integer, Contact> contacts = new HashMap<>();
  private final BitSet disconnectedIds = new BitSet();
  private BitSet silentIds = new BitSet();
  private Optional<List<LiveMember>> liveMembers = Optional.empty();
  private long silentIdsVersion;
  private long majorityContactMs;
  private long majorityRequestMs;
  private long majorityReachedMs = NEVER;
  private boolean hasNewContacts;

  FollowerTracker(
      EventLoop loop,
      RaftHost raft,
      Directory directory,
      CopyTracker copies,
      Supplier<LiveMember> leader) {
    this.loop = loop;
    this.state = raft.getState();
    this.directory = directory;
    this.copies = copies;
    this.leader = leader;
    this.leaderId = leader.get().member().id();
    this.leaderIncarnation = leader.get().incarnation();
    this.timeoutMs = raft.getHeartbeatTimeoutMs();
    this.startMs = loop.getMonotonicMs();
    this.majorityContactMs = startMs;
    this.majorityRequestMs = startMs;
    refresh();
  }

  /** Returns a list that is replaced only when it changes. */
  Optional<List<LiveMember>> getLiveMembers() {
    return liveMembers;
  }

  /** Returns a set that is never modified. */
  BitSet getSilentIds() {
    return silentIds;
  }

  /** Returns the number of changes of {@link #getSilentIds}. */
  long getSilentIdsVersion() {
    return silentIdsVersion;
  }

  boolean hasMajority() {
    return majorityReachedMs != NEVER && !isMajorityLost();
  }

  boolean isMajorityLost() {
    return state.votingMemberCount() > 1 && loop.getMonotonicMs() - majorityContactMs >= timeoutMs;
  }

  boolean isResponsive(int memberId) {
    Contact contact = contacts.get(memberId);
    return memberId == leaderId
        || (contact != null
            && !disconnectedIds.get(memberId)
            && loop.getMonotonicMs() - contact.timeMs() < timeoutMs);
  }

  boolean isCaughtUp(int memberId) {
    Contact contact = contacts.get(memberId);
    return isResponsive(memberId) && (contact == null || contact.envelope().ready());
  }

  /** See {@link CopyTracker#getCompleteGroupIndex}. */
  long getCompleteGroupIndex(int memberId) {
    if (memberId == leaderId) {
      return copies.getCompleteGroupIndex();
    }
    Contact contact = contacts.get(memberId);
    return contact == null ? CopyTracker.INCOMPLETE : contact.envelope().completeGroupIndex();
  }

  /**
   * Returns the member's latest stamp, reduced by the time by which it arrived after the latest
   * request that a majority has answered.
   */
  Envelope.Stamp createEcho(int memberId) {
    Contact contact = contacts.get(memberId);
    if (contact == null) {
      return Envelope.Stamp.NONE;
    }
    if (hasNewContacts && contact.timeMs() > majorityRequestMs) {
      refreshMajority();
    }
    Envelope.Stamp stamp = contact.envelope().stamp();
    return new Envelope.Stamp(
        stamp.incarnation(), stamp.timeMs() - Math.max(0, contact.timeMs() - majorityRequestMs));
  }

  /**
   * No response restores a lost majority, since it may have waited through a pause of this node.
   */
  void recordResponse(int memberId, Envelope envelope) {
    if (isMajorityLost()) {
      refreshMajority();
      if (isMajorityLost()) {
        return;
      }
    }
    boolean wasResponsive = isResponsive(memberId);
    long nowMs = loop.getMonotonicMs();
    long requestTimeMs =
        envelope.echo().incarnation() == leaderIncarnation ? envelope.echo().timeMs() : nowMs;
    Contact previous = contacts.put(memberId, new Contact(nowMs, requestTimeMs, envelope));
    hasNewContacts = true;
    disconnectedIds.clear(memberId);
    if (previous == null
        || !wasResponsive
        || previous.envelope().ready() != envelope.ready()
        || previous.envelope().slow() != envelope.slow()
        || previous.envelope().stamp().incarnation() != envelope.stamp().incarnation()) {
      refresh();
    }
  }

  void recordDisconnection(int memberId) {
    if (!disconnectedIds.get(memberId)) {
      disconnectedIds.set(memberId);
      refresh();
    }
  }

  void refresh() {
    refreshMajority();
    boolean warmUpEnded =
        liveMembers.isPresent() || loop.getMonotonicMs() - startMs >= timeoutMs * 2 / 3;
    // A member that has answered gets the whole warm-up to become ready; a silent one gets less.
    boolean firstAnswersEnded = loop.getMonotonicMs() - timeoutMs / 4 >= majorityReachedMs;
    boolean allKnown = true;
    List<LiveMember> live = new ArrayList<>();
    BitSet previousSilentIds = silentIds;
    silentIds = new BitSet();
    for (Member member : directory.getMembers()) {
      Contact contact = contacts.get(member.id());
      if (member.id() == leaderId) {
        LiveMember local = leader.get();
        live.add(
            new LiveMember(
                member,
                local.incarnation(),
                local.coreCount(),
                local.slow(),
                local.analysisVersion()));
      } else if (contact != null && isCaughtUp(member.id())) {
        Envelope envelope = contact.envelope();
        live.add(
            new LiveMember(
                member,
                envelope.stamp().incarnation(),
                envelope.coreCount(),
                envelope.slow(),
                envelope.analysisVersion()));
      } else {
        boolean disconnected =
            disconnectedIds.get(member.id()) || (contact == null && firstAnswersEnded);
        allKnown &= disconnected;
        silentIds.set(member.id(), disconnected || (warmUpEnded && !isResponsive(member.id())));
      }
    }
    if (!silentIds.equals(previousSilentIds)) {
      silentIdsVersion++;
    }
    // A minority can commit nothing, and is usually just this node reconnecting.
    if ((warmUpEnded || allKnown)
        && live.size() >= state.leaderElectionQuorumSize()
        && !liveMembers.equals(Optional.of(live))) {
      liveMembers = Optional.of(List.copyOf(live));
    }
  }

  private void refreshMajority() {
    hasNewContacts = false;
    long contactMs = findMajorityTimeMs(Contact::timeMs);
    if (contactMs >= startMs) {
      majorityReachedMs = Math.min(majorityReachedMs, loop.getMonotonicMs());
      majorityContactMs = Math.max(majorityContactMs, contactMs);
      majorityRequestMs = Math.max(majorityRequestMs, findMajorityTimeMs(Contact::requestTimeMs));
    }
  }

  /** Counts a true majority: with an even number of voters, MicroRaft is content with half. */
  private long findMajorityTimeMs(ToLongFunction<Contact> getTimeMs) {
    long[] timesMs =
        state.votingMembers().stream()
            .mapToInt(NodeId::getMemberId)
            .mapToLong(id -> id == leaderId ? loop.getMonotonicMs() : getContactMs(id, getTimeMs))
            .sorted()
            .toArray();
    return timesMs[timesMs.length - state.leaderElectionQuorumSize()];
  }

  private long getContactMs(int memberId, ToLongFunction<Contact> getTimeMs) {
    Contact contact = contacts.get(memberId);
    return contact == null ? Long.MIN_VALUE : getTimeMs.applyAsLong(contact);
  }
}
