package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;
import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.RESUMED_SHARE;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.Stalls;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A process makes some requests wait: all in bursts, as for garbage collection, or a share of them
 * for one timeout. Its kernel still completes handshakes, so no wait ends with a retransmission.
 */
public final class PausingProcess implements Cause {
  /** The log odds against an application's timeout that is as short as TCP's. */
  private static final double SHORT_TIMEOUT_EVIDENCE = 24;

  private static final double MAX_SHORT_TIMEOUT_MS = 300;

  private static final Mechanism PAUSES =
      LinkFault.addModelError(
          Mechanism.create(Scope.HOST_AS_SERVER)
              .withRange(WAIT_MS, 50, 4000)
              .withRequired(SWITCHES_PER_SECOND)
              .withOptional(SHARE));

  private static final Mechanism TIMEOUTS =
      LinkFault.addModelError(
          Mechanism.create(Scope.HOST_AS_SERVER, Scope.HOST_AS_CLIENT)
              .withRange(WAIT_MS, 80, 4000)
              .withRequired(CONSTANT_WAIT)
              .withOptional(SHARE)
              .withPrior(
                  impairment ->
                      impairment.getValue(WAIT_MS) < MAX_SHORT_TIMEOUT_MS
                          ? -SHORT_TIMEOUT_EVIDENCE
                          : 0));

  @Override
  public String getName() {
    return "a process that pauses or times out";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    FlowSelection flows = fault.flows();
    if (!input.isHostLink()
        || flows.listFlows().stream().noneMatch(Stalls::isStalled)
        || hasUnansweredAttempts(fault.fit().impairment())) {
      return Optional.empty();
    }
    Fit fit = flows.fitMechanism(TIMEOUTS);
    if (fault.fit().impairment().isIntermittent()) {
      double sharedEvidence = fault.outage().recurrence().getSharedEvidence();
      fit = Fit.selectBest(Stream.of(fit, flows.fitMechanism(PAUSES).addLogPrior(sharedEvidence)));
    }
    double evidence = fault.compareWith(fit);
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "its kernel would still answer"
                : "some requests wait about %s ms, without a sign of lost packets"
                    .formatted(NumberFormatter.formatNumber(fit.impairment().getValue(WAIT_MS)))));
  }

  private static boolean hasUnansweredAttempts(Impairment impairment) {
    return impairment.getValue(BLOCKING) > 0 && impairment.getValue(RESUMED_SHARE) < 0.5;
  }
}
