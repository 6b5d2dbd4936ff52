package io.waveline.detector.policy;

import static io.waveline.detector.policy.SignaturePolicy.CONFIRMED_WIN_COUNT;
import static io.waveline.detector.policy.SignaturePolicy.LASTING_WIN_COUNT;
import static io.waveline.detector.policy.SignaturePolicy.LOAD_WIN_COUNT;

import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Load;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;

/**
 * The queue that bulk flows would have to keep full to cause a fault's delay, ceiling or mild loss.
 * Without port counters, an alarm needs an observation that contradicts that queue.
 */
record FullQueue(FaultEvidence evidence, Flows flows) {
  /** The sampled load of a link without further traffic rarely rises by this share of its speed. */
  private static final double MIN_LOAD_RISE = 0.08;

  /** Queues of the first weight permit a comparison, and from the second on it is reliable. */
  private static final double MIN_QUEUE_WEIGHT = 2;

  private static final double RELIABLE_QUEUE_WEIGHT = 5;
  private static final double MAX_SIMILAR_QUEUE_SHARE = 0.1;

  /** Only external packet memory holds a larger queue, or a longer one between switches. */
  private static final double MAX_QUEUE_MEGABYTES = 300;

  private static final double MAX_CORE_DELAY_MS = 18;

  /** A queue that TCP keeps full drops packets, and this window needs a loss below 0.002%. */
  private static final double MIN_LOSSLESS_WINDOW_MEGABYTES = 0.4;

  /** The timeouts of about 0.8% loss, with which a few flows cannot keep a link full. */
  private static final double MAX_TIMEOUT_RATE = 0.02;

  /** Sampling misses the flows that fill a link with a probability of e to minus their records. */
  private static final double MIN_EXPECTED_RECORD_COUNT = 20;

  /**
   * A fitted ceiling can be below the fair share by the first factor, and by the second if the
   * timeouts show enough loss to limit the flows' windows.
   */
  private static final double CEILING_ERROR_FACTOR = 3;

  private static final double LOSSY_CEILING_ERROR_FACTOR = 10;
  private static final double MIN_LIMITING_TIMEOUT_RATE = 0.003;

  Optional<Doubt> findDoubt(PolicyState state) {
    return Doubt.RISEN_LOAD
        .keepUnless(!hasRisenLoad())
        .or(() -> Doubt.UNKNOWN_LOAD.keepUnless(!mayBeUsuallyFull()))
        .or(() -> Doubt.UNSEEN_LOAD.keepUnless(evidence.load().isKnown() && isContradicted()))
        .or(() -> Doubt.RECENT_LOAD.keepUnless(hasLasted(state)));
  }

  /** Under flow sampling, the records can show a small part of the load that fills a link. */
  boolean hasRisenLoad() {
    return evidence.load().flowSamplingInterval() > 1
        && flows.controls().loadRise() >= MIN_LOAD_RISE;
  }

  /** On a host link, latency wins only if large flows stay fast in each direction. */
  private boolean mayBeUsuallyFull() {
    return evidence.load().hasUnconfirmedPeak()
        && !isUnlikeAnyQueue()
        && !(evidence.isHostLink() && evidence.symptom() == Symptom.LATENCY);
  }

  /** Returns the size of a queue that would add the fitted delay at the link's speed. */
  double computeMegabytes() {
    return flows.impairment().delayMs() * evidence.load().speedGbps() / Byte.SIZE;
  }

  private boolean isContradicted() {
    if (evidence.load().flowSamplingInterval() == 1 || wouldBeSampled()) {
      return true;
    }
    return flows.queues().weight() >= MIN_QUEUE_WEIGHT
        ? flows.queues().similarWeight() <= computeMaxSimilarWeight()
        : flows.queues().similarWeight() < 1 && isUnlikeAnyQueue();
  }

  /**
   * One link does not establish a queue size, since its queue may have been partly filled. It only
   * offsets one of the other queues.
   */
  private double computeMaxSimilarWeight() {
    double weight = flows.queues().weight();
    return Math.max(MAX_SIMILAR_QUEUE_SHARE * weight, Math.min(1, (weight - MIN_QUEUE_WEIGHT) / 2));
  }

  private boolean isUnlikeAnyQueue() {
    return isLosslessDelay()
        || (evidence.symptom() == Symptom.LOSS
            && flows.impairment().timeoutRate() > MAX_TIMEOUT_RATE)
        || computeMegabytes() > MAX_QUEUE_MEGABYTES
        || (!evidence.isHostLink() && flows.impairment().delayMs() > MAX_CORE_DELAY_MS);
  }

  private boolean isLosslessDelay() {
    return evidence.symptom() == Symptom.LATENCY
        && flows.roundTrips().windowMegabytes() >= MIN_LOSSLESS_WINDOW_MEGABYTES;
  }

  /** Flows that fill even a deep buffer between switches leave the others a ceiling. */
  private boolean isLongDelayAlone() {
    return !evidence.isHostLink()
        && isLosslessDelay()
        && flows.impairment().delayMs() > MAX_CORE_DELAY_MS
        && flows.queues().weight() > 0
        && flows.queues().similarWeight() == 0;
  }

  private boolean wouldBeSampled() {
    return estimateMinFlowCount() / evidence.load().flowSamplingInterval()
        >= MIN_EXPECTED_RECORD_COUNT;
  }

  /** Returns the least number of flows whose fair share of the link is the fitted ceiling. */
  private double estimateMinFlowCount() {
    boolean isLossy = flows.impairment().timeoutRate() >= MIN_LIMITING_TIMEOUT_RATE;
    return flows.impairment().msPerMegabyte()
        * evidence.load().speedGbps()
        / Byte.SIZE
        / (isLossy ? LOSSY_CEILING_ERROR_FACTOR : CEILING_ERROR_FACTOR);
  }

  /** Further slices of long flows, or port counters that are due, can still show a load. */
  private boolean hasLasted(PolicyState state) {
    Load load = evidence.load();
    if (load.flowSamplingInterval() == 1 && !load.hasRisen()) {
      return true;
    }
    if (isLongDelayAlone() && !load.hasRisen()) {
      return state.winCount() >= CONFIRMED_WIN_COUNT;
    }
    boolean isReliable =
        (flows.queues().weight() >= RELIABLE_QUEUE_WEIGHT || wouldBeSampled())
            && load.portState() != PortState.PENDING;
    return state.winCount() >= (isReliable ? LOAD_WIN_COUNT : LASTING_WIN_COUNT);
  }
}
