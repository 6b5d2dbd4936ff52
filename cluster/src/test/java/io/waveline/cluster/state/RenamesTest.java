package io.waveline.cluster.state;

import static io.waveline.cluster.state.Fixtures.createCommit;
import static io.waveline.cluster.state.Fixtures.getWindowMs;
import static io.waveline.cluster.state.Fixtures.raise;
import static io.waveline.cluster.state.Fixtures.recover;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state passes through a snapshot after every command. */
class RenamesTest {
  private ClusterState state = new ClusterState();
  private int topologyCount;
  private int windowCount;

  @BeforeEach
  void commitFirstWindow() {
    applyCommand(new Command.Initialize(new ContentHash(0, 0), AnalysisSettings.DEFAULT));
    commitWindow(raise("a"));
  }

  @Test
  void maintenanceFollowsTwoRenamesInOneWindow() {
    startMaintenance(1, 6);
    commitWindow();
    renameLinks(2, "a", "b");
    renameLinks(2, "b", "c");
    commitWindow();
    applyCommand(new Command.EndMaintenance("M1", getWindowMs(4)));

    assertThat(listMaintainedLinks()).containsExactly("", "a", "c", "c", "", "", "");
  }

  @Test
  void maintenanceFollowsASwapThatWasScheduledBeforeIt() {
    renameLinks(3, "a", "b", "b", "a");
    startMaintenance(1, 5);
    List<String> expected = List.of("", "a", "a", "b", "b", "", "");

    while (windowCount < 6) {
      assertThat(listMaintainedLinks()).isEqualTo(expected);
      commitWindow();
    }
  }

  @Test
  void scheduledMaintenanceFollowsARenameUnlessThatIsCancelled() {
    startMaintenance(4, 6);
    renameLinks(3, "a", "b");
    assertThat(listMaintainedLinks()).containsExactly("", "", "", "", "b", "b", "");

    applyCommand(new Command.SetTopology(new ContentHash(0, 0), Command.NEXT_WINDOW));
    assertThat(listMaintainedLinks()).containsExactly("", "", "", "", "a", "a", "");
  }

  @Test
  void maintenanceThatHasJustEndedExcludesItsFlowsUnderTheNewName() {
    startMaintenance(1, 2);
    renameLinks(3, "a", "b");

    assertThat(listMaintainedLinks()).containsExactly("", "a", "", "b", "", "", "");
  }

  @Test
  void refusesRenamesOfAnotherTopology() {
    assertThat(state.apply(createChange(1, new ContentHash(0, 9), "a", "b"))).isFalse();
  }

  @Test
  void muteFollowsARenameAndEndsWithAnAlarmForTheNewId() {
    applyCommand(new Command.SupersedeAlarm("a", 1, "known", 1, 20_000, 1));
    renameLinks(2, "a", "b");
    commitWindow();
    commitWindow(recover("a"));
    commitWindow(raise("b"));
    assertThat(state.getOpenAlarms()).isEmpty();
    assertThat(state.getMutedAlarms()).map(muted -> muted.alarm().link()).containsExactly("b");

    commitWindow();
    assertThat(state.getOpenAlarms()).map(AlarmEvent::link).containsExactly("b");
  }

  @Test
  void muteOfARenamedLinkEndsWithoutAnAlarmIfTheDetectorRaisesNone() {
    applyCommand(new Command.SupersedeAlarm("a", 1, "replaced", 1, 10_000, 1));
    renameLinks(1, "a", "b");
    commitWindow(recover("a"));
    commitWindow();
    assertThat(state.getMutedAlarms()).isEmpty();
    assertThat(state.getOpenAlarms()).isEmpty();

    commitWindow(raise("b"));
    assertThat(state.getOpenAlarms()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"COMPLETE, 23, 0", "COMPLETE, 24, 1", "INCOMPLETE, 60, 0"})
  void muteOfARenamedLinkEndsAfterTwoObservedMinutesWithoutAFault(
      WindowLine.Status status, int quietWindowCount, int expectedAlarmCount) {
    applyCommand(new Command.ActivateAnalysis(13));
    applyCommand(new Command.SupersedeAlarm("a", 1, "replaced", 1, 3_600_000, 1));
    renameLinks(1, "a", "b");
    for (int index = 0; index < quietWindowCount; index++) {
      commitWindow(status);
    }

    commitWindow(raise("b"));

    assertThat(state.getOpenAlarms()).hasSize(expectedAlarmCount);
  }

  @ParameterizedTest
  @CsvSource({"14, false, 0", "14, true, 1", "13, false, 1"})
  void muteOfARenamedLinkLastsWhileTheDetectorKeepsTheAlarmOfAFormerId(
      int logVersion, boolean endsFormerAlarm, int expectedAlarmCount) {
    applyCommand(new Command.ActivateLog(logVersion));
    commitWindow(raise("other"));
    applyCommand(new Command.SupersedeAlarm("other", 1, "known", 1, 3_600_000, 1));
    applyCommand(new Command.SupersedeAlarm("a", 1, "intermittent", 1, 3_600_000, 1));
    renameLinks(2, "a", "b");
    commitWindow();
    renameLinks(3, "b", "c");
    for (int index = 0; index < 30; index++) {
      commitWindow();
    }
    if (endsFormerAlarm) {
      commitWindow(recover("a"));
    }

    commitWindow(raise("c"));

    assertThat(state.getOpenAlarms()).hasSize(expectedAlarmCount);
  }

  @ParameterizedTest
  @CsvSource({"14, 1", "15, 0"})
  void muteFollowsItsCableToTheIdOfAnotherMutedLink(int logVersion, int expectedAlarmCount) {
    muteTwoLinks(logVersion);
    renameLinks(2, "a", "c", "b", "a");
    commitWindow(recover("a"));

    commitWindow(raise("c"), raise("a"));

    assertThat(state.getOpenAlarms()).hasSize(expectedAlarmCount);
  }

  @Test
  void muteStaysConfirmedIfItsRenameIsReverted() {
    muteTwoLinks(15);
    renameLinks(2, "a", "c");
    commitWindow();

    renameLinks(3, "c", "a");

    assertThat(state.getMutedAlarms()).hasSize(2).noneMatch(MutedAlarm::awaitsDetector);
  }

  private void muteTwoLinks(int logVersion) {
    applyCommand(new Command.ActivateLog(logVersion));
    commitWindow(raise("b"));
    applyCommand(new Command.SupersedeAlarm("a", 1, "known", 1, 3_600_000, 1));
    applyCommand(new Command.SupersedeAlarm("b", 1, "known", 1, 3_600_000, 1));
  }

  @Test
  void grantsCountAMaintenanceThatBeginsAfterAScheduledRename() {
    startMaintenance(4, 6);
    renameLinks(3, "a", "b");

    assertThat(state.getDrains().selectScheduledMaintenance(getWindowMs(2)))
        .isEqualTo(
            WindowMaintenance.selectScheduledPeriods(
                Stream.of("a", "b")
                    .map(link -> new Maintenance("M1", link, null, null, "optics", 1, 2))
                    .toList(),
                0,
                2));
  }

  @ParameterizedTest
  @CsvSource({"13, a, agg, east", "14, b, spine, west"})
  void drainAndBudgetFollowARenameOnceAllMembersDo(
      int logVersion, String expectedLink, String expectedDevice, String expectedRegion) {
    applyCommand(new Command.ActivateLog(logVersion));
    applyCommand(new Command.SetDrainBudget(0, new DrainBudget(4, Map.of("east", 1))));
    DrainTarget target = new DrainTarget("a", "agg", 7, "tor", List.of("east"));
    applyCommand(new Command.RequestDrain(new DrainRequest("d", target, "test", getWindowMs(1))));

    applyCommand(
        createChange(
            2,
            state.getTopologyHash(getWindowMs(2)),
            Map.of(
                new MaintenanceTarget(Scope.LINK, "a"), "b",
                new MaintenanceTarget(Scope.DEVICE, "agg"), "spine",
                new MaintenanceTarget(Scope.REGION, "east"), "west")));
    assertThat(state.getDrains().findDrain("d").orElseThrow().target()).isEqualTo(target);
    commitWindow();

    assertThat(state.getDrains().findDrain("d").orElseThrow().target())
        .isEqualTo(
            new DrainTarget(expectedLink, expectedDevice, 7, "tor", List.of(expectedRegion)));
    assertThat(state.getDrains().getBudget().regions()).isEqualTo(Map.of(expectedRegion, 1));
  }

  @Test
  void drainOfARemovedCableDoesNotFollowTheCableThatTakesItsId() {
    applyCommand(new Command.ActivateLog(14));
    DrainTarget target = new DrainTarget("a", "agg", 7, "tor", List.of(""));
    applyCommand(new Command.RequestDrain(new DrainRequest("d", target, "test", getWindowMs(1))));

    renameLinks(1, "b", "a");
    commitWindow();
    assertThat(state.getDrains().findDrain("d").orElseThrow().link()).isEqualTo("a (removed)");

    renameLinks(2, "a", "b");
    assertThat(state.getDrains().findDrain("d").orElseThrow().link()).isEqualTo("a");
  }

  private List<String> listMaintainedLinks() {
    return IntStream.range(0, 7)
        .mapToObj(
            index ->
                state.getMaintenance().listPeriods(getWindowMs(index)).stream()
                    .map(Maintenance::link)
                    .collect(Collectors.joining()))
        .toList();
  }

  private void startMaintenance(int firstIndex, int endIndex) {
    applyCommand(
        new Command.StartMaintenance(
            new Maintenance(
                "M1", "a", null, null, "optics", getWindowMs(firstIndex), getWindowMs(endIndex))));
  }

  private void renameLinks(int windowIndex, String... pairs) {
    applyCommand(createChange(windowIndex, state.getTopologyHash(getWindowMs(windowIndex)), pairs));
  }

  private Command createChange(int windowIndex, ContentHash previousHash, String... pairs) {
    Map<MaintenanceTarget, String> names = new LinkedHashMap<>();
    for (int index = 0; index < pairs.length; index += 2) {
      names.put(
          new MaintenanceTarget(MaintenanceTarget.Scope.LINK, pairs[index]), pairs[index + 1]);
    }
    return createChange(windowIndex, previousHash, names);
  }

  private Command createChange(
      int windowIndex, ContentHash previousHash, Map<MaintenanceTarget, String> names) {
    return new Command.SetTopologyWithRenames(
        new Command.SetTopology(new ContentHash(0, ++topologyCount), getWindowMs(windowIndex)),
        previousHash,
        new Renames(names));
  }

  private void commitWindow(AlarmChange... changes) {
    commitWindow(WindowLine.Status.COMPLETE, changes);
  }

  private void commitWindow(WindowLine.Status status, AlarmChange... changes) {
    applyCommand(new Command.StartAttempt(state.getNextAttempt(), new byte[0]));
    applyCommand(createCommit(state.getAttempt(), windowCount++, status, changes));
  }

  private void applyCommand(Command command) {
    assertThat(state.apply(CommandCodec.decode(command.encode()))).as("%s", command).isTrue();
    byte[] snapshot = state.encodeSnapshot();
    state = new ClusterState();
    state.restoreSnapshot(snapshot);
  }
}
