package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThroughputDistribution;
import java.util.function.LongFunction;

/**
 * The part of a flow between the first and the last of its k sampled packets, which is all that a
 * packet-sampled record times. As a fraction of the flow it has a Beta(k - 1, 2) distribution, and
 * its size has about a gamma distribution with shape k - 1. That size is far below k times the
 * sampling interval if most flows are smaller, so it is estimated from the time of healthy peers.
 */
final class SampledSpan {
  /** Records of this many samples measure a throughput almost without bias. */
  static final int PRECISE_SAMPLE_COUNT = 8;

  /** A peer that is slower than its path by more than this factor is limited by its application. */
  private static final float MAX_UNPACED_FACTOR = 4;

  /**
   * Fast retransmit repairs most losses of a large flow, so this many of its packets risk a timeout
   * about as often as a flow of one packet does.
   */
  private static final float PACKETS_PER_TIMEOUT_UNIT = 256;

  /**
   * The logarithms of both distributions fall this much faster above the median, and slower below.
   */
  private static final double SKEW = 1.2;

  private final HealthyDuration healthy;

  /** The median span of the healthy peers that only the path limits. */
  private final float unpacedMs;

  /** The median fraction of the flow, and the variance of its logarithm. */
  private final float fraction;

  private final float fractionVariance;

  /** The median share of the record's scaled counters, and the variance of its logarithm. */
  private final float sizeShare;

  private final float sizeVariance;

  SampledSpan(
      LinkFlow flow, HealthyDuration healthy, LongFunction<ThroughputDistribution> distributions) {
    this.healthy = healthy;
    float sampleCount = Math.max(2, flow.sampledPacketCount());
    int preciseClass = Math.getExponent(PRECISE_SAMPLE_COUNT * flow.rankedOctets() / sampleCount);
    ThroughputDistribution path =
        distributions.apply(
            GroupKey.getSizePool(GroupKey.withSizeClass(flow.groupKey(), preciseClass)));
    float fullMs =
        1000
            * healthy.factor
            * flow.rankedOctets()
            / LogThroughput.decode(path.findQuantile(0.6f) - flow.correction());
    float unpacedShare = healthy.getShareWithin(MAX_UNPACED_FACTOR * fullMs + flow.resolutionMs());
    unpacedMs = healthy.findDurationMs(1 - unpacedShare / 2);

    // These approximate the medians of the two distributions and the trigamma function.
    float gapCount = sampleCount - 1;
    float medianGapCount = gapCount - 1f / 3;
    fraction = medianGapCount / (sampleCount + 1f / 3);
    fractionVariance = 1 / (gapCount * gapCount) + 1 / (sampleCount * sampleCount);
    sizeShare = Math.min(medianGapCount / sampleCount, unpacedMs / fullMs);
    sizeVariance = 1 / (gapCount - 0.4f);
  }

  /** Returns the size of the whole flow, in units that each risk one timeout. */
  float countTimeoutUnits(LinkFlow flow) {
    return 1 + flow.dataPackets() * sizeShare / fraction / PACKETS_PER_TIMEOUT_UNIT;
  }

  /** Returns the probability of at most {@code spanMs} if the flow waits about {@code waitMs}. */
  float getWaitedShare(float spanMs, float waitMs, float logVariance) {
    float addedMs = fraction * waitMs;
    return Math.min(
        healthy.getShareWithin(spanMs - Math.min(spanMs, addedMs) / 2),
        getSkewedShare(
            spanMs, addedMs + Math.min(addedMs, unpacedMs), logVariance + fractionVariance));
  }

  /** The same for timeouts, whose sum of about {@code waitMs} varies with the flow's size. */
  float getTimedOutShare(float spanMs, float waitMs, float logVariance) {
    return getSkewedShare(spanMs, fraction * waitMs, logVariance + sizeVariance);
  }

  /**
   * The same at a ceiling at which the record's scaled counters would take {@code transferMs}. The
   * result is conditional on the healthy span being within {@code spanMs}, which has the same size.
   */
  float getTransferShare(float spanMs, float transferMs, float logVariance) {
    return Math.min(
        1,
        getSkewedShare(spanMs, sizeShare * transferMs, logVariance + sizeVariance)
            / Math.max(Float.MIN_NORMAL, healthy.getShareWithin(spanMs)));
  }

  /** A log-logistic distribution with {@link #SKEW}. */
  private static float getSkewedShare(float value, float median, float logVariance) {
    if (value <= 0) {
      return 0;
    }
    double exponent = Math.PI / Math.sqrt(3 * logVariance) * (value > median ? SKEW : 1 / SKEW);
    return (float) (1 / (1 + StrictMath.exp(exponent * FastLog.log(median / value))));
  }
}
