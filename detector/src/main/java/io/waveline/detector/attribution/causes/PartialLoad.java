package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A steady load that does not fill a host's link. Unlike the bursts of {@link Congestion}, it slows
 * every flow: by a short queue, and by leaving it only the spare capacity. One port can have a pace
 * of its own, such as that of the load itself, which beside that ceiling would pass for loss.
 */
public final class PartialLoad implements Cause {
  /**
   * The largest burst of one flow. At utilization u, a queue holds u / (1 - u) bursts on average.
   */
  private static final double BURST_MEGABYTES = 0.25;

  /** A link with a lower share of spare capacity is full. */
  private static final double MIN_SPARE_SHARE = 0.1;

  /** The usual load soon includes a lasting rise, so this utilization counts without one. */
  private static final double HIGH_UTILIZATION = 0.5;

  /** The other ports show the queue from this evidence on, in nats. */
  private static final double MIN_QUEUE_EVIDENCE = 6;

  private static final String DETAIL = "the link is busy, and flows share its spare capacity";

  private static final Mechanism SHORT_QUEUE =
      PathImpairments.UNIFORM
          .withRange(Parameter.TIMEOUT_RATE, 0, 0)
          .withRange(Parameter.TIMEOUT_CEILING, 0, 0)
          .withRange(Parameter.ARBITRARY_SHARE, 0, 0.01);

  @Override
  public String getName() {
    return "a high load that does not fill the link";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()
        || !fault.isEvident()
        || fault.blocksFlows()
        || input.load().directions().stream().noneMatch(load -> isLoaded(input, load))) {
      return Optional.empty();
    }
    if (fault.getSymptom() == Symptom.REDUCED_RATE && hasLoadAtCeiling(input, fault)) {
      return Optional.of(new Comparison(0, Category.CONGESTION, DETAIL));
    }
    double maxMsPerMegabyte = input.getMsPerMegabyte() / MIN_SPARE_SHARE;
    double maxDelayMs =
        BURST_MEGABYTES
            * input.getMsPerMegabyte()
            * input.load().directions().stream()
                .mapToDouble(direction -> estimateUtilization(input, direction))
                .map(utilization -> utilization / Math.max(MIN_SPARE_SHARE, 1 - utilization))
                .reduce(0, Double::sum);
    Mechanism queue =
        SHORT_QUEUE
            .withRange(Parameter.DELAY_MS, 0, maxDelayMs)
            .withRange(Parameter.MS_PER_MEGABYTE, 0, maxMsPerMegabyte)
            .withRange(Parameter.ROUNDS_PER_MEGABYTE, 0, maxMsPerMegabyte / maxDelayMs);
    Fit start = fault.flows().refineFit(queue, fault.fit());
    int port =
        fault
            .flows()
            .findMaxPort(index -> fault.fit().logRatios()[index] - start.logRatios()[index]);
    FlowSelection others = fault.flows().filterFlows(flow -> flow.servicePort() != port);
    double queueEvidence = others.sumLogRatios(others.refineFit(queue, start));
    if (queueEvidence < MIN_QUEUE_EVIDENCE) {
      return Optional.empty();
    }
    double evidence = Math.max(0, others.sumLogRatios(fault.fit()) - queueEvidence);
    if (isRuledOut(evidence)) {
      return Optional.of(
          new Comparison(
              evidence, Category.UNSPECIFIC, "it would add less delay, and cause no timeouts"));
    }
    return Optional.of(
        new Comparison(
            evidence,
            input.load().directions().stream().anyMatch(load -> hasRisen(input, load))
                ? Category.CONGESTION
                : Category.HOST_CEILING,
            DETAIL));
  }

  private static double estimateUtilization(
      AttributionInput input, AttributionInput.Direction direction) {
    return direction.timeline().estimateMeanUtilization(input.onsetMs(), input.nowMs());
  }

  /** A link with a reduced rate could not carry a high load in the direction of its ceiling. */
  private static boolean hasLoadAtCeiling(AttributionInput input, LinkFault fault) {
    return IntStream.range(0, 2)
        .filter(index -> fault.fit().impairment().scope() != (index == 0 ? Scope.DOWN : Scope.UP))
        .mapToObj(input.load().directions()::get)
        .anyMatch(
            direction ->
                hasRisen(input, direction)
                    && estimateUtilization(input, direction) >= HIGH_UTILIZATION);
  }

  private static boolean isLoaded(AttributionInput input, AttributionInput.Direction direction) {
    return estimateUtilization(input, direction) >= HIGH_UTILIZATION || hasRisen(input, direction);
  }

  private static boolean hasRisen(AttributionInput input, AttributionInput.Direction direction) {
    return estimateUtilization(input, direction)
        >= direction.usualUtilization() + Congestion.NOTABLE_SHARE;
  }
}
