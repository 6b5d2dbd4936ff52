package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.FaultEvidence.Fold;
import io.waveline.detector.policy.FaultEvidence.Stratum;
import io.waveline.detector.policy.Outcome.Status;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Draws flows whose impairment does or does not depend on an attribute. */
class BlindnessTest {
  private static final int TRIAL_COUNT = 200;
  private static final int FLOW_COUNT = 1200;
  private static final double HEALTHY_RATE = 0.01;
  private static final double IMPAIRED_RATE = 0.4;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"1", "2", "12", "300"})
  void passesAFaultThatIgnoresTheAttribute(int stratumCount) {
    assertThat(countPasses(stratumCount, _ -> true))
        .isGreaterThanOrEqualTo(TRIAL_COUNT * 97L / 100);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "12, 1", "12, 6", "12, 10", "60, 30"})
  void failsAnEventThatImpairsOnlySomeStrata(int stratumCount, int impairedCount) {
    assertThat(countPasses(stratumCount, stratum -> stratum < impairedCount)).isZero();
  }

  @Test
  void failsWithoutFlowsOrWithoutAMechanismOfALink() {
    assertThat(testStrata(List.of())).isEqualTo(Status.FAILED);
    assertThat(
            Blindness.testEvidence(
                    EvidenceBuilder.buildEvidence(link -> link.symptom = Symptom.UNKNOWN))
                .status())
        .isEqualTo(Status.FAILED);
  }

  private long countPasses(int stratumCount, IntPredicate isImpaired) {
    return IntStream.range(0, TRIAL_COUNT)
        .filter(_ -> testStrata(drawStrata(stratumCount, isImpaired)) == Status.PASSED)
        .count();
  }

  private static Status testStrata(List<Stratum> strata) {
    return Blindness.testEvidence(EvidenceBuilder.buildEvidence(link -> link.strata = strata))
        .status();
  }

  private List<Stratum> drawStrata(int stratumCount, IntPredicate isImpaired) {
    int foldSize = FLOW_COUNT / stratumCount / 2;
    return IntStream.range(0, stratumCount)
        .mapToObj(
            stratum ->
                new Stratum(
                    drawFold(foldSize, isImpaired.test(stratum)),
                    drawFold(foldSize, isImpaired.test(stratum))))
        .toList();
  }

  private Fold drawFold(int flowCount, boolean isImpaired) {
    double testedRate = (HEALTHY_RATE + IMPAIRED_RATE) / 2;
    double evidence = 0;
    for (int flow = 0; flow < flowCount; flow++) {
      boolean isSlow = random.nextDouble() < (isImpaired ? IMPAIRED_RATE : HEALTHY_RATE);
      evidence +=
          Math.log(isSlow ? testedRate / HEALTHY_RATE : (1 - testedRate) / (1 - HEALTHY_RATE));
    }
    return new Fold(flowCount, (float) evidence);
  }
}
