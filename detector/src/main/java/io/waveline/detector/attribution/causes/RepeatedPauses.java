package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.HostActivity;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;

/**
 * A host that pauses again and again, its kernel included. Its clients stall as they do behind a
 * flapping link, so only the flows that the host itself starts tell the two apart.
 */
public final class RepeatedPauses implements Cause {
  /**
   * The evidence for a running host that raises an alarm, in nats. It is below that of {@link
   * Cause#MIN_ODDS}, which the few flows of many hosts cannot reach within two minutes.
   */
  private static final double MIN_ACTIVITY_EVIDENCE = 2;

  @Override
  public boolean isRuledOut(double evidence) {
    return evidence >= MIN_ACTIVITY_EVIDENCE;
  }

  @Override
  public String getName() {
    return "a host that pauses repeatedly";
  }

  @Override
  public double getWeeklyCount() {
    return 100;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    Scope scope = fault.fit().impairment().scope();
    if (!input.isHostLink()
        || fault.getSymptom() != Symptom.FLAPPING
        || scope == Scope.UP
        || scope == Scope.DOWN
        || (fault.sparesFlows()
            && (!fault.affectsMostFlows() || fault.outage().recurrence().silenceEvidence() == 0))
        || fault.flows().isPacketSampled()) {
      return Optional.empty();
    }
    // The evidence accumulates, so a negative value must leave no objection in later windows.
    double evidence =
        Math.max(0, new HostActivity(fault.flows().model().getFlows()).computeEvidence());
    return Optional.of(
        new Comparison(
            evidence,
            Category.PAUSED_HOST,
            isRuledOut(evidence)
                ? "the host starts flows during the outages"
                : "no flow shows that the host runs during the outages"));
  }
}
