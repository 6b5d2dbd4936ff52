package io.waveline.consensus;

import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;

/**
 * Tells whether this machine computes hundreds of times slower than it should, as when it is
 * throttled or swaps. The leader then gives it no role, without first waiting for it in a window.
 */
final class ComputeMonitor {
  private static final long PROBE_PERIOD_MS = 500;

  /** Far more than a probe waits for a core that the process's other threads keep busy. */
  private static final long ALLOWED_DURATION_MS = 150;

  /** Takes at least three probes, so that one garbage collection or pause does not reach it. */
  private static final long MAX_EXCESS_MS = 1_000;

  private final EventLoop loop;
  private final long maxExcessMs;
  private long excessMs;
  private boolean probing;
  private boolean slow;

  ComputeMonitor(EventLoop loop, PeerMessenger messenger) {
    this.maxExcessMs = messenger.scaleTimeout(MAX_EXCESS_MS);
    this.loop = loop;
    loop.scheduleRepeating(PROBE_PERIOD_MS, this::startProbe);
  }

  boolean isSlow() {
    return slow;
  }

  private void startProbe() {
    if (probing) {
      recordDuration(PROBE_PERIOD_MS);
      return;
    }
    probing = true;
    loop.probeCompute(
        /* repeatCount= */ 1,
        durationMs -> {
          probing = false;
          if (durationMs < PROBE_PERIOD_MS) {
            recordDuration(durationMs);
          }
        });
  }

  private void recordDuration(long durationMs) {
    excessMs = Math.clamp(excessMs + durationMs - ALLOWED_DURATION_MS, 0, maxExcessMs);
    slow = excessMs == maxExcessMs || (slow && excessMs > 0);
  }
}
