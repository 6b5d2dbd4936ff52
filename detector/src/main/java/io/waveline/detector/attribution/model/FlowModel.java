package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.DurationColumns.HIGH;
import static io.waveline.detector.attribution.model.DurationColumns.LOW;
import static io.waveline.detector.attribution.model.DurationColumns.POINT_COUNT;
import static io.waveline.detector.attribution.model.DurationColumns.TAIL;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.ThroughputDistribution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The likelihood of a link's sampled flows under a {@link Impairment}, against a healthy link.
 *
 * <p>A flow's outcome is its duration, or that it was unanswered. The slow tail is sampled more
 * densely than the other flows, so each outcome's probability is conditional on its being sampled,
 * as in a case-control study. A harm is active or not at any time. That is a hidden Markov chain,
 * which the forward algorithm sums out, so flows before an onset or after the end refute nothing.
 */
public final class FlowModel {
  /** The share of the flows that any harm misses, and that are slow for unrelated reasons. */
  private static final float MISSED_SHARE = 0.03f;

  private static final float UNRELATED_SHARE = 0.002f;

  /** The share of the arbitrarily slowed flows that are unanswered. */
  private static final float ARBITRARY_UNANSWERED_SHARE = 0.02f;

  /**
   * An ACK's loss causes a timeout only if it is the last, so with half of a data packet's rate.
   */
  private static final float ACK_TIMEOUT_WEIGHT = 0.5f;

  /** The share of a small new connection's timeouts that hit its handshake. It does not grow. */
  private static final float HANDSHAKE_SHARE = 1f / 3;

  /** A connection attempt is exported unanswered only after several losses in a row. */
  private static final float UNANSWERED_PER_SQUARED_TIMEOUT_RATE = 0.03f;

  private static final float MIN_PROBABILITY = 1e-5f;
  private static final int REACHES_DATA = 1;
  private static final int REACHES_ACKS = 2;

  private final List<LinkFlow> flows;
  private final LongFunction<ThroughputDistribution> distributions;
  private final DurationColumns columns;
  private final DelayColumns delays;
  private final TimeoutColumns timeouts;
  private final Map<Impairment, float[]> slowedColumns = new HashMap<>();
  private final float[] handshakeTimedOut;
  private final float unansweredRate;
  private final boolean[] isUnanswered;
  private final boolean[] isReused;
  private final float[] normalShares;
  private final float[] unrelatedShares;
  private final float[] timesSeconds;

  /** By flow: the inverse probability of its outcome on a healthy link. */
  private final float[] healthyInverses;

  /**
   * By flow: the probability of its outcome if it is healthy, slowed arbitrarily or by an unrelated
   * cause.
   */
  private final float[] healthyProbabilities;

  private final float[] arbitraryProbabilities;
  private final float[] unrelatedProbabilities;

  private final Map<Scope, byte[]> reachesByScope = new EnumMap<>(Scope.class);
  private final Map<Double, float[]> timeoutWeightsByGrowth = new HashMap<>();

  /**
   * @param flows in order of {@link LinkFlow#getExposureMs}
   * @param distributions the healthy distribution of each peer group
   * @param unansweredRate the share of a healthy link's flows that are unanswered
   */
  public FlowModel(
      List<LinkFlow> flows,
      LongFunction<ThroughputDistribution> distributions,
      double unansweredRate) {
    this(flows, distributions, unansweredRate, _ -> 1);
  }

  private FlowModel(
      List<LinkFlow> flows,
      LongFunction<ThroughputDistribution> distributions,
      double unansweredRate,
      ToDoubleFunction<LinkFlow> factors) {
    this.flows = flows;
    this.distributions = distributions;
    this.unansweredRate = (float) unansweredRate;
    columns =
        new DurationColumns(
            flows, flows.stream().map(flow -> createDuration(flow, factors)).toList());
    delays = new DelayColumns(columns);
    timeouts = new TimeoutColumns(columns);
    slowedColumns.put(Impairment.NONE, columns.healthy);
    handshakeTimedOut = timeouts.createHandshakeTimedOut();
    isUnanswered = new boolean[flows.size()];
    isReused = new boolean[flows.size()];
    normalShares = new float[flows.size()];
    unrelatedShares = new float[flows.size()];
    timesSeconds = new float[flows.size()];
    healthyInverses = new float[flows.size()];
    healthyProbabilities = new float[flows.size()];
    arbitraryProbabilities = new float[flows.size()];
    unrelatedProbabilities = new float[flows.size()];
    for (int index = 0; index < flows.size(); index++) {
      LinkFlow flow = flows.get(index);
      isUnanswered[index] = flow.hasTrait(LinkFlow.UNANSWERED);
      isReused[index] = !flow.mayContainHandshake();
      normalShares[index] = flow.normalShare();
      unrelatedShares[index] = UNRELATED_SHARE + flow.otherCauseProbability();
      timesSeconds[index] = 1e-3f * (float) (flow.getExposureMs() - flows.getFirst().startMs());
      float[] healthy = columns.healthy;
      healthyProbabilities[index] = getProbability(healthy, index, this.unansweredRate);
      arbitraryProbabilities[index] =
          getProbability(columns.arbitrary, index, ARBITRARY_UNANSWERED_SHARE);
      unrelatedProbabilities[index] = getProbability(columns.arbitrary, index, 0.25f);
      healthyInverses[index] =
          1
              / conditionOnSampling(
                  index, healthyProbabilities[index], 1 - healthy[POINT_COUNT * index + TAIL]);
    }
  }

  private HealthyDuration createDuration(LinkFlow flow, ToDoubleFunction<LinkFlow> factors) {
    return new HealthyDuration(flow, distributions, (float) factors.applyAsDouble(flow));
  }

  /** See {@link FlowSelection#rescoreFlows}. */
  FlowModel rescoreFlows(
      List<LinkFlow> selected, ToIntFunction<LinkFlow> shifts, ToDoubleFunction<LinkFlow> factors) {
    List<LinkFlow> rescored = new ArrayList<>();
    float tailCount = 0.5f;
    for (LinkFlow flow : selected) {
      if (flow.normalShare() < 1 && isInTail(flow, _ -> 1)) {
        tailCount += flow.normalShare();
        if (tailCount < 1) {
          continue;
        }
        tailCount--;
      }
      int correction = flow.correction() + shifts.applyAsInt(flow);
      LinkFlow normal = flow.withScore(correction, flow.traits() & ~LinkFlow.OUTLIER);
      rescored.add(
          isInTail(normal, factors)
              ? flow.withScore(correction, flow.traits() | LinkFlow.OUTLIER)
              : normal);
    }
    return new FlowModel(rescored, distributions, unansweredRate, factors);
  }

  private boolean isInTail(LinkFlow flow, ToDoubleFunction<LinkFlow> factors) {
    return flow.hasTrait(LinkFlow.UNANSWERED)
        || flow.durationMs() >= createDuration(flow, factors).findTailMs();
  }

  /** Returns the median factor by which the healthy durations include a slowdown of the host. */
  public double findMedianHostFactor() {
    return Arrays.stream(columns.durations)
        .mapToDouble(duration -> duration.factor)
        .sorted()
        .skip(flows.size() / 2)
        .findFirst()
        .orElse(1);
  }

  /** Returns the log-likelihood of all flows on a healthy link. */
  public double computeHealthyLogLikelihood() {
    double sum = 0;
    for (float inverse : healthyInverses) {
      sum -= FastLog.log(inverse);
    }
    return sum;
  }

  /** Returns the median duration of the peers of a flow. */
  float findHealthyMs(int flow) {
    return columns.durations[flow].findDurationMs(0.5f);
  }

  /** See {@link HealthyDuration#computeDepth}. */
  int computeDepth(int flow) {
    return columns.durations[flow].computeDepth(flows.get(flow).durationMs());
  }

  /**
   * Releases the columns of the harms that were tried, which take several kilobytes for each flow.
   * A later fit computes them again, with the same values.
   */
  public void clearCache() {
    slowedColumns.keySet().removeIf(harm -> !harm.equals(Impairment.NONE));
    delays.clearCache();
    timeouts.clearCache();
  }

  public List<LinkFlow> getFlows() {
    return flows;
  }

  /**
   * Returns the log-likelihood ratio of {@code harm} on the flows of {@code selection}.
   *
   * @param logRatios receives the term of each of those flows, unless it is null
   */
  double computeLogRatio(Impairment harm, FlowSelection selection, double @Nullable [] logRatios) {
    ActiveHarm active = new ActiveHarm(harm);
    double switchRate = harm.getValue(Parameter.SWITCHES_PER_SECOND);
    double inactiveWeight = 0.5;
    double activeWeight = 0.5;
    double logScale = 0;
    int[] indexes = selection.indexes();
    for (int position = 0; position < indexes.length; position++) {
      int flow = indexes[position];
      double switchCount =
          switchRate * (timesSeconds[flow] - timesSeconds[indexes[Math.max(0, position - 1)]]);
      double exchanged = (activeWeight - inactiveWeight) * Math.min(0.4, switchCount);
      inactiveWeight += exchanged;
      activeWeight =
          (activeWeight - exchanged) * active.computeRatio(flow, selection.exposures()[flow]);
      // A ratio is within a factor of 1e8 of 1, so 16 of them cannot overflow.
      if (logRatios != null || position % 16 == 15 || position == indexes.length - 1) {
        double total = activeWeight + inactiveWeight;
        double logTotal = FastLog.log(total);
        activeWeight /= total;
        inactiveWeight /= total;
        logScale += logTotal;
        if (logRatios != null) {
          logRatios[flow] = logTotal;
        }
      }
    }
    return logScale;
  }

  /** Returns the log-likelihood ratio of {@code harm} if it is active throughout. */
  double computeSteadyLogRatio(Impairment harm, FlowSelection selection) {
    ActiveHarm active = new ActiveHarm(harm);
    return Arrays.stream(selection.indexes())
        .mapToDouble(flow -> FastLog.log(active.computeRatio(flow, selection.exposures()[flow])))
        .reduce(0, Double::sum);
  }

  /**
   * Returns the durations under the blocking, the delay, or the factor and wait of {@code harm}.
   */
  private float[] getSlowed(Impairment harm) {
    return slowedColumns.computeIfAbsent(
        harm.selectParameters(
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
            Parameter.CONSTANT_WAIT),
        this::createSlowed);
  }

  private float[] createSlowed(Impairment harm) {
    if (harm.getValue(Parameter.BLOCKING) > 0) {
      return timeouts.createBlocked(harm);
    }
    return harm.getValue(Parameter.DELAY_MS) > 0
        ? delays.createDelayed(harm)
        : columns.createSlowed(harm);
  }

  private float getProbability(float[] column, int flow, float unansweredShare) {
    return isUnanswered[flow]
        ? unansweredShare
        : (1 - unansweredShare)
            * (column[POINT_COUNT * flow + HIGH] - column[POINT_COUNT * flow + LOW]);
  }

  /** Adds unrelated causes to an outcome's probability, and conditions it on being sampled. */
  private float conditionOnSampling(int flow, float probability, float tailProbability) {
    float unrelated = unrelatedShares[flow];
    float mixed = (1 - unrelated) * probability + unrelated * unrelatedProbabilities[flow];
    if (normalShares[flow] == 1) {
      return MIN_PROBABILITY + Math.abs(mixed);
    }
    float tail = (1 - unrelated) * tailProbability + unrelated;
    return (MIN_PROBABILITY + Math.abs(mixed))
        / (normalShares[flow] + (1 - normalShares[flow]) * tail);
  }

  /** The outcomes of the flows while a harm is active. */
  private final class ActiveHarm {
    private final byte[] reaches;
    private final float[] slowed;
    private final float @Nullable [] transfers;
    private final float @Nullable [] oppositeTransfers;
    private final float @Nullable [] timedOut;
    private final float[] timeoutWeights;
    private final float timeoutRate;
    private final float timeoutMs;
    private final boolean hasRepeatedTimeouts;
    private final boolean hasTimeoutCeiling;
    private final int blocking;
    private final float resumedShare;
    private final float share;
    private final float arbitraryShare;

    /** A delay or a drop acts on packets, ACKs included; other effects act on a flow's data. */
    private final int reachMask;

    ActiveHarm(Impairment harm) {
      reaches = reachesByScope.computeIfAbsent(harm.scope(), FlowModel.this::findReaches);
      slowed = getSlowed(harm);
      double windowMs = harm.getWindowMsPerMegabyte();
      double ceilingMs = harm.getCeilingMsPerMegabyte();
      hasTimeoutCeiling = harm.hasTimeoutCeiling();
      transfers =
          hasTimeoutCeiling
              ? timeouts.getTimeoutSeries(harm)
              : ceilingMs == 0 ? null : delays.getTransfers(harm, ceilingMs);
      oppositeTransfers = windowMs == 0 ? null : delays.getTransfers(harm, windowMs);
      timeoutRate = (float) harm.getValue(Parameter.TIMEOUT_RATE);
      timeoutMs = (float) harm.getValue(Parameter.TIMEOUT_MS);
      hasRepeatedTimeouts = harm.getIndex(Parameter.SINGLE_TIMEOUT) == 0;
      timedOut = timeoutRate == 0 ? null : timeouts.getTimedOut(harm);
      timeoutWeights =
          timeoutWeightsByGrowth.computeIfAbsent(
              harm.getValue(Parameter.TIMEOUT_GROWTH), FlowModel.this::computeTimeoutWeights);
      blocking = harm.getIndex(Parameter.BLOCKING);
      resumedShare = (float) harm.getValue(Parameter.RESUMED_SHARE);
      share = (1 - MISSED_SHARE) * (float) harm.getValue(Parameter.SHARE);
      arbitraryShare = (float) harm.getValue(Parameter.ARBITRARY_SHARE);
      boolean actsOnPackets =
          blocking > 0 || timeoutRate > 0 || harm.getIndex(Parameter.DELAY_MS) > 0;
      reachMask = actsOnPackets ? REACHES_DATA | REACHES_ACKS : REACHES_DATA;
    }

    /** Returns the likelihood ratio of a flow that meets the harm with {@code exposure}. */
    float computeRatio(int flow, float exposure) {
      int reach = reaches[flow] & reachMask;
      if (reach == 0 || (blocking == 1 && isReused[flow])) {
        return 1;
      }
      int tailIndex = POINT_COUNT * flow + TAIL;
      float harmed;
      float harmedHead;
      if (blocking > 0) {
        float unansweredShare = isReused[flow] ? 0 : 1 - resumedShare;
        harmed = getProbability(slowed, flow, unansweredShare);
        harmedHead = (1 - unansweredShare) * slowed[tailIndex];
      } else {
        float timeoutCount =
            hasTimeoutCeiling && (reach & REACHES_DATA) != 0
                ? 0
                : timeoutRate
                    * ((reach & REACHES_DATA) * timeoutWeights[flow]
                        + (reach >> 1) * ACK_TIMEOUT_WEIGHT);

        harmed =
            isUnanswered[flow]
                ? unansweredRate + UNANSWERED_PER_SQUARED_TIMEOUT_RATE * timeoutRate * timeoutRate
                : getShareWithin(POINT_COUNT * flow + HIGH, reach, timeoutCount)
                    - getShareWithin(POINT_COUNT * flow + LOW, reach, timeoutCount);
        harmedHead = normalShares[flow] == 1 ? 0 : getShareWithin(tailIndex, reach, timeoutCount);
      }
      float arbitraryWeight = exposure * arbitraryShare;
      float harmedWeight = exposure * (1 - arbitraryShare) * share;
      float healthyWeight = 1 - arbitraryWeight - harmedWeight;
      float probability =
          harmedWeight * harmed
              + arbitraryWeight * arbitraryProbabilities[flow]
              + healthyWeight * healthyProbabilities[flow];
      float head =
          harmedWeight * harmedHead
              + arbitraryWeight * columns.arbitrary[tailIndex]
              + healthyWeight * columns.healthy[tailIndex];
      return healthyInverses[flow] * conditionOnSampling(flow, probability, 1 - head);
    }

    /** A flow lasts as long as the slowest of its effects. */
    private float getShareWithin(int point, int reach, float totalCount) {
      float within = slowed[point];
      float[] ceiling = (reach & REACHES_DATA) != 0 ? transfers : oppositeTransfers;
      if (ceiling != null) {
        within *= ceiling[point];
      }
      if (timedOut == null) {
        return within;
      }
      // The number of timeouts is taken to be geometric.
      float handshakeShare = isReused[point / POINT_COUNT] ? 0 : HANDSHAKE_SHARE;
      float timeoutCount = (1 - handshakeShare) * totalCount;
      float timeoutShare = timeoutCount / (1 + timeoutCount);
      float timedOutWithin = timedOut[point];
      if (hasRepeatedTimeouts && timeoutShare > MISSED_SHARE) {
        timedOutWithin +=
            timeoutShare
                * (timeouts.getShareAfterWait(point, (2 + timeoutCount) * timeoutMs)
                    - timedOutWithin);
      }
      within += timeoutShare * (Math.min(within, timedOutWithin) - within);
      return within
          + handshakeShare * timeoutRate * (Math.min(within, handshakeTimedOut[point]) - within);
    }
  }

  private byte[] findReaches(Scope scope) {
    byte[] reaches = new byte[flows.size()];
    for (int index = 0; index < reaches.length; index++) {
      reaches[index] =
          (byte)
              ((scope.reachesData(flows.get(index)) ? REACHES_DATA : 0)
                  | (scope.reachesAcks(flows.get(index)) ? REACHES_ACKS : 0));
    }
    return reaches;
  }

  private float[] computeTimeoutWeights(double growth) {
    float[] weights = new float[flows.size()];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = (float) StrictMath.pow(timeouts.countTimeoutUnits(index), growth);
    }
    return weights;
  }
}
