package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Heavy loss on a host link, and the causes that make flows as slow. */
@Tag("integration")
class HostSymptomsTest {
  private static final int HOST = 7;
  private static final int FAULT_WINDOW_COUNT = 24;
  private static final double HANDSHAKE_TIMEOUT_MS = 1000;
  private static final double DATA_TIMEOUT_MS = 204;
  private static final int MAX_RETRY_COUNT = 4;

  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.25, 0.3, 0.35, 0.4})
  void confirmsHeavyLossAsLoss(double lossRate) {
    runFault(
        flow -> {
          // A handshake needs both of its packets, whereas later ACKs are cumulative.
          flow.durationMs +=
              drawBackoffMs(HANDSHAKE_TIMEOUT_MS, 1 - (1 - lossRate) * (1 - lossRate));
          // The request, each window of the response and the FIN wait for their own timeouts.
          for (int round = 0; round < 3 + Math.getExponent(1 + flow.octets / 2900.0); round++) {
            flow.durationMs += drawBackoffMs(DATA_TIMEOUT_MS, lossRate);
          }
        });
    fabric.assertOnlyConfirmed("host" + HOST);
    assertThat(listRaisedAdvisories())
        .filteredOn(change -> change.confirmed() != null)
        .extracting(AdvisoryChange::symptom)
        .containsExactly(Symptom.LOSS);
    assertThat(listRaisedAdvisories())
        .extracting(AdvisoryChange::summary)
        .noneMatch(summary -> summary.matches(".* 1\\d\\d% of the small flows.*"));
  }

  /** Loss on paths with one long round trip gives the same ceiling as a reduced rate. */
  @ParameterizedTest
  @CsvSource({"'', REDUCED_RATE", "east, UNKNOWN"})
  void reportsACeilingAsAReducedRateOnlyWithinARegion(String spineRegion, Symptom expected) {
    String uplink = TestFabric.getUplinkId(2, 1);
    fabric.spineRegion = spineRegion;
    fabric
        .runWindows(12, TestFabric.HEALTHY)
        .runWindows(
            14, flow -> flow.durationMs += flow.sendsDataOver(uplink) ? flow.octets / 500.0 : 0);
    assertThat(fabric.verdicts.stream().flatMap(verdict -> verdict.alarmChanges().stream()))
        .extracting(AlarmChange::symptom)
        .containsExactly(expected);
    assertThat(listRaisedAdvisories()).allMatch(advisory -> advisory.symptom() == expected);
  }

  @ParameterizedTest
  @ValueSource(doubles = {200, 600, 1500})
  void raisesNoAlarmForAHostWhoseFlowsWaitAsLong(double medianWaitMs) {
    runFault(
        flow ->
            flow.durationMs +=
                fabric.random.nextDouble() < 0.9
                    ? medianWaitMs * Math.exp(0.9 * fabric.random.nextGaussian())
                    : 0);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void reportsNoSymptomOfALinkForAHostThatMultipliesDurations() {
    runFault(flow -> flow.durationMs *= 30);
    assertThat(listRaisedAdvisories())
        .extracting(AdvisoryChange::symptom)
        .containsExactly(Symptom.UNKNOWN);
  }

  private void runFault(Consumer<Flow> impairment) {
    Consumer<Flow> shrinkFlow =
        flow -> {
          flow.octets = 1000 + flow.octets / 25;
          flow.durationMs = Math.exp(0.3 * fabric.random.nextGaussian());
        };
    fabric
        .runWindows(16, shrinkFlow)
        .runWindows(
            FAULT_WINDOW_COUNT,
            shrinkFlow.andThen(
                flow -> {
                  if (flow.hasHost(HOST)) {
                    impairment.accept(flow);
                  }
                }));
  }

  /** Returns the wait until an attempt succeeds. */
  private double drawBackoffMs(double timeoutMs, double failureShare) {
    int retryCount = 0;
    while (retryCount < MAX_RETRY_COUNT && fabric.random.nextDouble() < failureShare) {
      retryCount++;
    }
    return timeoutMs * ((1 << retryCount) - 1);
  }

  private List<AdvisoryChange> listRaisedAdvisories() {
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .filter(change -> change.reason() == null)
        .toList();
  }
}
