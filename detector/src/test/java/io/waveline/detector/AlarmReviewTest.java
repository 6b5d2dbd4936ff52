package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The main service of a host becomes slow while its link has an alarm for a weaker fault. */
@Tag("integration")
class AlarmReviewTest {
  private static final int HOST = 20;
  private static final Consumer<Flow> SLOW_SERVICE =
      slowFlows(flow -> flow.hasHost(HOST) && flow.key.destinationPort() == 80);

  private final TestFabric fabric = new TestFabric().promoteConfirmedFaults();

  private static void blockSomeFlows(Flow flow) {
    flow.isStalled = flow.hasHost(HOST) && flow.key.sourcePort() % 14 == 0;
  }

  @BeforeEach
  void raiseAlarm() {
    fabric.destinationPorts = new int[] {80, 80, 80, 2049};
    fabric.runWindows(30, HEALTHY).runWindows(20, AlarmReviewTest::blockSomeFlows);
    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised");
  }

  @Test
  void confirmsTheAlarmOnlyInWindowsThatShowTheFault() {
    assertThat(fabric.verdicts.reversed().subList(0, 4))
        .flatMap(verdict -> verdict.window().findings().confirmedAlarms())
        .containsOnly("host20");
    fabric.runWindows(2, HEALTHY);
    assertThat(fabric.verdicts.getLast().window().findings().confirmedAlarms()).isEmpty();
  }

  @Test
  void keepsTheAlarmWhileTheFaultAffectsOtherPorts() {
    fabric.runWindows(50, SLOW_SERVICE.andThen(AlarmReviewTest::blockSomeFlows));

    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised");
  }

  @Test
  void keepsTheAlarmIfOtherPortsHaveTooFewFlowsToShowTheFault() {
    fabric.isGenerated =
        flow ->
            !flow.hasHost(HOST)
                || flow.key.destinationPort() == 80
                || flow.key.sourcePort() % 14 == 1;
    fabric.runWindows(50, SLOW_SERVICE.andThen(AlarmReviewTest::blockSomeFlows));

    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised");
  }

  @Test
  void endsTheAlarmOfARepairedLinkThatIsCongested() {
    runIncast(fabric, HEALTHY);
    assertThat(fabric.listAlarmChanges())
        .as("alarm changes beside an incast")
        .containsExactly("host20 raised", "host20 RELOCALIZED");
  }

  @Test
  void keepsTheAlarmOfAFaultyLinkThatIsCongested() {
    runIncast(fabric, AlarmReviewTest::blockSomeFlows);
    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised");
  }

  @Test
  void keepsTheAlarmOfACongestedLinkWhoseFaultBecomesMilder() {
    TestFabric run =
        new TestFabric()
            .promoteConfirmedFaults()
            .runWindows(30, HEALTHY)
            .runWindows(20, TestFabric.delayFlows(80, flow -> flow.hasHost(HOST)));
    runIncast(run, TestFabric.delayFlows(10, flow -> flow.hasHost(HOST)));
    assertThat(run.listAlarmChanges()).containsExactly("host20 raised");
  }

  static void runIncast(TestFabric fabric, Consumer<Flow> fault) {
    for (int window = 0; window < 40; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(sender % HOST, HOST));
      }
      fabric.runWindows(1, TestFabric.delayFlows(flow -> flow.destination == HOST).andThen(fault));
    }
  }

  @Test
  void endsTheAlarmOnceOtherPortsShowTheRepair() {
    fabric.runWindows(50, SLOW_SERVICE);

    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised", "host20 RELOCALIZED");
  }
}
