package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.SkippedWindows;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SkippedSpan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the live senders' backlog in one attempt, and logs what {@link SkipPolicy} decides. */
final class BacklogSkipper {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogSkipper.class);

  private final NodeServices services;
  private final ClusterState state;
  private final SenderTracker senders;
  private final SkipPolicy policy;
  private final HorizonTimer horizons;
  private final long attempt;
  private final Runnable onDecided;
  private long measuredAtMs;
  private boolean isServing;
  private boolean isProposing;

  BacklogSkipper(
      NodeServices services,
      SenderTracker senders,
      SkipPolicy policy,
      HorizonTimer horizons,
      long attempt,
      Runnable onDecided) {
    this.services = services;
    this.state = services.state();
    this.senders = senders;
    this.policy = policy;
    this.horizons = horizons;
    this.attempt = attempt;
    this.onDecided = onDecided;
    policy.recordNewAttempt(attempt);
    SkippedWindows.Decision latest = state.getSkippedWindows().getLatestDecision();
    if (latest != null && state.getNextWindowStartMs() <= state.getSkippedWindows().getRunEndMs()) {
      policy.setLoggedServiceTimeMs(latest.serviceTimeMs());
    }
  }

  /** Accounts for the time since the previous call. Call it after every event. */
  void measureServiceTime() {
    long nowMs = services.loop().getMonotonicMs();
    if (isServing) {
      policy.addServiceTime(nowMs - measuredAtMs);
    }
    measuredAtMs = nowMs;
    isServing =
        services.membership().isReady() && !senders.hasSilentSender() && hasServableWindow();
  }

  void recordCommit(long windowStartMs) {
    measureServiceTime();
    CommittedWindow window = state.getRecentWindow(windowStartMs);
    if (window != null && window.line().recordCount() > 0) {
      policy.recordCommit();
    } else if (!state.getSkippedWindows().isSkipped(windowStartMs)) {
      // A backlog of empty windows, as after a restore, is about to be published as one gap.
      policy.discardServiceTime();
    }
    if (!hasServableWindow()) {
      policy.clearSamples();
    }
  }

  /** {@code frozenCount} is the number of frozen windows that are not skipped. */
  boolean allowsFreeze(long windowStartMs, long frozenCount) {
    return state.getSkippedWindows().isSkipped(windowStartMs)
        || (!isProposing && policy.allowsFreeze(frozenCount) && !isSkipDue(windowStartMs));
  }

  /** Requires that no window is frozen, so that the span ends as late as possible. */
  void skipWindowsIfDue() {
    long startMs = state.getNextWindowStartMs();
    if (isProposing || state.isAttemptFenced() || !isSkipDue(startMs)) {
      return;
    }
    long windowCount = policy.countWindowsToSkip(countBacklogWindows());
    SkippedWindows.Decision decision =
        new SkippedWindows.Decision(
            new SkippedSpan(startMs, startMs + windowCount * Windows.LENGTH_MS),
            policy.estimateServiceTimeMs());
    LOG.warn(
        "skipping {} of {} waiting windows from {} ms on ({}), because a window takes {} ms",
        windowCount,
        countBacklogWindows(),
        startMs,
        decision.getReason().getLabel(),
        decision.serviceTimeMs());
    isProposing = true;
    policy.setLoggedServiceTimeMs(decision.serviceTimeMs());
    proposeSkip(new Command.SkipWindows(attempt, decision));
  }

  private boolean isSkipDue(long windowStartMs) {
    SkippedWindows skipped = state.getSkippedWindows();
    long backlogWindowCount = countBacklogWindows();
    // A run has at least one window, which renews the measurement.
    boolean hasRunEnded =
        windowStartMs >= skipped.getRunEndMs()
            || (!skipped.isSkipped(windowStartMs - Windows.LENGTH_MS)
                && policy.isRunOverdue(backlogWindowCount));
    return hasRunEnded && policy.countWindowsToSkip(backlogWindowCount) > 0;
  }

  /** No window of the span may be frozen with messages until the result is known. */
  private void proposeSkip(Command.SkipWindows command) {
    services
        .stateLog()
        .propose(
            command,
            result -> {
              if (result == CommandResult.UNKNOWN && state.getAttempt() == attempt) {
                services.loop().schedule(NodeServices.TICK_MS, () -> proposeSkip(command));
              } else {
                isProposing = false;
                onDecided.run();
              }
            });
  }

  /** The windows of the horizon add to the backlog's age, but do not wait for the cluster. */
  private boolean hasServableWindow() {
    return countBacklogWindows() * Windows.LENGTH_MS > horizons.getLatestHorizonMs();
  }

  /** Counts the uncommitted windows that have their routes, and that all senders allow to skip. */
  private long countBacklogWindows() {
    long startMs = state.getNextAnalyzedWindowMs();
    long skippableMs = senders.findSkippableMs();
    if (startMs == ClusterState.NO_WINDOW
        || skippableMs == Frame.NO_TIME
        || !state.isWindowRouted(startMs)) {
      return 0;
    }
    long routedMs =
        state.getRoutingWatermarkMs() - state.getSettings(startMs).computeRouteUncertaintyMs();
    return Math.max(0, (Math.min(skippableMs, routedMs) - startMs) / Windows.LENGTH_MS);
  }
}
