package io.waveline.cluster.state;

import io.waveline.common.BinaryWriter;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the wall clocks of the other members, so that a step of this node's clock is noticed. */
public final class PeerClocks {
  private static final int MAX_PEER_COUNT = 32;
  private static final long SAMPLE_PERIOD_MS = 1_000;
  private static final long MAX_MEDIAN_SAMPLE_AGE_MS = 60_000;

  /** From this offset on, a clock can delay route watermarks. */
  private static final long MIN_REPORTED_OFFSET_MS = 5_000;

  private static final long WARNING_PERIOD_MS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(PeerClocks.class);

  private final EventLoop loop;
  private final Membership membership;
  private final PeerMessenger messenger;
  private final Map<Integer, Sample> samplesByPeer = new HashMap<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private List<Integer> peerIds = List.of();
  private long nextSampleMs = Long.MIN_VALUE;
  private int pendingRequestCount;
  private long nextWarningMs = Long.MIN_VALUE;

  /**
   * A clock showed {@code timeMs} within {@code roundTripMs} after the local {@code monotonicMs}.
   */
  private record Sample(long monotonicMs, long roundTripMs, long timeMs) {}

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
    if (nowMs < nextSampleMs || pendingRequestCount > 0) {
      return;
    }
    nextSampleMs = nowMs + SAMPLE_PERIOD_MS;
    peerIds =
        selectPeerIds(membership.getMembers(), messenger.getLocalId(), membership::isProbablyAlive);
    samplesByPeer.keySet().retainAll(peerIds);
    pendingRequestCount = peerIds.size();
    for (int id : peerIds) {
      messenger.sendRequest(
          id,
          Channel.CLOCK,
          SAMPLE_PERIOD_MS,
          response -> {
            try {
              addSample(
                  id,
                  new Sample(
                      nowMs, loop.getMonotonicMs() - nowMs, response.createReader().readLong()));
            } finally {
              finishRequest();
            }
          },
          this::finishRequest);
    }
  }

  /**
   * Returns the median time of this node's clock and those that were sampled recently. Of the two
   * middle times of an even count, it is the one nearer to {@code referenceMs}.
   */
  public long estimateMedianMs(long referenceMs) {
    long[] timesMs = listSortedTimesMs();
    long lowerMs = timesMs[(timesMs.length - 1) / 2];
    long upperMs = timesMs[timesMs.length / 2];
    return referenceMs > (lowerMs + upperMs) / 2 ? upperMs : lowerMs;
  }

  /**
   * Returns the largest certain difference between this node's clock and a recently sampled one.
   */
  public long findLargestOffsetMs() {
    return streamSamples(MAX_MEDIAN_SAMPLE_AGE_MS)
        .mapToLong(this::computeMinOffsetMs)
        .max()
        .orElse(0);
  }

  /**
   * Requests samples and runs {@code action}: at once if there is a recent sample, otherwise when
   * the requests have ended. Actions run in the order of the calls.
   */
  void runWhenSampled(Runnable action) {
    requestSamples();
    if (pendingRequestCount > 0
        && (!deferredActions.isEmpty()
            || streamSamples(MAX_MEDIAN_SAMPLE_AGE_MS).findAny().isEmpty())) {
      deferredActions.add(action);
    } else {
      action.run();
    }
  }

  /**
   * Returns the latest time that most of the known clocks have reached. In a tie that is the
   * earlier time: a clock that is behind delays windows, while one that is ahead would close them
   * on stale routes.
   */
  public long estimateConfirmedTimeMs() {
    long[] timesMs = listSortedTimesMs();
    return timesMs[(timesMs.length - 1) / 2];
  }

  /**
   * Returns whether most of the clocks, this node's included, show a time before {@code timeMs}.
   * Samples older than {@code maxAgeMs} do not count.
   */
  boolean isMajorityBefore(long timeMs, long maxAgeMs) {
    return 2 * streamTimesMs(maxAgeMs).filter(clockMs -> clockMs < timeMs).count()
        > peerIds.size() + 1;
  }

  /**
   * Returns all other members, or {@link #MAX_PEER_COUNT} live ones at even distances from this
   * node. Each zone then has its share of the clocks, and each member its share of the requests.
   */
  static List<Integer> selectPeerIds(List<Member> members, int localId, IntPredicate isAlive) {
    List<Integer> ids =
        members.stream()
            .filter(
                member ->
                    members.size() <= MAX_PEER_COUNT + 1
                        || member.id() == localId
                        || isAlive.test(member.id()))
            .sorted(Comparator.comparing(Member::zone).thenComparingInt(Member::id))
            .map(Member::id)
            .toList();
    int clockCount = Math.min(ids.size(), MAX_PEER_COUNT + 1);
    int localIndex = Math.max(0, ids.indexOf(localId));
    return IntStream.range(0, clockCount)
        .mapToObj(index -> ids.get((localIndex + index * ids.size() / clockCount) % ids.size()))
        .filter(id -> id != localId)
        .toList();
  }

  private void addSample(int peerId, Sample sample) {
    samplesByPeer.put(peerId, sample);
    long offsetMs = extrapolateMs(sample) - loop.getWallClockMs();
    if (computeMinOffsetMs(sample) > MIN_REPORTED_OFFSET_MS
        && loop.getMonotonicMs() >= nextWarningMs) {
      nextWarningMs = loop.getMonotonicMs() + WARNING_PERIOD_MS;
      LOG.warn(
          "the clock of node {} is {} ms {} this node's; windows can lag by up to twice that until both are synchronized",
          peerId,
          Math.abs(offsetMs),
          offsetMs < 0 ? "behind" : "ahead of");
    }
  }

  private long computeMinOffsetMs(Sample sample) {
    return Math.max(
        0, Math.abs(extrapolateMs(sample) - loop.getWallClockMs()) - sample.roundTripMs());
  }

  private void finishRequest() {
    if (--pendingRequestCount == 0) {
      List<Runnable> actions = List.copyOf(deferredActions);
      deferredActions.clear();
      actions.forEach(Runnable::run);
    }
  }

  private long[] listSortedTimesMs() {
    return streamTimesMs(MAX_MEDIAN_SAMPLE_AGE_MS).sorted().toArray();
  }

  private LongStream streamTimesMs(long maxAgeMs) {
    return LongStream.concat(
        LongStream.of(loop.getWallClockMs()),
        streamSamples(maxAgeMs).mapToLong(this::extrapolateMs));
  }

  private Stream<Sample> streamSamples(long maxAgeMs) {
    return samplesByPeer.values().stream().filter(sample -> getAgeMs(sample) <= maxAgeMs);
  }

  private long getAgeMs(Sample sample) {
    return loop.getMonotonicMs() - sample.monotonicMs();
  }

  private long extrapolateMs(Sample sample) {
    return sample.timeMs() + getAgeMs(sample);
  }
}
