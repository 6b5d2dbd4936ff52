package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.BinaryReader;
import io.waveline.common.Windows;
import io.waveline.detector.step.IdleWindows;

/**
 * Publishes a backlog of idle windows with one log entry. They need no freeze: a batch that reaches
 * its owner after the search is behind its sender's watermark, and is answered as late.
 */
final class GapPublisher {
  /** Shorter backlogs take no longer window by window. */
  private static final long MIN_GAP_MS = 8 * Windows.LENGTH_MS;

  private final NodeServices services;
  private final ClusterState state;
  private final TreeNode root;
  private final long attempt;
  private final Runnable onFinished;

  /** The window up to which the last search went. */
  private long searchedMs = ClusterState.NO_WINDOW;

  private boolean busy;

  GapPublisher(NodeServices services, TreeNode root, long attempt, Runnable onFinished) {
    this.services = services;
    this.state = services.state();
    this.root = root;
    this.attempt = attempt;
    this.onFinished = onFinished;
  }

  /** Returns whether the window at {@code startMs} must wait for {@link #publishGap}. */
  boolean isGapLikely(long startMs, long deliveredMs) {
    CommittedWindow last = state.getLastWindow();
    return busy
        || (last != null
            && last.line().startMs() >= searchedMs
            && IdleWindows.isIdle(last.line())
            && findEndMs(startMs, deliveredMs) >= startMs + MIN_GAP_MS);
  }

  /** Requires that no window is frozen. */
  void publishGap(long deliveredMs) {
    if (busy) {
      return;
    }
    busy = true;
    long startMs = state.getNextWindowStartMs();
    searchedMs = findEndMs(startMs, deliveredMs);
    root.executeRequest(
        TreeRequest.withoutQuery(TreeRequest.Type.FIND_MESSAGES, attempt, startMs),
        answer -> answer.ifPresent(encoded -> acceptWindows(startMs, new BinaryReader(encoded))));
  }

  private void acceptWindows(long startMs, BinaryReader reader) {
    while (reader.getRemaining() > 0) {
      searchedMs = Math.min(searchedMs, reader.readLong());
    }
    if (searchedMs > startMs) {
      proposeGap(startMs);
    } else {
      finishGap();
    }
  }

  private void proposeGap(long startMs) {
    services
        .stateLog()
        .propose(
            new Command.CommitGap(
                attempt, startMs, searchedMs, DrainTimer.getClusterTimeMs(services)),
            result -> {
              if (result == CommandResult.UNKNOWN && state.getAttempt() == attempt) {
                services.loop().schedule(NodeServices.TICK_MS, () -> proposeGap(startMs));
              } else {
                finishGap();
              }
            });
  }

  private void finishGap() {
    busy = false;
    onFinished.run();
  }

  /** A gap ends before a new topology, to which a step must convert the checkpoint. */
  private long findEndMs(long startMs, long deliveredMs) {
    long routedMs =
        state.getRoutingWatermarkMs() - state.getSettings(startMs).computeRouteUncertaintyMs();
    Long changeMs = state.getUpcomingTopologies().ceilingKey(startMs);
    return Math.min(
        Windows.getStartMs(Math.min(deliveredMs, routedMs)),
        changeMs == null ? Long.MAX_VALUE : changeMs);
  }
}
