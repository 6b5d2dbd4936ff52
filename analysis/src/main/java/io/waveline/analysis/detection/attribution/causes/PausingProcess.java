package io.waveline.analysis.detection.attribution.causes;

import static io.waveline.analysis.detection.attribution.model.Parameter.SHARE;
import static io.waveline.analysis.detection.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.analysis.detection.attribution.model.Parameter.WAIT_MS;

import io.waveline.analysis.detection.attribution.model.Mechanism;
import io.waveline.analysis.detection.attribution.model.Scope;
import java.util.Optional;

/**
 * A server process stops again and again, as for garbage collection. Its kernel still completes
 * handshakes, so a request waits for the end of the pause and not for a retransmission.
 */
public final class PausingProcess implements Cause {
  private static final Mechanism PAUSES =
      LinkFault.addModelError(
          Mechanism.create(Scope.HOST_AS_SERVER)
              .withRange(WAIT_MS, 50, 4000)
              .withRequired(SWITCHES_PER_SECOND)
              .withOptional(SHARE));

  @Override
  public String getName() {
    return "a process that pauses";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(Suspect suspect, LinkFault fault) {
    if (!suspect.isHostLink() || !fault.fit().harm().isIntermittent()) {
      return Optional.empty();
    }
    double evidence =
        fault.compareWith(
            fault
                .flows()
                .fitMechanism(PAUSES)
                .addLogPrior(fault.outage().recurrence().getSharedEvidence()));
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "its kernel would still answer"
                : "requests wait in bursts, without a sign of lost packets"));
  }
}
