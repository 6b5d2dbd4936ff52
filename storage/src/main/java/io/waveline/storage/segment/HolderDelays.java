package io.waveline.storage.segment;

import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how long a peer would take to sync one more copy from this node. Its backlog of
 * analysis counts too: copies take a fifth of a busy owner's time, and move more cheaply than
 * shards.
 */
final class HolderDelays {
  /** Estimates below this are equal, so that copies stay on their usual holders. */
  private static final long NEGLIGIBLE_DELAY_MS = 250;

  /** Spreads the copies of a burst before any of them has been answered. */
  private static final long DELAY_PER_PENDING_COPY_MS = 40;

  /** A measurement loses its weight over this time, so that an avoided peer is tried again. */
  private static final long MEASUREMENT_LIFETIME_MS = 4_000;

  private static final class Peer {
    int pendingCount;
    long smoothedDelayMs;
    long measuredAtMs;
    long workBacklogMs;

    long getDelayMs(long nowMs) {
      long remainingMs = Math.max(0, measuredAtMs + MEASUREMENT_LIFETIME_MS - nowMs);
      return pendingCount > 0
          ? smoothedDelayMs
          : smoothedDelayMs * remainingMs / MEASUREMENT_LIFETIME_MS;
    }
  }

  private final Map<Integer, Peer> peers = new HashMap<>();

  void recordStart(int peerId, long nowMs) {
    Peer peer = peers.computeIfAbsent(peerId, _ -> new Peer());
    peer.smoothedDelayMs = peer.getDelayMs(nowMs);
    peer.pendingCount++;
  }

  void recordWorkBacklog(int peerId, long backlogMs) {
    peers.computeIfAbsent(peerId, _ -> new Peer()).workBacklogMs = backlogMs;
  }

  void recordEnd(int peerId, long startMs, long nowMs) {
    Peer peer = peers.computeIfAbsent(peerId, _ -> new Peer());
    peer.pendingCount--;
    peer.smoothedDelayMs = (peer.smoothedDelayMs + nowMs - startMs + peer.workBacklogMs) / 2;
    peer.measuredAtMs = nowMs;
  }

  /** Returns the estimate's excess over {@link #NEGLIGIBLE_DELAY_MS}, or 0. */
  long estimateExcessDelayMs(int peerId, long nowMs) {
    Peer peer = peers.get(peerId);
    return peer == null
        ? 0
        : Math.max(
            0,
            peer.getDelayMs(nowMs)
                + peer.pendingCount * DELAY_PER_PENDING_COPY_MS
                - NEGLIGIBLE_DELAY_MS);
  }
}
