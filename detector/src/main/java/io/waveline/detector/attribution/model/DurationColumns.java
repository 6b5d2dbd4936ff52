package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.FACTOR;
import static io.waveline.detector.attribution.model.Parameter.SPARES_PACED;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The distribution function of each flow's duration under each elementary effect. A likelihood
 * needs it at three points only: the bounds of the observed duration, and the start of the slow
 * tail. A column is indexed by point and then by flow. It lacks the last point if all flows were
 * sampled uniformly. Immutable.
 */
final class DurationColumns {
  static final int LOW = 0;
  static final int HIGH = 1;
  static final int TAIL = 2;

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

  final LinkFlow[] flows;
  final HealthyDuration[] durations;
  final int pointCount;
  final float[][] pointsMs;

  /** The points less the time that a fast healthy flow takes. */
  final float[][] excessMs;

  /** The durations on a healthy link. */
  final float[][] healthy;

  /** The durations under a slowdown of unknown size. */
  final float[][] arbitrary;

  /** The flows that have a {@link SampledSpan}. */
  final int[] packetSampledFlows;

  private final int[] allFlows;
  private final int[] streamFlows;
  private final HealthyDuration.Batch batch;
  private final float[] sliceMask;
  private final float[] fastMs;

  DurationColumns(LinkFlow[] flows, HealthyDuration[] durations) {
    this.flows = flows;
    this.durations = durations;
    pointCount = Arrays.stream(flows).allMatch(flow -> flow.normalShare() == 1) ? TAIL : TAIL + 1;
    packetSampledFlows =
        IntStream.range(0, flows.length).filter(flow -> durations[flow].span != null).toArray();
    allFlows = IntStream.range(0, flows.length).toArray();
    streamFlows = IntStream.of(allFlows).filter(flow -> durations[flow].isStream()).toArray();
    batch = new HealthyDuration.Batch(durations);
    sliceMask = createMask(flow -> flow.hasTrait(LinkFlow.SLICE));
    pointsMs = allocateColumn();
    fastMs = allocateVector();
    for (int index = 0; index < flows.length; index++) {
      LinkFlow flow = flows[index];
      float errorMs = flow.resolutionMs() / 2;
      pointsMs[LOW][index] = (flow.durationMs() - errorMs) / TOLERANCE;
      pointsMs[HIGH][index] =
          flow.hasTrait(LinkFlow.CENSORED)
              ? UNBOUNDED_MS
              : (flow.durationMs() + errorMs) * TOLERANCE;
      if (pointCount > TAIL) {
        pointsMs[TAIL][index] = durations[index].findTailMs();
      }
      fastMs[index] = durations[index].findDurationMs(0.75f);
    }
    excessMs = createColumn(this::subtractHealthyTime);
    healthy = createShifted(0);
    arbitrary =
        createColumn(
            (flow, durationMs) ->
                getLogUniformShare(durationMs, fastMs[flow], MAX_ARBITRARY_FACTOR * fastMs[flow]));
  }

  /** Returns the durations under the factor and the wait of {@code impairment}. */
  float[][] createSlowed(Impairment impairment) {
    float waitMs = (float) impairment.getWaitMs();
    float factor = (float) impairment.getValue(FACTOR);
    float[][] column = allocateColumn();
    float[] scaledMs = allocateVector();
    float[] excessTimesMs = allocateVector();
    for (int point = 0; point < pointCount; point++) {
      float[] durationsMs = pointsMs[point];
      for (int flow = 0; flow < scaledMs.length; flow++) {
        scaledMs[flow] = durationsMs[flow] / factor;
        excessTimesMs[flow] = subtractHealthyTime(flow, scaledMs[flow]);
      }
      if (waitMs > 0) {
        Spread spread = impairment.getValue(CONSTANT_WAIT) > 0 ? Spread.NARROW : Spread.WIDE;
        addSumShares(
            scaledMs,
            excessTimesMs,
            fillVector(waitMs / factor),
            spread,
            fillVector(1),
            allFlows,
            column[point]);
      } else {
        computeScaledShares(impairment, scaledMs, healthy[point], column[point]);
      }
    }
    return column;
  }

  private void computeScaledShares(
      Impairment impairment, float[] scaledMs, float[] healthyShares, float[] shares) {
    System.arraycopy(scaledMs, 0, shares, 0, shares.length);
    batch.convertToShares(shares, allFlows);
    if (impairment.getValue(Parameter.NARROW_FACTOR) > 0) {
      for (int flow = 0; flow < shares.length; flow++) {
        shares[flow] = HealthyDuration.narrowShare(shares[flow]);
      }
    }
    float sparesPaced = (float) impairment.getValue(SPARES_PACED);
    float unpacedShare = 1 - sparesPaced * PACED_SHARE;
    for (int flow = 0; flow < shares.length; flow++) {
      float slowedShare = (1 - sparesPaced * sliceMask[flow]) * unpacedShare;
      shares[flow] =
          Math.min(shares[flow], slowedShare) + Math.max(0, healthyShares[flow] - slowedShare);
    }
  }

  /** Returns the healthy durations plus exactly {@code addedMs}. */
  float[][] createShifted(float addedMs) {
    float[][] column = allocateColumn();
    for (int point = 0; point < pointCount; point++) {
      float[] durationsMs = pointsMs[point];
      float[] values = column[point];
      for (int flow = 0; flow < values.length; flow++) {
        values[flow] = durationsMs[flow] - addedMs;
      }
      batch.convertToShares(values, allFlows);
    }
    return column;
  }

  /** Adds the durations after {@code addedMs}, times {@code weights}, to {@code column}. */
  void addSumShares(float[] addedMs, Spread spread, float[] weights, float[][] column) {
    int[] weightedFlows = Vectors.findPositiveIndexes(weights);
    for (int point = 0; point < pointCount && weightedFlows.length > 0; point++) {
      addSumShares(
          pointsMs[point], excessMs[point], addedMs, spread, weights, weightedFlows, column[point]);
    }
  }

  /**
   * Approximates the distribution of the healthy duration plus an added time by that of the larger
   * of two terms, each moved by a low value of the other. It is exact where one term dominates. The
   * exporter fixes the duration of a stream's slice, so an added time only lowers its throughput.
   */
  private void addSumShares(
      float[] durationsMs,
      float[] excessTimesMs,
      float[] addedMs,
      Spread spread,
      float[] weights,
      int[] weightedFlows,
      float[] shares) {
    float lowShare = spread.getLowShare();
    float[] sumShares = allocateVector();
    float[] addedShares = allocateVector();
    for (int flow = 0; flow < sumShares.length; flow++) {
      sumShares[flow] = durationsMs[flow] - addedMs[flow] * lowShare;
    }
    batch.convertToShares(sumShares, weightedFlows);
    spread.computeShares(excessTimesMs, addedMs, addedShares);
    Vectors.multiplyElements(sumShares, addedShares, sumShares);
    for (int flow : packetSampledFlows) {
      // The active timeout cuts off long spans, whose narrow spread is therefore not that of a
      // wait.
      sumShares[flow] =
          getSpan(flow)
              .getWaitedShare(
                  durationsMs[flow],
                  addedMs[flow],
                  (addedMs[flow] > MAX_UNCUT_WAIT_MS ? Spread.WIDE : spread).getLogVariance());
    }
    for (int flow : streamFlows) {
      sumShares[flow] =
          durations[flow].getShareWithin(
              durationsMs[flow] / (1 + addedMs[flow] / flows[flow].durationMs()));
    }
    Vectors.addProducts(weights, sumShares, shares);
  }

  /** Returns {@link #excessMs} at a point that is {@code offsetsMs} earlier. */
  float[] computeExcessTimes(int point, float[] offsetsMs) {
    float[] excessTimesMs = allocateVector();
    float[] durationsMs = pointsMs[point];
    for (int flow = 0; flow < excessTimesMs.length; flow++) {
      excessTimesMs[flow] = subtractHealthyTime(flow, durationsMs[flow] - offsetsMs[flow]);
    }
    return excessTimesMs;
  }

  private float subtractHealthyTime(int flow, float durationMs) {
    return durationMs - Math.min(fastMs[flow], durationMs / 2);
  }

  private static float getLogUniformShare(float value, float minimum, float maximum) {
    return value <= minimum
        ? 0
        : (float) Math.min(1, FastLog.log(value / minimum) / FastLog.log(maximum / minimum));
  }

  SampledSpan getSpan(int packetSampledFlow) {
    return Objects.requireNonNull(durations[packetSampledFlow].span);
  }

  float[] allocateVector() {
    return new float[flows.length];
  }

  float[] fillVector(float value) {
    float[] vector = allocateVector();
    Arrays.fill(vector, value);
    return vector;
  }

  float[] createVector(IntToDoubleFunction valueOfFlow) {
    float[] vector = allocateVector();
    for (int flow = 0; flow < vector.length; flow++) {
      vector[flow] = (float) valueOfFlow.applyAsDouble(flow);
    }
    return vector;
  }

  /** Returns 1 for each flow that satisfies {@code condition}, and 0 for the others. */
  float[] createMask(Predicate<LinkFlow> condition) {
    return createVector(flow -> condition.test(flows[flow]) ? 1 : 0);
  }

  float[][] allocateColumn() {
    // A multidimensional array creation would call into the runtime.
    float[][] column = new float[pointCount][];
    for (int point = 0; point < pointCount; point++) {
      column[point] = allocateVector();
    }
    return column;
  }

  float[][] createColumn(Distribution distribution) {
    float[][] column = allocateColumn();
    for (int point = 0; point < pointCount; point++) {
      for (int flow = 0; flow < flows.length; flow++) {
        column[point][flow] = distribution.getShareWithin(flow, pointsMs[point][flow]);
      }
    }
    return column;
  }
}
