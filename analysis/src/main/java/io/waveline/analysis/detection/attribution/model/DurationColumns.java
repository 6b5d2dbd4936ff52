package io.waveline.analysis.detection.attribution.model;

import static io.waveline.analysis.detection.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.analysis.detection.attribution.model.Parameter.DELAY_MS;
import static io.waveline.analysis.detection.attribution.model.Parameter.FACTOR;
import static io.waveline.analysis.detection.attribution.model.Parameter.SPARES_PACED;
import static io.waveline.analysis.detection.attribution.model.Parameter.TIMEOUT_MS;
import static io.waveline.analysis.detection.attribution.model.Parameter.WAIT_MS;

import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.analysis.detection.scoring.GroupKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  /** TCP's initial window (RFC 6928) and its timeout during the handshake (RFC 6298). */
  private static final float INITIAL_WINDOW_PACKETS = 10;

  private static final float HANDSHAKE_TIMEOUT_MS = 1000;
  private static final double LOG_2 = FastLog.log(2);

  /** An arbitrary slowdown is log-uniform up to this factor. */
  private static final float MAX_ARBITRARY_FACTOR = 10_000;

  /** How far a time varies around its median: the exponent of a log-logistic distribution. */
  private enum Spread {
    /** 80% lie within a factor of 1.07. */
    EXACT(5),
    /** Within a factor of 1.3. */
    NARROW(3),
    /** Within a factor of 1.7. */
    MEDIUM(2),
    /** Within a factor of 3. */
    WIDE(1);

    private final int squaringCount;

    Spread(int squaringCount) {
      this.squaringCount = squaringCount;
    }

    /** Returns the share of the median that nearly all times exceed. */
    float getLowShare() {
      return Math.min(0.9f, squaringCount / 4f);
    }

    float getLogVariance() {
      return (float) (Math.PI * Math.PI / 3) / (1 << (2 * squaringCount));
    }

    float getShareWithin(float timeMs, float medianMs) {
      if (timeMs <= 0) {
        return 0;
      }
      double odds = medianMs / timeMs;
      for (int step = 0; step < squaringCount; step++) {
        odds *= odds;
      }
      return (float) (1 / (1 + odds));
    }
  }

  private record Ceiling(
      float msPerOctet,
      Spread spread,
      float delayMs,
      Spread delaySpread,
      float handshakeRounds,
      float rackFactor,
      float remoteFactor) {
    float getMsPerOctet(LinkFlow flow) {
      return msPerOctet
          * switch (GroupKey.getDistanceClass(flow.groupKey())) {
            case 0 -> rackFactor;
            case 1 -> (1 + rackFactor) / 2;
            case 2 -> 1;
            default -> remoteFactor;
          };
    }
  }

  private interface Distribution {
    float getShareWithin(int flow, float durationMs);
  }

  /** The durations on a healthy link. */
  final float[] healthy;

  /** The durations under a slowdown of unknown size. */
  final float[] arbitrary;

  private final LinkFlow[] flows;
  private final HealthyDuration[] durations;
  private final float[] pointsMs;
  private final float[] fastMs;
  private final float[] slowStartRounds;
  private final Map<Harm, float[]> columns = new HashMap<>();
  private final Map<Ceiling, float[]> transferColumns = new HashMap<>();

  DurationColumns(List<LinkFlow> flowList, List<HealthyDuration> durationList) {
    flows = flowList.toArray(LinkFlow[]::new);
    durations = durationList.toArray(HealthyDuration[]::new);
    pointsMs = new float[POINT_COUNT * flows.length];
    fastMs = new float[flows.length];
    slowStartRounds = new float[flows.length];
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
      slowStartRounds[index] = countSlowStartRounds(flow.dataPackets());
    }
    healthy = createColumn((flow, durationMs) -> durations[flow].getShareWithin(durationMs));
    arbitrary =
        createColumn(
            (flow, durationMs) ->
                getLogUniformShare(durationMs, fastMs[flow], MAX_ARBITRARY_FACTOR * fastMs[flow]));

    columns.put(Harm.NONE, healthy);
  }

  /**
   * Returns the durations under the blocking, the delay, or the factor and wait of {@code harm}.
   */
  float[] getSlowed(Harm harm) {
    return columns.computeIfAbsent(
        harm.selectParameters(
            Parameter.BLOCKING,
            DELAY_MS,
            Parameter.HANDSHAKE_ROUNDS,
            Parameter.REQUEST_ROUNDS,
            Parameter.FIRST_ROUND_PACKETS,
            Parameter.REUSED_SHARE,
            Parameter.VARYING_DELAY,
            Parameter.EXACT_DELAY,
            FACTOR,
            SPARES_PACED,
            Parameter.NARROW_FACTOR,
            WAIT_MS,
            CONSTANT_WAIT),
        this::createSlowed);
  }

  /**
   * Returns the times that the flows take at a ceiling of {@code msPerMegabyte}, after the round
   * trips in which the delay of {@code harm} lets them reach it. A flow that fits one window never
   * does.
   */
  float[] getTransfers(Harm harm, double msPerMegabyte) {
    return transferColumns.computeIfAbsent(
        new Ceiling(
            (float) (1e-6 * msPerMegabyte),
            getCeilingSpread(harm),
            (float) harm.getValue(DELAY_MS),
            getDelaySpread(harm),
            (float) harm.getValue(Parameter.HANDSHAKE_ROUNDS),
            (float) harm.getValue(Parameter.RACK_ROUND_TRIP),
            (float) harm.getValue(Parameter.REMOTE_ROUND_TRIP)),
        this::createTransfers);
  }

  private float[] createTransfers(Ceiling ceiling) {
    return createColumn(
        (index, durationMs) -> {
          LinkFlow flow = flows[index];
          float transferMs = ceiling.getMsPerOctet(flow) * flow.dataOctets();
          SampledSpan span = durations[index].span;
          if (span != null) {
            return span.getTransferShare(durationMs, transferMs, ceiling.spread.getLogVariance());
          }
          if (transferMs <= ceiling.delayMs) {
            return 1;
          }
          float windowPackets = flow.dataPackets() * ceiling.delayMs / transferMs;
          float rounds =
              countSlowStartRounds(windowPackets)
                  + (flow.hasTrait(LinkFlow.NEW_CONNECTION) ? ceiling.handshakeRounds : 0);
          return ceiling.spread.getShareWithin(
              subtractHealthyTime(
                  index, durationMs - rounds * ceiling.delayMs * ceiling.delaySpread.getLowShare()),
              transferMs - ceiling.delayMs);
        });
  }

  private static int countSlowStartRounds(float packetCount) {
    return Math.getExponent(1 + Math.max(0, packetCount - 1) / INITIAL_WINDOW_PACKETS);
  }

  private static Spread getCeilingSpread(Harm harm) {
    if (harm.getValue(Parameter.VARYING_CEILING) > 0) {
      return Spread.WIDE;
    }
    return harm.getValue(Parameter.EXACT_CEILING) > 0 ? Spread.NARROW : Spread.MEDIUM;
  }

  private static Spread getDelaySpread(Harm harm) {
    if (harm.getValue(Parameter.VARYING_DELAY) > 0) {
      return Spread.WIDE;
    }
    if (harm.getValue(Parameter.EXACT_DELAY) > 0) {
      return Spread.EXACT;
    }
    return harm.getValue(Parameter.HANDSHAKE_ROUNDS) == 0 ? Spread.MEDIUM : Spread.NARROW;
  }

  /** Returns the durations of flows that wait for the retransmission timeout of {@code harm}. */
  float[] getTimedOut(Harm harm) {
    float timeoutMs = (float) harm.getValue(TIMEOUT_MS);
    return columns.computeIfAbsent(
        harm.selectParameters(TIMEOUT_MS),
        _ -> createColumn((flow, durationMs) -> getTimedOutShare(flow, durationMs, timeoutMs)));
  }

  /**
   * Returns the times that the flows' timeouts take, if the ceiling of {@code harm} consists of
   * them.
   */
  float[] getTimeoutSeries(Harm harm) {
    float timeoutMs = (float) harm.getValue(TIMEOUT_MS);
    float countPerFlow = (float) harm.getValue(Parameter.TIMEOUT_RATE);
    float countPerOctet = (float) (1e-6 * harm.getValue(Parameter.MS_PER_MEGABYTE) / timeoutMs);
    return columns.computeIfAbsent(
        harm.selectParameters(
            Parameter.TIMEOUT_CEILING,
            TIMEOUT_MS,
            Parameter.TIMEOUT_RATE,
            Parameter.MS_PER_MEGABYTE),
        _ ->
            createColumn(
                (flow, durationMs) ->
                    getTimeoutSeriesShare(
                        flow,
                        durationMs,
                        timeoutMs,
                        countPerFlow + countPerOctet * flows[flow].dataOctets())));
  }

  /** Up to two timeouts are resolved, and more are spread around their mean. */
  private float getTimeoutSeriesShare(
      int flow, float durationMs, float timeoutMs, float meanCount) {
    SampledSpan span = durations[flow].span;
    if (span != null) {
      return span.getTransferShare(
          durationMs, meanCount * timeoutMs, Spread.MEDIUM.getLogVariance());
    }
    float waitedMs = subtractHealthyTime(flow, durationMs);
    float probability = (float) StrictMath.exp(-meanCount);
    float share = probability;
    float remaining = 1 - probability;
    for (int count = 1; count <= 2; count++) {
      probability *= meanCount / count;
      share += probability * Spread.NARROW.getShareWithin(waitedMs, count * timeoutMs);
      remaining -= probability;
    }
    float manyCount = (float) Math.sqrt(meanCount * meanCount + 3 * 3);
    Spread spread = meanCount > 25 ? Spread.NARROW : Spread.MEDIUM;
    return share + Math.max(0, remaining) * spread.getShareWithin(waitedMs, manyCount * timeoutMs);
  }

  /** Returns the durations of flows that lose a packet of their handshake. */
  float[] createHandshakeTimedOut() {
    return createColumn(
        (flow, durationMs) -> getTimedOutShare(flow, durationMs, HANDSHAKE_TIMEOUT_MS));
  }

  /** Returns the probability that a wait of about {@code waitMs} has ended at a column's point. */
  float getShareAfterWait(int point, float waitMs) {
    SampledSpan span = durations[point / POINT_COUNT].span;
    return span != null
        ? span.getTimedOutShare(pointsMs[point], waitMs, Spread.MEDIUM.getLogVariance())
        : Spread.MEDIUM.getShareWithin(pointsMs[point], waitMs);
  }

  /** Returns the size with which a flow's timeouts grow. */
  float countTimeoutUnits(int flow) {
    SampledSpan span = durations[flow].span;
    return span != null ? span.countTimeoutUnits(flows[flow]) : flows[flow].dataPackets();
  }

  private float[] createSlowed(Harm harm) {

    float waitMs = (float) harm.getValue(WAIT_MS);
    float factor = (float) harm.getValue(FACTOR);
    if (harm.getValue(Parameter.BLOCKING) > 0) {
      return createColumn((flow, durationMs) -> getBlockedShare(flow, durationMs, waitMs));
    }
    if (harm.getValue(DELAY_MS) > 0) {
      return createColumn((flow, durationMs) -> getDelayedShare(flow, durationMs, harm));
    }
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
            share = share * share / (share * share + (1 - share) * (1 - share));
          }
          return Math.min(share, slowedShare)
              + Math.max(0, durations[flow].getShareWithin(durationMs) - slowedShare);
        });
  }

  /**
   * A record spans the rounds of slow start, and those of the handshake, the request and the close.
   */
  private float getDelayedShare(int flow, float durationMs, Harm harm) {
    float delayMs = (float) harm.getValue(DELAY_MS);
    boolean isNew = flows[flow].hasTrait(LinkFlow.NEW_CONNECTION);
    boolean isReused = flows[flow].hasTrait(LinkFlow.REUSED_CONNECTION);
    float newRounds = (float) harm.getValue(Parameter.HANDSHAKE_ROUNDS);
    float reusedRounds = (float) harm.getValue(Parameter.REQUEST_ROUNDS);
    float fewRounds = isNew ? newRounds : reusedRounds;
    float manyRounds = isReused ? reusedRounds : newRounds;
    if (newRounds == 0) {
      fewRounds = isNew ? 1.5f : reusedRounds;
      manyRounds = isReused ? Math.max(1, reusedRounds) : 2.5f;
    }
    Spread spread = getDelaySpread(harm);
    double firstPackets = harm.getValue(Parameter.FIRST_ROUND_PACKETS);
    float dataRounds =
        firstPackets == 0
            ? slowStartRounds[flow]
            : (float) (FastLog.log(1 + (flows[flow].dataPackets() - 1) / firstPackets) / LOG_2);
    float share = getSumShare(flow, durationMs, (dataRounds + fewRounds) * delayMs, spread);
    if (manyRounds == fewRounds) {
      return share;
    }
    float reusedShare =
        slowStartRounds[flow] == 0 ? (float) harm.getValue(Parameter.REUSED_SHARE) : 0.5f;
    return reusedShare * share
        + (1 - reusedShare)
            * getSumShare(flow, durationMs, (dataRounds + manyRounds) * delayMs, spread);
  }

  /** A second timeout in a row is twice as long. */
  private float getTimedOutShare(int flow, float durationMs, float timeoutMs) {
    return 0.85f * getSumShare(flow, durationMs, timeoutMs, Spread.NARROW)
        + 0.15f * getSumShare(flow, durationMs, 3 * timeoutMs, Spread.WIDE);
  }

  /** A handshake resumes after 1, 3 or 7 timeouts; other flows at any time after the outage. */
  private float getBlockedShare(int flow, float durationMs, float outageMs) {
    float share = getSumShare(flow, durationMs, outageMs, Spread.WIDE);
    if (!flows[flow].mayContainHandshake()) {
      return share;
    }
    float retriedShare = 0;
    float resumedShare = 0;
    for (int timeoutCount = 1; timeoutCount <= 7; timeoutCount = 2 * timeoutCount + 1) {
      float retryMs = timeoutCount * HANDSHAKE_TIMEOUT_MS;
      float weight = Spread.WIDE.getShareWithin(retryMs, outageMs) - resumedShare;
      retriedShare += weight * durations[flow].getShareWithin(durationMs - retryMs);
      resumedShare += weight;
    }
    float handshakeShare = flows[flow].hasTrait(LinkFlow.NEW_CONNECTION) ? 0.9f : 0.5f;
    return handshakeShare * retriedShare + (1 - handshakeShare * resumedShare) * share;
  }

  /**
   * Approximates the distribution of the healthy duration plus an added time by that of the larger
   * of two terms, each moved by a low value of the other. It is exact where one term dominates. The
   * exporter fixes the duration of a stream's slice, so an added time only lowers its throughput.
   */
  private float getSumShare(int flow, float durationMs, float addedMs, Spread spread) {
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

  private float subtractHealthyTime(int flow, float durationMs) {
    return durationMs - Math.min(fastMs[flow], durationMs / 2);
  }

  private static float getLogUniformShare(float value, float minimum, float maximum) {
    return value <= minimum
        ? 0
        : (float) Math.min(1, FastLog.log(value / minimum) / FastLog.log(maximum / minimum));
  }

  private float[] createColumn(Distribution distribution) {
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
