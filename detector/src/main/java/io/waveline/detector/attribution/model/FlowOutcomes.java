package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.DurationColumns.HIGH;
import static io.waveline.detector.attribution.model.DurationColumns.LOW;
import static io.waveline.detector.attribution.model.DurationColumns.TAIL;
import static io.waveline.detector.attribution.model.Vectors.selectValue;

import io.waveline.detector.attribution.sample.LinkFlow;

/**
 * The likelihood ratio of each flow's outcome while an impairment is active, against a healthy
 * link.
 *
 * <p>A flow's outcome is its duration, or that it was unanswered. The slow tail is sampled more
 * densely than the other flows, so each outcome's probability is conditional on its being sampled,
 * as in a case-control study.
 */
final class FlowOutcomes {
  /** The share of the flows that any impairment misses, and that are slow for unrelated reasons. */
  private static final float MISSED_SHARE = 0.03f;

  private static final float UNRELATED_SHARE = 0.002f;

  /** The share of the arbitrarily slowed flows that are unanswered. */
  private static final float ARBITRARY_UNANSWERED_SHARE = 0.02f;

  /** A connection attempt is exported unanswered only after several losses in a row. */
  private static final float UNANSWERED_PER_SQUARED_TIMEOUT_RATE = 0.03f;

  private static final float MIN_PROBABILITY = 1e-5f;

  /** By flow: the inverse probability of its outcome on a healthy link. */
  final float[] healthyInverses;

  private final DurationColumns columns;
  private final ImpairedDurations durations;
  private final float unansweredRate;
  private final boolean hasTail;
  private final float[] unansweredMask;
  private final float[] normalShares;
  private final float[] unrelatedShares;

  /**
   * By flow: the probability of its outcome if it is healthy, slowed arbitrarily or by an unrelated
   * cause.
   */
  private final float[] healthyProbabilities;

  private final float[] arbitraryProbabilities;
  private final float[] unrelatedProbabilities;

  FlowOutcomes(DurationColumns columns, float unansweredRate) {
    this.columns = columns;
    this.unansweredRate = unansweredRate;
    durations = new ImpairedDurations(columns);
    hasTail = columns.pointCount > TAIL;
    unansweredMask = columns.createMask(flow -> flow.hasTrait(LinkFlow.UNANSWERED));
    normalShares = columns.createVector(flow -> columns.flows[flow].normalShare());
    unrelatedShares =
        columns.createVector(flow -> UNRELATED_SHARE + columns.flows[flow].otherCauseProbability());
    healthyProbabilities = createProbabilities(columns.healthy, unansweredRate);
    arbitraryProbabilities = createProbabilities(columns.arbitrary, ARBITRARY_UNANSWERED_SHARE);
    unrelatedProbabilities = createProbabilities(columns.arbitrary, 0.25f);
    float[] probabilities = healthyProbabilities.clone();
    conditionOnSampling(probabilities, columns.healthy[columns.pointCount - 1]);
    healthyInverses = columns.createVector(flow -> 1 / probabilities[flow]);
  }

  FitBuffers createBuffers() {
    return new FitBuffers(columns);
  }

  /**
   * Returns the ratios of flows that meet {@code impairment} with the probabilities {@code
   * exposures}, in an array of {@code buffers}.
   */
  float[] computeRatios(Impairment impairment, float[] exposures, FitBuffers buffers) {
    float[] probabilities = buffers.probabilities;
    float[] headShares = buffers.headShares;
    float[][] impaired = durations.computeDurations(impairment, buffers);
    float[] impairedHeadShares = headShares;
    if (impairment.getIndex(Parameter.BLOCKING) > 0) {
      computeBlockedOutcomes(
          impaired,
          1 - (float) impairment.getValue(Parameter.RESUMED_SHARE),
          probabilities,
          headShares);
    } else {
      computeSlowedOutcomes(
          impaired, (float) impairment.getValue(Parameter.TIMEOUT_RATE), probabilities);
      impairedHeadShares = impaired[impaired.length - 1];
    }
    mixOutcomes(
        impairment,
        exposures,
        probabilities,
        arbitraryProbabilities,
        healthyProbabilities,
        probabilities);
    if (hasTail) {
      mixOutcomes(
          impairment,
          exposures,
          impairedHeadShares,
          columns.arbitrary[TAIL],
          columns.healthy[TAIL],
          headShares);
    }
    conditionOnSampling(probabilities, headShares);
    divideByHealthy(findReachedFlows(impairment, buffers.blockedMask), probabilities);
    return probabilities;
  }

  private void divideByHealthy(float[] reachedMask, float[] probabilities) {
    for (int flow = 0; flow < probabilities.length; flow++) {
      probabilities[flow] =
          selectValue(reachedMask[flow], healthyInverses[flow] * probabilities[flow], 1);
    }
  }

  /** A delay or a drop acts on packets, ACKs included; other effects act on a flow's data. */
  private float[] findReachedFlows(Impairment impairment, float[] blockedMask) {
    ImpairedDurations.Reach reach = durations.getReach(impairment.scope());
    int blocking = impairment.getIndex(Parameter.BLOCKING);
    if (blocking == 1) {
      Vectors.multiplyElements(reach.packets(), durations.handshakeMask, blockedMask);
      return blockedMask;
    }
    return blocking > 0
            || impairment.getIndex(Parameter.TIMEOUT_RATE) > 0
            || impairment.getIndex(Parameter.DELAY_MS) > 0
        ? reach.packets()
        : reach.data();
  }

  private void computeBlockedOutcomes(
      float[][] impaired, float unansweredShare, float[] probabilities, float[] headShares) {
    float[] handshakeMask = durations.handshakeMask;
    for (int flow = 0; flow < probabilities.length; flow++) {
      probabilities[flow] = handshakeMask[flow] * unansweredShare;
    }
    if (hasTail) {
      float[] tail = impaired[TAIL];
      for (int flow = 0; flow < headShares.length; flow++) {
        headShares[flow] = (1 - probabilities[flow]) * tail[flow];
      }
    }
    convertUnansweredShares(impaired, probabilities);
  }

  private void computeSlowedOutcomes(float[][] impaired, float timeoutRate, float[] probabilities) {
    float unansweredShare =
        unansweredRate + UNANSWERED_PER_SQUARED_TIMEOUT_RATE * timeoutRate * timeoutRate;
    float[] low = impaired[LOW];
    float[] high = impaired[HIGH];
    for (int flow = 0; flow < probabilities.length; flow++) {
      probabilities[flow] =
          selectValue(unansweredMask[flow], unansweredShare, high[flow] - low[flow]);
    }
  }

  private float[] createProbabilities(float[][] column, float unansweredShare) {
    float[] shares = columns.fillVector(unansweredShare);
    convertUnansweredShares(column, shares);
    return shares;
  }

  /** Replaces each flow's probability of being unanswered with that of its outcome. */
  private void convertUnansweredShares(float[][] column, float[] shares) {
    float[] low = column[LOW];
    float[] high = column[HIGH];
    for (int flow = 0; flow < shares.length; flow++) {
      shares[flow] =
          selectValue(
              unansweredMask[flow], shares[flow], (1 - shares[flow]) * (high[flow] - low[flow]));
    }
  }

  private static void mixOutcomes(
      Impairment impairment,
      float[] exposures,
      float[] impaired,
      float[] arbitrary,
      float[] healthy,
      float[] mixed) {
    float share = (1 - MISSED_SHARE) * (float) impairment.getValue(Parameter.SHARE);
    float arbitraryShare = (float) impairment.getValue(Parameter.ARBITRARY_SHARE);
    float regularShare = 1 - arbitraryShare;
    for (int flow = 0; flow < mixed.length; flow++) {
      float arbitraryWeight = exposures[flow] * arbitraryShare;
      float impairedWeight = exposures[flow] * regularShare * share;
      mixed[flow] =
          impairedWeight * impaired[flow]
              + arbitraryWeight * arbitrary[flow]
              + (1 - arbitraryWeight - impairedWeight) * healthy[flow];
    }
  }

  /** Adds unrelated causes to the outcomes' probabilities, and conditions them on being sampled. */
  private void conditionOnSampling(float[] probabilities, float[] headShares) {
    for (int flow = 0; flow < probabilities.length; flow++) {
      float unrelated = unrelatedShares[flow];
      probabilities[flow] =
          MIN_PROBABILITY
              + Math.abs(
                  (1 - unrelated) * probabilities[flow] + unrelated * unrelatedProbabilities[flow]);
    }
    if (hasTail) {
      for (int flow = 0; flow < probabilities.length; flow++) {
        float tail = (1 - unrelatedShares[flow]) * (1 - headShares[flow]) + unrelatedShares[flow];
        probabilities[flow] /= normalShares[flow] + (1 - normalShares[flow]) * tail;
      }
    }
  }
}
