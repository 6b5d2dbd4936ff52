package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.step.InProcessStep;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.Drain.Result;
import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainProgress;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowMaintenance;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs drains through the detector, on flow records. */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class DrainObserverTest {
  private static final int HEALTHY_WINDOW_COUNT = 18;
  private static final String LINK = TestFabric.getUplinkId(1, 2);

  /** What states the service of a cable whose records cannot show it. */
  enum Source {
    PORT_STATUS,
    HOLDER
  }

  private final List<DrainProgress> drains = new ArrayList<>();
  private List<DrainObservation> observations = List.of();
  private WindowMaintenance scheduled = WindowMaintenance.NONE;
  private long timeMs;

  @ParameterizedTest
  @CsvSource({"true, VERIFIED", "false, STILL_FAULTY"})
  void confirmsTheRecoveryAndVerifiesTheReturn(boolean isRepaired, State expectedState) {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);
    TestFabric fabric = startFabric().runWindows(8, fault);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);
    assertThat(drain.getState()).isEqualTo(State.GRANTED);

    drainLink(fabric);
    fabric.runWindows(14, fault);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);
    assertThat(drain.toDrain().outcome())
        .extracting(Drain.Outcome::result)
        .isEqualTo(Result.RECOVERED);

    fabric.undrainUplink(1, 2);
    fabric.avoidSpine(-1);
    fabric.runWindows(24, isRepaired ? TestFabric.HEALTHY : fault);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(expectedState);
  }

  @Test
  void judgesByFlowRecordsAlthoughSwitchesWithoutRecordsSamplePackets() {
    TestFabric fabric = new TestFabric();
    fabric.silentSpineMode = SamplingMode.PACKET;
    startFabric(fabric, TestFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, TestFabric.HEALTHY);

    drainLink(fabric);
    fabric.runWindows(20, TestFabric.HEALTHY);

    assertThat(drain.toDrain().outcome().result()).isEqualTo(Result.NOT_HELPED);
  }

  /** Host 7 is in the link's rack, and the other fault is on paths that the link shares. */
  @ParameterizedTest
  @CsvSource({"host7, 0", "host7, 10", "rack1-spine0, 10", "rack3-spine2, 10", "none, 0"})
  void reportsThatTheDrainOfAHealthyLinkDidNotHelp(String faultyLink, int earlierWindowCount) {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(faultyLink);
    TestFabric fabric = startFabric().runWindows(earlierWindowCount, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.GRANTED);

    drainLink(fabric);
    fabric.runWindows(20, fault);

    Drain.Outcome outcome = drain.toDrain().outcome();
    assertThat(outcome.result()).as(outcome.summary()).isEqualTo(Result.NOT_HELPED);
    assertThat(outcome.undoAdvised()).isTrue();
  }

  /** Paths are uncertain for some windows after the routes change, and the other fault's too. */
  @ParameterizedTest
  @CsvSource({"host7", "rack1-spine0", "rack3-spine0"})
  void confirmsTheRecoveryWhileAnotherKnownFaultLasts(String otherLink) {
    Consumer<TestFabric.Flow> otherFault = TestFabric.slowLink(otherLink);
    Consumer<TestFabric.Flow> faults = otherFault.andThen(TestFabric.slowLink(LINK));
    TestFabric fabric = startFabric().runWindows(10, faults);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, faults);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.GRANTED);

    drainLink(fabric);
    fabric.runWindows(20, otherFault);

    Drain.Outcome outcome = drain.toDrain().outcome();
    assertThat(outcome.result()).as(outcome.summary()).isEqualTo(Result.RECOVERED);
  }

  @Test
  void ignoresAKnownSlowHostThatGetsAnAlarmAfterTheDrain() {
    Consumer<TestFabric.Flow> slowHost =
        flow -> flow.isStalled = flow.hasHost(7) && flow.key.sourcePort() % 5 == 0;
    TestFabric fabric = startFabric(new TestFabric(), slowHost);
    Consumer<TestFabric.Flow> faults = slowHost.andThen(TestFabric.slowLink(LINK));
    fabric.runWindows(4, faults);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, faults);

    drainLink(fabric);
    fabric.runWindows(
        14, flow -> flow.isStalled = flow.hasHost(7) && flow.key.sourcePort() % 4 != 0);

    assertThat(drain.toQuery().ignoredLinks()).containsExactly("host7");
    assertThat(drain.toDrain().outcome().result()).isEqualTo(Result.RECOVERED);
  }

  @Test
  void confirmsTheRecoveryAfterAnIncastThatFollowsTheDrain() {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);
    TestFabric fabric = startFabric().runWindows(8, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);

    drainLink(fabric);
    fabric.runWindows(2, TestFabric.HEALTHY);
    for (int window = 0; window < 10; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(12 + sender % 18, 7));
      }
      fabric.runWindows(1, TestFabric.slowFlows(flow -> flow.destination == 7));
    }
    fabric.runWindows(12, TestFabric.HEALTHY);

    Drain.Outcome outcome = drain.toDrain().outcome();
    assertThat(outcome.result()).as(outcome.summary()).isEqualTo(Result.RECOVERED);
  }

  @Test
  void advisesNoUndoWhenAnotherFaultBeginsAfterTheDrain() {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);
    TestFabric fabric = startFabric().runWindows(8, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);

    drainLink(fabric);
    fabric.runWindows(1, TestFabric.HEALTHY).runWindows(20, TestFabric.slowLink("rack1-spine0"));

    Drain.Outcome outcome = drain.toDrain().outcome();
    assertThat(outcome.result()).as(outcome.summary()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(outcome.undoAdvised()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, VERIFIED", "false, STILL_FAULTY"})
  void verifiesAReturnWithoutTheFlowsOfALaterFault(boolean isRepaired, State expectedState) {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);
    TestFabric fabric = startFabric().runWindows(8, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);
    fabric.drainUplink(1, 2);
    Consumer<TestFabric.Flow> otherFault =
        TestFabric.slowLink("rack3-spine2").andThen(TestFabric.slowLink("rack4-spine2"));
    fabric.runWindows(14, TestFabric.HEALTHY).runWindows(10, otherFault);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    fabric.undrainUplink(1, 2);
    fabric.runWindows(36, isRepaired ? otherFault : otherFault.andThen(fault));

    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(expectedState);
  }

  @Test
  void reportsNoRecoveryIfTheDrainOnlyAvoidsAnUnnamedFault() {
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink("rack3-spine2");
    TestFabric fabric = new TestFabric();
    fabric.isGenerated =
        flow ->
            List.of(1, 3).contains(flow.source / 6) == List.of(1, 3).contains(flow.destination / 6);
    startFabric(fabric, TestFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, fault);

    drainLink(fabric);
    fabric.runWindows(20, fault);

    Drain.Outcome outcome = drain.toDrain().outcome();
    assertThat(outcome.result()).as(outcome.summary()).isNotEqualTo(Result.RECOVERED);
  }

  @Test
  void objectsToTheAdviceAndRefusesIfMaintenanceIsScheduled() {
    TestFabric fabric = startFabric();
    scheduled =
        WindowMaintenance.selectScheduledPeriods(
            List.of(
                new Maintenance("", null, "spine0", null, "test", 1, 2),
                new Maintenance("", "rack1-spine1", null, null, "test", 1, 2)),
            0,
            2);
    fabric.runWindows(8, TestFabric.slowLink(LINK));
    assertThat(fabric.verdicts.getLast().details().links())
        .anyMatch(link -> link.link().equals(LINK) && link.safeToDrain());
    String objection = observations.getFirst().objections().get(LINK);

    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(1, TestFabric.slowLink(LINK));

    assertThat(drain.getState()).isEqualTo(State.REFUSED);
    assertThat(objection)
        .contains("only one healthy link", "Scheduled maintenance is counted.")
        .isEqualTo(drain.toDrain().detail());
  }

  @Test
  void objectsToTheAdviceOfAVerdictThatGrantsHaveOutdated() {
    TestFabric fabric = startFabric();
    requestDrain(fabric.createTopology(), "rack1-spine0");
    requestDrain(fabric.createTopology(), "rack1-spine1");
    fabric.runWindows(4, TestFabric.HEALTHY).runWindows(8, TestFabric.slowLink(LINK));
    assertThat(fabric.verdicts.getLast().details().links())
        .anyMatch(link -> link.link().equals(LINK) && link.safeToDrain());
    String objection = observations.getFirst().objections().get(LINK);

    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(1, TestFabric.slowLink(LINK));

    assertThat(drain.getState()).isEqualTo(State.REFUSED);
    assertThat(objection).contains("only one healthy link").isEqualTo(drain.toDrain().detail());
  }

  @ParameterizedTest
  @CsvSource({"1, 700", "1, 30", "2, 700", "2, 30"})
  void refusesTheOnlyCableThatRecordsName(int leavesPerRack, int flowCount) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.downLinks.add("h7-1");
    fabric.flowsPerWindow = flowCount;
    // The fixture's switches deliver to both cables of a dual-homed host, even to a dead one.
    Consumer<RedundantFabric.Flow> traffic =
        flow -> flow.isExported = !flow.data.links().contains("h7-1 down");
    fabric.runWindows(HEALTHY_WINDOW_COUNT, traffic);

    for (int attempt = 0; attempt < 4; attempt++) {
      DrainProgress drain = requestDrain(fabric.createTopology(), "h7-0");
      fabric.runWindows(8, traffic);
      assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.REFUSED);
      assertThat(drain.toDrain().detail()).containsAnyOf("no other link", "sibling h7-1 works");
    }
  }

  /** Leaves 2 and 3 are the switches of hosts 6 to 11. */
  @ParameterizedTest
  @CsvSource({"2", "3"})
  void refusesIfEitherSwitchOfAnotherRackDoesNotExport(int leaf) {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.unexportedLeaf = leaf;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);

    DrainProgress drain = requestDrain(fabric.createTopology(), "t0-s0-0");
    fabric.runWindows(6, RedundantFabric.HEALTHY);

    assertThat(drain.toDrain().detail()).startsWith("Its load is not known");
  }

  @Test
  void keepsACableDrainedWhileItsHostOnlyReceives() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY);
    fabric.downLinks.add("h7-1");
    fabric.runWindows(5, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    fabric.runWindows(
        16,
        flow ->
            flow.isExported = flow.source != 7 && (flow.destination != 7 || flow.source / 6 != 1));

    assertThat(drain.getState()).isEqualTo(State.DRAINED);
  }

  @Test
  void takesNoBlackholeTowardTheSwitchForADrain() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.sendsPortStatus = true;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.blockLink("h7-1 up");
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY).runUntilAlarmChange(fault);
    assertThat(fabric.listAlarmChanges()).containsExactly("h7-1 raised");
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(16, fault);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.GRANTED);

    fabric.downLinks.add("h7-1");
    fabric.runWindows(16, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    fabric.downLinks.clear();
    fabric.runWindows(20, fault);
    assertThat(drain.getState()).isEqualTo(State.STILL_FAULTY);
  }

  @Test
  void seesTheReturnOfAPartialBlackhole() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.sendsPortStatus = true;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.blockLink("h7-1 up");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault).downLinks.add("h7-1");
    fabric.runWindows(30, RedundantFabric.HEALTHY).downLinks.clear();
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    // Only a third of the flows toward the cable stall.
    fabric.runWindows(14, fault.andThen(flow -> flow.isStalled &= flow.key.sourcePort() % 3 == 0));

    assertThat(fabric.listAlarmChanges())
        .containsExactly("h7-1 raised", "h7-1 DRAINED", "h7-1 raised");
    assertThat(drain.getState()).isEqualTo(State.STILL_FAULTY);
  }

  @Test
  void takesNoBlackholeForADrainAlthoughMostWindowsHaveNoneOfItsFlows() {
    RedundantFabric fabric = new RedundantFabric(1);
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.blockLink("h7-1 up");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault);

    for (int period = 0; period < 3; period++) {
      fabric.runWindows(3, flow -> flow.isExported = !flow.crossesLink("h7-1"));
      assertThat(drain.getState()).isEqualTo(State.GRANTED);
      fabric.runWindows(1, fault);
    }
  }

  @Test
  void takesNoBlackholeThatBeginsAfterTheGrantForADrain() {
    RedundantFabric fabric = new RedundantFabric(1);
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink("h7-1");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault);

    fabric.runWindows(8, RedundantFabric.blockLink("h7-1 up"));

    assertThat(drain.getState()).as("state of a cable in service").isEqualTo(State.GRANTED);
  }

  @Test
  @ExpectedFailure(bug = "failover-drain", message = "state after a failover")
  void takesNoFailoverForADrain() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.GRANTED);

    // The host stops sending on the cable, which still delivers flows to it.
    fabric.downLinks.add("h7-1");
    fabric.runWindows(8, RedundantFabric.HEALTHY);

    assertThat(drain.getState()).as("state after a failover").isEqualTo(State.GRANTED);
  }

  @Test
  void takesNoIdleStandbyForADrainedCable() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.activeCable = 0;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");

    fabric.runWindows(8, RedundantFabric.HEALTHY);

    assertThat(drain.toDrain().grantedMs()).as(drain.toDrain().detail()).isNotNull();
    assertThat(drain.getState()).as("state of a standby").isEqualTo(State.GRANTED);
  }

  @ParameterizedTest
  @EnumSource
  void seesTheDrainOfAStandby(Source source) {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.sendsPortStatus = source == Source.PORT_STATUS;
    fabric.activeCable = 0;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY).downLinks.add("h7-1");
    reportState(source, drain, State.DRAINED);

    fabric.runWindows(12, flow -> flow.isExported = !flow.crossesLink("h7-1"));

    assertThat(drain.getState())
        .as("state of a standby after its shutdown")
        .isEqualTo(State.DRAINED);

    fabric.downLinks.clear();
    reportState(source, drain, State.RETURNED);
    fabric.runWindows(6, flow -> flow.isExported = !flow.crossesLink("h7-1"));
    assertThat(drain.getState()).isEqualTo(State.RETURNED);
  }

  @Test
  void seesTheDrainOfAStandbyThatBecameActiveAfterItsGrant() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.activeCable = 0;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY).activeCable = -1;
    fabric.runWindows(2, RedundantFabric.HEALTHY).downLinks.add("h7-1");

    fabric.runWindows(4, RedundantFabric.HEALTHY);

    assertThat(drain.getState()).isEqualTo(State.DRAINED);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void followsAHealthyCableThatBecomesABlackholeAfterTheGrant(int leavesPerRack) {
    assertBlackholeAfterTheGrantIsNoDrain(leavesPerRack, 700);
  }

  @Test
  void takesNoNewBlackholeOfAQuietHostForADrain() {
    assertBlackholeAfterTheGrantIsNoDrain(1, 250);
  }

  private void assertBlackholeAfterTheGrantIsNoDrain(int leavesPerRack, int flowCount) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.flowsPerWindow = flowCount;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY);

    for (int window = 0; window < 30; window++) {
      fabric.runWindows(1, RedundantFabric.blockLink("h7-1 up"));
      assertThat(drain.getState()).as("state of a cable in service").isEqualTo(State.GRANTED);
    }

    // The second counter sample arrives in the third or fourth window.
    fabric.sendsPortStatus = true;
    fabric.downLinks.add("h7-1");
    fabric.runWindows(6, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);
  }

  @Test
  void seesTheReturnOfASlowCableAsABlackhole() {
    assertReturnAsABlackholeIsSeen(1, null);
  }

  @ParameterizedTest
  @EnumSource
  void seesTheReturnOfADualHomedHostsCableAsABlackhole(Source source) {
    assertReturnAsABlackholeIsSeen(2, source);
  }

  private void assertReturnAsABlackholeIsSeen(int leavesPerRack, @Nullable Source source) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.sendsPortStatus = source == Source.PORT_STATUS;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink("h7-1");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault).downLinks.add("h7-1");
    reportState(source, drain, State.DRAINED);
    fabric.runWindows(16, RedundantFabric.HEALTHY).downLinks.clear();
    assertThat(drain.getState()).isEqualTo(State.DRAINED);
    reportState(source, drain, State.RETURNED);

    fabric.runWindows(20, RedundantFabric.blockLink("h7-1 up"));

    assertThat(drain.getState()).as("state after the return").isEqualTo(State.STILL_FAULTY);
  }

  @Test
  void seesTheReturnOfABlackholeWhileItsHostIsSlow() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.sendsPortStatus = true;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.blockLink("h7-1 up");
    Consumer<RedundantFabric.Flow> slowHost = RedundantFabric.delayLink("h7-");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault).downLinks.add("h7-1");
    fabric.runWindows(16, RedundantFabric.HEALTHY).runWindows(8, slowHost);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    fabric.downLinks.clear();
    fabric.runWindows(20, slowHost.andThen(fault));

    assertThat(drain.getState()).as("state after the return").isEqualTo(State.STILL_FAULTY);
  }

  @Test
  void seesTheReturnOfAQuietHostsBlackhole() {
    assertQuietBlackholeReturns(250, Source.PORT_STATUS);
  }

  @ParameterizedTest
  @EnumSource
  void seesTheReturnOfABlackholeAtOneRecordASecond(Source source) {
    assertQuietBlackholeReturns(80, source);
  }

  private void assertQuietBlackholeReturns(int flowCount, Source source) {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.sendsPortStatus = source == Source.PORT_STATUS;
    fabric.flowsPerWindow = flowCount;
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.blockLink("h7-1 up");
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY).runWindows(4, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), "h7-1");
    fabric.runWindows(12, fault);
    assertThat(drain.getState()).isEqualTo(State.GRANTED);
    fabric.downLinks.add("h7-1");
    reportState(source, drain, State.DRAINED);
    fabric.runWindows(20, RedundantFabric.HEALTHY).downLinks.clear();
    assertThat(drain.getState()).isEqualTo(State.DRAINED);
    reportState(source, drain, State.RETURNED);

    fabric.runWindows(6, fault);
    for (int window = 0; window < 20; window++) {
      fabric.runWindows(1, fault);
      assertThat(drain.getState())
          .as("state after the return")
          .isIn(State.RETURNED, State.STILL_FAULTY);
    }
  }

  /** Connections to the host fail at its service, on whichever cable is in use. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void keepsACableDrainedWhileItsHostRefusesConnections(int leavesPerRack) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink("h7-1");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault).downLinks.add("h7-1");
    fabric.runWindows(8, RedundantFabric.HEALTHY);

    fabric.runWindows(
        24, flow -> flow.isStalled = flow.destination == 7 && flow.key.sourcePort() % 2 == 0);

    assertThat(drain.getState()).isEqualTo(State.DRAINED);
  }

  @Test
  void seesAShortDrainOfASlowCable() {
    RedundantFabric fabric = new RedundantFabric(1);
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink("h7-1");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "h7-1");
    fabric.runWindows(4, fault);

    fabric.downLinks.add("h7-1");
    fabric.runWindows(4, RedundantFabric.HEALTHY);

    assertThat(drain.getState()).isEqualTo(State.DRAINED);
  }

  @Test
  void refusesTheOnlyHealthyMemberOfABundle() {
    RedundantFabric fabric = new RedundantFabric(1);
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink("t2-s1-1");
    DrainProgress drain = requestAfterAlarm(fabric, fault, "t2-s1-0");

    fabric.runWindows(4, fault);

    assertThat(drain.toDrain().detail()).contains("its impaired sibling t2-s1-1");
  }

  private void reportState(@Nullable Source source, DrainProgress drain, State state) {
    if (source == Source.HOLDER) {
      assertThat(drain.reportState(state, timeMs)).isTrue();
    }
  }

  /** Requests {@code link} once {@code fault} has an alarm. */
  private DrainProgress requestAfterAlarm(
      RedundantFabric fabric, Consumer<RedundantFabric.Flow> fault, String link) {
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY).runUntilAlarmChange(fault);
    return requestDrain(fabric.createTopology(), link);
  }

  @Test
  void keepsAPathToARackInMaintenance() {
    TestFabric fabric = startFabric();
    List.of("rack0-spine0", "rack0-spine1", "rack1-spine2")
        .forEach(link -> requestDrain(fabric.createTopology(), link));
    fabric.runWindows(4, TestFabric.HEALTHY);
    long startMs = fabric.getWindowStartMs();
    fabric.maintenance.add(
        new Maintenance("", null, "rack0", null, "test", startMs, startMs + 600_000));
    fabric.runWindows(2, TestFabric.HEALTHY);

    DrainProgress drain = requestDrain(fabric.createTopology(), "rack1-spine3");
    fabric.runWindows(4, TestFabric.HEALTHY);

    assertThat(drain.toDrain().detail()).contains("rack1 would keep no healthy path to rack0");
  }

  @Test
  void refusesTheDrainThatWouldSeparateTwoRacks() {
    TestFabric fabric = startFabric();
    for (String link :
        List.of(
            "rack0-spine0",
            "rack0-spine1",
            "rack0-spine2",
            "rack1-spine2",
            "rack1-spine3",
            "host3")) {
      requestDrain(fabric.createTopology(), link);
    }

    fabric.runWindows(4, TestFabric.HEALTHY);

    assertThat(drains)
        .map(DrainProgress::getState)
        .containsExactly(
            State.GRANTED,
            State.GRANTED,
            State.REFUSED,
            State.GRANTED,
            State.REFUSED,
            State.REFUSED);
    assertThat(drains.get(4).toDrain().detail())
        .contains("rack1 would keep no healthy path to rack0");
  }

  @Test
  void refusesALinkWhoseAlarmMayBelongToAParallelOne() {
    TestFabric fabric = new TestFabric();
    fabric.reportsInterfaces = false;
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);
    startFabric(fabric, TestFabric.HEALTHY).runWindows(6, fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);

    fabric.runWindows(1, fault);

    assertThat(drain.getState()).isEqualTo(State.REFUSED);
    assertThat(drain.toDrain().detail()).contains("may be on a parallel link");
  }

  @Test
  void followsTheCableThroughChangesOfTheInventory() {
    TestFabric fabric = startFabric();
    DrainProgress drain = requestDrain(fabric.createTopology(), LINK);
    fabric.runWindows(4, TestFabric.HEALTHY);
    fabric.idleHostCount = 3;
    drainLink(fabric);
    fabric.runWindows(6, TestFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);

    fabric.removedLink = LINK;
    DrainProgress other = requestDrain(fabric.createTopology(), "rack4-spine2");
    fabric.runWindows(2, TestFabric.HEALTHY);

    assertThat(other.getState()).isEqualTo(State.REFUSED);
    assertThat(other.toDrain().detail()).contains(drain.toDrain().id() + " has left the inventory");
  }

  @ParameterizedTest
  @CsvSource({"1, t2-s1-1, t2-s1-1", "1, h7-1, h7-0", "2, h7-1, h7-0"})
  void drainsOneCableOfABundleOrHostAndKeepsItsSibling(
      int leavesPerRack, String link, String sibling) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    Consumer<RedundantFabric.Flow> fault = RedundantFabric.delayLink(link);
    fabric.runWindows(HEALTHY_WINDOW_COUNT, RedundantFabric.HEALTHY).runUntilAlarmChange(fault);
    DrainProgress drain = requestDrain(fabric.createTopology(), link);
    DrainProgress siblingDrain = requestDrain(fabric.createTopology(), sibling);
    fabric.runWindows(4, fault);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.GRANTED);
    assertThat(siblingDrain.getState())
        .as(siblingDrain.toDrain().detail())
        .isEqualTo(State.REFUSED);

    fabric.downLinks.add(link);
    fabric.runWindows(16, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).isEqualTo(State.DRAINED);
    assertThat(drain.toDrain().outcome())
        .extracting(Drain.Outcome::result)
        .isEqualTo(Result.RECOVERED);

    fabric.downLinks.clear();
    fabric.runWindows(26, RedundantFabric.HEALTHY);
    assertThat(drain.getState()).as(drain.toDrain().detail()).isEqualTo(State.VERIFIED);
  }

  @Test
  void changesNoVerdict() {
    TestFabric observed = startFabric();
    requestDrain(observed.createTopology(), LINK);
    observed.runWindows(8, TestFabric.slowLink(LINK));
    drains.clear();

    TestFabric unobserved = startFabric().runWindows(8, TestFabric.slowLink(LINK));

    assertThat(observed.verdicts.getLast().window())
        .isEqualTo(unobserved.verdicts.getLast().window());
  }

  private TestFabric startFabric() {
    return startFabric(new TestFabric(), TestFabric.HEALTHY);
  }

  private TestFabric startFabric(TestFabric fabric, Consumer<TestFabric.Flow> traffic) {
    fabric.workerCount = 2;
    fabric.streamedWindows.stepListener = this::advanceDrains;
    return fabric.runWindows(HEALTHY_WINDOW_COUNT, traffic);
  }

  /** The other racks avoid the spine too, because their only routes are default routes. */
  private static void drainLink(TestFabric fabric) {
    fabric.drainUplink(1, 2);
    fabric.avoidSpine(2);
  }

  private DrainProgress requestDrain(Topology topology, String link) {
    drains.add(
        new DrainProgress(
            new DrainRequest(
                link + "/" + drains.size(),
                DrainTarget.of(topology, topology.findLink(link)),
                "test",
                0)));
    return drains.getLast();
  }

  /** Applies a window as the control log does, without a budget or an expiry. */
  private void advanceDrains(InProcessStep localizer) {
    timeMs = localizer.getResult().verdict().window().endMs();
    List<DrainProgress> open = drains.stream().filter(drain -> drain.getState().isOpen()).toList();
    observations =
        localizer
            .getDrains()
            .observeDrains(open.stream().map(DrainProgress::toQuery).toList(), scheduled)
            .observations();
    for (int index = 0; index < Math.min(open.size(), observations.size()); index++) {
      DrainProgress drain = open.get(index);
      DrainObservation observation = observations.get(index);
      if (drain.getState() != State.PENDING) {
        drain.advanceWindow(observation, timeMs);
      } else {
        State decision = drain.assessWindow(observation);
        if (decision == State.REFUSED) {
          drain.changeState(decision, observation.safety().reason());
        } else if (decision == State.GRANTED) {
          drain.grantDrain(observation.safety().reason(), timeMs);
        }
      }
    }
  }
}
