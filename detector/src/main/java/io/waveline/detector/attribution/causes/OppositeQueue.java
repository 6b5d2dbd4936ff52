package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.causes.AttributionInput.Direction;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Parameter;
import java.util.List;
import java.util.Optional;

/**
 * The queue of a core link's full direction, as the cause of the flows that were traced only over
 * the other. They meet it only if their trace is wrong, as for the replies in a tunnel, and a hash
 * sends at most half of those over one link.
 */
public final class OppositeQueue implements Cause {
  @Override
  public String getName() {
    return "congestion in the other direction";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  /** Returns the flows of {@code fault} whose data and ACKs avoid the link's busier direction. */
  public static FlowSelection selectAvoidingFlows(AttributionInput input, LinkFault fault) {
    List<Direction> directions = input.load().directions();
    int fullDirection =
        Congestion.estimateUtilization(input, fault, directions.getFirst())
                > Congestion.estimateUtilization(input, fault, directions.getLast())
            ? 0
            : 1;
    return fault.flows().filterFlows(flow -> !flow.crossesDirection(fullDirection));
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    // What fills one direction often fills the other, as a shuffle does.
    double evidence =
        fault.hasImpairmentOfQueue()
            ? 0
            : Math.min(
                fault.compareWith(fault.flows().createHealthyFit()),
                PathImpairments.compareWithQueue(
                    fault,
                    fault.flows(),
                    PathImpairments.QUEUE.withRange(Parameter.SHARE, 0, 0.5)));
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            "%s flows that avoid the full direction are slow"
                .formatted(isRuledOut(evidence) ? "too many" : "few")));
  }
}
