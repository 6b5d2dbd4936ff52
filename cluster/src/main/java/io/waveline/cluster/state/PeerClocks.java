package io.waveline.cluster.state;

import io.waveline.cluster.control.Member;
import io.waveline.cluster.control.Membership;
import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Samples the wall clocks of a few members, so that a step of this node's clock is noticed. */
public final class PeerClocks {
  private static final int MAX_PEER_COUNT = 4;
  private static final long SAMPLE_PERIOD_MS = 1_000;
  private static final long MAX_MEDIAN_SAMPLE_AGE_MS = 60_000;

  /** How long an export time outweighs the earlier ones of a backlog. */
  private static final long EXPORT_TIME_RETENTION_MS = 600_000;

  /** How far an exporter's clock may be ahead, by a relay's default. */
  private static final long MAX_EXPORTER_LEAD_MS = 5_000;

  private final EventLoop loop;
  private final Membership membership;
  private final PeerMessenger messenger;
  private final Map<Integer, Sample> samplesByPeer = new HashMap<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private List<Integer> peerIds = List.of();
  private long nextSampleMs = Long.MIN_VALUE;
  private int pendingRequestCount;
  private Reading exportTime;

  /** A clock showed {@code timeMs} when this node's monotonic clock showed {@code monotonicMs}. */
  private record Reading(long monotonicMs, long timeMs) {}

  private record Sample(Reading wallClock, Reading exportTime) {}

  public PeerClocks(EventLoop loop, Membership membership, PeerMessenger messenger) {
    this.loop = loop;
    this.membership = membership;
    this.messenger = messenger;
    this.exportTime = new Reading(loop.getMonotonicMs(), 0);
    messenger.setHandler(
        Channel.CLOCK,
        request ->
            request.respond(
                new BinaryWriter()
                    .writeLong(loop.getWallClockMs())
                    .writeLong(extrapolateMs(exportTime))
                    .toByteArray()));
  }

  /** Requests new samples for later calls, at most once a second. */
  public void requestSamples() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs < nextSampleMs || pendingRequestCount > 0) {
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
    pendingRequestCount = peerIds.size();
    for (int id : peerIds) {
      messenger.sendRequest(
          id,
          Channel.CLOCK,
          SAMPLE_PERIOD_MS,
          response -> {
            try {
              samplesByPeer.put(id, readSample(response.createReader(), nowMs));
            } finally {
              finishRequest();
            }
          },
          this::finishRequest);
    }
  }

  /** Records the export time of a flow message, which is a lower bound of the exporters' time. */
  public void recordExportTime(long timeMs) {
    if (timeMs >= extrapolateMs(exportTime) || getAgeMs(exportTime) > EXPORT_TIME_RETENTION_MS) {
      exportTime = new Reading(loop.getMonotonicMs(), timeMs);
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
   * Returns the latest time that most of the known clocks have reached. If export times show that
   * time to be behind, ties and unknown clocks count for the later clocks instead.
   */
  long estimateConfirmedTimeMs() {
    long[] timesMs = listSortedTimesMs();
    long lowerMs = timesMs[(timesMs.length - 1) / 2];
    long upperMs = timesMs[Math.min((peerIds.size() + 1) / 2, timesMs.length - 1)];
    boolean isLowerBehind =
        Stream.concat(
                Stream.of(exportTime),
                streamSamples(MAX_MEDIAN_SAMPLE_AGE_MS).map(Sample::exportTime))
            .anyMatch(reading -> extrapolateMs(reading) > lowerMs + MAX_EXPORTER_LEAD_MS);
    return isLowerBehind ? upperMs : lowerMs;
  }

  /**
   * Returns whether most of the clocks, this node's included, show a time before {@code timeMs}.
   * Samples older than {@code maxAgeMs} do not count.
   */
  boolean isMajorityBefore(long timeMs, long maxAgeMs) {
    return 2 * streamTimesMs(maxAgeMs).filter(clockMs -> clockMs < timeMs).count()
        > peerIds.size() + 1;
  }

  private static Sample readSample(BinaryReader reader, long requestedMs) {
    return new Sample(
        new Reading(requestedMs, reader.readLong()), new Reading(requestedMs, reader.readLong()));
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
        streamSamples(maxAgeMs).mapToLong(sample -> extrapolateMs(sample.wallClock())));
  }

  private Stream<Sample> streamSamples(long maxAgeMs) {
    return samplesByPeer.values().stream()
        .filter(sample -> getAgeMs(sample.wallClock()) <= maxAgeMs);
  }

  private long getAgeMs(Reading reading) {
    return loop.getMonotonicMs() - reading.monotonicMs();
  }

  private long extrapolateMs(Reading reading) {
    return reading.timeMs() + getAgeMs(reading);
  }
}
