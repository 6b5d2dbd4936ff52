package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.FACTOR;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Optional;

/**
 * Finds a host's factor behind the impairment of a path. Most healthy flows consist of round trips
 * and a transfer, so a delay and a ceiling fit their multiples, and more sharply than the rounded
 * durations of their peers do. Only a factor also multiplies the flows that were long anyway.
 */
final class ScaledDurations {
  /** The evidence for the factor beside the impairment, in nats. */
  private static final double MIN_EVIDENCE = 3;

  /**
   * The factor alone has this share of the impairment's evidence, unless the link is faulty as
   * well.
   */
  private static final double MIN_EXPLAINED_SHARE = 0.7;

  /**
   * With fewer flows that are slower than the impairment predicts, a factor only refines its shape.
   */
  private static final double MIN_TAIL_SHARE = 0.01;

  /**
   * A flow is slower than predicted beyond this many of the impairment's delays and transfer times.
   */
  private static final double MAX_ROUND_COUNT = 20;

  private static final double MAX_TRANSFER_FACTOR = 5;

  private static final Mechanism SCALED_PATH =
      PathImpairments.UNIFORM
          .withOptional(FACTOR)
          .withRange(Parameter.TIMEOUT_CEILING, 0, 0)
          .withPrior(
              impairment ->
                  PathImpairments.computeTimeoutExcess(impairment) > 1
                      ? Double.NEGATIVE_INFINITY
                      : 0);

  private static final Mechanism FACTOR_ALONE =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS)
              .withOptional(Parameter.NARROW_FACTOR)
              .withOptional(Parameter.SWITCHES_PER_SECOND));

  private ScaledDurations() {}

  /**
   * Returns the impairment of {@code fault} with a factor, if the flows show one that accounts for
   * the impairment. A factor beside any ceiling, as in a live migration, also makes remote flows
   * the slowest.
   */
  static Optional<Fit> fitFactor(LinkFault fault) {
    boolean followsDistance = SquareRootLaw.containsImpairment(fault.fit().impairment());
    if (!fault.isEvident() || fault.blocksFlows() || !(followsDistance || hasSlowTail(fault))) {
      return Optional.empty();
    }
    Fit refined = fault.flows().refineFit(SCALED_PATH, fault.fit(), Parameter.TIMEOUT_RATE, FACTOR);
    if (refined.impairment().getValue(FACTOR) == 1 || Double.isInfinite(refined.logPrior())) {
      return Optional.empty();
    }
    return Optional.of(refined.addLogPrior(fault.fit().logPrior() - refined.logPrior()))
        .filter(scaled -> followsDistance || explainsFault(scaled, fault));
  }

  private static boolean hasSlowTail(LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    double maxDelayMs = MAX_ROUND_COUNT * impairment.getValue(Parameter.DELAY_MS);
    double maxMsPerOctet = 1e-6 * MAX_TRANSFER_FACTOR * impairment.getCeilingMsPerMegabyte();
    FlowSelection tail =
        fault
            .flows()
            .filterFlows(
                flow ->
                    flow.hasTrait(LinkFlow.OUTLIER)
                        && flow.durationMs() > maxDelayMs + maxMsPerOctet * flow.dataOctets());
    return tail.sumWeights() >= MIN_TAIL_SHARE * fault.flows().sumWeights();
  }

  private static boolean explainsFault(Fit scaled, LinkFault fault) {
    FlowSelection flows = fault.flows();
    double factor = scaled.impairment().getValue(FACTOR);
    return flows.compareFits(scaled, fault.fit()) >= MIN_EVIDENCE
        && flows.fitMechanism(FACTOR_ALONE.withRange(FACTOR, factor, factor)).computeLogPosterior()
            >= MIN_EXPLAINED_SHARE * fault.fit().computeLogPosterior();
  }
}
