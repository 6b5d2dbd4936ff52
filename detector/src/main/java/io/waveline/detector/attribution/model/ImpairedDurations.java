package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Vectors.selectValue;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Combines the columns of an impairment's effects: a flow lasts as long as the slowest of them. */
final class ImpairedDurations {
  /**
   * An ACK's loss causes a timeout only if it is the last, so with half of a data packet's rate.
   */
  private static final float ACK_TIMEOUT_WEIGHT = 0.5f;

  /** The share of a small new connection's timeouts that hit its handshake. It does not grow. */
  private static final float HANDSHAKE_SHARE = 1f / 3;

  /** Up to this probability of a timeout, a second one is neglected. */
  private static final float MAX_SINGLE_TIMEOUT_SHARE = 0.03f;

  private static final UnaryOperator<Impairment> SLOWED_PROJECTION =
      Impairment.createProjection(
          Parameter.BLOCKING,
          Parameter.DELAY_MS,
          Parameter.HANDSHAKE_ROUNDS,
          Parameter.REQUEST_ROUNDS,
          Parameter.FIRST_ROUND_PACKETS,
          Parameter.REUSED_SHARE,
          Parameter.VARYING_DELAY,
          Parameter.EXACT_DELAY,
          Parameter.FACTOR,
          Parameter.SPARES_PACED,
          Parameter.NARROW_FACTOR,
          Parameter.WAIT_MS,
          Parameter.WAIT_CORRECTION,
          Parameter.CONSTANT_WAIT);

  private static final UnaryOperator<Impairment> TIMEOUT_PROJECTION =
      Impairment.createProjection(
          Parameter.TIMEOUT_RATE,
          Parameter.TIMEOUT_GROWTH,
          Parameter.TIMEOUT_MS,
          Parameter.SINGLE_TIMEOUT,
          Parameter.TIMEOUT_CEILING);

  /** The masks of the flows whose data, whose ACKs, and whose data or ACKs are in a scope. */
  record Reach(float[] data, float[] acks, float[] packets) {}

  /** The flows that may contain a handshake. */
  final float[] handshakeMask;

  private final DurationColumns columns;
  private final DelayColumns delays;
  private final TimeoutColumns timeouts;
  private final Map<Impairment, float[][]> slowedColumns = new ConcurrentHashMap<>();
  private final Map<Scope, Reach> reachesByScope = new ConcurrentHashMap<>();
  private final Map<Double, float[]> timeoutWeightsByGrowth = new ConcurrentHashMap<>();
  private final float[] ones;

  ImpairedDurations(DurationColumns columns) {
    this.columns = columns;
    delays = new DelayColumns(columns);
    timeouts = new TimeoutColumns(columns);
    slowedColumns.put(Impairment.NONE, columns.healthy);
    handshakeMask = columns.createMask(LinkFlow::mayContainHandshake);
    ones = columns.fillVector(1);
  }

  Reach getReach(Scope scope) {
    return reachesByScope.computeIfAbsent(
        scope,
        _ -> {
          float[] data = columns.createMask(scope::reachesData);
          float[] acks = columns.createMask(scope::reachesAcks);
          return new Reach(
              data, acks, columns.createVector(flow -> Math.max(data[flow], acks[flow])));
        });
  }

  /**
   * Returns the durations of the flows that {@code impairment} hits, possibly in {@code buffers}.
   */
  float[][] computeDurations(Impairment impairment, FitBuffers buffers) {
    float[][] column =
        slowedColumns.computeIfAbsent(SLOWED_PROJECTION.apply(impairment), this::createSlowed);
    if (impairment.getIndex(Parameter.BLOCKING) > 0) {
      return column;
    }
    if (impairment.hasTimeoutCeiling() || impairment.getCeilingMsPerMegabyte() > 0) {
      applyCeiling(impairment, column, buffers.durations);
      column = buffers.durations;
    }
    if (impairment.getIndex(Parameter.TIMEOUT_RATE) > 0) {
      applyTimeouts(impairment, column, buffers);
      column = buffers.durations;
    }
    return column;
  }

  private float[][] createSlowed(Impairment impairment) {
    if (impairment.getValue(Parameter.BLOCKING) > 0) {
      return timeouts.createBlocked(impairment);
    }
    return impairment.getValue(Parameter.DELAY_MS) > 0
        ? delays.createDelayed(impairment)
        : columns.createSlowed(impairment);
  }

  /** A flow whose data is outside the scope has only the ceiling of its window. */
  private void applyCeiling(Impairment impairment, float[][] column, float[][] result) {
    double windowMs = impairment.getWindowMsPerMegabyte();
    float[][] transfers =
        impairment.hasTimeoutCeiling()
            ? timeouts.getTimeoutSeries(impairment)
            : delays.getTransfers(impairment, impairment.getCeilingMsPerMegabyte());
    float[][] opposite = windowMs == 0 ? null : delays.getTransfers(impairment, windowMs);
    float[] dataMask = getReach(impairment.scope()).data;
    for (int point = 0; point < result.length; point++) {
      multiplySelected(
          column[point],
          dataMask,
          transfers[point],
          opposite == null ? ones : opposite[point],
          result[point]);
    }
  }

  private static void multiplySelected(
      float[] values,
      float[] mask,
      float[] factorsIfSet,
      float[] factorsIfClear,
      float[] products) {
    for (int flow = 0; flow < products.length; flow++) {
      products[flow] =
          values[flow] * selectValue(mask[flow], factorsIfSet[flow], factorsIfClear[flow]);
    }
  }

  private void applyTimeouts(Impairment impairment, float[][] column, FitBuffers buffers) {
    float[][] result = buffers.durations;
    float[] timeoutShares = buffers.timeoutShares;
    float timeoutMs = (float) impairment.getValue(Parameter.TIMEOUT_MS);
    boolean isRepeated = impairment.getIndex(Parameter.SINGLE_TIMEOUT) == 0;
    float backoffShare = TimeoutColumns.computeBackoffShare(impairment);
    Impairment projected = TIMEOUT_PROJECTION.apply(impairment).withScope(impairment.scope());
    if (!projected.equals(buffers.timeoutImpairment)) {
      buffers.timeoutImpairment = projected;
      computeTimeoutCounts(impairment, timeoutShares);
      convertTimeoutCounts(timeoutMs, timeoutShares, buffers.waitsMs);
      if (isRepeated) {
        // The count of further timeouts already includes those of a frequent backoff.
        computeRepeatedTimeouts(
            timeouts.getTimedOut(timeoutMs, TimeoutColumns.MIN_BACKOFF_SHARE),
            backoffShare,
            buffers);
      }
    }
    float[][] timedOut =
        isRepeated ? buffers.repeatedTimedOut : timeouts.getTimedOut(timeoutMs, backoffShare);
    float[][] handshakeTimedOut = timeouts.getHandshakeTimedOut(backoffShare);
    float handshakeRate = HANDSHAKE_SHARE * (float) impairment.getValue(Parameter.TIMEOUT_RATE);
    for (int point = 0; point < result.length; point++) {
      mixSlower(column[point], timedOut[point], timeoutShares, 1, result[point]);
      mixSlower(
          result[point], handshakeTimedOut[point], handshakeMask, handshakeRate, result[point]);
    }
  }

  /** Gives each flow the slower of two durations with the probability {@code scale * weights}. */
  private static void mixSlower(
      float[] shares, float[] otherShares, float[] weights, float scale, float[] mixed) {
    for (int flow = 0; flow < mixed.length; flow++) {
      float share = shares[flow];
      mixed[flow] = share + weights[flow] * scale * (Math.min(share, otherShares[flow]) - share);
    }
  }

  private void computeTimeoutCounts(Impairment impairment, float[] counts) {
    float rate = (float) impairment.getValue(Parameter.TIMEOUT_RATE);
    float[] dataMask = getReach(impairment.scope()).data;
    float[] ackMask = getReach(impairment.scope()).acks;
    if (impairment.hasTimeoutCeiling()) {
      for (int flow = 0; flow < counts.length; flow++) {
        counts[flow] = (1 - dataMask[flow]) * ackMask[flow] * ACK_TIMEOUT_WEIGHT * rate;
      }
      return;
    }
    float[] weights =
        timeoutWeightsByGrowth.computeIfAbsent(
            impairment.getValue(Parameter.TIMEOUT_GROWTH),
            growth ->
                columns.createVector(
                    flow -> StrictMath.pow(timeouts.countTimeoutUnits(flow), growth)));
    for (int flow = 0; flow < counts.length; flow++) {
      counts[flow] = rate * (dataMask[flow] * weights[flow] + ackMask[flow] * ACK_TIMEOUT_WEIGHT);
    }
  }

  /** Turns mean counts into probabilities and waits. The count is taken to be geometric. */
  private void convertTimeoutCounts(float timeoutMs, float[] timeoutShares, float[] waitsMs) {
    for (int flow = 0; flow < timeoutShares.length; flow++) {
      float count = (1 - HANDSHAKE_SHARE * handshakeMask[flow]) * timeoutShares[flow];
      timeoutShares[flow] = count / (1 + count);
      waitsMs[flow] = (2 + count) * timeoutMs;
    }
  }

  private void computeRepeatedTimeouts(float[][] timedOut, float backoffShare, FitBuffers buffers) {
    float[] timeoutShares = buffers.timeoutShares;
    float[] repeatedMask = buffers.repeatedMask;
    Vectors.markAbove(timeoutShares, MAX_SINGLE_TIMEOUT_SHARE, repeatedMask);
    for (int point = 0; point < timedOut.length; point++) {
      float[] single = timedOut[point];
      float[] shares = buffers.repeatedTimedOut[point];
      timeouts.computeSharesAfterWait(point, buffers.waitsMs, backoffShare, shares);
      for (int flow = 0; flow < shares.length; flow++) {
        shares[flow] =
            single[flow] + repeatedMask[flow] * timeoutShares[flow] * (shares[flow] - single[flow]);
      }
    }
  }
}
