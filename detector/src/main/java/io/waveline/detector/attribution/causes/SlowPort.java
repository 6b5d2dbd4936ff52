package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * One slow port among fast ones. A host's only service can have all flows of one direction, or all
 * large ones, so that a ceiling of the link would select the same flows. The port is the cause
 * unless the durations fit a link's impairment better than a factor or a wait.
 */
public final class SlowPort implements Cause {
  /** The other ports are affected too from this evidence for the fault on their flows, in nats. */
  private static final double MAX_OTHER_EVIDENCE = 6;

  /** They slow nearly all flows of the port; a hash of them is rather what a link selects. */
  private static final List<Mechanism> MECHANISMS =
      Stream.of(
              PathImpairments.ANY_DIRECTION
                  .withRequired(Parameter.FACTOR)
                  .withOptional(Parameter.NARROW_FACTOR),
              PathImpairments.ANY_DIRECTION
                  .withRequired(Parameter.WAIT_MS)
                  .withOptional(Parameter.CONSTANT_WAIT))
          .map(LinkFault::addModelError)
          .toList();

  @Override
  public String getName() {
    return "one slow service";
  }

  @Override
  public double getWeeklyCount() {
    return 50_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink() || !fault.isEvident()) {
      return Optional.empty();
    }
    int port = fault.findSlowestPort();
    FlowSelection others = fault.flows().filterFlows(flow -> flow.servicePort() != port);
    if (others.compareFits(others.applyImpairment(fault.fit()), others.createHealthyFit())
            - fault.fit().logPrior()
        >= MAX_OTHER_EVIDENCE
            + UniformSlowdown.MODEL_ERROR_SHARE * fault.fit().computeLogPosterior()) {
      return Optional.empty();
    }
    FlowSelection own = fault.flows().filterFlows(flow -> flow.servicePort() == port);
    Fit fit = own.fitMechanisms(MECHANISMS);
    if (fit.computeLogPosterior() < fault.fit().computeLogPosterior()) {
      return Optional.empty();
    }
    ToDoubleFunction<Scope> otherEvidence =
        scope -> others.sumLogRatios(fault.flows().applyImpairment(fit.withScope(scope)));
    // The fast flows of one direction must not outweigh a few slow flows of the other.
    return otherEvidence.applyAsDouble(Scope.BOTH_DIRECTIONS) > -UniformSlowdown.MIN_SPARED_EVIDENCE
            || Stream.of(Scope.UP, Scope.DOWN)
                .mapToDouble(otherEvidence)
                .anyMatch(evidence -> evidence >= MAX_OTHER_EVIDENCE)
        ? Optional.empty()
        : Optional.of(
            new Comparison(
                0,
                Category.SERVICE,
                "port %d is slow, and the host's other ports stay fast".formatted(port),
                port));
  }
}
