package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Symptom;
import io.waveline.window.verdict.Verdict;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SuspectedFaultTest {
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);
  private static final String ADVISORY = "SUSPECTED_FAULT [" + UPLINK + "]";

  /** Delays the flows whose data or ACKs leave the rack by the uplink, as a full queue would. */
  private static final Consumer<Flow> UPWARD_DELAY =
      TestFabric.delayFlows(
          flow ->
              flow.source / TestFabric.HOSTS_PER_RACK == RACK
                  ? flow.sendsDataOver(UPLINK)
                  : flow.sendsAcksOver(UPLINK));

  private final TestFabric fabric = createFabric(100);

  @Test
  void namesTheLinkAsEarlyAsUnsampledExportRaisesItsAlarm() {
    TestFabric unsampled = createFabric(1);
    for (int window = 0; window < 6 && unsampled.listAlarmChanges().isEmpty(); window++) {
      unsampled.runWindows(1, UPWARD_DELAY);
      fabric.runWindows(1, UPWARD_DELAY);
    }

    assertThat(unsampled.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(unsampled)).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");
    AdvisoryChange change = fabric.verdicts.getLast().advisoryChanges().getFirst();
    assertThat(change.symptom()).isEqualTo(Symptom.LATENCY);
    assertThat(change.summary())
        .contains("but an alarm needs no queue (bulk transfers")
        .doesNotContain("times as likely");
  }

  @Test
  void endsAsRecoveredWithoutAnAlarm() {
    fabric.runWindows(7, UPWARD_DELAY).runWindows(25, HEALTHY);

    assertThat(listAdvisoryChanges(fabric))
        .containsExactly(ADVISORY + " raised", ADVISORY + " RECOVERED");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void confirmsALastingDelayThatUnsampledFlowsCouldCause() {
    fabric.runWindows(16, UPWARD_DELAY);

    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");
    fabric.assertOnlyConfirmed(UPLINK);
  }

  @Test
  void namesAProbableFaultBeforeItWins() {
    for (int window = 0;
        window < 16 && !listAdvisoryChanges(fabric).contains("SUSPECTED_FAULT [host20] raised");
        window++) {
      fabric.runWindows(1, TestFabric.delayFlows(2, flow -> flow.hasHost(20)));
    }

    assertThat(listAdvisoryChanges(fabric)).last().isEqualTo("SUSPECTED_FAULT [host20] raised");
    assertThat(fabric.verdicts)
        .flatMap(Verdict::advisoryChanges)
        .last()
        .satisfies(change -> assertThat(change.summary()).contains("but it could be a shaper"));
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesTheAdvisoryAgainOnceItIsConfirmed() {
    fabric.runWindows(24, flow -> flow.isStalled = flow.hasHost(20)).assertOnlyConfirmed("host20");

    String advisory = "SUSPECTED_FAULT [host20]";
    assertThat(listAdvisoryChanges(fabric.runWindows(24, HEALTHY)))
        .containsExactly(
            advisory + " raised",
            advisory + " CONFIRMED",
            advisory + " raised",
            advisory + " RECOVERED");
  }

  @Test
  void endsAsDrained() {
    fabric.runWindows(6, UPWARD_DELAY).drainUplink(RACK, 1);

    assertThat(listAdvisoryChanges(fabric.runWindows(20, UPWARD_DELAY)))
        .containsExactly(ADVISORY + " raised", ADVISORY + " DRAINED");
  }

  @Test
  void namesABlackholeUntilItHasLastedForItsAlarm() {
    fabric.runWindows(
        TestFabric.BLOCKING_ALARM_WINDOWS, flow -> flow.isStalled = flow.crosses(UPLINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(fabric))
        .containsExactly(
            ADVISORY + " raised",
            ADVISORY + " CONFIRMED",
            ADVISORY + " raised",
            ADVISORY + " ALARMED");
  }

  @Test
  void raisesNoAlarmWhileTheRecordsOfTheLoadMayBeInSkippedWindows() {
    TestFabric unsampled = createFabric(1);
    unsampled.isDelivered = false;
    unsampled.runWindows(8, UPWARD_DELAY).isDelivered = true;

    assertThat(unsampled.runWindows(5, UPWARD_DELAY).listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(unsampled)).containsExactly(ADVISORY + " raised");
    assertThat(unsampled.runWindows(3, UPWARD_DELAY).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  private static TestFabric createFabric(int samplingInterval) {
    TestFabric fabric = new TestFabric();
    fabric.samplingInterval = samplingInterval;
    return fabric.runWindows(12, HEALTHY);
  }
}
