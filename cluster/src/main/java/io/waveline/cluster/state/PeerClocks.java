package io.waveline.cluster.state;

import io.waveline.cluster.control.Member;
import io.waveline.cluster.control.Membership;
import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.common.BinaryWriter;
import io.waveline.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Samples the wall clocks of a few members, so that a step of this node's clock is noticed. */
public final class PeerClocks {
  private static final int MAX_PEER_COUNT = 4;
  private static final long SAMPLE_PERIOD_MS = 1_000;
  private static final long MAX_MEDIAN_SAMPLE_AGE_MS = 60_000;

  private final EventLoop loop;
  private final Membership membership;
  private final PeerMessenger messenger;
  private final Map<Integer, Sample> samplesByPeer = new HashMap<>();
  private List<Integer> peerIds = List.of();
  private long nextSampleMs = Long.MIN_VALUE;

  /** {@code requestedMs} is on this node's monotonic clock. */
  private record Sample(long requestedMs, long wallClockMs) {}

  public PeerClocks(EventLoop loop, Membership membership, PeerMessenger messenger) {
    this.loop = loop;
    this.membership = membership;
    this.messenger = messenger;
    messenger.setHandler(
        Channel.CLOCK,
        request ->
            request.respond(new BinaryWriter().writeLong(loop.getWallClockMs()).toByteArray()));
  }

  /** Requests new samples for later calls, at most once a second. */
  public void requestSamples() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs < nextSampleMs) {
      return;
    }
    nextSampleMs = nowMs + SAMPLE_PERIOD_MS;
    peerIds =
        membership.getMembers().stream()
            .map(Member::id)
            .filter(id -> id != messenger.getLocalId())
            .sorted(Comparator.comparing(id -> !membership.isProbablyAlive(id)))
            .limit(MAX_PEER_COUNT)
            .toList();
    samplesByPeer.keySet().retainAll(peerIds);
    for (int id : peerIds) {
      messenger.sendRequest(
          id,
          Channel.CLOCK,
          SAMPLE_PERIOD_MS,
          response -> samplesByPeer.put(id, new Sample(nowMs, response.createReader().readLong())),
          () -> samplesByPeer.remove(id));
    }
  }

  /**
   * Returns the median time of this node's clock and those that were sampled recently. Of the two
   * middle times of an even count, it is the one nearer to {@code referenceMs}.
   */
  public long estimateMedianMs(long referenceMs) {
    long nowMs = loop.getMonotonicMs();
    long[] timesMs =
        LongStream.concat(
                LongStream.of(loop.getWallClockMs()),
                samplesByPeer.values().stream()
                    .filter(sample -> nowMs - sample.requestedMs() <= MAX_MEDIAN_SAMPLE_AGE_MS)
                    .mapToLong(sample -> sample.wallClockMs() + nowMs - sample.requestedMs()))
            .sorted()
            .toArray();
    long lowerMs = timesMs[(timesMs.length - 1) / 2];
    long upperMs = timesMs[timesMs.length / 2];
    return referenceMs > (lowerMs + upperMs) / 2 ? upperMs : lowerMs;
  }

  /**
   * Returns whether most of the clocks, this node's included, show a time before {@code timeMs}.
   * Samples older than {@code maxAgeMs} do not count.
   */
  boolean isMajorityBefore(long timeMs, long maxAgeMs) {
    int count = loop.getWallClockMs() < timeMs ? 1 : 0;
    for (int id : peerIds) {
      Sample sample = samplesByPeer.get(id);
      if (sample != null) {
        long ageMs = loop.getMonotonicMs() - sample.requestedMs();
        count += ageMs <= maxAgeMs && sample.wallClockMs() + ageMs < timeMs ? 1 : 0;
      }
    }
    return 2 * count > peerIds.size() + 1;
  }
}
