package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.MS_PER_MEGABYTE;
import static io.waveline.detector.attribution.model.Parameter.RACK_ROUND_TRIP;
import static io.waveline.detector.attribution.model.Parameter.REMOTE_ROUND_TRIP;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.scoring.GroupKey;
import java.util.stream.Stream;

/**
 * Tells loss from a shaper by the flows' distances. Loss limits TCP's window, so its ceiling is
 * inversely proportional to the round-trip time. A shaper gives near and far flows the same rate.
 */
final class SquareRootLaw {
  /** Slow start, and the queue of an overloaded shaper, slow remote flows by less than this. */
  private static final double MIN_REMOTE_FACTOR = 8;

  /**
   * Flows within a rack also have faster hosts and fewer queues, which gains them less than this.
   */
  private static final double MAX_RACK_FACTOR = 0.5;

  /** The window of jumbo frames at a loss of 0.05%. */
  private static final double MAX_WINDOW_MEGABYTES = 0.5;

  /** Loss adds no delay. With a longer one, remote flows show the factor of a slow host. */
  static final double MAX_DELAY_MS = 0.25;

  /** The distances count if they gain this many nats, and the second value for each flow. */
  private static final double MIN_EVIDENCE = 4;

  private static final double MIN_EVIDENCE_PER_FLOW = 0.006;

  private static final Mechanism START =
      PathImpairments.ANY_DIRECTION
          .withRequired(MS_PER_MEGABYTE)
          .withOptional(REMOTE_ROUND_TRIP)
          .withOptional(RACK_ROUND_TRIP)
          .withOptional(Parameter.VARYING_CEILING);

  private SquareRootLaw() {}

  static boolean containsImpairment(Impairment impairment) {
    return (impairment.getValue(REMOTE_ROUND_TRIP) >= MIN_REMOTE_FACTOR
            || impairment.getValue(RACK_ROUND_TRIP) <= MAX_RACK_FACTOR)
        && impairment.getValue(DELAY_MS)
            < MAX_WINDOW_MEGABYTES * impairment.getValue(MS_PER_MEGABYTE);
  }

  /**
   * Returns whether a host can cause the impairment's ceiling, by a shaper or by its receive
   * window.
   */
  static boolean isPossibleAtHost(Impairment impairment) {
    return !containsImpairment(impairment)
        || (impairment.scope() == Scope.DOWN
            && impairment.getValue(DELAY_MS) < PathImpairments.MIN_NOTABLE_DELAY_MS);
  }

  /**
   * Returns a steady ceiling that falls with the distance if that fits far better than {@code fit}.
   */
  static Fit extendFit(FlowSelection flows, Fit fit) {
    if (fit.impairment().isIntermittent()
        || flows.listFlows().stream()
                .map(flow -> GroupKey.getDistanceClass(flow.groupKey()))
                .distinct()
                .count()
            < 2) {
      return fit;
    }
    Fit start = flows.fitMechanism(START);
    if (!containsImpairment(start.impairment())) {
      return fit;
    }
    Fit extended =
        Fit.selectBest(
            Stream.of(
                flows.refineFit(
                    PathImpairments.ALL, start, Parameter.TIMEOUT_RATE, Parameter.TIMEOUT_MS),
                flows.refineFit(
                    PathImpairments.ALL, fit, REMOTE_ROUND_TRIP, Parameter.TIMEOUT_MS)));
    // The search with distances may only have found a better optimum of the other parameters.
    Fit uniform =
        Fit.selectBest(
            Stream.of(fit, flows.refineFit(PathImpairments.UNIFORM, extended, MS_PER_MEGABYTE)));
    return containsImpairment(extended.impairment())
            && (flows.isPacketSampled() || extended.impairment().getValue(DELAY_MS) <= MAX_DELAY_MS)
            && flows.compareFits(extended, uniform)
                >= MIN_EVIDENCE + MIN_EVIDENCE_PER_FLOW * flows.indexes().length
        ? extended
        : fit;
  }
}
