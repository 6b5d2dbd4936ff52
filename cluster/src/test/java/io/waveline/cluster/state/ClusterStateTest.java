package io.waveline.cluster.state;

import static io.waveline.cluster.state.Fixtures.BLOB_HASH;
import static io.waveline.cluster.state.Fixtures.createCommit;
import static io.waveline.cluster.state.Fixtures.getWindowMs;
import static io.waveline.cluster.state.Fixtures.raise;
import static io.waveline.cluster.state.Fixtures.recover;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  private static final ContentHash FIRST_TOPOLOGY = new ContentHash(0, 1);
  private static final ContentHash SECOND_TOPOLOGY = new ContentHash(0, 2);

  private final ClusterState state = new ClusterState();

  @BeforeEach
  void startFirstAttempt() {
    assertThat(apply(new Command.Initialize(FIRST_TOPOLOGY, AnalysisSettings.DEFAULT))).isTrue();
    assertThat(apply(new Command.StartAttempt(1, new byte[] {7}))).isTrue();
  }

  @Test
  void commitsOnlyTheNextWindowOfTheCurrentAttempt() {
    assertThat(apply(createCommit(1, 5))).isTrue();
    assertThat(apply(createCommit(1, 5))).isFalse();
    assertThat(apply(createCommit(1, 7))).isFalse();
    assertThat(apply(new Command.StartAttempt(3, new byte[0]))).isFalse();
    assertThat(apply(new Command.StartAttempt(2, new byte[0]))).isTrue();
    assertThat(apply(createCommit(1, 6))).isFalse();
    assertThat(apply(createCommit(2, 6))).isTrue();

    assertThat(state.getFirstWindowStartMs()).isEqualTo(getWindowMs(5));
    assertThat(state.getNextWindowStartMs()).isEqualTo(getWindowMs(7));
    assertThat(state.getRecentWindow(getWindowMs(6)).attempt()).isEqualTo(2);
    assertThat(state.getRecentWindow(getWindowMs(6) + 1)).isNull();
    assertThat(state.getTotals()).isEqualTo(new WindowTotals(2, 0, 11));
  }

  @Test
  void topologyChangeFencesTheAttemptAndSparesPublishedWindows() {
    apply(createCommit(1, 0));
    apply(new Command.SetTopology(FIRST_TOPOLOGY, Command.NEXT_WINDOW));
    assertThat(state.isAttemptFenced()).isFalse();

    apply(new Command.SetTopology(SECOND_TOPOLOGY, getWindowMs(-10)));

    assertThat(state.getTopologyHash(getWindowMs(0))).isEqualTo(FIRST_TOPOLOGY);
    assertThat(state.getTopologyHash(getWindowMs(1))).isEqualTo(SECOND_TOPOLOGY);
    assertThat(apply(createCommit(1, 1))).isFalse();
    apply(new Command.StartAttempt(2, new byte[0]));
    assertThat(apply(createCommit(2, 1))).isTrue();
    assertThat(apply(new Command.Initialize(FIRST_TOPOLOGY, AnalysisSettings.DEFAULT))).isFalse();
  }

  @Test
  void laterChangeReplacesAScheduledOne() {
    apply(createCommit(1, 0));
    apply(new Command.SetTopology(SECOND_TOPOLOGY, getWindowMs(9) + 1));
    assertThat(state.getTopologyHash(getWindowMs(8))).isEqualTo(FIRST_TOPOLOGY);
    assertThat(state.getTopologyHash(getWindowMs(9))).isEqualTo(SECOND_TOPOLOGY);

    apply(new Command.SetTopology(FIRST_TOPOLOGY, Command.NEXT_WINDOW));

    assertThat(state.getUpcomingTopologies().values()).containsOnly(FIRST_TOPOLOGY);
  }

  @Test
  void operatorSupersedesOnlyTheNamedAlarm() {
    apply(createCommit(1, 0, raise("a"), raise("b")));
    assertThat(apply(new Command.SupersedeAlarm("a", 2, "replaced", 1, 10_000, 1))).isFalse();
    assertThat(apply(new Command.SupersedeAlarm("a", 1, "replaced", 1, 10_000, 1))).isTrue();
    apply(createCommit(1, 1, recover("a")));
    apply(createCommit(1, 2, raise("a")));
    assertThat(apply(new Command.SupersedeAlarm("a", 1, "replaced", 1, 10_000, 1))).isFalse();

    assertThat(state.getOpenAlarms()).extracting(AlarmEvent::offset).containsExactly(4L, 2L);
    assertThat(state.getAlarms().getEntries().copyTail(0, state.getLastAlarmOffset()))
        .map(AlarmLog.Entry::event)
        .extracting(AlarmEvent::offset, AlarmEvent::link, AlarmEvent::sequence, AlarmEvent::reason)
        .containsExactly(
            tuple(1L, "a", 1L, null),
            tuple(2L, "b", 1L, null),
            tuple(3L, "a", 2L, AlarmReason.OPERATOR),
            tuple(4L, "a", 3L, null));
  }

  @Test
  void raisesAMutedAlarmAgainInTheFirstCompleteWindowUnlessTheLinkRecovers() {
    apply(createCommit(1, 0, raise("a"), raise("b")));
    apply(new Command.SupersedeAlarm("a", 1, "still faulty", 1, 10_000, 1));
    apply(new Command.SupersedeAlarm("b", 1, "replaced", 1, 10_000, 1));
    apply(createCommit(1, 1, recover("b")));
    assertThat(state.getMutedAlarms())
        .extracting(muted -> muted.alarm().link(), MutedAlarm::comment, MutedAlarm::untilMs)
        .containsExactly(tuple("a", "still faulty", getWindowMs(3)));
    apply(createCommit(1, 2, WindowLine.Status.INCOMPLETE));
    assertThat(state.getOpenAlarms()).isEmpty();

    apply(createCommit(1, 3));

    assertThat(state.getMutedAlarms()).isEmpty();
    assertThat(state.getOpenAlarms())
        .extracting(AlarmEvent::link, AlarmEvent::sequence, AlarmEvent::safeToDrain)
        .containsExactly(tuple("a", 3L, false));
    apply(createCommit(1, 4, recover("a")));
    assertThat(state.getOpenAlarms()).isEmpty();
  }

  @Test
  void endsAMuteOnlyAfterTwoMinutesOfCompleteWindows() {
    apply(createCommit(1, 0, raise("a"), raise("b")));
    apply(new Command.ActivateAnalysis(5));
    apply(new Command.StartAttempt(2, new byte[0]));
    apply(new Command.SupersedeAlarm("a", 1, "still faulty", 1, 600_000, 1));
    apply(new Command.SupersedeAlarm("b", 1, "replaced", 1, 600_000, 1));
    assertThat(apply(new Command.CommitGap(2, getWindowMs(1), getWindowMs(200), 1))).isTrue();
    apply(createCommit(2, 200, WindowLine.Status.INCOMPLETE));
    for (int window = 201; window < 224; window++) {
      apply(createCommit(2, window));
    }
    assertThat(state.getOpenAlarms()).isEmpty();

    apply(createCommit(2, 224, recover("b")));

    assertThat(state.getOpenAlarms()).extracting(AlarmEvent::link).containsExactly("a");
  }

  @Test
  void raisesAMutedAlarmAgainInTheFirstWindowThatShowsTheFault() {
    apply(createCommit(1, 0, raise("a")));
    apply(new Command.ActivateAnalysis(AnalysisSettings.ANALYSIS_VERSION));
    apply(new Command.StartAttempt(2, new byte[0]));
    apply(new Command.SupersedeAlarm("a", 1, "replaced", 1, 10_000, 1));
    Findings confirmed = new Findings(List.of(), List.of(), List.of(), List.of(), List.of("a"));
    apply(createCommit(2, 1, WindowLine.Status.COMPLETE, confirmed));
    apply(createCommit(2, 2));
    apply(createCommit(2, 3));
    assertThat(state.getOpenAlarms()).isEmpty();

    apply(createCommit(2, 4, WindowLine.Status.COMPLETE, confirmed));

    assertThat(state.getOpenAlarms()).extracting(AlarmEvent::sequence).containsExactly(3L);
  }

  /** The detector reports the repair only after the congestion that hides it. */
  @Test
  void raisesNoAlarmAtTheEndOfAMuteWhileCongestionHidesTheRepair() {
    apply(createCommit(1, 0, raise("a")));
    apply(new Command.ActivateAnalysis(AnalysisSettings.ANALYSIS_VERSION));
    apply(new Command.StartAttempt(2, new byte[0]));
    assertThat(apply(new Command.SupersedeAlarm("a", 1, "replaced", 1, 180_000, 1))).isTrue();
    Findings congestion =
        new Findings(List.of(), List.of(new Findings.Congestion("a", 1)), List.of(), List.of());
    for (int window = 1; window < 60; window++) {
      apply(
          createCommit(
              2, window, WindowLine.Status.COMPLETE, window < 42 ? congestion : Findings.NONE));
    }
    assertThat(apply(createCommit(2, 60, recover("a")))).isTrue();

    assertThat(state.getLastAlarmOffset()).as("events of a repaired link").isEqualTo(2);
  }

  @Test
  void recognizesABackupOfAnotherHistory() throws IOException {
    apply(createCommit(1, 0));
    byte[] archive = writeBackup();
    apply(createCommit(1, 1));
    assertThat(canReplace(archive)).isTrue();

    state.restoreSnapshot(new ClusterState().encodeSnapshot());
    startFirstAttempt();
    assertThat(apply(createCommit(1, 9))).isTrue();

    assertThat(canReplace(archive)).isFalse();
    assertThat(canReplace(Arrays.copyOf(archive, 50))).isTrue();
    assertThat(canReplace("name,role,region,address,ecmp_hash\n".getBytes(UTF_8))).isFalse();
  }

  @Test
  void restoredClusterReplacesOnlyTheBackupsThatItContains() throws IOException {
    apply(createCommit(1, 0));
    byte[] older = writeBackup();
    apply(createCommit(1, 1, raise("a")));
    byte[] restoredSnapshot = state.encodeSnapshot();
    byte[] restored = writeBackup();
    assertThat(apply(new Command.SupersedeAlarm("a", 1, "replaced", 1, 0, 1))).isTrue();
    byte[] withLaterEvent = writeBackup();
    state.restoreSnapshot(restoredSnapshot);
    apply(createCommit(1, 2));
    byte[] withLaterWindow = writeBackup();

    state.restoreSnapshot(new ClusterState().encodeSnapshot());
    assertThat(apply(new Command.Restore(restoredSnapshot, 1_000_000))).isTrue();
    long attempt = state.getNextAttempt();
    apply(new Command.StartAttempt(attempt, new byte[0]));
    Map<ContentHash, byte[]> pages = new HashMap<>();
    PagedLog<CommittedWindow> windows = state.getWindows();
    for (int window = 2; window < 1_000; window++) {
      if (window < 5 || window == 999) {
        for (byte[] archive : List.of(older, restored, withLaterEvent, withLaterWindow)) {
          assertThat(Backup.canReplace(new ByteArrayInputStream(archive), state, pages::get))
              .as("before window %d", window)
              .isEqualTo(Arrays.equals(archive, older) || Arrays.equals(archive, restored));
        }
      }
      assertThat(
              apply(
                  window == 3
                      ? createCommit(attempt, window, raise("b"))
                      : createCommit(attempt, window)))
          .isTrue();
      if (windows.canSealPage()) {
        byte[] page = windows.encodePage(windows.copyTail(0, windows.getPageSize()));
        pages.put(ContentHash.of(page), page);
        assertThat(apply(new Command.SealWindowPage(0, ContentHash.of(page)))).isTrue();
      }
    }
    assertThat(pages).hasSize(1);
  }

  private byte[] writeBackup() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Backup.writeArchive(state.encodeSnapshot(), _ -> new byte[0], output);
    return output.toByteArray();
  }

  private boolean canReplace(byte[] archive) throws IOException {
    return Backup.canReplace(new ByteArrayInputStream(archive), state, _ -> new byte[0]);
  }

  @Test
  void keepsDeclaredSendersInASnapshotOnlyWhileThereAreSome() {
    byte[] before = state.encodeSnapshot();
    assertThat(apply(new Command.DeclareSender("east-1", true))).isTrue();
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(state.encodeSnapshot());
    assertThat(restored.getDeclaredSenders().getNames()).containsExactly("east-1");

    assertThat(apply(new Command.DeclareSender("east-1", false))).isTrue();
    assertThat(state.encodeSnapshot()).isEqualTo(before);
  }

  @Test
  void activationFencesTheAttemptAndAppliesFromTheNextWindow() {
    apply(createCommit(1, 0));
    assertThat(apply(new Command.ActivateAnalysis(4))).isTrue();
    assertThat(apply(new Command.ActivateAnalysis(3))).isFalse();
    assertThat(apply(createCommit(1, 1))).isFalse();
    assertThat(state.getAnalysisVersion(getWindowMs(0))).isEqualTo(2);
    assertThat(state.getAnalysisVersion(getWindowMs(1))).isEqualTo(4);
  }

  /** A member of version 15 halts at a route batch with prefix sets. */
  @Test
  void upgradeBeforeTheFirstWindowKeepsTheLogVersionUntilEveryMemberIsUpgraded() {
    apply(new Command.ActivateAnalysis(15));
    apply(new Command.ActivateAnalysis(17));
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(state.encodeSnapshot());

    assertThat(state.getActiveAnalysisVersion()).isEqualTo(17);
    assertThat(state.getLogVersion()).isEqualTo(15);
    assertThat(restored.getLogVersion()).isEqualTo(15);
    apply(new Command.ActivateLog(17));
    assertThat(state.getLogVersion()).isEqualTo(17);
  }

  @Test
  void foundingVersionIsTheLogVersionAlsoAfterAnUpgradeBeforeTheFirstWindow() {
    apply(new Command.ActivateAnalysis(17));
    assertThat(state.getLogVersion()).isEqualTo(17);

    apply(new Command.ActivateAnalysis(18));
    assertThat(state.getLogVersion()).isEqualTo(17);
  }

  @Test
  void listsTheOffsetsThatEachRestoreLost() {
    apply(createCommit(1, 0));
    Command restore = new Command.Restore(state.encodeSnapshot(), 1_000);
    apply(createCommit(1, 1, raise("a")));
    ClusterState restored = new ClusterState();

    restored.apply(restore);
    restored.apply(new Command.StartAttempt(1_001, new byte[] {7}));
    assertThat(restored.apply(createCommit(1_001, 1, raise("b")))).isTrue();

    ClusterState restoredTwice = new ClusterState();
    restoredTwice.apply(new Command.Restore(restored.encodeSnapshot(), 2_000));

    assertThat(restoredTwice.getAlarmOffsets().listGaps())
        .containsExactly(
            new FeedOffsets.Gap(state.getLastAlarmOffset(), 1_000),
            new FeedOffsets.Gap(1_002, 2_000));
    assertThat(restoredTwice.getAdvisoryOffsets().listGaps())
        .containsExactly(new FeedOffsets.Gap(1, 1_000), new FeedOffsets.Gap(1_002, 2_000));
  }

  @Test
  void restoredFeedSkipsTheNumbersThatWereIssuedAfterTheBackup() {
    apply(createCommit(1, 0, raise("a"), raise("b")));
    Command restore =
        CommandCodec.decode(new Command.Restore(state.encodeSnapshot(), 1_000).encode());
    assertThat(apply(restore)).isFalse();
    ClusterState leader = new ClusterState();
    assertThat(leader.apply(restore)).isTrue();
    state.restoreSnapshot(leader.encodeSnapshot());

    assertThat(apply(createCommit(1, 1))).isFalse();
    assertThat(apply(new Command.StartAttempt(1_001, new byte[] {7}))).isTrue();
    apply(createCommit(1_001, 1, recover("a"), raise("c")));

    assertThat(state.getAlarms().getEntries().copyTail(1, 4))
        .map(AlarmLog.Entry::event)
        .extracting(
            AlarmEvent::offset, AlarmEvent::link, AlarmEvent::sequence, AlarmEvent::supersedes)
        .containsExactly(
            tuple(2L, "b", 1L, null),
            tuple(1_001L, "a", 1_001L, 1L),
            tuple(1_002L, "c", 1_001L, null));
    assertThat(
            LongStream.of(Long.MIN_VALUE, 0, 1, 2, 7, 1_000, 1_001, 1_002, Long.MAX_VALUE)
                .map(state.getAlarmOffsets()::findIndexAfter))
        .containsExactly(0L, 0L, 1L, 2L, 2L, 2L, 3L, 4L, 4L);
  }

  @Test
  void repeatedCommandsAndRestoredSnapshotsGiveTheSameState() {
    List<Command> commands =
        List.of(
            new Command.RegisterSender("relay"),
            new Command.RegisterSender("replay"),
            new Command.ExpireSender("replay"),
            new Command.AppendRoutes(
                9, new RoutePayload.Empty(), List.of("east"), List.of("east", "west")),
            new Command.AppendRoutesV1(10, new RoutePayload.Inline(new byte[] {4})),
            new Command.AppendRoutesV1(11, new RoutePayload.Empty()),
            new Command.AppendRoutesV1(12, new RoutePayload.Stored(BLOB_HASH)),
            new Command.CompactRoutesV1(
                new RouteLog.Snapshot(BLOB_HASH, 1, Long.MIN_VALUE, Long.MIN_VALUE)),
            createCommit(1, 0, raise("a"), raise("b")),
            new Command.SupersedeAlarm("a", 1, "replaced", 1, 10_000, 1),
            new Command.SetDeliveryCursor("pager", 2),
            new Command.SetSettings(
                AnalysisSettings.withDefaults(2_000L, null, null, null, null), getWindowMs(4)),
            new Command.ActivateAnalysis(3),
            new Command.StartAttempt(2, new byte[] {8}),
            new Command.SetTopology(SECOND_TOPOLOGY, Command.NEXT_WINDOW));
    for (Command command : commands) {
      ClusterState restored = new ClusterState();
      restored.restoreSnapshot(state.encodeSnapshot());
      assertThat(apply(command)).as(command.toString()).isTrue();
      restored.apply(command);
      restored.apply(command);
      assertThat(restored.encodeSnapshot())
          .as(command.toString())
          .isEqualTo(state.encodeSnapshot());
    }
  }

  @Test
  void keepsRecentWindowsWhenSealingAPage() {
    int windowCount = ClusterState.RECENT_WINDOW_COUNT + ClusterState.WINDOW_PAGE_SIZE;
    for (int index = 0; index < windowCount; index++) {
      assertThat(apply(new Command.SealWindowPage(0, BLOB_HASH))).isFalse();
      apply(createCommit(1, index));
    }
    assertThat(apply(new Command.SealWindowPage(1, BLOB_HASH))).isFalse();
    assertThat(apply(new Command.SealWindowPage(0, SECOND_TOPOLOGY))).isTrue();
    assertThat(state.getFirstRecentWindowStartMs())
        .isEqualTo(getWindowMs(ClusterState.WINDOW_PAGE_SIZE));
    assertThat(state.getRetainedBlobs()).contains(FIRST_TOPOLOGY, SECOND_TOPOLOGY, BLOB_HASH);
  }

  @Test
  void refusesUnknownFormatVersions() {
    byte[] snapshot = state.encodeSnapshot();
    snapshot[0] = 9;
    assertThatThrownBy(() -> state.restoreSnapshot(snapshot))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("version 9");
    assertThatThrownBy(() -> CommandCodec.decode(new byte[] {9, 1}))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("version 9");
    assertThat(state.getAttempt()).isEqualTo(1);
  }

  private boolean apply(Command command) {
    return state.apply(CommandCodec.decode(command.encode()));
  }
}
