package io.waveline.detector.policy;

import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Fold;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.FaultEvidence.Stratum;
import io.waveline.window.verdict.Symptom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.DoubleStream;

/**
 * Tests that the impairment does not depend on what a cable cannot see, such as a flow's service or
 * its hosts. The strata of each attribute are ranked on one fold of the flows and tested on the
 * other, and then the reverse, so that the ranking cannot select noise.
 */
final class Blindness {
  /** The least affected share of the flows, which must show the fault by itself. */
  private static final double TESTED_SHARE = 0.25;

  /** In nats, for the fault in those flows. */
  private static final double MIN_BREADTH_EVIDENCE = 3;

  /** In nats, against the fault in the strata that seem to be spared. */
  private static final double MAX_SPARED_EVIDENCE = 3;

  /**
   * In nats, of the flows outside the main stratum. If that has nearly all flows, one spared flow
   * is all that can be seen of the others.
   */
  private static final double MIN_MINORITY_EVIDENCE = -0.5;

  /** In nats, for the error of the fit in each stratum. */
  private static final double STRATUM_TOLERANCE = 0.1;

  /** Some flows survive any blocking, such as datagrams that need no answer. */
  private static final double BLOCKING_TOLERANCE_SHARE = 0.01;

  private Blindness() {}

  static Outcome testEvidence(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    if (evidence.source() != Source.FLOW_DURATIONS) {
      return Outcome.pass("the packet counts of switches show it, which no service changes");
    }
    if (flows == null || evidence.symptom() == Symptom.UNKNOWN) {
      return Outcome.fail("the durations of the slow flows fit no mechanism of a link");
    }
    for (Map.Entry<String, List<Stratum>> attribute : flows.strata().entrySet()) {
      if (computeSparedEvidence(attribute.getValue())
          >= MAX_SPARED_EVIDENCE
              + STRATUM_TOLERANCE * attribute.getValue().size()
              + computeBlockingTolerance(attribute.getValue(), evidence)) {
        return Outcome.fail("some flows are spared by their %s".formatted(attribute.getKey()));
      }
      if (computeBreadthEvidence(attribute.getValue()) < MIN_BREADTH_EVIDENCE
          || computeMinorityEvidence(attribute.getValue())
              < MIN_MINORITY_EVIDENCE - computeBlockingTolerance(attribute.getValue(), evidence)) {
        return Outcome.fail(
            "the slow flows do not yet show that it ignores the %s".formatted(attribute.getKey()));
      }
    }
    return Outcome.pass(
        "no %s is spared in %d sampled flows"
            .formatted(String.join(" or ", flows.strata().keySet()), flows.flowCount()));
  }

  private static double computeBlockingTolerance(List<Stratum> strata, FaultEvidence evidence) {
    return evidence.hasBlockingSymptom()
        ? BLOCKING_TOLERANCE_SHARE * Math.max(0, listEvidence(strata).reduce(0, Double::sum))
        : 0;
  }

  /** Returns the evidence of all strata but the one with most of it. */
  private static double computeMinorityEvidence(List<Stratum> strata) {
    return listEvidence(strata).reduce(0, Double::sum) - listEvidence(strata).max().orElse(0);
  }

  private static DoubleStream listEvidence(List<Stratum> strata) {
    return strata.stream()
        .mapToDouble(stratum -> stratum.first().evidence() + stratum.second().evidence());
  }

  static double computeSparedEvidence(List<Stratum> strata) {
    double evidence = 0;
    for (Stratum stratum : strata) {
      evidence -= stratum.first().evidence() < 0 ? stratum.second().evidence() : 0;
      evidence -= stratum.second().evidence() < 0 ? stratum.first().evidence() : 0;
    }
    return evidence;
  }

  static double computeBreadthEvidence(List<Stratum> strata) {
    return sumLeastAffected(strata, Stratum::first, Stratum::second)
        + sumLeastAffected(strata, Stratum::second, Stratum::first);
  }

  private static double sumLeastAffected(
      List<Stratum> strata, Function<Stratum, Fold> getRanked, Function<Stratum, Fold> getTested) {
    double rankedCount = 1;
    double rankedEvidence = 0;
    double remainingCount = 0;
    for (Stratum stratum : strata) {
      rankedCount += getRanked.apply(stratum).flowCount();
      rankedEvidence += getRanked.apply(stratum).evidence();
      remainingCount += TESTED_SHARE * getTested.apply(stratum).flowCount();
    }
    // One average flow is added to each stratum, so that one without flows ranks as average.
    double meanEvidence = rankedEvidence / rankedCount;
    Comparator<Fold> byEvidence =
        Comparator.comparingDouble(
            fold -> (fold.evidence() + meanEvidence) / (fold.flowCount() + 1));
    double evidence = 0;
    for (Stratum stratum :
        strata.stream().sorted(Comparator.comparing(getRanked, byEvidence)).toList()) {
      Fold fold = getTested.apply(stratum);
      if (fold.flowCount() > 0) {
        evidence += fold.evidence() * Math.clamp(remainingCount / fold.flowCount(), 0, 1);
        remainingCount -= fold.flowCount();
      }
    }
    return evidence;
  }
}
