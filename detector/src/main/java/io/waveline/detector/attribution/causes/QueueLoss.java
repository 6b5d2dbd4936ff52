package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.ARBITRARY_SHARE;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_CEILING;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_GROWTH;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_RATE;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.RemoteLoss;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.window.verdict.Symptom;

/**
 * Compares a link's loss with that of a queue that long flows keep full. Every such queue drops
 * packets, so only the rate of the loss tells it from a fault.
 */
public final class QueueLoss {
  /** At this loss TCP's window is 46 packets, with which few flows cannot fill a core link. */
  private static final double USUAL_LOSS_RATE = 0.0007;

  /** The timeouts of a loss that even senders that tolerate loss rarely cause. */
  static final double MAX_TIMEOUT_RATE = 0.01;

  private static final double HEAVY_TIMEOUT_RATE = 0.02;

  /** A flow that another cause has stalled gives at most this many nats. */
  private static final double STRAY_FLOW_EVIDENCE = 2;

  private static final double DECISIVE_EVIDENCE = 9;

  /** One timeout in each phase of a connection fits loss of a fifth within this many nats. */
  private static final double FIXED_WAIT_MARGIN = 20;

  /** The few round trips of a small flow then take as long as the shortest distinct timeout. */
  private static final double MIN_LONG_DELAY_MS = PathImpairments.MIN_DISTINCT_TIMEOUT_MS / 4;

  /** Under mild loss only a flow's first and last packets cause timeouts, whatever its size. */
  private static final Mechanism MAX_LOSS =
      PathImpairments.QUEUE
          .withRange(TIMEOUT_RATE, 0, MAX_TIMEOUT_RATE)
          .withRange(TIMEOUT_GROWTH, 0, 0.125)
          .withRange(TIMEOUT_CEILING, 0, 0);

  /** Within a region, the ceiling is a flow's share of the link, whatever its round-trip time. */
  private static final Mechanism USUAL_LOSS =
      MAX_LOSS
          .withRange(TIMEOUT_RATE, 0, PathImpairments.USUAL_TIMEOUT_RATE)
          .withRange(Parameter.VARYING_CEILING, 0, 0)
          .withRange(Parameter.RACK_ROUND_TRIP, 1, 1)
          .withRange(Parameter.VARYING_DELAY, 0, 0);

  /** A delay that can pass for a timeout, and the queues that give it to every flow. */
  private static final Mechanism LONG_DELAY =
      PathImpairments.ANY_DIRECTION
          .withRange(Parameter.DELAY_MS, MIN_LONG_DELAY_MS, Double.MAX_VALUE)
          .withOptional(Parameter.HANDSHAKE_ROUNDS)
          .withOptional(Parameter.VARYING_DELAY)
          .withOptional(Parameter.MS_PER_MEGABYTE);

  private static final Mechanism STANDING_QUEUE =
      PathImpairments.QUEUE
          .withRange(Parameter.DELAY_MS, MIN_LONG_DELAY_MS, Double.MAX_VALUE)
          .withRange(TIMEOUT_RATE, 0, HEAVY_TIMEOUT_RATE)
          .withRange(Parameter.SHARE, 1, 1);

  /** A fixed wait, such as an idle timeout, looks like exactly one retransmission timeout. */
  private static final Mechanism FIXED_WAIT =
      LinkFault.addModelError(
          PathImpairments.ANY_DIRECTION
              .withRequired(Parameter.SINGLE_TIMEOUT)
              .withRequired(Parameter.TIMEOUT_MS)
              .withRequired(TIMEOUT_RATE)
              .withRequired(TIMEOUT_GROWTH)
              .withOptional(Parameter.MS_PER_MEGABYTE)
              .withOptional(Parameter.SHARE));

  private QueueLoss() {}

  /** Returns whether windows and timeouts show more loss than most full queues have. */
  static boolean exceedsUsualLoss(LinkFault fault) {
    return fault.getSymptom() == Symptom.LOSS
        && RemoteLoss.computeEvidence(selectSlowDirection(fault), USUAL_LOSS_RATE)
                + computeEvidence(fault, USUAL_LOSS)
            > STRAY_FLOW_EVIDENCE;
  }

  /** Returns whether timeouts show more loss than any queue of long flows has. */
  static boolean exceedsMaxLoss(LinkFault fault) {
    return fault.getSymptom() == Symptom.LOSS
        && fault.pathFit().impairment().getValue(TIMEOUT_RATE) > MAX_TIMEOUT_RATE
        && computeEvidence(fault, MAX_LOSS) > DECISIVE_EVIDENCE;
  }

  /** Returns the evidence in nats for more timeouts than a loss of about 1% causes. */
  public static double computeHeavyLossEvidence(LinkFault fault) {
    Impairment impairment = fault.pathFit().impairment();
    boolean hasGrowingTimeouts =
        impairment.getValue(Parameter.TIMEOUT_MS) > PathImpairments.MIN_DISTINCT_TIMEOUT_MS
            && (impairment.hasTimeoutCeiling() || impairment.getValue(TIMEOUT_GROWTH) >= 0.5);
    return (impairment.getValue(TIMEOUT_RATE) > HEAVY_TIMEOUT_RATE || hasGrowingTimeouts)
        ? computeEvidence(fault, MAX_LOSS.withRange(TIMEOUT_RATE, 0, HEAVY_TIMEOUT_RATE))
        : 0;
  }

  /**
   * Returns the evidence in nats for repeated timeouts in most flows: against one fixed wait if
   * that clearly fits better, and otherwise against a standing queue with as long a delay. It is 0
   * if the fault has fewer timeouts.
   */
  public static double computeBackoffEvidence(LinkFault fault) {
    if (!fault.hasTimeoutsInMostFlows()) {
      return 0;
    }
    FlowSelection flows = fault.flows();
    Fit fit = fault.fit();
    Mechanism queue =
        STANDING_QUEUE.withRange(ARBITRARY_SHARE, 0, fit.impairment().getValue(ARBITRARY_SHARE));
    Fit wait = flows.refineFit(FIXED_WAIT, fit, TIMEOUT_RATE, TIMEOUT_GROWTH);
    double waitEvidence = flows.compareLikelihoods(fit, wait);
    return waitEvidence < -FIXED_WAIT_MARGIN
        ? waitEvidence
        : flows.compareLikelihoods(fit, flows.refineFit(queue, flows.fitMechanism(LONG_DELAY)));
  }

  private static FlowSelection selectSlowDirection(LinkFault fault) {
    FlowSelection upward = fault.flows().filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_UP));
    FlowSelection downward = fault.flows().filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_DOWN));
    return upward.sumLogRatios(fault.pathFit()) > downward.sumLogRatios(fault.pathFit())
        ? upward
        : downward;
  }

  private static double computeEvidence(LinkFault fault, Mechanism queue) {
    Fit fit = fault.pathFit();
    Mechanism alternative =
        queue.withRange(ARBITRARY_SHARE, 0, fit.impairment().getValue(ARBITRARY_SHARE));
    return fault.flows().compareLikelihoods(fit, fault.flows().refineFit(alternative, fit));
  }
}
