package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;
import static io.waveline.detector.attribution.model.Parameter.RESUMED_SHARE;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Recurrence;
import java.util.stream.Stream;

/** The most probable blocking by a link: a blackhole, one for a hash of the flows, or flapping. */
public record Outage(Fit fit, Recurrence recurrence) {
  /** The log odds against established connections leaving no record of their stall. */
  private static final double NEW_CONNECTIONS_EVIDENCE = 2;

  /**
   * No switch sees the attempts that a host makes behind a blocked link, only those of its clients.
   */
  private static final Mechanism ANY =
      createMechanism(Scope.BOTH_DIRECTIONS, Scope.UP, Scope.DOWN, Scope.HOST_AS_SERVER)
          .withPrior(Outage::computeLogWeight);

  private static final Mechanism FLAPPING =
      ANY.withRequired(SWITCHES_PER_SECOND).withRange(SHARE, 0.75, 1);

  /** Returns all blocking: which flows it hits, when, for how long, and whether they resume. */
  static Mechanism createMechanism(Scope... scopes) {
    return LinkFault.addModelError(
        Mechanism.create(scopes)
            .withRequired(BLOCKING)
            .withOptional(SWITCHES_PER_SECOND)
            .withRange(WAIT_MS, 100, Double.MAX_VALUE)
            .withOptional(SHARE)
            .withOptional(RESUMED_SHARE));
  }

  /** A link that returns lets attempts succeed, or has stalled established connections too. */
  private static double computeLogWeight(Impairment impairment) {
    if (impairment.getValue(BLOCKING) > 1) {
      return 0;
    }
    return impairment.isIntermittent() && impairment.getValue(RESUMED_SHARE) < 0.5
        ? Double.NEGATIVE_INFINITY
        : -NEW_CONNECTIONS_EVIDENCE;
  }

  /**
   * Returns whether {@code fault} blocks flows in a way that no queue imitates. In coarse
   * durations, a queue's delay also fits a stall, so most evidence must be in unanswered attempts.
   */
  public static boolean isDistinct(LinkFault fault) {
    return fault.blocksFlows()
        && (fault.hasPreciseDurations()
            || fault.averageOverSlowFlows(flow -> flow.hasTrait(LinkFlow.UNANSWERED) ? 1 : 0)
                > 0.5);
  }

  static Outage fitFlows(FlowSelection flows) {
    Fit fit = flows.fitMechanism(ANY);
    Recurrence recurrence = Recurrence.measureGaps(flows.model().getFlows());
    if (recurrence.stallEvidence() > 0) {
      Fit flapping = flows.refineFit(FLAPPING, fit);
      // The gaps are those of all flows, so they count no more than the selected flows do.
      double gapEvidence =
          Math.clamp(flapping.computeLogPosterior(), 0, recurrence.stallEvidence());
      fit = Fit.selectBest(Stream.of(fit, flapping.addLogPrior(gapEvidence)));
    }
    return new Outage(fit, recurrence);
  }
}
