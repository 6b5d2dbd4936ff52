package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A queue whose load the records cannot show yet. Long flows slow the other flows of a link at
 * once, but are first exported an active timeout later, and their records may be missing. They fill
 * one direction, which every flow of a host link crosses, or rarely both, with the delay of known
 * queues.
 */
public final class UnexportedLoad implements Cause {
  /** A few long flows cannot keep a link full at a loss that causes more timeouts than this. */
  private static final double MAX_STANDING_TIMEOUT_RATE = 0.05;

  @Override
  public String getName() {
    return "congestion by flows that have not been exported";
  }

  @Override
  public double getWeeklyCount() {
    return 30_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    long elapsedMs = input.nowMs() - input.onsetMs();
    if (input.load().isComplete() && elapsedMs >= input.load().sliceLatencyMs()) {
      // UnsampledLoad covers a standing queue on a host link at all times.
      return input.isHostLink()
          ? Optional.empty()
          : compareWithSlowExporter(input, fault, elapsedMs);
    }
    double evidence =
        IntStream.range(0, input.isHostLink() ? 1 : 2)
            .mapToDouble(
                direction ->
                    PathImpairments.compareWithQueue(
                        fault,
                        fault
                            .flows()
                            .scaleExposures(flow -> flow.crossesDirection(direction) ? 1 : 0),
                        PathImpairments.QUEUE))
            .min()
            .orElseThrow();
    if (fault.hasImpairmentOfQueue()
        && input
            .load()
            .queueDepths()
            .isKnownDelay(
                fault.fit().impairment().getValue(Parameter.DELAY_MS), input.speedGbps())) {
      evidence = Math.min(0, evidence);
    }
    // Between sampled packets, a queue's timeouts look like blocking.
    if (fault.flows().isPacketSampled()
        && fault.fit().impairment().getValue(Parameter.BLOCKING) > 0
        && !input.isHostLink()
        && elapsedMs < input.load().sliceLatencyMs()) {
      evidence = Math.min(0, evidence);
    }
    String reason =
        input.load().isComplete()
            ? "the slowdown began %d s ago, and a long flow is first exported after %d s"
                .formatted(elapsedMs / 1000, input.load().sliceLatencyMs() / 1000)
            : "records that could show the link's load are missing or unreliable";
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            reason + (isRuledOut(evidence) ? ", but no full queue hurts flows in this way" : "")));
  }

  /**
   * The flows of a few slow exporters can fill links far from them. So that they do not delay every
   * fault, only a standing queue waits for them: one that slows one direction with little loss.
   */
  private Optional<Comparison> compareWithSlowExporter(
      AttributionInput input, LinkFault fault, long elapsedMs) {
    if (fault.pathFit().impairment().getValue(Parameter.TIMEOUT_RATE) > MAX_STANDING_TIMEOUT_RATE) {
      return Optional.empty();
    }
    return IntStream.range(0, 2)
        .filter(
            direction -> elapsedMs < input.load().directions().get(direction).maxSliceLatencyMs())
        .mapToObj(
            direction ->
                PathImpairments.compareWithQueue(
                    fault,
                    fault.flows(),
                    PathImpairments.QUEUE.withScope(direction == 0 ? Scope.UP : Scope.DOWN)))
        .min(Double::compare)
        .map(
            evidence ->
                new Comparison(
                    evidence,
                    Category.UNSPECIFIC,
                    "a switch with a long active timeout or a constant sequence number may have flows on the link"
                        + (isRuledOut(evidence)
                            ? ", but no standing queue hurts flows in this way"
                            : "")));
  }
}
