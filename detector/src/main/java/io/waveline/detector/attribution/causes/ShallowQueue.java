package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.ARBITRARY_SHARE;
import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.HANDSHAKE_ROUNDS;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_RATE;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;

/**
 * Tells a full queue with hardly any delay from mild loss. Both give large flows a ceiling, but
 * only the queue does so without timeouts, or delays ACKs.
 */
final class ShallowQueue {
  /** The timeouts of 1% loss, at which a few long flows no longer keep a link full. */
  private static final double MAX_TIMEOUT_RATE = 0.02;

  /** The timeouts of mild loss are so rare that it takes this many flows, or this time, to tell. */
  private static final int SUFFICIENT_FLOW_COUNT = 600;

  private static final long MAX_WAIT_MS = 30_000;

  /** The bulk flows on one link, and the records that sampling would give them on average. */
  private static final double MAX_BULK_FLOW_COUNT = 200;

  private static final double MAX_MISSED_RECORD_COUNT = 5;

  /** Rounded timestamps and lost ACKs fit a shorter delay, or one with fewer nats for each flow. */
  private static final double MIN_DELAY_MS = 0.09;

  private static final double MIN_DELAY_EVIDENCE_PER_FLOW = 0.1;

  private static final Mechanism NO_DELAY =
      Mechanism.create(Scope.BOTH_DIRECTIONS).withRange(ARBITRARY_SHARE, 0, 0.03);

  private static final Mechanism DELAY =
      NO_DELAY.withRequired(DELAY_MS).withOptional(HANDSHAKE_ROUNDS);

  private ShallowQueue() {}

  /**
   * Returns whether the fabric has such queues, and they can do as much impairment as {@code
   * fault}.
   */
  static boolean isPossible(AttributionInput input, LinkFault fault) {
    return !fault.blocksFlows()
        && containsImpairment(input, fault.pathFit().impairment())
        && fault.hasPreciseDurations();
  }

  static boolean containsImpairment(AttributionInput input, Impairment impairment) {
    return impairment.getValue(TIMEOUT_RATE) <= MAX_TIMEOUT_RATE
        && impairment.getCeilingMsPerMegabyte() <= SharedBottleneck.MAX_MS_PER_MEGABYTE
        && input
            .load()
            .queueDepths()
            .isShallowDelay(impairment.getValue(DELAY_MS), input.speedGbps());
  }

  static boolean needsMoreFlows(AttributionInput input, LinkFault fault) {
    return fault.flows().indexes().length < SUFFICIENT_FLOW_COUNT
        && fault.isSampledAfter(input.nowMs() - MAX_WAIT_MS);
  }

  /**
   * Returns whether the loss exceeds a queue's, and neither direction delays the ACKs of other
   * flows.
   */
  static boolean isLossWithoutDelay(AttributionInput input, LinkFault fault) {
    Impairment impairment = fault.pathFit().impairment();
    return (!mayBeFairShare(input, impairment) || QueueLoss.exceedsUsualLoss(fault))
        && (impairment.getValue(DELAY_MS) < MIN_DELAY_MS
            || !(hasDelay(fault, 0) || hasDelay(fault, 1)));
  }

  /** Returns whether the ceiling is the share of so few flows that sampling can miss them all. */
  private static boolean mayBeFairShare(AttributionInput input, Impairment impairment) {
    return impairment.getCeilingMsPerMegabyte() / input.getMsPerMegabyte()
        <= Math.min(MAX_BULK_FLOW_COUNT, MAX_MISSED_RECORD_COUNT * input.load().samplingInterval());
  }

  private static boolean hasDelay(LinkFault fault, int direction) {
    FlowSelection flows =
        fault
            .flows()
            .filterFlows(
                flow ->
                    flow.crossesDirection(direction)
                        && !flow.hasTrait(LinkFlow.DATA_UP | LinkFlow.DATA_DOWN));
    Fit delay = flows.fitMechanism(DELAY);
    return flows.compareFits(delay, flows.fitMechanism(NO_DELAY))
        > MIN_DELAY_EVIDENCE_PER_FLOW * flows.indexes().length;
  }
}
