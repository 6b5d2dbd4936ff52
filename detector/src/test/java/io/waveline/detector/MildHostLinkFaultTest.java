package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.delayFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Symptom;
import io.waveline.window.verdict.Verdict;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mild faults of a host link get one confirmed advisory with the right symptom within a minute. */
@Tag("integration")
class MildHostLinkFaultTest {
  private static final int HOST = 20;
  private static final int WINDOWS_PER_MINUTE = 12;

  @Test
  void namesADelayOfTwoMillisecondsPerRoundTrip() {
    assertConfirmed(delayFlows(2, flow -> flow.hasHost(HOST)), Symptom.LATENCY);
  }

  @Test
  @ExpectedFailure(bug = "mild-faults", message = "confirmed advisories")
  void namesADelayOfOneMillisecondPerRoundTrip() {
    assertConfirmed(delayFlows(1, flow -> flow.hasHost(HOST)), Symptom.LATENCY);
  }

  /** Bursts delay flows as much. */
  @Test
  void namesADelayOfOneMillisecondAndConfirmsItWithinTenMinutes() {
    Consumer<Flow> delay = delayFlows(1, flow -> flow.hasHost(HOST));
    TestFabric fabric = new TestFabric().runWindows(WINDOWS_PER_MINUTE, HEALTHY);
    fabric.runWindows(WINDOWS_PER_MINUTE, delay).assertOnlySuspected("host" + HOST);
    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .last()
        .extracting(AdvisoryChange::symptom)
        .isEqualTo(Symptom.LATENCY);

    fabric
        .runWindows(TestFabric.LONG_LASTING_WINDOWS - WINDOWS_PER_MINUTE, delay)
        .assertOnlyConfirmed("host" + HOST);
  }

  /** The lowest probability gives about 6% of the flows of {@link TestFabric} a timeout. */
  @ParameterizedTest
  @ValueSource(doubles = {0.0003, 0.001, 0.003})
  void namesRetransmissionTimeoutsThatGrowWithAFlowsPackets(double timeoutProbabilityPerPacket) {
    Random random = new Random(1);
    assertConfirmed(
        flow -> {
          long packetCount = 2 + flow.octets / 1450;
          double noTimeoutProbability =
              StrictMath.pow(1 - timeoutProbabilityPerPacket, (double) packetCount);
          if (flow.hasHost(HOST) && random.nextDouble() > noTimeoutProbability) {
            flow.durationMs += 200;
          }
        },
        Symptom.LOSS);
  }

  private static void assertConfirmed(Consumer<Flow> fault, Symptom expectedSymptom) {
    TestFabric fabric =
        new TestFabric()
            .runWindows(WINDOWS_PER_MINUTE, HEALTHY)
            .runWindows(WINDOWS_PER_MINUTE, fault);
    fabric.assertOnlyConfirmed("host" + HOST);
    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .filteredOn(change -> change.confirmed() != null)
        .extracting(AdvisoryChange::symptom)
        .containsExactly(expectedSymptom);
  }
}
