package io.waveline.consensus;

import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes the {@link ReachabilityFilter}s of the voters that cannot connect to this node reject it
 * simultaneously, once they are a majority. They may be unable to connect to each other too, so the
 * request is repeated with exponential backoff.
 */
final class RejectionCoordinator {
  private static final long REPORT_TIMEOUT_MS = 30_000;
  private static final long MIN_BACKOFF_MS = 60_000;
  private static final long MAX_BACKOFF_MS = 240_000;

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Map<Integer, Long> reportTimesMs = new TreeMap<>();
  private long nextRequestMs = Long.MIN_VALUE;
  private long backoffMs = MIN_BACKOFF_MS;

  RejectionCoordinator(EventLoop loop, PeerMessenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
  }

  /** Records that {@code voterId} has repeatedly failed to connect to this node. */
  void recordReport(int voterId, int majoritySize) {
    long nowMs = loop.getMonotonicMs();
    long timeoutMs = messenger.scaleTimeout(REPORT_TIMEOUT_MS);
    reportTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= timeoutMs);
    reportTimesMs.put(voterId, nowMs);
    if (reportTimesMs.size() < majoritySize) {
      nextRequestMs = Long.MIN_VALUE;
      backoffMs = MIN_BACKOFF_MS;
    } else if (nowMs >= nextRequestMs) {
      nextRequestMs = nowMs + messenger.scaleTimeout(backoffMs);
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      byte[] request = {MessageType.REJECTION_REQUEST};
      reportTimesMs.keySet().forEach(id -> messenger.send(id, Channel.CONTROL, request));
    }
  }
}
