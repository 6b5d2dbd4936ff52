package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.attribution.causes.ConnectionOverhead;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SignaturePolicyTest {
  private static final long ONSET_MS = 1_800_000_000_000L;
  private static final int WINDOW_COUNT = 60;

  // The defaults describe a delay in one direction between switches, under flow sampling.
  private boolean canAlarm = true;
  private boolean isHostLink;
  private Source source = Source.FLOW_DURATIONS;
  private Symptom symptom = Symptom.LATENCY;
  private double measuredLossRate;
  private boolean isLoadKnown = true;
  private boolean mayBeUnexported;
  private int samplingInterval = 100;
  private PortState portState = PortState.UNKNOWN;
  private List<Double> discardRates = List.of();
  private boolean hasSubmillisecondDurations;
  private boolean hasRisenLoad;
  private boolean mayBeStoppedSwitch;
  private long impairmentEndMs = Long.MAX_VALUE;
  private boolean hasFlowSurge;
  private double affectedShare = 1;
  private double delayMs = 2;
  private double heavyLossEvidence;
  private double backoffEvidence;
  private double directionEvidence;
  private boolean hasNewFlowsOnLastService = true;
  private List<Double> serviceEvidences = List.of(90.0, 80.0, 70.0, 20.0, 10.0);
  private double undelayedShare = 0.7;
  private double windowMegabytes = 1;
  private double queueWeight = 20;
  private double similarQueueWeight = 15;
  private boolean hasDistinctTimeouts;
  private double knownFactor = 1;
  private double factorEvidence;
  private double loadRise;
  private boolean hasShiftedTraffic;
  private double msPerMegabyte;
  private double timeoutRate;
  private double hostActivityEvidence;
  private double faultEvidence = 270;
  private Map<String, Double> margins = Map.of();
  private IntPredicate isWin = _ -> true;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesNoAlarmForTheDelayOfKnownQueuesUnlessCountersShowSpareCapacity(boolean isHost) {
    isHostLink = isHost;
    assertThat(findAlarmWindow()).isEmpty();
    portState = PortState.SPARE_CAPACITY;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void waitsLongerForAnUnusualDelayIfFewQueuesAreKnownOrCountersAreDue() {
    similarQueueWeight = 0;
    assertThat(findAlarmWindow()).hasValue(5);
    portState = PortState.PENDING;
    assertThat(findAlarmWindow()).hasValue(10);
    portState = PortState.UNKNOWN;
    queueWeight = 1;
    assertThat(findAlarmWindow()).hasValue(10);
    isWin = window -> window != 5;
    assertThat(findAlarmWindow()).hasValue(15);
    delayMs = 30;
    assertThat(findAlarmWindow()).hasValue(2);
  }

  @Test
  void waitsForFurtherSlicesIfALongDelayHasACeiling() {
    symptom = Symptom.REDUCED_RATE;
    similarQueueWeight = 0;
    delayMs = 30;
    assertThat(findAlarmWindow()).hasValue(5);
    msPerMegabyte = 10_000;
    assertThat(findAlarmWindow()).hasValue(5);
  }

  @Test
  void raisesNoAlarmBeforeQueuesAreKnownUnlessNoQueueHasTheImpairment() {
    queueWeight = 0;
    similarQueueWeight = 0;
    symptom = Symptom.LOSS;
    timeoutRate = 0.008;
    assertThat(findAlarmWindow()).isEmpty();
    timeoutRate = 0.03;
    assertThat(findAlarmWindow()).hasValue(10);

    symptom = Symptom.REDUCED_RATE;
    msPerMegabyte = 10;
    assertThat(findAlarmWindow()).isEmpty();
    delayMs = 20;
    assertThat(findAlarmWindow()).hasValue(10);
    isHostLink = true;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsOverwhelmingLossOrSpareCapacityOnALinkWhoseLoadHasRisen() {
    similarQueueWeight = 0;
    loadRise = 0.1;
    assertThat(findAlarmWindow()).isEmpty();
    symptom = Symptom.LOSS;
    heavyLossEvidence = 10;
    assertThat(findAlarmWindow()).isEmpty();
    heavyLossEvidence = 100;
    assertThat(findAlarmWindow()).hasValue(1);
    heavyLossEvidence = 0;
    portState = PortState.SPARE_CAPACITY;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void raisesNoAlarmForAnUplinkWhoseHostsAreSlow() {
    directionEvidence = 30;
    factorEvidence = 240;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void countsTheFlowsBehindACeilingWithLessConfidenceIfLossLowersIt() {
    symptom = Symptom.REDUCED_RATE;
    msPerMegabyte = 1000;
    assertThat(findAlarmWindow()).hasValue(5);
    timeoutRate = 0.008;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsStableWinsForOverwhelmingLossOnAHostLinkWhoseLoadHasRisen() {
    setHostLoss();
    heavyLossEvidence = 200;
    serviceEvidences = List.of(90.0, 80.0, 70.0, 60.0, 50.0);
    isWin = window -> window == 20 || window == 21;
    assertThat(findAlarmWindow()).hasValue(20);
    loadRise = 0.2;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsAMarginOverAConnectionWaitThatGrowsWithTheEvidence() {
    margins = Map.of(ConnectionOverhead.NAME, 60.0);
    setHostLoss();
    faultEvidence = 1000;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void takesNoQueueSizeFromASingleLinkAmongSeveral() {
    similarQueueWeight = 1;
    queueWeight = 3;
    assertThat(findAlarmWindow()).isEmpty();
    queueWeight = 4;
    assertThat(findAlarmWindow()).hasValue(10);
    queueWeight = 12;
    similarQueueWeight = 2;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void countsNoWindowAsClearInWhichAWaitPrecedesAFailedCheck() {
    isHostLink = true;
    similarQueueWeight = 0;
    isWin =
        window -> {
          // The check fails only while the policy also waits for further slices.
          windowMegabytes = window <= 9 ? 0.001 : 1;
          return true;
        };
    queueWeight = 4;
    assertThat(findAlarmWindow()).hasValue(11);
  }

  @Test
  void needsOverwhelmingEvidenceOfARunningHostDuringASurge() {
    isHostLink = true;
    hasShiftedTraffic = true;
    symptom = Symptom.FLAPPING;
    hostActivityEvidence = 20;
    assertThat(findAlarmWindow()).isEmpty();
    hostActivityEvidence = 50;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void raisesNoAlarmWhileCountersShowAFullLink() {
    symptom = Symptom.LOSS;
    heavyLossEvidence = 8;
    assertThat(findAlarmWindow()).hasValue(5);
    heavyLossEvidence = 100;
    assertThat(findAlarmWindow()).hasValue(1);
    portState = PortState.FULL;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForAPacketDeficitThatBulkFlowsCanCause() {
    source = Source.PACKET_DEFICIT;
    symptom = Symptom.LOSS;
    measuredLossRate = 0.003;
    assertThat(findAlarmWindow()).isEmpty();
    measuredLossRate = 0.03;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void raisesAnAlarmUnderAnUnknownLoadOnlyIfNoQueueFitsTheFlows() {
    isLoadKnown = false;
    mayBeUnexported = true;
    samplingInterval = 1;
    heavyLossEvidence = 100;
    assertThat(findAlarmWindow()).isEmpty();
    symptom = Symptom.BLACKHOLE;
    mayBeUnexported = false;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void raisesTheAlarmForBothDirectionsOnceTheLinkIsLocalized() {
    directionEvidence = 30;
    assertThat(findAlarmWindow()).hasValue(5);
    canAlarm = false;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForFlappingUnlessTheHostRunsOrItsPortIsDown() {
    isHostLink = true;
    symptom = Symptom.FLAPPING;
    hostActivityEvidence = Math.log(21);
    assertThat(findAlarmWindow()).isEmpty();
    portState = PortState.DOWN;
    assertThat(findAlarmWindow()).hasValue(1);
    portState = PortState.UNKNOWN;
    hostActivityEvidence = 20;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @Test
  void needsFourWinsWithBackoffForLossThatLeavesFewFlowsUndelayed() {
    setHostLoss();
    heavyLossEvidence = 500;
    serviceEvidences = List.of(600.0, 600.0, 600.0, 600.0);
    faultEvidence = 2400;
    factorEvidence = 2200;
    undelayedShare = 0.07;
    margins = Map.of(ConnectionOverhead.NAME, 100.0);
    backoffEvidence = 20;
    assertThat(findAlarmWindow()).isEmpty();
    backoffEvidence = 60;
    assertThat(findAlarmWindow()).hasValue(4);
    undelayedShare = 0;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmIfOneFixedWaitFitsBetterThanRepeatedTimeouts() {
    setHostLoss();
    backoffEvidence = -50;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void takesNoServiceWithOnlyLongConnectionsAsSparedByHeavyLoss() {
    setHostLoss();
    heavyLossEvidence = 300;
    serviceEvidences = List.of(1500.0, 500.0, 250.0, 150.0, -60.0);
    assertThat(findAlarmWindow()).isEmpty();
    hasNewFlowsOnLastService = false;
    assertThat(findAlarmWindow()).isPresent();
    heavyLossEvidence = 20;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmFromDurationsWithoutASymptom() {
    samplingInterval = 1;
    assertThat(findAlarmWindow()).isPresent();
    symptom = Symptom.UNKNOWN;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForLossThatDelaysEveryFlow() {
    setHostLoss();
    undelayedShare = 0.02;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForLossThatSparesTheOtherServices() {
    setHostLoss();
    serviceEvidences = List.of(900.0, 800.0, 700.0, 1.0, -1.0);
    assertThat(findAlarmWindow()).isEmpty();
    serviceEvidences = List.of(900.0, 800.0, 700.0, 600.0, 500.0, 400.0, -1.0);
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForLossOnTheFlowsOfOneReceiveQueue() {
    setHostLoss();
    affectedShare = 0.3;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void delaysTheAlarmAfterLostWindowsUnlessTheLossIsOverwhelming() {
    setHostLoss();
    isWin = window -> window > 20;
    assertThat(findAlarmWindow()).hasValue(35);
    heavyLossEvidence = 100;
    serviceEvidences = Collections.nCopies(5, 50.0);
    assertThat(findAlarmWindow()).hasValue(21);
  }

  @Test
  void raisesNoAlarmForALateWinOnceCountersShowThatTheLoadHasEnded() {
    portState = PortState.SPARE_CAPACITY;
    isWin = window -> window == 18 || window == 19;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsBothDirectionsForLossOnAHostWithOneService() {
    setHostLoss();
    serviceEvidences = List.of(900.0);
    assertThat(findAlarmWindow()).isEmpty();
    directionEvidence = 300;
    assertThat(findAlarmWindow()).hasValue(4);
  }

  @Test
  void raisesNoAlarmForLossWithTheDelayOfAShortQueue() {
    setHostLoss();
    delayMs = 0.5;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void raisesNoAlarmForADelayThatAHostFactorFitsNearlyAsWell() {
    isHostLink = true;
    portState = PortState.SPARE_CAPACITY;
    factorEvidence = 150;
    assertThat(findAlarmWindow()).hasValue(1);
    factorEvidence = 240;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsDistinctTimeoutsForLossBesideASlowdownThatMayBeAQueue() {
    setHostLoss();
    knownFactor = 50;
    assertThat(findAlarmWindow()).isEmpty();
    hasDistinctTimeouts = true;
    assertThat(findAlarmWindow()).hasValue(4);
  }

  @Test
  void raisesNoAlarmIfOneOfManyWinsPassesTheChecks() {
    setHostLoss();
    isWin =
        window -> {
          undelayedShare = window == 20 ? 0.7 : 0.02;
          return true;
        };
    assertThat(findAlarmWindow()).isEmpty();
    isWin =
        window -> {
          undelayedShare = window >= 20 ? 0.7 : 0.02;
          return true;
        };
    assertThat(findAlarmWindow()).hasValue(23);
  }

  @Test
  void waitsForFurtherSlicesOnceTheExportedLoadHasRisen() {
    samplingInterval = 1;
    assertThat(findAlarmWindow()).hasValue(1);
    hasRisenLoad = true;
    assertThat(findAlarmWindow()).hasValue(5);
  }

  @Test
  void raisesNoAlarmForHostLossInASurgeOfFlowsUnlessThePortDiscardsNothing() {
    setHostLoss();
    hasFlowSurge = true;
    assertThat(findAlarmWindow()).hasValue(4);
    serviceEvidences = List.of(900.0);
    directionEvidence = 300;
    assertThat(findAlarmWindow()).isEmpty();
    portState = PortState.SPARE_CAPACITY;
    assertThat(findAlarmWindow()).hasValue(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesNoAlarmForLossThatThePortsDiscardsExplain(boolean isHost) {
    setHostLoss();
    isHostLink = isHost;
    heavyLossEvidence = 100;
    portState = PortState.DISCARDING;
    discardRates = List.of(0.01);
    assertThat(findAlarmWindow()).isEmpty();
    discardRates = List.of(0.0002);
    assertThat(findAlarmWindow()).isPresent();
    heavyLossEvidence = 0;
    samplingInterval = 1;
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void needsDiscardsInBothDirectionsToDoubtLossInBoth() {
    symptom = Symptom.LOSS;
    directionEvidence = 100;
    portState = PortState.DISCARDING;
    discardRates = List.of(0.01);
    assertThat(findAlarmWindow()).isPresent();
    discardRates = List.of(0.01, 0.01);
    assertThat(findAlarmWindow()).isEmpty();
  }

  @Test
  void spareCapacityDoesNotRuleOutTheBriefDelayOfBursts() {
    delayMs = 0.3;
    assertThat(findAlarmWindow()).isEmpty();
    portState = PortState.SPARE_CAPACITY;
    assertThat(findAlarmWindow()).isEmpty();
    symptom = Symptom.REDUCED_RATE;
    msPerMegabyte = 2;
    assertThat(findAlarmWindow()).isEmpty();
    msPerMegabyte = 20;
    assertThat(findAlarmWindow()).hasValue(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PENDING", "SPARE_CAPACITY"})
  void raisesNoAlarmForADelayThatTheHostsStackCanAdd(PortState state) {
    isHostLink = true;
    similarQueueWeight = 0;
    portState = state;
    assertThat(findAlarmWindow()).isPresent();
    delayMs = 1.07;
    assertThat(findAlarmWindow()).as("alarm for a slow stack").isEmpty();
  }

  @Test
  void raisesNoAlarmForTheDelayOfAHostsStackWithoutPortCounters() {
    raisesNoAlarmForADelayThatTheHostsStackCanAdd(PortState.UNKNOWN);
  }

  @Test
  void raisesNoAlarmForTheDelayOfAHostsStackInAnUnsampledExport() {
    isHostLink = true;
    samplingInterval = 1;
    delayMs = 0.55;
    assertThat(findAlarmWindow()).as("alarm for a slow stack").isEmpty();
  }

  /** These are the records of {@code MildHostLinkFaultTest}, with a shorter delay. */
  @Test
  @ExpectedFailure(bug = "W69", message = "alarm for a slow stack")
  void raisesNoAlarmForTheDelayOfAHostsStackWithMicrosecondTimestamps() {
    hasSubmillisecondDurations = true;
    isHostLink = true;
    samplingInterval = 1;
    delayMs = 0.3;
    assertThat(findAlarmWindow()).as("alarm for a slow stack").isEmpty();
  }

  @Test
  void raisesNoAlarmBetweenSwitchesIfTheSparedFlowsAreThoseOfAService() {
    samplingInterval = 1;
    affectedShare = 0.5;
    assertThat(findAlarmWindow()).isPresent();
    serviceEvidences = List.of(200.0, 90.0, -20.0);
    assertThat(findAlarmWindow()).as("alarm for a starved traffic class").isEmpty();
    portState = PortState.SPARE_CAPACITY;
    assertThat(findAlarmWindow()).isPresent();
  }

  @Test
  void delaysTheAlarmOfASoleUplinkUnlessItsSwitchForwards() {
    symptom = Symptom.BLACKHOLE;
    assertThat(findAlarmWindow()).hasValue(1);
    mayBeStoppedSwitch = true;
    assertThat(findAlarmWindow()).hasValue(SignaturePolicy.LASTING_WIN_COUNT);
  }

  @Test
  void raisesNoAlarmOnASoleUplinkForOutagesThatEndedDuringTheWait() {
    symptom = Symptom.FLAPPING;
    mayBeStoppedSwitch = true;
    impairmentEndMs = ONSET_MS + 30_000;
    assertThat(findAlarmWindow()).isEmpty();
  }

  private void setHostLoss() {
    isHostLink = true;
    symptom = Symptom.LOSS;
    delayMs = 0.1;
    heavyLossEvidence = 20;
    assertThat(findAlarmWindow()).isPresent();
  }

  /** Returns the window of the alarm, counted from 1. */
  private OptionalInt findAlarmWindow() {
    PolicyState state = PolicyState.INITIAL;
    for (int window = 1; window <= WINDOW_COUNT; window++) {
      if (isWin.test(window)) {
        Decision decision = AlarmPolicy.DEFAULT.decide(createEvidence(window), state);
        if (decision.isAlarm()) {
          return OptionalInt.of(window);
        }
        state = decision.state();
      }
    }
    return OptionalInt.empty();
  }

  private FaultEvidence createEvidence(int window) {
    int serviceCount = serviceEvidences.size();
    List<Double> shares = new ArrayList<>(Collections.nCopies(serviceCount, 1.0 / serviceCount));
    if (!hasNewFlowsOnLastService) {
      shares.set(serviceCount - 1, 0.0);
    }
    return new FaultEvidence(
        "L1",
        ONSET_MS + window * Windows.LENGTH_MS,
        ONSET_MS,
        ONSET_MS,
        canAlarm,
        isHostLink,
        /* isIsolatedHostCable= */ false,
        source,
        measuredLossRate,
        symptom,
        new FaultEvidence.Load(
            100,
            isLoadKnown,
            mayBeUnexported,
            samplingInterval,
            portState,
            discardRates,
            hasRisenLoad,
            hasFlowSurge,
            /* hasUnconfirmedPeak= */ false),
        new FaultEvidence.Flows(
            500,
            /* isPacketSampled= */ false,
            hasSubmillisecondDurations,
            new FaultEvidence.Impairment(
                faultEvidence,
                affectedShare,
                delayMs,
                msPerMegabyte,
                timeoutRate,
                heavyLossEvidence,
                backoffEvidence,
                hasDistinctTimeouts,
                /* isDistinctOutage= */ symptom == Symptom.BLACKHOLE
                    || symptom == Symptom.FLAPPING),
            new FaultEvidence.Breadth(directionEvidence, serviceEvidences, shares),
            new FaultEvidence.RoundTrips(
                100, (int) (100 * undelayedShare), undelayedShare, windowMegabytes),
            new FaultEvidence.Queues(queueWeight, similarQueueWeight),
            new FaultEvidence.HostFactor(knownFactor, factorEvidence),
            new FaultEvidence.Controls(loadRise, hasShiftedTraffic),
            hostActivityEvidence,
            /* ownStallsUntilMs= */ Long.MAX_VALUE,
            mayBeStoppedSwitch,
            Math.min(impairmentEndMs, ONSET_MS + window * Windows.LENGTH_MS),
            margins));
  }
}
