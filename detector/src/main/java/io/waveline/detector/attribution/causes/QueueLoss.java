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
