package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.Command;

/** Refuses the requests for drains that have timed out, even if no window is committed. */
final class DrainTimer {
  /** Until the other clocks have had this time to answer, the median may be this node's own. */
  private static final long MIN_SAMPLED_MS = 2_000;

  private final NodeServices services;
  private long sampledMs;
  private boolean isProposing;

  DrainTimer(NodeServices services) {
    this.services = services;
  }

  /**
   * Returns the time for a commit. Requests bear the median of the analyzers' clocks, so one wrong
   * clock must not decide their timeouts or the expiry of their grants. A tie is broken as for a
   * request.
   */
  static long getClusterTimeMs(NodeServices services) {
    return services
        .stateLog()
        .getClocks()
        .estimateMedianMs(services.state().getNextWindowStartMs());
  }

  void onTick() {
    if (!services.state().getDrains().hasPendingRequest()) {
      sampledMs = 0;
      return;
    }
    services.stateLog().getClocks().requestSamples();
    sampledMs += NodeServices.TICK_MS;
    long timeMs = getClusterTimeMs(services);
    if (!isProposing
        && sampledMs > MIN_SAMPLED_MS
        && services.state().getDrains().hasOverdueRequest(timeMs)) {
      isProposing = true;
      services
          .stateLog()
          .propose(new Command.RefuseOverdueDrains(timeMs), _ -> isProposing = false);
    }
  }
}
