package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.ServiceFactors;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.window.verdict.Symptom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A lasting slowdown that selects a host's flows as its link would: by direction and by chance
 * alone. Its shape may fit a host better than any modeled fault, but a shape does not clear the
 * link. Only flows that stay fast do.
 */
public final class UniformSlowdown implements Cause {
  /** No advisory is raised for a shorter impairment. */
  private static final long MIN_DURATION_MS = 20_000;

  /** Half of the duration from which a fault must be named. */
  private static final long MISSING_LOAD_TIMEOUT_MS = 30_000;

  /** Classes of flows are spared if they oppose an impairment by this many nats in all. */
  static final double MIN_SPARED_EVIDENCE = 4;

  /**
   * A class that is not spared opposes an impairment by this many nats with a probability under 5%.
   */
  private static final double CHANCE_EVIDENCE = 3;

  /**
   * The error of the model grows with the flows, so this share of the impairment's evidence is
   * added.
   */
  static final double MODEL_ERROR_SHARE = 0.01;

  /** What a host can tell apart, and its link cannot. */
  private static final List<ToLongFunction<LinkFlow>> CLASSIFICATIONS =
      List.of(
          LinkFlow::getService,
          LinkFlow::endpointGroup,
          flow ->
              flow.traits()
                  & (LinkFlow.SERVED_BY_HOST
                      | LinkFlow.NEW_CONNECTION
                      | LinkFlow.REUSED_CONNECTION));

  /** A factor, a wait or arbitrary slowdowns, on any share of the flows of a direction. */
  private static final List<Mechanism> MECHANISMS =
      List.of(
          LinkFault.addModelError(
              PathImpairments.ANY_DIRECTION
                  .withRequired(Parameter.FACTOR)
                  .withOptional(Parameter.SPARES_PACED)
                  .withOptional(Parameter.NARROW_FACTOR)
                  .withOptional(Parameter.SHARE)),
          LinkFault.addModelError(
              PathImpairments.ANY_DIRECTION
                  .withRequired(Parameter.WAIT_MS)
                  .withOptional(Parameter.CONSTANT_WAIT)
                  .withOptional(Parameter.SHARE)
                  .withOptional(Parameter.SWITCHES_PER_SECOND)
                  .withOptional(Parameter.FACTOR)),
          PathImpairments.ANY_DIRECTION.withRequired(Parameter.ARBITRARY_SHARE));

  @Override
  public String getName() {
    return "a slow host";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    // The flows of an incast can have any pace, and outnumber those that would stay fast.
    if (!input.isHostLink()
        || (input.load().directions().getLast().hasArrivalSurge()
            && fault.getSymptom() != Symptom.FLAPPING)
        || input.nowMs() - input.onsetMs() < computeWaitMs(input.load())) {
      return Optional.empty();
    }
    FlowSelection flows = fault.flows();
    Fit fit = Fit.selectBest(Stream.of(fault.fit(), flows.fitMechanisms(MECHANISMS)));
    long durationMs = flows.findLatestImpairmentMs(fit) - input.onsetMs();
    if (durationMs < MIN_DURATION_MS
        || !isRuledOut(flows.compareFits(fit, flows.createHealthyFit()))
        || (hasSparedClass(flows, fit)
            && (fault.blocksFlows() || !ServiceFactors.areAllServicesSlow(flows)))) {
      return Optional.empty();
    }
    return Optional.of(
        new Comparison(
            fault.compareWith(fit),
            Category.UNIFORM_SLOWDOWN,
            "flows have been slow for %d s, and no port or peer is spared"
                .formatted(durationMs / 1000)));
  }

  /** Long flows could still show congestion, but records that stay missing never will. */
  private static long computeWaitMs(AttributionInput.Load load) {
    return Math.max(
        load.sliceLatencyMs(), load.isComplete() ? MIN_DURATION_MS : MISSING_LOAD_TIMEOUT_MS);
  }

  private static boolean hasSparedClass(FlowSelection flows, Fit fit) {
    double minEvidence = MIN_SPARED_EVIDENCE + MODEL_ERROR_SHARE * fit.computeLogPosterior();
    return CLASSIFICATIONS.stream()
        .anyMatch(
            classification ->
                Arrays.stream(flows.sumByGroup(classification, index -> fit.logRatios()[index]))
                        .map(evidence -> Math.max(0, -evidence - CHANCE_EVIDENCE))
                        .reduce(0, Double::sum)
                    >= minEvidence);
  }
}
