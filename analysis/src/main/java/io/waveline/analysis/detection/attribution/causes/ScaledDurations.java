package io.waveline.analysis.detection.attribution.causes;

import static io.waveline.analysis.detection.attribution.model.Parameter.FACTOR;

import io.waveline.analysis.detection.attribution.model.Fit;
import io.waveline.analysis.detection.attribution.model.FlowSelection;
import io.waveline.analysis.detection.attribution.model.Mechanism;
import io.waveline.analysis.detection.attribution.model.Parameter;
import io.waveline.analysis.detection.attribution.model.Scope;
import java.util.Optional;

/**
 * Finds a host's factor behind the harm of a path. Most healthy flows consist of round trips and a
 * transfer, so a delay and a ceiling fit their multiples, and more sharply than the rounded
 * durations of their peers do. Only a factor also multiplies the flows that were long anyway.
 */
final class ScaledDurations {
  /** The evidence for the factor beside the harm, in nats. */
  private static final double MIN_EVIDENCE = 3;

  /** The factor alone has this share of the harm's evidence, unless the link is faulty as well. */
  private static final double MIN_EXPLAINED_SHARE = 0.7;

  private static final Mechanism SCALED_PATH =
      PathHarms.UNIFORM
          .withOptional(FACTOR)
          .withRange(Parameter.TIMEOUT_CEILING, 0, 0)
          .withPrior(
              harm -> PathHarms.computeTimeoutExcess(harm) > 1 ? Double.NEGATIVE_INFINITY : 0);

  private static final Mechanism FACTOR_ALONE =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS)
              .withOptional(Parameter.NARROW_FACTOR)
              .withOptional(Parameter.SWITCHES_PER_SECOND));

  private ScaledDurations() {}

  /**
   * Returns the harm of {@code fault} with a factor, if the flows show one that accounts for the
   * harm. A factor beside any ceiling, as in a live migration, also makes remote flows the slowest.
   */
  static Optional<Fit> fitFactor(LinkFault fault) {
    if (!fault.isEvident() || fault.blocksFlows()) {
      return Optional.empty();
    }
    Fit refined = fault.flows().refineFit(SCALED_PATH, fault.fit(), Parameter.TIMEOUT_RATE, FACTOR);
    if (refined.harm().getValue(FACTOR) == 1 || Double.isInfinite(refined.logPrior())) {
      return Optional.empty();
    }
    return Optional.of(refined.addLogPrior(fault.fit().logPrior() - refined.logPrior()))
        .filter(
            scaled ->
                SquareRootLaw.containsHarm(fault.fit().harm()) || explainsFault(scaled, fault));
  }

  private static boolean explainsFault(Fit scaled, LinkFault fault) {
    FlowSelection flows = fault.flows();
    double factor = scaled.harm().getValue(FACTOR);
    return flows.compareFits(scaled, fault.fit()) >= MIN_EVIDENCE
        && flows.fitMechanism(FACTOR_ALONE.withRange(FACTOR, factor, factor)).computeLogPosterior()
            >= MIN_EXPLAINED_SHARE * fault.fit().computeLogPosterior();
  }
}
