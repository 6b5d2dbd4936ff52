package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.FACTOR;
import static io.waveline.detector.attribution.model.Parameter.SPARES_PACED;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.List;

/**
 * The distribution function of each flow's duration under each elementary effect. A likelihood
 * needs it at three points only: the bounds of the observed duration, and the start of the slow
 * tail. A column has these three values for each flow, and is computed on first use.
 */
final class DurationColumns {
  static final int LOW = 0;
  static final int HIGH = 1;
  static final int TAIL = 2;
  static final int POINT_COUNT = 3;

  /** Durations that differ by less than this factor, about one histogram bin, count as equal. */
  private static final float TOLERANCE = 1.15f;

  private static final float UNBOUNDED_MS = 1e12f;
  private static final float MAX_UNCUT_WAIT_MS = 3000;

  /** The slowest share of a peer group, which its application rather than the host limits. */
  private static final float PACED_SHARE = 0.15f;

  /** An arbitrary slowdown is log-uniform up to this factor. */
  private static final float MAX_ARBITRARY_FACTOR = 10_000;

  interface Distribution {
    float getShareWithin(int flow, float durationMs);
  }

  /** The durations on a healthy link. */
  final float[] healthy;

  /** The durations under a slowdown of unknown size. */
  final float[] arbitrary;

  final LinkFlow[] flows;
  final HealthyDuration[] durations;
  final float[] pointsMs;
  private final float[] fastMs;

  DurationColumns(List<LinkFlow> flowList, List<HealthyDuration> durationList) {
    flows = flowList.toArray(LinkFlow[]::new);
    durations = durationList.toArray(HealthyDuration[]::new);
    pointsMs = new float[POINT_COUNT * flows.length];
    fastMs = new float[flows.length];

    for (int index = 0; index < flows.length; index++) {
      LinkFlow flow = flows[index];
      float errorMs = flow.resolutionMs() / 2;
      pointsMs[POINT_COUNT * index + LOW] = (flow.durationMs() - errorMs) / TOLERANCE;
      pointsMs[POINT_COUNT * index + HIGH] =
          flow.hasTrait(LinkFlow.CENSORED)
              ? UNBOUNDED_MS
              : (flow.durationMs() + errorMs) * TOLERANCE;
      pointsMs[POINT_COUNT * index + TAIL] = durations[index].findTailMs();
      fastMs[index] = durations[index].findDurationMs(0.75f);
    }
    healthy = createColumn((flow, durationMs) -> durations[flow].getShareWithin(durationMs));
    arbitrary =
        createColumn(
            (flow, durationMs) ->
                getLogUniformShare(durationMs, fastMs[flow], MAX_ARBITRARY_FACTOR * fastMs[flow]));
  }

  /** Returns the durations under the factor and the wait of {@code harm}. */
  float[] createSlowed(Impairment harm) {
    float waitMs = (float) harm.getWaitMs();
    float factor = (float) harm.getValue(FACTOR);
    if (waitMs > 0) {
      Spread spread = harm.getValue(CONSTANT_WAIT) > 0 ? Spread.NARROW : Spread.WIDE;
      return createColumn(
          (flow, durationMs) -> getSumShare(flow, durationMs / factor, waitMs / factor, spread));
    }
    boolean isNarrow = harm.getValue(Parameter.NARROW_FACTOR) > 0;
    float pacedShare = (float) harm.getValue(SPARES_PACED) * PACED_SHARE;
    return createColumn(
        (flow, durationMs) -> {
          float slowedShare =
              pacedShare > 0 && flows[flow].hasTrait(LinkFlow.SLICE) ? 0 : 1 - pacedShare;
          float share = durations[flow].getShareWithin(durationMs / factor);
          if (isNarrow) {
            share = HealthyDuration.narrowShare(share);
          }
          return Math.min(share, slowedShare)
              + Math.max(0, durations[flow].getShareWithin(durationMs) - slowedShare);
        });
  }

  /**
   * Approximates the distribution of the healthy duration plus an added time by that of the larger
   * of two terms, each moved by a low value of the other. It is exact where one term dominates. The
   * exporter fixes the duration of a stream's slice, so an added time only lowers its throughput.
   */
  float getSumShare(int flow, float durationMs, float addedMs, Spread spread) {
    if (durations[flow].isStream()) {
      return durations[flow].getShareWithin(durationMs / (1 + addedMs / flows[flow].durationMs()));
    }
    SampledSpan span = durations[flow].span;
    if (span != null) {
      // The active timeout cuts off long spans, whose narrow spread is therefore not that of a
      // wait.
      return span.getWaitedShare(
          durationMs,
          addedMs,
          (addedMs > MAX_UNCUT_WAIT_MS ? Spread.WIDE : spread).getLogVariance());
    }
    return durations[flow].getShareWithin(durationMs - addedMs * spread.getLowShare())
        * spread.getShareWithin(subtractHealthyTime(flow, durationMs), addedMs);
  }

  float subtractHealthyTime(int flow, float durationMs) {
    return durationMs - Math.min(fastMs[flow], durationMs / 2);
  }

  private static float getLogUniformShare(float value, float minimum, float maximum) {
    return value <= minimum
        ? 0
        : (float) Math.min(1, FastLog.log(value / minimum) / FastLog.log(maximum / minimum));
  }

  float[] createColumn(Distribution distribution) {
    float[] column = new float[pointsMs.length];
    for (int flow = 0; flow < flows.length; flow++) {
      int pointCount = flows[flow].normalShare() == 1 ? TAIL : POINT_COUNT;
      for (int index = POINT_COUNT * flow; index < POINT_COUNT * flow + pointCount; index++) {
        column[index] = distribution.getShareWithin(flow, pointsMs[index]);
      }
    }
    return column;
  }
}
