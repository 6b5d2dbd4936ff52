package io.waveline.analysis.detection.attribution.model;

import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import io.waveline.analysis.detection.scoring.GroupKey;
import io.waveline.analysis.detection.scoring.LogThroughput;
import io.waveline.analysis.detection.scoring.ThroughputDistribution;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The distribution of the time that one flow would have taken on a healthy path. Peer groups hold
 * durations with one timestamp tick added, and cannot resolve those below half a tick, which are
 * taken to be uniform.
 */
public final class HealthyDuration {
  /** Flows beyond this quantile are nearly all outliers of the medium band or a higher one. */
  private static final float TAIL_SHARE = 1f / 256;

  /** A group is often idle if this share of its records lasts this long, in all and per packet. */
  private static final float MIN_IDLE_SHARE = 0.3f;

  private static final float MIN_IDLE_MS = 500;
  private static final float MIN_IDLE_MS_PER_PACKET = 2;

  /** A size class has streams if this share of its records is at least half as long as a slice. */
  private static final float MIN_STREAM_SHARE = 0.25f;

  private final ThroughputDistribution distribution;
  private final float octetsPerSecondMs;
  private final float resolutionMs;
  private final int correction;
  private final boolean isStream;

  /** Null unless the flow is packet-sampled. */
  final @Nullable SampledSpan span;

  /**
   * In its size class, a long record is ranked by its duration alone. Where such durations are
   * usual, a slice belongs to a stream, and is ranked by its throughput among other slices.
   */
  public HealthyDuration(LinkFlow flow, LongFunction<ThroughputDistribution> distributions) {
    ThroughputDistribution sizeClass = distributions.apply(flow.groupKey());
    float classOctets = Math.scalb(2f, GroupKey.getSizeClass(flow.groupKey()));
    boolean hasThroughput =
        !flow.hasTrait(LinkFlow.PACKET_SAMPLED)
            || flow.sampledPacketCount() >= SampledSpan.PRECISE_SAMPLE_COUNT;
    isStream =
        flow.hasTrait(LinkFlow.SLICE)
            && hasThroughput
            && sizeClass.getShareBelow(
                    LogThroughput.encode(2000 * classOctets / flow.durationMs())
                        + flow.correction())
                >= MIN_STREAM_SHARE;
    distribution =
        isStream
            ? distributions.apply(
                GroupKey.withSizeClass(flow.groupKey(), GroupKey.LONG_RECORD_CLASS))
            : sizeClass;
    boolean isRankedByDuration = !isStream && flow.hasTrait(LinkFlow.SLICE | LinkFlow.CENSORED);
    octetsPerSecondMs = 1000 * (isRankedByDuration ? classOctets : flow.rankedOctets());
    resolutionMs = flow.resolutionMs();
    correction = flow.correction();
    span =
        flow.hasTrait(LinkFlow.PACKET_SAMPLED) ? new SampledSpan(flow, this, distributions) : null;
  }

  boolean isStream() {
    return isStream;
  }

  /**
   * Returns whether such records often span the idle time between requests on an open connection.
   * Their durations then show the application's pace, which differs between hosts, and no harm.
   */
  public boolean isOftenIdle(LinkFlow flow) {
    return !flow.hasTrait(
            LinkFlow.NEW_CONNECTION
                | LinkFlow.UNANSWERED
                | LinkFlow.SLICE
                | LinkFlow.PACKET_SAMPLED)
        && findDurationMs(MIN_IDLE_SHARE)
            >= Math.max(MIN_IDLE_MS, MIN_IDLE_MS_PER_PACKET * flow.dataPackets());
  }

  /** Returns the duration from which a flow is in the slow tail, which is sampled more densely. */
  public float findTailMs() {
    return findDurationMs(TAIL_SHARE);
  }

  /** Returns the probability that the flow takes at most {@code durationMs}. */
  float getShareWithin(float durationMs) {
    if (durationMs <= 0) {
      return 0;
    }
    float resolvedMs = Math.max(durationMs, resolutionMs / 2);
    int value = LogThroughput.encode(octetsPerSecondMs / (resolvedMs + resolutionMs)) + correction;
    return (1 - distribution.getShareBelow(value)) * (durationMs / resolvedMs);
  }

  /** Returns the duration that {@code slowerShare} of the healthy flows exceed. */
  float findDurationMs(float slowerShare) {
    float throughput = LogThroughput.decode(distribution.findQuantile(slowerShare) - correction);
    return Math.max(octetsPerSecondMs / throughput - resolutionMs, resolutionMs / 4);
  }
}
