package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckpointMigrationTest {
  private static final String ALARMED_LINK = "rack1-spine2";
  private static final String DEGRADING_LINK = "rack4-spine0";

  /** Version 2 of the analysis wrote the file after the same 18 windows that precede it here. */
  @Test
  void keepsAnOpenAlarmAndNamesAFaultThatIsUnderWay() throws IOException {
    Consumer<TestFabric.Flow> newFault =
        TestFabric.slowFlows(
            flow ->
                flow.sendsDataOver(DEGRADING_LINK) && flow.source / TestFabric.HOSTS_PER_RACK == 4);
    Consumer<TestFabric.Flow> bothFaults = slowLink(ALARMED_LINK).andThen(newFault);
    TestFabric fabric =
        new TestFabric()
            .runWindows(12, HEALTHY)
            .runWindows(5, slowLink(ALARMED_LINK))
            .runWindows(1, bothFaults);
    assertThat(fabric.listAlarmChanges()).containsExactly(ALARMED_LINK + " raised");
    fabric.loadCheckpoint("checkpoint-version-2.gz");

    fabric.runWindows(1, bothFaults);
    assertThat(fabric.verdicts.getLast().details().diagnostics().warmingUp()).isFalse();
    assertThat(fabric.verdicts.getLast().window().coverage()).isEqualTo(1);
    fabric.runWindows(4, bothFaults).runWindows(22, newFault);

    assertThat(fabric.listAlarmChanges())
        .containsExactly(
            ALARMED_LINK + " raised", DEGRADING_LINK + " raised", ALARMED_LINK + " RECOVERED");
  }
}
