package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.scoring.ThroughputDistribution;
import java.util.Arrays;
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

  /** The factor by which the host is known to slow the flow. */
  final float factor;

  /** Null unless the flow is packet-sampled. */
  final @Nullable SampledSpan span;

  public HealthyDuration(LinkFlow flow, LongFunction<ThroughputDistribution> distributions) {
    this(flow, distributions, 1);
  }

  /**
   * In its size class, a long record is ranked by its duration alone. Where such durations are
   * usual, a slice belongs to a stream, and is ranked by its throughput among other slices.
   */
  HealthyDuration(LinkFlow flow, LongFunction<ThroughputDistribution> distributions, float factor) {
    this.factor = factor;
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
   * Their durations then show the application's pace, which differs between hosts, and no
   * impairment.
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

  /**
   * Returns the log throughput by which {@code durationMs} is below the threshold of mild outliers.
   */
  int computeDepth(float durationMs) {
    return distribution.findQuantile((float) Severity.getTailProbability(1))
        - LogThroughput.encode(octetsPerSecondMs / (durationMs + resolutionMs))
        - correction;
  }

  /** Returns the probability that the flow takes at most {@code durationMs}. */
  float getShareWithin(float durationMs) {
    if (durationMs <= 0) {
      return 0;
    }
    float peerMs = durationMs / factor;
    float resolvedMs = Math.max(peerMs, resolutionMs / 2);
    int value = LogThroughput.encode(octetsPerSecondMs / (resolvedMs + resolutionMs)) + correction;
    return narrowSlowedShare(
        (1 - distribution.getShareBelow(value)) * (peerMs / resolvedMs), factor);
  }

  /** Rounded times make some peers seem to take no time, whose absence would pass for a delay. */
  private static float narrowSlowedShare(float share, float factor) {
    return (factor > 1 && share < 0.5f)
        ? share / factor + (1 - 1 / factor) * narrowShare(share)
        : share;
  }

  /** Maps a value of a distribution function to that of one with half of the spread. */
  static float narrowShare(float share) {
    return share * share / (share * share + (1 - share) * (1 - share));
  }

  /** Returns the duration that {@code slowerShare} of the healthy flows exceed. */
  float findDurationMs(float slowerShare) {
    float throughput = LogThroughput.decode(distribution.findQuantile(slowerShare) - correction);
    return factor * Math.max(octetsPerSecondMs / throughput - resolutionMs, resolutionMs / 4);
  }

  /** Evaluates {@link #getShareWithin} for many flows. Only the table look-up is not vectorized. */
  static final class Batch {
    private final ThroughputDistribution[] distributions;
    private final float[] factors;
    private final float[] resolutionsMs;
    private final float[] octetsPerSecondMs;
    private final int[] corrections;
    private final boolean hasFactors;

    Batch(HealthyDuration[] durations) {
      distributions = new ThroughputDistribution[durations.length];
      factors = new float[durations.length];
      resolutionsMs = new float[durations.length];
      octetsPerSecondMs = new float[durations.length];
      corrections = new int[durations.length];
      for (int flow = 0; flow < durations.length; flow++) {
        distributions[flow] = durations[flow].distribution;
        factors[flow] = durations[flow].factor;
        resolutionsMs[flow] = durations[flow].resolutionMs;
        octetsPerSecondMs[flow] = durations[flow].octetsPerSecondMs;
        corrections[flow] = durations[flow].correction;
      }
      hasFactors = Arrays.stream(durations).anyMatch(duration -> duration.factor != 1);
    }

    /** Replaces durations with their shares. Only the elements of {@code flows} are valid then. */
    void convertToShares(float[] values, int[] flows) {
      for (int flow = 0; hasFactors && flow < values.length; flow++) {
        values[flow] /= factors[flow];
      }
      float[] resolvedShares = new float[values.length];
      convertToThroughputs(values, resolvedShares);
      convertToSharesBelow(values, flows);
      for (int flow = 0; flow < values.length; flow++) {
        values[flow] = (1 - values[flow]) * resolvedShares[flow];
      }
      if (hasFactors) {
        for (int flow : flows) {
          values[flow] = narrowSlowedShare(values[flow], factors[flow]);
        }
      }
    }

    private void convertToThroughputs(float[] values, float[] resolvedShares) {
      for (int flow = 0; flow < values.length; flow++) {
        float peerMs = Math.max(0, values[flow]);
        float resolvedMs = Math.max(peerMs, resolutionsMs[flow] / 2);
        values[flow] = octetsPerSecondMs[flow] / (resolvedMs + resolutionsMs[flow]);
        resolvedShares[flow] = peerMs / resolvedMs;
      }
    }

    private void convertToSharesBelow(float[] values, int[] flows) {
      for (int flow : flows) {
        values[flow] =
            distributions[flow].getShareBelow(
                LogThroughput.encode(values[flow]) + corrections[flow]);
      }
    }
  }
}
