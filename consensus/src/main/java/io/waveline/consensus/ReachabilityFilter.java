package io.waveline.consensus;

import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;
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
 *
 * <p>It may also be the only possible leader, so its requests are dropped only for the time of an
 * election: at first, then periodically, and when its {@link RejectionCoordinator} requests it. A
 * peer that opens reversed connections works as a leader, so only that request applies.
 */
final class ReachabilityFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReachabilityFilter.class);

  /** One probe also fails if the peer stops just after its request. */
  private static final int MAX_FAILED_PROBES = 2;

  private static final long PROBE_REQUEST_PERIOD_MS = 10_000;
  private static final long REJECTION_DURATION_MS = 15_000;
  private static final long REJECTION_PERIOD_MS = 300_000;

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;

  /** Has an entry for each peer that must be probed. */
  private final Map<Integer, Integer> failedProbeCounts = new HashMap<>();

  private final Map<Integer, Long> rejectionStartTimesMs = new HashMap<>();
  private final Map<Integer, Long> rejectionRequestTimesMs = new HashMap<>();
  private final BitSet activeProbeIds = new BitSet();
  private long nextProbeRequestMs = Long.MIN_VALUE;

  ReachabilityFilter(EventLoop loop, PeerMessenger messenger, Membership membership) {
    this.membership = membership;
    this.loop = loop;
    this.messenger = messenger;
  }

  /**
   * Returns whether Raft may handle a request from {@code peerId}. The periods follow {@code
   * peerTimeMs}, the peer's clock, so that they coincide on all its followers.
   */
  boolean filterRequest(int peerId, long peerTimeMs) {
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
    if (failedCount < MAX_FAILED_PROBES) {
      return true;
    }
    long nowMs = loop.getMonotonicMs();
    long durationMs = messenger.scaleTimeout(REJECTION_DURATION_MS);
    if (messenger.usesReversedConnections(peerId)) {
      Long requestMs = rejectionRequestTimesMs.get(peerId);
      return requestMs == null || nowMs - requestMs >= durationMs;
    }
    long periodMs = messenger.scaleTimeout(REJECTION_PERIOD_MS);
    long elapsedMs = nowMs - rejectionStartTimesMs.computeIfAbsent(peerId, _ -> nowMs);
    return (elapsedMs < periodMs ? elapsedMs : Math.floorMod(peerTimeMs, periodMs)) >= durationMs;
  }

  /** Makes the next request from {@code peerId} start a rejection, if it is still unreachable. */
  void restartRejection(int peerId) {
    rejectionStartTimesMs.remove(peerId);
    rejectionRequestTimesMs.put(peerId, loop.getMonotonicMs());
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

  /** A working leader is not interrupted for an election that the others cannot hold alone. */
  private boolean shouldReplace(int peerId) {
    return !messenger.usesReversedConnections(peerId)
        || membership.getMembers().stream()
                .map(Member::id)
                .filter(id -> id != peerId && !messenger.isSuspected(id))
                .count()
            >= membership.getMajoritySize();
  }

  private void recordProbe(int peerId, boolean succeeded) {
    activeProbeIds.clear(peerId);
    if (succeeded) {
      failedProbeCounts.remove(peerId);
      rejectionStartTimesMs.remove(peerId);
      return;
    }
    int failedCount = failedProbeCounts.merge(peerId, 1, Integer::sum);
    byte[] report =
        new BinaryWriter()
            .writeByte(MessageType.PROBE_FAILURE)
            .writeBoolean(failedCount >= MAX_FAILED_PROBES && shouldReplace(peerId))
            .toByteArray();
    messenger.sendReply(peerId, Channel.CONTROL, report);
    // The duplicate tests whether a reversed connection works.
    messenger.send(peerId, Channel.CONTROL, report);
    if (failedCount == MAX_FAILED_PROBES) {
      LOGGER.warn(
          "node {} sends requests, but its peer port is unreachable from node {}",
          peerId,
          messenger.getLocalId());
    }
  }
}
