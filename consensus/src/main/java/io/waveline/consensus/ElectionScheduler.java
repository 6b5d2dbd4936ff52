package io.waveline.consensus;

import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pre-vote gate: decides when a node without a leader campaigns.
 *
 * <p>With N voters, the delay is 500 ms x log2(1 + U x N) for a uniform U. The expected number of
 * candidates then doubles every 500 ms from one, however large N is, and the first candidate
 * silences the others long before they would all ask everybody. All times are {@link
 * PeerMessenger#scaleTimeout scaled}, because that candidate first connects to every voter.
 */
final class ElectionScheduler {
  private static final long DOUBLING_TIME_MS = 500;
  private static final long ELECTION_TIMEOUT_MS = 2_000;
  private static final long YIELD_PERIOD_MS = 10_000;

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final RaftHost raft;
  private final BooleanSupplier mayCampaign;
  private final Map<Integer, Long> lastYieldMsByCandidate = new HashMap<>();
  private EventLoop.@Nullable Timer timer;
  private int observedTerm;

  ElectionScheduler(
      EventLoop loop, PeerMessenger messenger, RaftHost raft, BooleanSupplier mayCampaign) {
    this.messenger = messenger;
    this.loop = loop;
    this.raft = raft;
    this.mayCampaign = mayCampaign;
    this.observedTerm = raft.getState().term();
  }

  /** Starts, postpones or cancels the next campaign after a change of Raft's state. */
  void update() {
    RaftState state = raft.getState();
    boolean termChanged = observedTerm != state.term();
    observedTerm = state.term();
    if (state.leader() != null || !isEligible()) {
      cancelCampaign();
    } else if (termChanged || (timer == null && state.term() == 0)) {
      // In term 0, the node that founded the cluster is campaigning.

      scheduleCampaign(ELECTION_TIMEOUT_MS + drawDelayMs());
    } else if (timer == null) {
      scheduleCampaign(drawDelayMs());
    }
  }

  void campaignNow() {
    scheduleCampaign(0);
  }

  /** Yields to a candidate that can win, but not so often that one that never does blocks all. */
  void onPreVoteRequest(PreVoteRequest request) {
    BaseLogEntry last = raft.getLastEntry();
    boolean canWin =
        request.getLastLogTerm() == last.getTerm()
            ? request.getLastLogIndex() >= last.getIndex()
            : request.getLastLogTerm() > last.getTerm();
    long nowMs = loop.getMonotonicMs();
    lastYieldMsByCandidate
        .values()
        .removeIf(yieldMs -> nowMs - yieldMs >= messenger.scaleTimeout(YIELD_PERIOD_MS));
    if (canWin
        && timer != null
        && lastYieldMsByCandidate.putIfAbsent(NodeId.getMemberId(request.getSender()), nowMs)
            == null) {
      scheduleCampaign(ELECTION_TIMEOUT_MS + drawDelayMs());
    }
  }

  private boolean isEligible() {
    RaftState state = raft.getState();
    return raft.isActive()
        && mayCampaign.getAsBoolean()
        && state.isVotingMember(state.localEndpoint())
        && state.votingMemberCount() > 1;
  }

  private void scheduleCampaign(long delayMs) {
    cancelCampaign();
    timer = loop.schedule(messenger.scaleTimeout(delayMs), this::campaign);
  }

  private void cancelCampaign() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void campaign() {
    timer = null;
    if (raft.getState().leader() == null && isEligible()) {
      scheduleCampaign(ELECTION_TIMEOUT_MS + drawDelayMs());
      raft.campaign();
    }
  }

  private long drawDelayMs() {
    double rank = loop.getRandom().nextDouble() * raft.getState().votingMemberCount();
    return (long) (DOUBLING_TIME_MS * StrictMath.log1p(rank) / StrictMath.log(2));
  }
}
