package io.waveline.cluster.control;

import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the Raft requests of a peer to which this node cannot connect. Responses use the peer's own
 * connection, so such a leader would keep its majority, but receive no proposal or report.
 */
final class ReachabilityFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReachabilityFilter.class);

  /** One probe also fails if the peer stops just after its request. */
  private static final int MAX_FAILED_PROBES = 2;

  private static final long PROBE_REQUEST_PERIOD_MS = 10_000;

  private final EventLoop loop;
  private final PeerMessenger messenger;

  /** Has an entry for each peer that must be probed. */
  private final Map<Integer, Integer> failedProbeCounts = new HashMap<>();

  private final BitSet activeProbeIds = new BitSet();
  private long nextProbeRequestMs = Long.MIN_VALUE;

  ReachabilityFilter(EventLoop loop, PeerMessenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
  }

  /** Returns whether Raft may handle a request from {@code peerId}. */
  boolean filterRequest(int peerId) {
    if (messenger.hasFailedConnection(peerId)) {
      scheduleProbe(peerId);
    }
    Integer failedCount = failedProbeCounts.get(peerId);
    if (failedCount == null) {
      return true;
    }
    if (!activeProbeIds.get(peerId)) {
      activeProbeIds.set(peerId);
      messenger.probeConnection(peerId, succeeded -> recordProbe(peerId, succeeded));
    }
    return failedCount < MAX_FAILED_PROBES;
  }

  /** Makes the next request from {@code peerId} start a probe. */
  void scheduleProbe(int peerId) {
    failedProbeCounts.putIfAbsent(peerId, 0);
  }

  /**
   * Asks {@code members} to probe this node, since most followers rarely connect to their leader.
   */
  void requestProbes(List<Member> members) {
    if (loop.getMonotonicMs() >= nextProbeRequestMs) {
      nextProbeRequestMs = loop.getMonotonicMs() + messenger.scaleTimeout(PROBE_REQUEST_PERIOD_MS);
      byte[] request = {MessageType.PROBE_REQUEST};
      members.forEach(member -> messenger.send(member.id(), Channel.CONTROL, request));
    }
  }

  private void recordProbe(int peerId, boolean succeeded) {
    activeProbeIds.clear(peerId);
    if (succeeded) {
      failedProbeCounts.remove(peerId);
      return;
    }
    messenger.sendReply(peerId, Channel.CONTROL, new byte[] {MessageType.PROBE_FAILURE});
    if (failedProbeCounts.merge(peerId, 1, Integer::sum) == MAX_FAILED_PROBES) {
      LOGGER.warn(
          "node {} sends requests, but its peer port is unreachable; node {} does not accept it as leader until that changes",
          peerId,
          messenger.getLocalId());
    }
  }
}
