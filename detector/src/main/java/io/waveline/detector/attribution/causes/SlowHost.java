package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.FACTOR;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SPARES_PACED;
import static io.waveline.detector.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A host that is starved or pauses. */
public final class SlowHost implements Cause {
  /** A host that stops for longer, in every service and again and again, has a flapping link. */
  private static final double MAX_PAUSE_MS = 300;

  /** The log odds against one constant wait in every service and role, which latency mimics. */
  private static final double CONSTANT_WAIT_EVIDENCE = 20;

  /** The log odds against a CPU quota, whose waits and ceiling resemble those of a reduced rate. */
  private static final double QUOTA_EVIDENCE = 4;

  private static final double MAX_FACTOR = 200;
  private static final double MAX_SAMPLED_WAIT_MS = 1000;

  private static final Mechanism ANY_SCOPE = Mechanism.create(Scope.values());

  private static final List<Mechanism> MECHANISMS =
      Stream.of(
              ANY_SCOPE
                  .withRange(FACTOR, 1.1, MAX_FACTOR)
                  .withOptional(SPARES_PACED)
                  .withOptional(Parameter.NARROW_FACTOR)
                  .withRange(SHARE, 0.3, 1)
                  .withOptional(SWITCHES_PER_SECOND)
                  .withPrior(SlowHost::computePauseLogWeight),
              ANY_SCOPE
                  .withRequired(WAIT_MS)
                  .withOptional(SWITCHES_PER_SECOND)
                  .withOptional(SHARE)
                  .withRange(FACTOR, 1, MAX_FACTOR)
                  .withPrior(SlowHost::computePauseLogWeight),
              PathImpairments.ANY_DIRECTION
                  .withRange(WAIT_MS, 0.1, MAX_PAUSE_MS)
                  .withRequired(Parameter.MS_PER_MEGABYTE)
                  .withRequired(Parameter.VARYING_CEILING)
                  .withRange(SHARE, 0.5, 1)
                  .withPrior(_ -> -QUOTA_EVIDENCE),
              ANY_SCOPE
                  .withRequired(WAIT_MS)
                  .withRequired(CONSTANT_WAIT)
                  .withPrior(
                      impairment ->
                          impairment.scope() == Scope.BOTH_DIRECTIONS
                              ? -CONSTANT_WAIT_EVIDENCE
                              : 0))
          .map(LinkFault::addModelError)
          .toList();

  @Override
  public String getName() {
    return "the host itself";
  }

  @Override
  public double getWeeklyCount() {
    return 50_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()) {
      return Optional.empty();
    }
    Fit fit = fault.flows().fitMechanisms(limitWaits(MECHANISMS, fault.flows()));
    double evidence = fault.compareWith(fit);
    if (evidence > 0) {
      evidence =
          Math.min(
              evidence, ScaledDurations.fitFactor(fault).map(fault::compareWith).orElse(evidence));
    }
    return Optional.of(
        new Comparison(
            evidence,
            mayBeCeiling(fit.impairment(), fault) ? Category.HOST_CEILING : Category.HOST,
            isRuledOut(evidence)
                ? "a busy host would slow its flows by one factor or one wait, whatever their size"
                : describeImpairment(fit.impairment())));
  }

  /** An application's long waits precede its first data packet, and so any sampled span. */
  static List<Mechanism> limitWaits(List<Mechanism> mechanisms, FlowSelection flows) {
    return flows.isPacketSampled()
        ? mechanisms.stream()
            .map(
                mechanism ->
                    mechanism.withPrior(
                        impairment ->
                            impairment.getValue(WAIT_MS) > MAX_SAMPLED_WAIT_MS
                                    && impairment.getValue(Parameter.BLOCKING) == 0
                                ? Double.NEGATIVE_INFINITY
                                : 0))
            .toList()
        : mechanisms;
  }

  /** Packet sampling sees only large flows, to which a factor in one direction is a ceiling. */
  private static boolean mayBeCeiling(Impairment impairment, LinkFault fault) {
    return impairment.getValue(Parameter.MS_PER_MEGABYTE) > 0
        || (fault.flows().isPacketSampled()
            && (impairment.scope() == Scope.UP || impairment.scope() == Scope.DOWN));
  }

  private static double computePauseLogWeight(Impairment impairment) {
    return impairment.isIntermittent() && impairment.getValue(WAIT_MS) > MAX_PAUSE_MS
        ? Double.NEGATIVE_INFINITY
        : 0;
  }

  private static String describeImpairment(Impairment impairment) {
    if (impairment.isIntermittent()) {
      return "the slow flows come in bursts, as from pauses of the host";
    }
    return impairment.getValue(WAIT_MS) > 0
        ? "flows wait about %s ms, whatever their size"
            .formatted(NumberFormatter.formatNumber(impairment.getValue(WAIT_MS)))
        : "flows of every size take about %s times as long"
            .formatted(NumberFormatter.formatNumber(impairment.getValue(FACTOR)));
  }
}
