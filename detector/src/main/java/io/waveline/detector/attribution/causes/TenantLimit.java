package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.sample.Stalls;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;

/**
 * A policer or a shaper inside the host, which loses or delays the packets of one tenant's ports
 * just as a link would. Only the other ports tell the two apart, so the alarm waits for them.
 */
public final class TenantLimit implements Cause {
  /** {@link SlowServices} covers one port, and with more few flows are left to test. */
  private static final int TENANT_PORT_COUNT = 2;

  /** Other ports with a lower share of the flows would not show the impairment in time. */
  private static final double MIN_OTHER_SHARE = 0.2;

  /**
   * After this time the other ports must oppose the impairment, since a fault may last only a
   * minute.
   */
  private static final double MAX_WAIT_MS = 45_000;

  private static final double MAX_WAITING_EVIDENCE = 9;

  /** Loss that times out fewer small flows than this lets a megabyte pass in the second value. */
  private static final double RARE_TIMEOUT_RATE = 0.02;

  private static final double MAX_MS_PER_MEGABYTE = 250;

  @Override
  public String getName() {
    return "a limit on one tenant's ports";
  }

  @Override
  public double getWeeklyCount() {
    return 500;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()
        || (fault.getSymptom() != Symptom.LOSS && fault.getSymptom() != Symptom.LATENCY)) {
      return Optional.empty();
    }
    double minWeight = MIN_OTHER_SHARE * sumStartedWeights(fault.flows());
    FlowSelection others = fault.flows();
    for (int rank = 0; rank < TENANT_PORT_COUNT; rank++) {
      int port = others.findMaxPort(index -> fault.fit().logRatios()[index]);
      others = others.filterFlows(flow -> flow.servicePort() != port);
      if (sumStartedWeights(others) <= minWeight) {
        return Optional.empty();
      }
    }
    double waitedShare =
        hasCeilingBeyondLoss(fault)
            ? 0
            : Math.min(1, (input.nowMs() - input.onsetMs()) / MAX_WAIT_MS);
    double evidence =
        computeImpairmentEvidence(others, fault.fit()) + waitedShare * MAX_WAITING_EVIDENCE;
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            isRuledOut(evidence)
                ? "the host's other ports are not spared"
                : "only one or two of the host's ports show the harm"));
  }

  /**
   * Flows whose ACKs alone meet the impairment can show it, but are not spared if they stay fast.
   */
  private static double computeImpairmentEvidence(FlowSelection flows, Fit fit) {
    FlowSelection exposed = flows.filterFlows(fit.impairment().scope()::reachesData);
    return Math.max(flows.sumLogRatios(fit), exposed.sumLogRatios(fit));
  }

  /** A policer sets the rate by itself, however few packets it drops. */
  private static boolean hasCeilingBeyondLoss(LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    return fault.getSymptom() == Symptom.LOSS
        && !SquareRootLaw.containsImpairment(impairment)
        && impairment.getValue(Parameter.TIMEOUT_RATE) < RARE_TIMEOUT_RATE
        && PathImpairments.estimateTransferMs(impairment, 1) > MAX_MS_PER_MEGABYTE;
  }

  private static double sumStartedWeights(FlowSelection flows) {
    return flows.filterFlows(flow -> !Stalls.isContinued(flow)).sumWeights();
  }
}
