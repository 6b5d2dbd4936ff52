package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.drain.state.CableRecords;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainObservation.Service;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.drain.state.DrainTraffic;
import io.waveline.drain.state.FlowCounts;
import io.waveline.window.AnalysisSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DrainLogTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Safety SAFE = new Safety(true, "Safe.");
  private static final Safety UNSAFE = new Safety(false, "Unsafe.");

  private ClusterState state = new ClusterState();
  private long windowMs = Fixtures.FIRST_WINDOW_MS;
  private long clockMs = Fixtures.FIRST_WINDOW_MS;

  @Test
  void grantsConcurrentRequestsWithinTheBudgetOfEachRegion() {
    apply(new Command.SetDrainBudget(0, new DrainBudget(2, Map.of("east", 1))));
    requestDrain("a", "east");
    requestDrain("b", "west", "east");
    requestDrain("c", "west");
    requestDrain("d", "west");
    requestDrain("e", "west");

    runWindows(1, Service.IN_SERVICE);

    assertThat(listStates("a", "b", "c", "d", "e"))
        .containsExactly(State.GRANTED, State.REFUSED, State.GRANTED, State.GRANTED, State.REFUSED);
    assertThat(getDrain("b").detail()).contains("'east'");
  }

  @ParameterizedTest
  @CsvSource({"0, 0, REFUSED", "1, 0, REFUSED", "0, 1, REFUSED", "1, 1, PENDING"})
  void renewsTheBudgetOnlyAfterAnHourOfBothWindowsAndClock(
      int windowHours, int clockHours, State expected) {
    apply(new Command.SetDrainBudget(0, new DrainBudget(1, Map.of())));
    grantDrain("a");
    apply(new Command.ReleaseDrain("a", clockMs));
    windowMs += windowHours * HOUR_MS;
    clockMs += clockHours * HOUR_MS;
    runWindows(1, Service.IN_SERVICE);

    requestDrain("b", "west");

    assertThat(listStates("a", "b")).containsExactly(State.RELEASED, expected);
  }

  @Test
  void keepsAGrantWhenTheClocksAreCorrectedByAnHour() {
    activateCurrentVersion();
    clockMs -= HOUR_MS;
    grantDrain("a");

    clockMs += HOUR_MS;
    runWindows(6, Service.IN_SERVICE);

    assertThat(getDrain("a").state()).isEqualTo(State.GRANTED);
  }

  @Test
  void takesTheHoldersReportsInTheirOrderOnceEveryMemberIsUpgraded() {
    grantDrain("a");
    assertThat(reportState("a", State.DRAINED)).isFalse();
    activateCurrentVersion();
    requestDrain("pending", "west");

    assertThat(reportState("pending", State.DRAINED)).isFalse();
    assertThat(reportState("absent", State.DRAINED)).isFalse();
    assertThat(reportState("a", State.RETURNED)).isFalse();
    assertThat(reportState("a", State.DRAINED)).isTrue();
    Drain drained = getDrain("a");
    assertThat(drained.state()).isEqualTo(State.DRAINED);
    assertThat(reportState("a", State.DRAINED)).isTrue();
    assertThat(getDrain("a")).isEqualTo(drained);
    assertThat(reportState("a", State.RETURNED)).isTrue();
    assertThat(getDrain("a").state()).isEqualTo(State.RETURNED);
    assertThat(getDrain("a").offset()).isGreaterThan(drained.offset());
    apply(new Command.ReleaseDrain("a", clockMs));
    assertThat(reportState("a", State.DRAINED)).isFalse();
  }

  @Test
  void overrulesAReportOnlyAfterTwoMinutesOfContradictionAlsoAcrossASnapshot() {
    activateCurrentVersion();
    grantDrain("a");
    reportState("a", State.DRAINED);
    byte[] snapshot = state.encodeSnapshot();
    state = new ClusterState();
    apply(new Command.Restore(snapshot, clockMs));

    runWindows(24, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.DRAINED);
    runWindows(4, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.RETURNED);
  }

  @ParameterizedTest
  @CsvSource({"true, DRAINED", "false, GRANTED"})
  void takesMovedTrafficForADrainOnceEveryMemberIsUpgraded(
      boolean isCurrentVersion, State expected) {
    if (isCurrentVersion) {
      activateCurrentVersion();
    }
    grantDrain("a");

    for (int window = 0; window < 4; window++) {
      CableRecords.Direction counts =
          window == 0 ? new CableRecords.Direction(50, 50) : new CableRecords.Direction(0, 100);
      commitWindow(
          List.of(
              createObservation("a", window == 0 ? Service.IN_SERVICE : Service.UNKNOWN, null)
                  .withCableRecords(new CableRecords(List.of(counts)))));
    }

    assertThat(getDrain("a").state()).isEqualTo(expected);
  }

  @Test
  void changesTheBudgetOnlyFromItsPresentRevision() {
    Command change = new Command.SetDrainBudget(0, new DrainBudget(9, Map.of()));

    assertThat(apply(change)).isTrue();
    assertThat(apply(change)).as("a repeat").isTrue();
    assertThat(apply(new Command.SetDrainBudget(0, DrainBudget.DEFAULT))).isFalse();
    assertThat(state.getDrains().getBudget().grantsPerHour()).isEqualTo(9);
  }

  @Test
  void aRepeatedRequestChangesNothingAndALinkHasOneOpenDrain() {
    Drain granted = grantDrain("a");

    assertThat(requestDrain("a", "west")).isTrue();
    assertThat(requestLink("a", "other", "west")).isFalse();
    requestLink("b", "link-a", "west");

    assertThat(getDrain("a")).isEqualTo(granted);
    assertThat(getDrain("b").detail()).isEqualTo("Drain a of this link is open.");
  }

  @Test
  void refusesARequestThatNoWindowDecides() {
    requestDrain("a", "west");
    for (int window = 0; window < 10; window++) {
      assertThat(getDrain("a").state()).isEqualTo(State.PENDING);
      commitWindow(List.of());
    }

    assertThat(getDrain("a").state()).isEqualTo(State.REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"3, GRANTED", "4, REFUSED"})
  void waitsForAWindowInWhichTheLoadIsKnown(int unknownWindowCount, State expected) {
    requestDrain("a", "west");
    for (int window = 0; window < unknownWindowCount; window++) {
      commitWindow(
          List.of(
              createObservation("a", Service.IN_SERVICE, new Safety(false, "Unknown.", false))));
    }

    runWindows(1, Service.IN_SERVICE);

    assertThat(getDrain("a").state()).isEqualTo(expected);
  }

  /** The localizer read its queries while drain {@code granted} was still pending. */
  @ParameterizedTest
  @CsvSource({"a, b, true, GRANTED", "a, b, false, PENDING", "b, a, true, PENDING"})
  void grantsOnlyFromAnAssessmentThatCountedEveryGrant(
      String granted, String pending, boolean isSafe, State expected) {
    requestDrain("a", "west");
    requestDrain("b", "west");
    commitWindow(List.of(createObservation(granted, Service.IN_SERVICE, SAFE)));

    commitWindow(
        List.of(
            createObservation("a", Service.IN_SERVICE, isSafe ? SAFE : UNSAFE),
            createObservation("b", Service.IN_SERVICE, SAFE)));

    assertThat(listStates(granted, pending)).containsExactly(State.GRANTED, expected);
  }

  @ParameterizedTest
  @CsvSource({"IN_SERVICE, EXPIRED", "NOT_IN_INVENTORY, RELEASED", "UNKNOWN, GRANTED"})
  void countsAGrantUntilWindowsShowThatItWasNotUsed(Service service, State expected) {
    Drain drain = grantDrain("a");

    runWindows(143, service);
    assertThat(getDrain("a").state()).isEqualTo(State.GRANTED);
    assertThat(drain.hasExpiredGrant(clockMs)).isTrue();

    runWindows(1, service);
    assertThat(getDrain("a").state()).isEqualTo(expected);
  }

  @Test
  void aDrainedLinkNeverExpiresAndAShortReturnChangesNothing() {
    grantDrain("a");
    runWindows(2, Service.OUT_OF_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.GRANTED);

    runWindows(1_000, Service.OUT_OF_SERVICE);
    runWindows(2, Service.IN_SERVICE);
    runWindows(1, Service.OUT_OF_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.DRAINED);

    runWindows(3, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.RETURNED);
    runWindows(60, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.UNVERIFIED);
  }

  @Test
  void aWindowThatEndedBeforeARequestDoesNotDecideIt() {
    clockMs += 3 * Windows.LENGTH_MS;
    requestDrain("a", "west");

    runWindows(3, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.PENDING);

    runWindows(1, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAGrantAfterAFlapUntilItExpiresOrIsReleased(boolean isReleased) {
    activateCurrentVersion();
    long expiresMs = grantDrain("a").expiresMs();
    runWindows(5, Service.OUT_OF_SERVICE);
    runWindows(65, Service.IN_SERVICE);
    assertThat(getDrain("a").state()).isEqualTo(State.UNVERIFIED);

    if (isReleased) {
      apply(new Command.ReleaseDrain("a", clockMs));
    }

    assertThat(state.getDrains().listQueries(expiresMs)).hasSize(isReleased ? 0 : 1);
    assertThat(state.getDrains().listQueries(expiresMs + 120_000)).isEmpty();
    assertThat(getDrain("a").state()).isEqualTo(State.UNVERIFIED);
  }

  @Test
  void refusesAnOverdueRequestWithoutAnyWindow() {
    activateCurrentVersion();
    grantDrain("a");
    requestDrain("b", "west");
    long timeoutMs = clockMs + DrainLog.DECISION_TIMEOUT_MS;
    assertThat(state.getDrains().hasOverdueRequest(timeoutMs)).isFalse();
    assertThat(state.getDrains().hasOverdueRequest(timeoutMs + 1)).isTrue();

    apply(new Command.RefuseOverdueDrains(timeoutMs + 1));

    assertThat(listStates("a", "b")).containsExactly(State.GRANTED, State.REFUSED);
  }

  @Test
  void keepsTheObjectionsOfTheLatestWindowInASnapshot() {
    activateCurrentVersion();
    grantDrain("a");
    Map<String, String> objections = Map.of("link-b", "Too few remain.");
    commitWindow(
        List.of(createObservation("a", Service.IN_SERVICE, null).withObjections(objections)));

    ClusterState copy = new ClusterState();
    copy.restoreSnapshot(state.encodeSnapshot());
    commitWindow(List.of());

    assertThat(copy.getDrains().getReservations(windowMs).objections()).isEqualTo(objections);
    assertThat(state.getDrains().getReservations(windowMs).objections()).isNull();
  }

  /** A member of version 11 cannot decode the timeout's command, and ignores the other changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesNewerRulesOnlyOnceEveryMemberHasThem(boolean isUpgradeComplete) {
    apply(new Command.Initialize(Fixtures.BLOB_HASH, AnalysisSettings.DEFAULT));
    apply(new Command.ActivateAnalysis(11));
    apply(new Command.StartAttempt(1, new byte[0]));
    apply(Fixtures.createCommit(1, 0));
    apply(new Command.ActivateAnalysis(13));
    if (isUpgradeComplete) {
      apply(new Command.ActivateLog(13));
    }
    state.restoreSnapshot(state.encodeSnapshot());
    grantDrain("a");
    runWindows(3, Service.OUT_OF_SERVICE);
    FlowCounts.Tail tail = new FlowCounts.Tail(500, 10, 500);
    DrainTraffic slowTraffic =
        new DrainTraffic(FlowCounts.ZERO, new FlowCounts(1000, List.of(tail, tail)), 6);
    commitWindow(
        List.of(
            new DrainObservation(
                    "a", Service.OUT_OF_SERVICE, false, false, slowTraffic, List.of(), null)
                .withLaterFault(true)));
    requestDrain("b", "west");

    assertThat(getDrain("a").outcome().undoAdvised()).isNotEqualTo(isUpgradeComplete);
    assertThat(state.getDrains().hasOverdueRequest(clockMs + HOUR_MS)).isEqualTo(isUpgradeComplete);
  }

  @Test
  void anEarlierReleaseReadsTheActivationOfTheLogAsABarrier() {
    assertThat(new Command.ActivateLog(13).encode()).startsWith(Command.createBarrier().encode());
  }

  @Test
  void timesTheGrantOfAReplayByItsWindows() {
    activateCurrentVersion();
    clockMs += 1000 * HOUR_MS;
    DrainTarget target = new DrainTarget("link-a", "s0", 1, "s1", List.of("west"));
    apply(new Command.RequestDrain(new DrainRequest("a", target, "test", clockMs, windowMs)));
    runWindows(140, Service.IN_SERVICE);
    assertThat(state.getDrains().listQueries(windowMs).getFirst().grantedMs()).isLessThan(windowMs);
    assertThat(getDrain("a").state()).isEqualTo(State.GRANTED);

    runWindows(6, Service.IN_SERVICE);

    assertThat(getDrain("a").state()).isEqualTo(State.EXPIRED);
  }

  @Test
  void aRestoreKeepsTheDrainsAndSuspendsGrantsUntilTheBudgetIsSet() {
    Drain drain = grantDrain("a");
    byte[] snapshot = state.encodeSnapshot();
    state = new ClusterState();

    apply(new Command.Restore(snapshot, clockMs));
    requestDrain("b", "west");

    assertThat(getDrain("a")).isEqualTo(drain);
    assertThat(state.getDrains().countRecentGrants("west")).isEqualTo(1);
    assertThat(getDrain("b").detail()).contains("A restore may have lost grants");
    assertThat(getDrain("b").offset()).isGreaterThan(clockMs);
    apply(new Command.SetDrainBudget(0, DrainBudget.DEFAULT));
    assertThat(grantDrain("c").state()).isEqualTo(State.GRANTED);
  }

  @Test
  void aSnapshotHasTheProgressOfATransition() {
    grantDrain("a");
    runWindows(2, Service.OUT_OF_SERVICE);
    byte[] snapshot = state.encodeSnapshot();
    state = new ClusterState();
    apply(new Command.Restore(snapshot, clockMs));

    runWindows(1, Service.OUT_OF_SERVICE);

    assertThat(getDrain("a").state()).isEqualTo(State.DRAINED);
  }

  @Test
  void aFloodOfRequestsEvictsNoGrant() {
    grantDrain("a");
    apply(new Command.ReleaseDrain("a", clockMs));
    grantDrain("b");

    for (int index = 0; index < DrainLog.MAX_DRAIN_COUNT + 10; index++) {
      assertThat(requestLink("flood" + index, "link-b", "west")).isTrue();
    }

    assertThat(state.getDrains().listDrains(0)).hasSize(DrainLog.MAX_DRAIN_COUNT);
    assertThat(listStates("a", "b")).containsExactly(State.RELEASED, State.GRANTED);
    assertThat(state.getDrains().countRecentGrants("west")).isEqualTo(2);
  }

  private boolean apply(Command command) {
    return state.apply(CommandCodec.decode(command.encode()));
  }

  private boolean reportState(String id, State reportedState) {
    return apply(new Command.SetDrainState(id, reportedState == State.DRAINED, clockMs));
  }

  private void activateCurrentVersion() {
    apply(new Command.Initialize(Fixtures.BLOB_HASH, AnalysisSettings.DEFAULT));
    apply(new Command.ActivateAnalysis(AnalysisSettings.ANALYSIS_VERSION));
  }

  private boolean requestDrain(String id, String... regions) {
    return requestLink(id, "link-" + id, regions);
  }

  private boolean requestLink(String id, String link, String... regions) {
    DrainTarget target = new DrainTarget(link, "s0", 1, "s1", List.of(regions));
    return apply(new Command.RequestDrain(new DrainRequest(id, target, "test", clockMs)));
  }

  private Drain grantDrain(String id) {
    requestDrain(id, "west");
    runWindows(1, Service.IN_SERVICE);
    return getDrain(id);
  }

  private void runWindows(int windowCount, Service service) {
    for (int window = 0; window < windowCount; window++) {
      List<DrainQuery> queries = state.getDrains().listQueries(windowMs + Windows.LENGTH_MS);
      commitWindow(
          queries.stream()
              .map(query -> createObservation(query.id(), service, query.isPending() ? SAFE : null))
              .toList());
    }
  }

  private void commitWindow(List<DrainObservation> observations) {
    windowMs += Windows.LENGTH_MS;
    clockMs += Windows.LENGTH_MS;
    state.getDrains().advanceWindow(observations, windowMs, clockMs);
  }

  private static DrainObservation createObservation(String id, Service service, Safety safety) {
    return new DrainObservation(
        id,
        service,
        false,
        false,
        new DrainTraffic(FlowCounts.ZERO, FlowCounts.ZERO, 1),
        List.of(),
        safety);
  }

  private Drain getDrain(String id) {
    return state.getDrains().findDrain(id).orElseThrow();
  }

  private List<State> listStates(String... ids) {
    return Stream.of(ids).map(id -> getDrain(id).state()).toList();
  }
}
