package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Bulk flows that a hash sends over one core link and that flow sampling missed. They fill one
 * direction, and add the delay of this fabric's full queues.
 */
public final class CollidingFlows implements Cause {
  /** With this evidence the cause neither wins nor is ruled out. */
  private static final double UNDECIDED_EVIDENCE = 5;

  /** This only just rules the cause out, so that earlier windows in which it won still count. */
  private static final double LOSS_EVIDENCE = 9;

  /** A fit to few flows varies widely, so it must beat a queue by these nats or last this long. */
  private static final double SETTLED_EVIDENCE = 4;

  private static final long MAX_UNSETTLED_MS = 40_000;

  @Override
  public String getName() {
    return "bulk transfers that sampling missed";
  }

  @Override
  public double getWeeklyCount() {
    return 2_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (input.isHostLink()
        || fault.flows().isPacketSampled()
        || input.load().samplingInterval() == 1
        || isRuledOut(input.counts().directionEvidence())) {
      return Optional.empty();
    }
    Impairment impairment = fault.pathFit().impairment();
    // The rounds that heavy loss adds fit a varying delay of any size.
    boolean isKnownDelay =
        (fault.getSymptom() != Symptom.LOSS || impairment.getValue(Parameter.VARYING_DELAY) == 0)
            && input
                .load()
                .queueDepths()
                .isKnownDelay(impairment.getValue(Parameter.DELAY_MS), input.speedGbps());
    boolean fitsQueue = isKnownDelay || ShallowQueue.isPossible(input, fault);
    if (!(fitsQueue || isUnsettledFit(input, fault)) || QueueLoss.exceedsMaxLoss(fault)) {
      return Optional.empty();
    }
    double evidence =
        IntStream.range(0, 2)
            .mapToObj(
                direction ->
                    fault.flows().scaleExposures(flow -> flow.crossesDirection(direction) ? 1 : 0))
            .mapToDouble(
                flows -> PathImpairments.compareWithQueue(fault, flows, PathImpairments.QUEUE))
            .min()
            .orElseThrow();
    boolean showsQueue =
        isKnownDelay
            && (fault.getSymptom() != Symptom.LOSS
                || impairment.getValue(Parameter.DELAY_MS) > SquareRootLaw.MAX_DELAY_MS);
    if (!showsQueue && !isRuledOut(evidence)) {
      return Optional.of(
          (fitsQueue && !ShallowQueue.needsMoreFlows(input, fault))
              ? compareWithShallowQueue(input, fault)
              : new Comparison(
                  UNDECIDED_EVIDENCE,
                  Category.UNSPECIFIC,
                  "too few flows have been seen to tell a fault from a full queue"));
    }
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST_CEILING,
            isRuledOut(evidence)
                ? "such flows would fill only one direction, and block no connection"
                : "the flows of one direction have the delay of this fabric's full queues"));
  }

  /**
   * Returns whether the sample is young, and the impairment of a known queue fits it nearly as
   * well.
   */
  private static boolean isUnsettledFit(AttributionInput input, LinkFault fault) {
    if (fault.blocksFlows()
        || !fault.hasPreciseDurations()
        || !fault.isSampledAfter(input.nowMs() - MAX_UNSETTLED_MS)) {
      return false;
    }
    QueueDepths depths = input.load().queueDepths();
    if (ShallowQueue.needsMoreFlows(input, fault)
        && depths.isNearKnownDelay(
            fault.pathFit().impairment().getValue(Parameter.DELAY_MS), input.speedGbps())) {
      return true;
    }
    Fit queue =
        fault
            .flows()
            .refineFit(
                PathImpairments.QUEUE
                    .withRange(Parameter.TIMEOUT_RATE, 0, QueueLoss.MAX_TIMEOUT_RATE)
                    .withRange(Parameter.VARYING_DELAY, 0, 0)
                    .withPrior(
                        impairment ->
                            (depths.isKnownDelay(
                                        impairment.getValue(Parameter.DELAY_MS), input.speedGbps())
                                    || ShallowQueue.containsImpairment(input, impairment))
                                ? 0
                                : Double.NEGATIVE_INFINITY),
                fault.pathFit(),
                Parameter.DELAY_MS);
    return Double.isFinite(queue.logPrior())
        && fault.flows().compareLikelihoods(fault.pathFit(), queue) < SETTLED_EVIDENCE;
  }

  private static Comparison compareWithShallowQueue(AttributionInput input, LinkFault fault) {
    return ShallowQueue.isLossWithoutDelay(input, fault)
        ? new Comparison(
            LOSS_EVIDENCE, Category.UNSPECIFIC, "packets are lost, and no flows show a queue")
        : new Comparison(
            0,
            Category.HOST_CEILING,
            "the flows of one direction are slowed as by this fabric's shallow queues");
  }
}
