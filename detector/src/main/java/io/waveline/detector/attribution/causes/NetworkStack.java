package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.FACTOR;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SPARES_PACED;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.window.verdict.Symptom;
import java.util.Optional;

/**
 * Packets wait inside the host, which switches cannot tell from a delay on its link: all of them
 * briefly, as for coalesced interrupts, or those of one overloaded receive queue for longer.
 */
public final class NetworkStack implements Cause {
  private static final double MAX_INTERRUPT_DELAY_MS = 0.45;

  /** A fit can overstate a brief delay by one tick of millisecond timestamps. */
  private static final double MAX_FIT_ERROR_MS = 1;

  /** The longest fitted delay that the stack can add to all flows. */
  public static final double MAX_BRIEF_DELAY_MS = MAX_INTERRUPT_DELAY_MS + MAX_FIT_ERROR_MS;

  /** A full ring of 4,096 packets, at 160,000 packets a second. */
  private static final double MAX_RING_DELAY_MS = 25;

  /** A NIC spreads its flows over at least four queues. */
  private static final double MAX_QUEUE_SHARE = 0.3;

  /**
   * A delay of about one timestamp tick fits a slow stack better than its factor does, by up to
   * this many nats for each flow, because the healthy durations of small flows are not resolved.
   */
  private static final double BRIEF_DELAY_ERROR = 0.12;

  /** The stack of a busy guest can wait for a scheduler's time slice in each round trip. */
  private static final double MAX_CHRONIC_DELAY_MS = 15;

  private static final Mechanism SLOW_STACK =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS)
              .withRange(FACTOR, 1.1, 20)
              .withOptional(SPARES_PACED)
              .withRange(WAIT_MS, 0, 5));

  @Override
  public String getName() {
    return "the host's network stack";
  }

  @Override
  public double getWeeklyCount() {
    return 5000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    FlowSelection flows = fault.flows();
    // A host whose traffic is new has no baseline that shows its stack to have been faster.
    boolean isNewTraffic =
        input.load().directions().stream().anyMatch(AttributionInput.Direction::hasArrivalSurge);
    boolean isBrief =
        fault.getSymptom() == Symptom.LATENCY
            && impairment.getValue(DELAY_MS)
                <= MAX_INTERRUPT_DELAY_MS
                    + (isNewTraffic
                        ? MAX_FIT_ERROR_MS
                        : Math.min(MAX_FIT_ERROR_MS, fault.findResolutionMs()));
    if (!input.isHostLink() || !(isBrief || isReceiveQueue(impairment))) {
      return Optional.empty();
    }
    double evidence =
        isReceiveQueue(impairment) || isNewTraffic
            ? 0
            : Math.max(
                0,
                fault.compareWith(flows.fitMechanism(SLOW_STACK))
                    - BRIEF_DELAY_ERROR * flows.indexes().length);
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST_CEILING,
            isRuledOut(evidence)
                ? "a slow stack would slow large flows as much as small ones"
                : "%s flows lose about %s ms in each round trip"
                    .formatted(
                        fault.affectsMostFlows() ? "its" : "a hash of its",
                        NumberFormatter.formatNumber(impairment.getValue(DELAY_MS)))));
  }

  /**
   * Returns whether a host that has always been slow can do the impairment of {@code fault}. Its
   * stack multiplies its delay and divides its rate by one factor, and an application's tail fits
   * timeouts.
   */
  public static boolean canExplainChronicImpairment(AttributionInput input, LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    double delayMs = Math.max(impairment.getValue(DELAY_MS), PathImpairments.MIN_NOTABLE_DELAY_MS);
    double factor = impairment.getCeilingMsPerMegabyte() / input.getMsPerMegabyte();
    boolean hasLongDelay =
        fault.getSymptom() == Symptom.LATENCY
            && delayMs > Math.max(MAX_CHRONIC_DELAY_MS, factor * MAX_INTERRUPT_DELAY_MS);
    boolean leavesUnanswered =
        fault.blocksFlows() && impairment.getValue(Parameter.RESUMED_SHARE) < 0.5;
    return !(leavesUnanswered || hasLongDelay);
  }

  private static boolean isReceiveQueue(Impairment impairment) {
    double delayMs = impairment.getValue(DELAY_MS);
    return impairment.getValue(SHARE) <= MAX_QUEUE_SHARE
        && delayMs > MAX_INTERRUPT_DELAY_MS
        && delayMs <= MAX_RING_DELAY_MS;
  }
}
