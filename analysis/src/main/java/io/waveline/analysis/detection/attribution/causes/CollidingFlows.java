package io.waveline.analysis.detection.attribution.causes;

import io.waveline.analysis.detection.attribution.model.Harm;
import io.waveline.analysis.detection.attribution.model.Parameter;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Bulk flows that a hash sends over one core link and that flow sampling missed. They fill one
 * direction, and add the delay of this fabric's full queues.
 */
public final class CollidingFlows implements Cause {

  @Override
  public String getName() {
    return "bulk transfers that sampling missed";
  }

  @Override
  public double getWeeklyCount() {
    return 2_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(Suspect suspect, LinkFault fault) {
    Harm harm = fault.pathFit().harm();
    if (suspect.isHostLink()
        || fault.flows().isPacketSampled()
        || suspect.load().samplingInterval() == 1
        || !suspect
            .load()
            .queueDepths()
            .isKnownDelay(harm.getValue(Parameter.DELAY_MS), suspect.speedGbps())) {
      return Optional.empty();
    }

    double evidence =
        IntStream.range(0, 2)
            .mapToObj(
                direction ->
                    fault.flows().scaleExposures(flow -> flow.crossesDirection(direction) ? 1 : 0))
            .mapToDouble(flows -> PathHarms.compareWithQueue(fault, flows, PathHarms.QUEUE))
            .min()
            .orElseThrow();
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST_CEILING,
            isRuledOut(evidence)
                ? "such flows would fill only one direction, and block no connection"
                : "the flows of one direction have the delay of this fabric's full queues"));
  }
}
