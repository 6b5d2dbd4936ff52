package io.waveline.cluster.state;

import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.ContentHash;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainRequest;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.WindowLine;
import java.util.List;

/**
 * An entry of the control log. Applying one twice in a row has the effect of applying it once, so a
 * proposal with an unknown result can be repeated. A blob is synced on a majority before a command
 * names it.
 */
public sealed interface Command {
  /**
   * Always refused. A node that has its result has applied all commands that were confirmed before.
   */
  static Command createBarrier() {
    return new ActivateAnalysis(0);
  }

  /** The {@code fromMs} that selects the first window not yet committed. */
  long NEXT_WINDOW = Long.MIN_VALUE;

  /** Sets the first topology and settings. Refused if there is a topology. */
  record Initialize(ContentHash topologyHash, AnalysisSettings settings) implements Command {}

  /**
   * Sets the topology from the window that contains {@code fromMs}, or from the next window to
   * commit if that is later, and fences the current attempt.
   */
  record SetTopology(ContentHash topologyHash, long fromMs) implements Command {}

  /**
   * Applies {@code change}, and moves maintenance and mutes to the new names from its first window
   * on. Refused if that window has another topology than {@code previousHash}.
   */
  record SetTopologyWithRenames(SetTopology change, ContentHash previousHash, Renames renames)
      implements Command {}

  /** Like {@link SetTopology}, for the analysis settings. */
  record SetSettings(AnalysisSettings settings, long fromMs) implements Command {}

  /**
   * Applies a change of the topology or the settings, and advances {@link
   * ClusterState#getRevision}. Refused if {@code revision} is not the present one, unless the
   * change is already in effect. A delayed request therefore cannot revert a later one.
   */
  record ChangeAtRevision(long revision, Command change) implements Command {}

  /**
   * Applies an analysis version from the next window to commit, and fences the current attempt.
   * Refused unless it is newer than the active one.
   */
  record ActivateAnalysis(int version) implements Command {}

  /** Raises {@link ClusterState#getLogVersion}. Requires that every member has {@code version}. */
  record ActivateLog(int version) implements Command {}

  /**
   * Initializes the cluster from a {@link Backup}. Refused if there is a topology. Attempts,
   * offsets, sequence numbers and advisory ids continue above {@code timeMs}, the Unix time of the
   * restore: none advances as fast as that clock, so those issued after the backup are lower.
   *
   * @param expectsFullTables whether full tables replace the backup's routes; false in entries of
   *     earlier releases
   * @param omittedBlobs the blobs of {@code snapshot} that were lost before the backup
   */
  record Restore(
      byte[] snapshot, long timeMs, boolean expectsFullTables, List<ContentHash> omittedBlobs)
      implements Command {
    public Restore(byte[] snapshot, long timeMs) {
      this(snapshot, timeMs, /* expectsFullTables= */ true, List.of());
    }
  }

  /**
   * Adds route updates and advances the watermark of {@code regions}, or of the whole fabric if
   * there are none. The routing watermark follows the slowest of {@code fabricRegions}.
   */
  record AppendRoutes(
      long watermarkMs, RoutePayload payload, List<String> regions, List<String> fabricRegions)
      implements Command {}

  /**
   * Applies {@code append}, and adds {@code growthBytes} to {@link
   * ClusterState#getLargeRouteBytes}. Refused if that sum would exceed {@code maxTotalBytes},
   * because batches that the proposer has not counted took the memory.
   */
  record AppendLargeRoutes(AppendRoutes append, long growthBytes, long maxTotalBytes)
      implements Command {}

  /** The entry in logs of the first release, whose updates up to the routing watermark are void. */
  record AppendRoutesV1(long watermarkMs, RoutePayload payload) implements Command {}

  /**
   * Takes the routing watermark back to {@code timeMs}, and fences the attempt. Refused unless the
   * watermark is later, and no published window depends on later routes.
   */
  record RewindRoutes(long timeMs) implements Command {}

  /**
   * Forgets the watermarks of regions after {@code limitMs}, and dates the updates after it at
   * {@code timeMs}. Refused unless there is such a region and the routing watermark is earlier.
   */
  record RewindRegions(long limitMs, long timeMs) implements Command {}

  /**
   * Applies {@code append}, an {@link AppendRoutes} or {@link AppendLargeRoutes}, if {@code stamp}
   * is a takeover or the next number of the regions' writer. A repeat is accepted without effect.
   */
  record WriteRoutes(WriterStamp stamp, Command append) implements Command {
    List<String> getRegions() {
      return (append instanceof AppendLargeRoutes large ? large.append() : (AppendRoutes) append)
          .regions();
    }
  }

  /**
   * Stops waiting for the route feeds whose watermark is before {@code untilMs}. Their regions'
   * routes are unknown from that watermark until the feed returns. Refused if there is none.
   */
  record ExpireRouteFeeds(long untilMs) implements Command {}

  /**
   * Replaces route entries with a snapshot. Refused unless it follows the latest snapshot.
   *
   * @param isTrimmed whether to keep only the changes that the present settings need
   */
  record CompactRoutes(RouteLog.Snapshot snapshot, boolean isTrimmed) implements Command {}

  /** The entry in logs of earlier releases; see {@link RouteLog#getReloadCount}. */
  record CompactRoutesV1(RouteLog.Snapshot snapshot) implements Command {}

  /** Refused unless {@code attempt} is {@link ClusterState#getNextAttempt}. */
  record StartAttempt(long attempt, byte[] assignment) implements Command {}

  record RegisterSender(String senderId) implements Command {}

  record ExpireSender(String senderId) implements Command {}

  /** Adds or removes a name. Requires {@link DeclaredSenders#MIN_LOG_VERSION}. */
  record DeclareSender(String name, boolean isDeclared) implements Command {}

  /**
   * Publishes a window. Refused unless the attempt is current and the window is the next one.
   *
   * @param partitionBlobs empty below {@link CheckpointLog#MIN_LOG_VERSION}
   */
  record CommitWindow(
      long attempt,
      WindowLine line,
      List<AlarmChange> alarmChanges,
      List<AdvisoryChange> advisoryChanges,
      ContentHash checkpointHash,
      ContentHash verdictHash,
      ContentHash manifestHash,
      long publishedMs,
      CheckpointManifest partitionBlobs)
      implements Command {
    /** Commits a checkpoint of one blob. */
    public CommitWindow(
        long attempt,
        WindowLine line,
        List<AlarmChange> alarmChanges,
        List<AdvisoryChange> advisoryChanges,
        ContentHash checkpointHash,
        ContentHash verdictHash,
        ContentHash manifestHash,
        long publishedMs) {
      this(
          attempt,
          line,
          alarmChanges,
          advisoryChanges,
          checkpointHash,
          verdictHash,
          manifestHash,
          publishedMs,
          CheckpointManifest.getDefaultInstance());
    }
  }

  /**
   * Decides requests and advances drains by the window that ends at {@code endMs}. Refused unless
   * the attempt is current, the window is committed and has the present topology, and no later one
   * is reported. Requires {@link DrainLog#supportsReports}.
   */
  record ReportDrains(long attempt, long endMs, long timeMs, DrainReport report)
      implements Command {}

  /** Stands for {@code commit} and {@link ReportDrains} until every member has the latter. */
  record CommitWindowWithDrains(CommitWindow commit, List<DrainObservation> observations)
      implements Command {}

  /**
   * Records a request for a drain, as pending or as refused. The command is refused if its id has
   * another link, or if the log is full.
   */
  record RequestDrain(DrainRequest request) implements Command {}

  /** Refuses the pending drains whose timeout has passed at {@code timeMs}. */
  record RefuseOverdueDrains(long timeMs) implements Command {}

  /** Ends a drain if it is open, and its grant in any case. Refused if the id is unknown. */
  record ReleaseDrain(String id, long timeMs) implements Command {}

  /**
   * The holder's report that it has drained the link, or else returned it to service. Refused
   * unless the drain has that state or can enter it. Requires {@link
   * DrainLog#acceptsHolderReports}.
   */
  record SetDrainState(String id, boolean isDrained, long timeMs) implements Command {}

  /** Refused unless {@code revision} is {@link DrainLog#getBudgetRevision}, or it is a repeat. */
  record SetDrainBudget(long revision, DrainBudget budget) implements Command {}

  /** Like {@link CommitWindow}, for all windows up to {@code endMs}, which are idle. */
  record CommitGap(long attempt, long startMs, long endMs, long publishedMs) implements Command {}

  /**
   * Decides that the windows of a span are published without messages. Refused unless the attempt
   * is current and the span starts at the next window.
   */
  record SkipWindows(long attempt, SkippedWindows.Decision decision) implements Command {}

  /**
   * Records where the time of a window went. Refused unless the window is committed. Requires
   * {@link TimingLog#MIN_LOG_VERSION}.
   */
  record RecordTiming(WindowTiming timing) implements Command {}

  /** A part of a command that is too large for one entry. The last part applies the command. */
  record Fragment(ContentHash commandHash, int index, boolean isLast, byte[] content)
      implements Command {}

  /**
   * An operator's action. Refused unless alarm {@code sequence} of {@code link} is open.
   *
   * @param muteMs the duration of the {@link MutedAlarm}; 0 in entries of log version 2, which have
   *     none
   * @param muteStartMs the mute counts from this time or the latest window's end, whichever is
   *     later; 0 in entries without it
   */
  record SupersedeAlarm(
      String link, long sequence, String comment, long publishedMs, long muteMs, long muteStartMs)
      implements Command {}

  /**
   * Adds a period of maintenance, which begins no earlier than the next window to commit. Refused
   * if it ends before that, if the log is full, or if its id has another target or reason.
   */
  record StartMaintenance(Maintenance period) implements Command {}

  /**
   * Shortens a period of maintenance to {@code endMs}, or to the next window to commit if that is
   * later. Refused if the id is unknown.
   */
  record EndMaintenance(String id, long endMs) implements Command {}

  /** Records that {@code receiver} has confirmed the alarm feed up to {@code offset}. */
  record SetDeliveryCursor(String receiver, long offset) implements Command {}

  /** Adds a page to the archive. Refused unless its windows are recent and not archived yet. */
  record ArchiveWindows(ArchivePage page) implements Command {}

  /** Replaces the oldest full page of windows with its blob. */
  record SealWindowPage(long pageIndex, ContentHash pageHash) implements Command {}

  /** Replaces the oldest full page of alarm events with its blob. */
  record SealAlarmPage(long pageIndex, ContentHash pageHash) implements Command {}

  /** Replaces the oldest full page of advisory events with its blob. */
  record SealAdvisoryPage(long pageIndex, ContentHash pageHash) implements Command {}

  default byte[] encode() {
    return CommandCodec.encode(this);
  }
}
