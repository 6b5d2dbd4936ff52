package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.HANDSHAKE_ROUNDS;
import static io.waveline.detector.attribution.model.Parameter.MS_PER_MEGABYTE;
import static io.waveline.detector.attribution.model.Parameter.REQUEST_ROUNDS;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_GROWTH;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_MS;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_RATE;
import static io.waveline.detector.attribution.model.Parameter.VARYING_CEILING;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.window.verdict.Symptom;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a path can do to TCP short of blocking it: a delay in each round trip, a throughput ceiling,
 * and whole timeouts on a share of the flows that grows with their packets.
 *
 * <p>Faults and queues share this one family and differ only in their priors over it. With separate
 * families, the one that happens to fit the details of the traffic better would always win.
 */
final class PathImpairments {
  static final Mechanism ANY_DIRECTION =
      Mechanism.create(Scope.BOTH_DIRECTIONS, Scope.UP, Scope.DOWN);

  /** Senders that back off keep the loss of a queue to about a tenth. */
  private static final double MAX_QUEUE_TIMEOUT_RATE = 0.35;

  /** A shorter timeout cannot be told from the varying delay of a queue. */
  static final double MIN_DISTINCT_TIMEOUT_MS = 100;

  /** Shorter timeouts that grow with a flow's packets only fit the spread of a ceiling. */
  private static final double MIN_GROWING_TIMEOUT_MS = 15;

  /** Slow start and recovery take a flow fewer round trips than this. */
  private static final double MIN_ROUNDS_PER_TIMEOUT = 12;

  /** The least retransmission timeout of Linux. */
  private static final double DEFAULT_TIMEOUT_MS = 200;

  private static final double TYPICAL_PACKET_COUNT = 30;
  private static final double TYPICAL_MEGABYTES = TYPICAL_PACKET_COUNT * 1500e-6;

  /** A shorter delay is within the error of the model for the rounds that loss adds. */
  static final double MIN_NOTABLE_DELAY_MS = 0.15;

  /** A few flows that fill a shallow queue cause few timeouts. */
  static final double USUAL_TIMEOUT_RATE = 0.0008;

  /** Timeouts beside a delay are those of a queue up to this rate, which grows with its square. */
  private static final double TIMEOUT_RATE_AT_ONE_MS = 0.04;

  /** The log odds against an impairment that starts and stops within seconds. */
  private static final double INTERMITTENCE_EVIDENCE = 10;

  /** The impairments whose ceiling is the same at every distance. */
  static final Mechanism UNIFORM =
      LinkFault.addModelError(
          ANY_DIRECTION
              .withOptional(MS_PER_MEGABYTE)
              .withOptional(VARYING_CEILING)
              .withOptional(Parameter.EXACT_CEILING)
              .withOptional(DELAY_MS)
              .withOptional(Parameter.ROUNDS_PER_MEGABYTE)
              .withOptional(HANDSHAKE_ROUNDS)
              .withOptional(REQUEST_ROUNDS)
              .withOptional(Parameter.FIRST_ROUND_PACKETS)
              .withOptional(Parameter.REUSED_SHARE)
              .withOptional(Parameter.VARYING_DELAY)
              .withOptional(Parameter.EXACT_DELAY)
              .withOptional(TIMEOUT_RATE)
              .withRequired(TIMEOUT_MS)
              .withRequired(TIMEOUT_GROWTH)
              .withOptional(Parameter.SINGLE_TIMEOUT)
              .withOptional(Parameter.TIMEOUT_CEILING)
              .withOptional(SHARE)
              .withOptional(SWITCHES_PER_SECOND)
              .withPrior(PathImpairments::computeLogWeight));

  static final Mechanism ALL =
      UNIFORM.withOptional(Parameter.REMOTE_ROUND_TRIP).withOptional(Parameter.RACK_ROUND_TRIP);

  /**
   * The impairments of a full queue. A share of the flows may meet it, if it fills in short bursts.
   */
  static final Mechanism QUEUE =
      ALL.withPrior(impairment -> exceedsQueueTimeouts(impairment) ? Double.NEGATIVE_INFINITY : 0);

  /** The search in the whole family starts from the best fit of each of these parts. */
  private static final List<Mechanism> STARTS =
      List.of(
          ANY_DIRECTION
              .withRequired(TIMEOUT_MS)
              .withRequired(TIMEOUT_RATE)
              .withOptional(MS_PER_MEGABYTE),
          ANY_DIRECTION
              .withRequired(MS_PER_MEGABYTE)
              .withOptional(SHARE)
              .withOptional(DELAY_MS)
              .withRequired(TIMEOUT_MS)
              .withOptional(TIMEOUT_RATE),
          ANY_DIRECTION
              .withRequired(DELAY_MS)
              .withOptional(SHARE)
              .withOptional(HANDSHAKE_ROUNDS)
              .withOptional(MS_PER_MEGABYTE),
          ANY_DIRECTION
              .withRequired(TIMEOUT_RATE)
              .withRange(TIMEOUT_GROWTH, 0.5, 1)
              .withRange(TIMEOUT_MS, DEFAULT_TIMEOUT_MS, Double.MAX_VALUE)
              .withOptional(Parameter.SINGLE_TIMEOUT),
          ANY_DIRECTION
              .withRequired(Parameter.TIMEOUT_CEILING)
              .withRequired(MS_PER_MEGABYTE)
              .withRequired(TIMEOUT_MS)
              .withRequired(TIMEOUT_RATE),
          createCeiling(Scope.UP),
          createCeiling(Scope.DOWN),
          Mechanism.create(Scope.BOTH_DIRECTIONS)
              .withRange(HANDSHAKE_ROUNDS, 2, 3)
              .withRequired(DELAY_MS)
              .withOptional(REQUEST_ROUNDS)
              .withOptional(MS_PER_MEGABYTE));

  /** One long timeout or delay can take the place of a series of the usual timeouts. */
  private static final Mechanism BACKOFF_START =
      ANY_DIRECTION
          .withRange(TIMEOUT_MS, DEFAULT_TIMEOUT_MS, DEFAULT_TIMEOUT_MS)
          .withRange(TIMEOUT_RATE, MAX_QUEUE_TIMEOUT_RATE, Double.MAX_VALUE)
          .withRequired(TIMEOUT_GROWTH);

  private static final int REFINED_START_COUNT = 3;

  private PathImpairments() {}

  /** Returns whether most small flows wait for a long timeout, which no queue causes. */
  static boolean exceedsQueueTimeouts(Impairment impairment) {
    return impairment.getValue(TIMEOUT_RATE) > MAX_QUEUE_TIMEOUT_RATE
        && impairment.getValue(TIMEOUT_MS) > MIN_DISTINCT_TIMEOUT_MS;
  }

  private static double computeLogWeight(Impairment impairment) {
    if (impairment.getValue(TIMEOUT_GROWTH) >= 0.5
        && impairment.getValue(TIMEOUT_MS) < MIN_GROWING_TIMEOUT_MS) {
      return Double.NEGATIVE_INFINITY;
    }
    if (impairment.hasTimeoutCeiling()
        && impairment.getCeilingMsPerMegabyte() > impairment.getValue(MS_PER_MEGABYTE)) {
      return Double.NEGATIVE_INFINITY;
    }
    // Loss that times out most flows also times out their retransmissions.
    if (exceedsQueueTimeouts(impairment) && impairment.getValue(Parameter.SINGLE_TIMEOUT) > 0) {
      return Double.NEGATIVE_INFINITY;
    }
    // Loss that times out most flows of one packet cannot let a megabyte pass without a timeout.
    if (impairment.hasTimeoutCeiling()
        && impairment.getValue(TIMEOUT_RATE) > MAX_QUEUE_TIMEOUT_RATE
        && impairment.getValue(MS_PER_MEGABYTE) < impairment.getValue(TIMEOUT_MS)) {
      return Double.NEGATIVE_INFINITY;
    }
    return impairment.isIntermittent() ? -INTERMITTENCE_EVIDENCE : 0;
  }

  private static Mechanism createCeiling(Scope direction) {
    return Mechanism.create(direction)
        .withRequired(MS_PER_MEGABYTE)
        .withOptional(DELAY_MS)
        .withOptional(TIMEOUT_RATE)
        .withRequired(TIMEOUT_MS);
  }

  static Fit fitFlows(FlowSelection flows) {
    return SquareRootLaw.extendFit(flows, fitUniformImpairment(flows));
  }

  private static Fit fitUniformImpairment(FlowSelection flows) {
    List<Fit> starts =
        flows.getParallelism().mapElements(STARTS, flows::fitMechanism).stream()
            .sorted(Comparator.comparingDouble(Fit::computeLogPosterior).reversed())
            .limit(REFINED_START_COUNT)
            .toList();
    Fit usual =
        flows.selectBestFit(
            starts, start -> flows.refineFit(UNIFORM, start, Parameter.ROUNDS_PER_MEGABYTE));
    boolean mayBeBackoff =
        exceedsQueueTimeouts(usual.impairment())
            || usual.impairment().getValue(DELAY_MS) > MIN_DISTINCT_TIMEOUT_MS;
    Fit best =
        mayBeBackoff
            ? Fit.selectBest(
                Stream.of(usual, flows.refineFit(UNIFORM, flows.fitMechanism(BACKOFF_START))))
            : usual;
    if (best.impairment().getValue(DELAY_MS) < MIN_NOTABLE_DELAY_MS) {
      return best;
    }
    Fit directed =
        flows.selectBestFit(
            List.of(Scope.UP, Scope.DOWN),
            direction ->
                flows.refineFit(UNIFORM, refineDirection(flows, UNIFORM, best, direction)));
    return Latency.simplifyFit(flows, Fit.selectBest(Stream.of(best, directed)));
  }

  /**
   * Returns the impairments of a queue in which each flow shares the link with at least one other.
   */
  static Mechanism createSharedQueue(AttributionInput input) {
    return QUEUE.withRange(MS_PER_MEGABYTE, 2 * input.getMsPerMegabyte(), Double.MAX_VALUE);
  }

  /** Returns the best fit near {@code similar} that has any ceiling in {@code direction}. */
  static Fit refineDirection(
      FlowSelection flows, Mechanism mechanism, Fit similar, Scope direction) {
    return flows.refineFit(
        mechanism.withScope(direction), similar, MS_PER_MEGABYTE, Parameter.ROUNDS_PER_MEGABYTE);
  }

  /**
   * Returns the evidence for {@code fault} against the best impairment of {@code queue} on {@code
   * flows}.
   */
  static double compareWithQueue(LinkFault fault, FlowSelection flows, Mechanism queue) {
    Fit alternative = flows.refineFit(queue, fault.pathFit());
    // The queue's prior can lead the search to a better optimum, which a fault has too.
    Fit own =
        alternative.computeLogPosterior() - alternative.logPrior()
                > fault.fit().computeLogPosterior() - fault.fit().logPrior()
            ? fault.flows().refineFit(ALL, alternative)
            : fault.fit();
    // The fit of an outage includes the evidence of its recurrence, which no queue has.
    return fault.flows().compareFits(own, alternative)
        + (own.equals(fault.outage().fit()) ? 0 : fault.outage().recurrence().stallEvidence());
  }

  /**
   * Returns the factor by which a typical flow's timeouts exceed those of a queue with the
   * impairment's delay. Those that a few more round trips account for do not count, and short ones
   * that grow with a flow's packets are only a ceiling.
   */
  static double computeTimeoutExcess(Impairment impairment) {
    double timeoutMs = impairment.getValue(TIMEOUT_MS);
    if (timeoutMs < MIN_ROUNDS_PER_TIMEOUT * impairment.getValue(DELAY_MS)) {
      return 0;
    }
    if (impairment.hasTimeoutCeiling()) {
      double ceilingCount =
          timeoutMs < MIN_GROWING_TIMEOUT_MS
              ? 0
              : TYPICAL_MEGABYTES * impairment.getValue(MS_PER_MEGABYTE) / timeoutMs;
      return (impairment.getValue(TIMEOUT_RATE) + ceilingCount) / getQueueTimeoutRate(impairment);
    }
    double growth =
        timeoutMs >= DEFAULT_TIMEOUT_MS && impairment.getValue(TIMEOUT_GROWTH) >= 0.5
            ? impairment.getValue(TIMEOUT_GROWTH)
            : 0;
    return impairment.getValue(TIMEOUT_RATE)
        * StrictMath.pow(TYPICAL_PACKET_COUNT, growth)
        / getQueueTimeoutRate(impairment);
  }

  /** Returns the time that a flow of {@code megabytes} takes at the ceiling, or in timeouts. */
  static double estimateTransferMs(Impairment impairment, double megabytes) {
    double growth =
        impairment.getValue(Parameter.SINGLE_TIMEOUT) > 0 ? 0 : impairment.getValue(TIMEOUT_GROWTH);
    return Math.max(
        megabytes * impairment.getCeilingMsPerMegabyte(),
        impairment.getValue(TIMEOUT_RATE)
            * impairment.getValue(TIMEOUT_MS)
            * StrictMath.pow(TYPICAL_PACKET_COUNT * megabytes / TYPICAL_MEGABYTES, growth));
  }

  private static double getQueueTimeoutRate(Impairment impairment) {
    double delayMs = impairment.getValue(DELAY_MS);
    return USUAL_TIMEOUT_RATE + TIMEOUT_RATE_AT_ONE_MS * delayMs * delayMs;
  }

  /** Returns whether a minority of the flows of every size waits for a long timeout. */
  static boolean hasDistinctTimeouts(Impairment impairment) {
    return computeTimeoutExcess(impairment) > 1
        && impairment.getValue(TIMEOUT_MS) > MIN_DISTINCT_TIMEOUT_MS
        && impairment.getValue(TIMEOUT_RATE) > USUAL_TIMEOUT_RATE
        && impairment.getValue(TIMEOUT_RATE) <= MAX_QUEUE_TIMEOUT_RATE
        && impairment.getValue(TIMEOUT_GROWTH) < 0.5;
  }

  static Symptom findSymptom(Impairment impairment) {
    if (Latency.containsImpairment(impairment)) {
      return Symptom.LATENCY;
    }
    return exceedsQueueTimeouts(impairment)
            || computeTimeoutExcess(impairment) > 1
            || SquareRootLaw.containsImpairment(impairment)
        ? Symptom.LOSS
        : Symptom.REDUCED_RATE;
  }

  static String describeCeiling(Impairment impairment) {
    return impairment.getCeilingMsPerMegabyte() == 0
        ? "the flows are too small to show a throughput ceiling"
        : "large flows get no more than about %s Mbit/s"
            .formatted(NumberFormatter.formatNumber(8000 / impairment.getCeilingMsPerMegabyte()));
  }
}
