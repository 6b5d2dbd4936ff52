package io.waveline.cluster.simulation;

import io.waveline.cluster.state.CommittedWindow;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The localizers' commit proposals, observed through the log message that precedes each one. */
final class CommitProposals {
  private static final Pattern PROPOSAL_MESSAGE = Pattern.compile("DEBUG window (\\d+): proposal");

  private final Map<Long, Long> maxAttemptByWindowMs = new HashMap<>();
  private long latestAttempt;
  private Runnable nextProposalAction = () -> {};

  /** Records that a process has applied the start of {@code attempt}. */
  void recordAttempt(long attempt) {
    latestAttempt = Math.max(latestAttempt, attempt);
  }

  long getLatestAttempt() {
    return latestAttempt;
  }

  /** Runs {@code action} once, before the next proposal is sent. It replaces a pending action. */
  void runBeforeNextProposal(Runnable action) {
    nextProposalAction = action;
  }

  void acceptLogMessage(String message) {
    Matcher proposal = PROPOSAL_MESSAGE.matcher(message);
    if (proposal.lookingAt()) {
      maxAttemptByWindowMs.put(Long.parseLong(proposal.group(1)), latestAttempt);
      Runnable action = nextProposalAction;
      nextProposalAction = () -> {};
      action.run();
    }
  }

  /** Fails if every proposal of {@code window} preceded the attempt in which it was committed. */
  void checkCommit(CommittedWindow window) {
    long startMs = window.line().startMs();
    Long maxAttempt = maxAttemptByWindowMs.get(startMs);
    Invariant.ONLY_CURRENT_ATTEMPT_COMMITS.require(
        maxAttempt != null && window.attempt() <= maxAttempt,
        "window %d was committed in attempt %d, but last proposed in attempt %d",
        SimulatedCluster.toRunTimeMs(startMs),
        window.attempt(),
        maxAttempt);
  }
}
