package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.ARBITRARY_SHARE;
import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.MS_PER_MEGABYTE;
import static io.waveline.detector.attribution.model.Parameter.ROUNDS_PER_MEGABYTE;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a delay alone from the delay of a queue. A socket's window limits both directions alike,
 * whereas a queue adds a ceiling in one direction, and often timeouts.
 */
final class Latency {
  /** A smaller window is the result of a queue, and not of a socket's buffer. */
  private static final double MIN_SOCKET_WINDOW_MEGABYTES = 1;

  /**
   * A ceiling or timeouts beside a delay are real if they gain this many nats, and the second value
   * for each flow. Less is within the error of the model.
   */
  private static final double MIN_QUEUE_EVIDENCE = 1;

  private static final double MIN_QUEUE_EVIDENCE_PER_FLOW = 0.006;

  /**
   * The flows that fill a queue usually leave the others a small window. Beyond it, the prior falls
   * with the power of the second value.
   */
  private static final double USUAL_QUEUE_WINDOW_MEGABYTES = 0.06;

  private static final double WINDOW_EXPONENT = 2;
  private static final double MIN_QUEUE_ASYMMETRY = 4;

  /** A wait of this many round trips on some flows is part of their protocol, and no timeout. */
  private static final double MAX_EXTRA_ROUNDS = 6;

  /** A delay with less evidence for each flow could be a host that is slightly slower. */
  private static final double MIN_DISTINCT_EVIDENCE_PER_FLOW = 0.5;

  private static final Mechanism DELAYS =
      PathImpairments.UNIFORM
          .withRange(DELAY_MS, PathImpairments.MIN_NOTABLE_DELAY_MS, Double.MAX_VALUE)
          .withRange(ROUNDS_PER_MEGABYTE, 0, 1 / MIN_SOCKET_WINDOW_MEGABYTES)
          .withRange(Parameter.TIMEOUT_CEILING, 0, 0);

  private Latency() {}

  /** Returns whether the delay stands out from the variation of the flows that can show it. */
  static boolean isDistinct(LinkFault fault) {
    long flowCount =
        fault.flows().listFlows().stream()
            .filter(
                flow ->
                    !flow.hasTrait(LinkFlow.SLICE | LinkFlow.CENSORED) && !flow.hasCoarseDuration())
            .count();
    return fault.fit().computeLogPosterior() >= MIN_DISTINCT_EVIDENCE_PER_FLOW * (double) flowCount;
  }

  /** Returns whether one direction has a far smaller window than the other, and than a socket. */
  static boolean showsQueue(LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    return fault.getSymptom() == Symptom.REDUCED_RATE
        && fault.affectsMostFlows()
        && impairment.scope() != Scope.BOTH_DIRECTIONS
        && MIN_QUEUE_ASYMMETRY * getWindowMegabytes(impairment)
            <= Math.min(MIN_SOCKET_WINDOW_MEGABYTES, 1 / impairment.getValue(ROUNDS_PER_MEGABYTE));
  }

  static boolean containsImpairment(Impairment impairment) {
    return DELAYS.containsImpairment(impairment)
        && getWindowMegabytes(impairment) >= MIN_SOCKET_WINDOW_MEGABYTES
        && !hasTimeouts(impairment);
  }

  private static boolean hasTimeouts(Impairment impairment) {
    return impairment.getValue(Parameter.TIMEOUT_RATE) > PathImpairments.USUAL_TIMEOUT_RATE
        && (impairment.getValue(Parameter.TIMEOUT_GROWTH) >= 0.5
            || impairment.getValue(Parameter.TIMEOUT_MS)
                > MAX_EXTRA_ROUNDS * impairment.getValue(DELAY_MS));
  }

  /**
   * Returns a delay alone if that fits the flows about as well as {@code fit}, and else that fit.
   */
  static Fit simplifyFit(FlowSelection flows, Fit fit) {
    Impairment impairment = fit.impairment();
    Fit delay =
        flows.refineFit(
            DELAYS
                .withRange(
                    Parameter.TIMEOUT_RATE,
                    0,
                    hasTimeouts(impairment) ? PathImpairments.USUAL_TIMEOUT_RATE : 1)
                .withPrior(other -> hasTimeouts(other) ? Double.NEGATIVE_INFINITY : 0)
                .withRange(
                    MS_PER_MEGABYTE,
                    0,
                    impairment.getValue(DELAY_MS) / (2 * MIN_SOCKET_WINDOW_MEGABYTES))
                .withRange(ARBITRARY_SHARE, 0, impairment.getValue(ARBITRARY_SHARE)),
            fit,
            ROUNDS_PER_MEGABYTE,
            Parameter.FIRST_ROUND_PACKETS);
    return fitsBetter(flows, fit, delay)
        ? fit
        : delay.addLogPrior(fit.logPrior() - delay.logPrior());
  }

  /**
   * Returns whether one direction has a lower ceiling than the other. A few bulk flows in a deep
   * buffer leave a window as large as a socket's, but only in their direction.
   */
  static boolean hasAsymmetricCeiling(LinkFault fault) {
    List<Fit> fits =
        Stream.of(Scope.BOTH_DIRECTIONS, Scope.UP, Scope.DOWN)
            .map(
                scope ->
                    PathImpairments.refineDirection(
                        fault.flows(), PathImpairments.UNIFORM, fault.fit(), scope))
            .toList();
    return fitsBetter(fault.flows(), Fit.selectBest(fits.stream()), fits.getFirst());
  }

  /**
   * Returns whether {@code fit} beats {@code alternative} beyond the model's error, without their
   * priors.
   */
  private static boolean fitsBetter(FlowSelection flows, Fit fit, Fit alternative) {
    return flows.compareLikelihoods(fit, alternative)
        > MIN_QUEUE_EVIDENCE + MIN_QUEUE_EVIDENCE_PER_FLOW * flows.indexes().length;
  }

  /**
   * Returns the evidence against a queue with the delay of {@code fault}. That queue has all of the
   * fault's impairment, so only large flows that stay fast in each direction oppose it.
   */
  static double compareWithQueue(AttributionInput input, LinkFault fault) {
    Mechanism queue =
        PathImpairments.createSharedQueue(input)
            .withRange(Parameter.TIMEOUT_CEILING, 0, 0)
            .withRange(Parameter.RACK_ROUND_TRIP, 1, 1)
            .withPrior(
                impairment ->
                    -WINDOW_EXPONENT
                        * FastLog.log(
                            Math.max(
                                1, getWindowMegabytes(impairment) / USUAL_QUEUE_WINDOW_MEGABYTES)));
    Fit alternative =
        Fit.selectBest(
            Stream.of(Scope.UP, Scope.DOWN)
                .map(
                    direction ->
                        PathImpairments.refineDirection(
                            fault.flows(), queue, fault.fit(), direction)));
    return Math.max(0, fault.fit().computeLogPosterior() - alternative.computeLogPosterior());
  }

  private static double getWindowMegabytes(Impairment impairment) {
    return impairment.getValue(DELAY_MS) / impairment.getCeilingMsPerMegabyte();
  }
}
