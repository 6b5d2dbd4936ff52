package io.waveline.simulator.traffic;

import io.waveline.simulator.network.Route;
import java.util.Arrays;

/** When a flow sent packets in its present slice, and where they were lost. Reused. */
final class PacketEvents {
  /** By index in the route, the link's loss rate times the part of the flow that met it. */
  final double[] dataLosses = new double[Route.MAX_LINK_COUNT];

  final double[] ackLosses = new double[Route.MAX_LINK_COUNT];
  boolean hasLosses;
  double timeoutCount;

  /** The span in which bytes were delivered. */
  long firstTransferUs;

  long lastTransferUs;

  /** The packets sent while the flow was blocked. */
  int attemptCount;

  long firstAttemptUs;
  long lastAttemptUs;

  /** The index in its route of the link that blocked the attempts, in each direction. */
  int blockedDataHop;

  int blockedAckHop;

  /** Whether the attempts preceded the flow's first byte. */
  boolean isBlockedAtStart;

  void clear() {
    if (hasLosses) {
      Arrays.fill(dataLosses, 0);
      Arrays.fill(ackLosses, 0);
    }
    hasLosses = false;
    timeoutCount = 0;
    attemptCount = 0;
    firstTransferUs = Long.MAX_VALUE;
  }

  void addAttempt(long timeUs, Progress progress) {
    if (attemptCount++ == 0) {
      firstAttemptUs = timeUs;
      isBlockedAtStart = progress.fraction == 0;
    }
    lastAttemptUs = timeUs;
    blockedDataHop = progress.blockedDataHop;
    blockedAckHop = progress.blockedAckHop;
  }

  /** Adds {@code fraction} of a transfer whose losses and timeouts as a whole are {@code whole}. */
  void addTransfer(long fromUs, long toUs, double fraction, PacketEvents whole) {
    firstTransferUs = Math.min(firstTransferUs, fromUs);
    lastTransferUs = toUs;
    timeoutCount += fraction * whole.timeoutCount;
    if (whole.hasLosses) {
      hasLosses = true;
      for (int hop = 0; hop < Route.MAX_LINK_COUNT; hop++) {
        dataLosses[hop] += fraction * whole.dataLosses[hop];
        ackLosses[hop] += fraction * whole.ackLosses[hop];
      }
    }
  }
}
