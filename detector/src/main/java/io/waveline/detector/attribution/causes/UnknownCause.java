package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.List;
import java.util.Optional;

/**
 * Something else at this place: it slows any share of the flows by any factor, at any times. Slow
 * flows that match no mechanism of a link lose to it, so an error of the models raises no alarm.
 * Nothing but the link singles out the flows of one core link, so there the mechanism need only
 * rule out a healthy link, and not even that if the durations or the paths are too uncertain to
 * show one.
 */
public final class UnknownCause implements Cause {
  private static final Mechanism ANYTHING =
      Mechanism.create(Scope.values())
          .withRequired(Parameter.ARBITRARY_SHARE)
          .withOptional(Parameter.SWITCHES_PER_SECOND);

  @Override
  public String getName() {
    return "an unknown cause";
  }

  @Override
  public double getWeeklyCount() {
    return 20_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    boolean isImpairmentCertain = fault.fit().computeLogPosterior() >= FastLog.log(MIN_ODDS);
    if (!input.isHostLink() && (isImpairmentCertain || !canShowMechanism(fault))) {
      return Optional.empty();
    }
    double evidence = fault.compareWith(fault.flows().fitMechanism(ANYTHING));
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            "the durations of the slow flows %s a mechanism of a link"
                .formatted(isRuledOut(evidence) ? "match" : "do not match")));
  }

  /** A sample is empty if other causes explain all its flows, which is no uncertainty. */
  private static boolean canShowMechanism(LinkFault fault) {
    List<LinkFlow> flows = fault.flows().listFlows();
    return flows.isEmpty()
        || flows.stream()
            .anyMatch(flow -> !flow.hasCoarseDuration() && flow.crossingProbability() == 1);
  }
}
