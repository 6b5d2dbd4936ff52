package io.waveline.cluster.state;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.drain.state.DrainObservation;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What every node agrees on: a deterministic function of the committed {@link Command}s. */
public final class ClusterState {
  /** Stands for a window's start before any window is committed. */
  public static final long NO_WINDOW = Long.MIN_VALUE;

  /** At least this many of the latest windows keep their verdict, manifest, routes and topology. */
  public static final int RECENT_WINDOW_COUNT = 720;

  static final int WINDOW_PAGE_SIZE = 240;

  /** Window lines are kept for 90 days. */
  private static final int MAX_WINDOW_PAGE_COUNT = 90 * 72;

  private static final int SNAPSHOT_FORMAT_VERSION = 4;

  /** Applies until the first {@link Command.ActivateAnalysis}; its release logged no version. */
  private static final int INITIAL_ANALYSIS_VERSION = 2;

  /** Log entries of earlier analysis versions must keep their effect when they are replayed. */
  private static final int MIN_VERSION_WITH_MUTE_EXTENSION = 5;

  private static final int MIN_VERSION_WITH_CONFIRMED_ALARMS = 8;
  private static final int MIN_VERSION_WITH_FEED_ASSIGNMENTS = 10;
  private static final int MIN_VERSION_WITH_FORMER_MUTES = 14;
  private static final int MIN_VERSION_WITH_CONFIRMED_REASON = 16;

  /** From this log version on, renames include absent cables, and a mute replaces a former one. */
  static final int MIN_VERSION_WITH_ABSENT_CABLES = 15;

  /** Up to this version, {@link Command.ActivateAnalysis} also activated the rules of the log. */
  private static final int MAX_VERSION_WITHOUT_LOG_ACTIVATION = 12;

  /** Up to this version, so did any activation before the first window, even in an upgrade. */
  private static final int MAX_VERSION_WITH_EARLY_LOG_ACTIVATION = 15;

  private final List<Runnable> listeners = new ArrayList<>();
  private final Timeline<ContentHash> topologies = new Timeline<>();
  private final Timeline<AnalysisSettings> settings = new Timeline<>();
  private final Timeline<Integer> analysisVersions = new Timeline<>();
  private final RouteLog routes =
      new RouteLog(() -> getActiveAnalysisVersion() >= MIN_VERSION_WITH_FEED_ASSIGNMENTS);
  private final SortedSet<String> senders = new TreeSet<>();
  private final DeclaredSenders declaredSenders = new DeclaredSenders();
  private final SortedMap<String, Long> deliveryCursors = new TreeMap<>();
  private final PagedLog<CommittedWindow> windows =
      new PagedLog<>(
          WINDOW_PAGE_SIZE,
          RECENT_WINDOW_COUNT,
          MAX_WINDOW_PAGE_COUNT,
          CommittedWindow::writeTo,
          CommittedWindow::readFrom);
  private final AlarmLog alarms = new AlarmLog();
  private final AdvisoryLog advisories = new AdvisoryLog();
  private final ArchiveLog archive = new ArchiveLog();
  private final WindowGaps gaps = new WindowGaps();
  private final SkippedWindows skippedWindows = new SkippedWindows();
  private final MaintenanceLog maintenance = new MaintenanceLog();
  private final DrainLog drains = new DrainLog(this::getLogVersion, maintenance);
  private final TimingLog timings = new TimingLog();
  private final CheckpointLog checkpoints = new CheckpointLog();
  private final CommandFragments fragments = new CommandFragments();
  private final List<SnapshotPart> parts =
      List.of(archive, skippedWindows, maintenance, drains, declaredSenders, timings, checkpoints);
  private long firstWindowStartMs = NO_WINDOW;
  private WindowTotals totals = WindowTotals.ZERO;
  private long attempt;
  private byte @Nullable [] assignment;
  private boolean attemptFenced;
  private long changeCount;
  private long largeRouteBytes;

  /** The version of the latest {@link Command.ActivateLog} or of the founding, or 0. */
  private int activatedLogVersion;

  /** Counts the fences that this process has applied. It is no part of the replicated state. */
  private long fenceCount;

  /** The time of the latest {@link Command.Restore}, or 0. */
  private long restoreMs;

  /** The blobs that the backup of the latest {@link Command.Restore} lacked. */
  private SequencedSet<ContentHash> omittedBlobs = new LinkedHashSet<>();

  public ClusterState() {
    analysisVersions.setValue(NO_WINDOW, INITIAL_ANALYSIS_VERSION);
  }

  /** Registers a task that runs on the event loop after commands or a snapshot were applied. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** Returns the number of the latest attempt, or 0 before the first. */
  public long getAttempt() {
    return attempt;
  }

  public long getNextAttempt() {
    return Math.max(attempt, restoreMs) + 1;
  }

  public byte @Nullable [] getAssignment() {
    return assignment;
  }

  /**
   * Returns whether the topology, the settings or the analysis version changed since the attempt
   * started. Its commits are then refused, because it may have analyzed later windows with the
   * previous version.
   */
  public boolean isAttemptFenced() {
    return attemptFenced;
  }

  long getFenceCount() {
    return fenceCount;
  }

  public SortedSet<String> getSenders() {
    return Collections.unmodifiableSortedSet(senders);
  }

  public DeclaredSenders getDeclaredSenders() {
    return declaredSenders;
  }

  /** Returns the revision of the topology and settings together, which is 0 without a topology. */
  public long getRevision() {
    return hasTopology() ? 1 + changeCount : 0;
  }

  public boolean hasTopology() {
    return !topologies.isEmpty();
  }

  /** Requires {@link #hasTopology}. */
  public ContentHash getTopologyHash(long windowStartMs) {
    return topologies.getValue(windowStartMs);
  }

  /** Returns the largest route margin of the next window's settings and the scheduled ones. */
  public long computeMaxRouteMarginMs() {
    return settings.getVersionsFrom(getNextWindowStartMs()).values().stream()
        .mapToLong(AnalysisSettings::computeRouteUncertaintyMs)
        .max()
        .orElse(0);
  }

  /** Returns the topology of the next window and those scheduled after it, by first window. */
  public NavigableMap<Long, ContentHash> getUpcomingTopologies() {
    return topologies.getVersionsFrom(getNextWindowStartMs());
  }

  /** Requires {@link #hasTopology}. */
  public AnalysisSettings getSettings(long windowStartMs) {
    return settings.getValue(windowStartMs);
  }

  /** Returns the start of the oldest retained settings. Requires a topology. */
  public long getSettingsRetainedFromMs() {
    return settings.getVersionsFrom(Long.MIN_VALUE).firstKey();
  }

  /** Returns the analysis version of a recent or future window. */
  public int getAnalysisVersion(long windowStartMs) {
    return analysisVersions.getValue(windowStartMs);
  }

  /** Returns the version that a node needs for a role in the windows that are not committed. */
  public int getActiveAnalysisVersion() {
    return getAnalysisVersion(Long.MAX_VALUE);
  }

  /**
   * Returns the analysis version that every member has. Older members go on applying the log after
   * a majority has activated a version, so new commands, snapshot parts and effects of commands
   * depend on this one. No member of a history is older than its first version.
   */
  public int getLogVersion() {
    int firstVersion =
        Math.min(getAnalysisVersion(Long.MIN_VALUE), MAX_VERSION_WITH_EARLY_LOG_ACTIVATION);
    return analysisVersions.getVersionsFrom(Long.MIN_VALUE).values().stream()
        .filter(version -> version <= MAX_VERSION_WITHOUT_LOG_ACTIVATION)
        .reduce(Math.max(activatedLogVersion, firstVersion), Math::max);
  }

  public long getRoutingWatermarkMs() {
    return routes.getWatermarkMs();
  }

  /** Returns the watermark of each region while the feeds are regional, and otherwise nothing. */
  public SortedMap<String, Long> getRegionWatermarksMs() {
    return routes.getRegionWatermarksMs();
  }

  /**
   * Returns the last watermark of each region whose route feed has expired. The empty name stands
   * for the feed of the whole fabric.
   */
  public SortedMap<String, Long> getExpiredRouteFeeds() {
    return routes.getExpiredFeeds().listWatermarks();
  }

  /** Returns false while every route feed has expired. */
  public boolean isAwaitingRouteFeed() {
    return getExpiredRouteFeeds().isEmpty() || !getRegionWatermarksMs().isEmpty();
  }

  /** Returns whether every route that the window depends on is committed. */
  public boolean isWindowRouted(long windowStartMs) {
    return hasTopology()
        && routes.getWatermarkMs() >= getSettings(windowStartMs).getRoutingToMs(windowStartMs);
  }

  /** Returns the start of the first window that was ever committed, or {@link #NO_WINDOW}. */
  public long getFirstWindowStartMs() {
    return firstWindowStartMs;
  }

  /** Returns the start of the only window that can be committed, or {@link #NO_WINDOW} for any. */
  public long getNextWindowStartMs() {
    return getWindowStartMs(windows.getEndIndex());
  }

  /** Like {@link #getNextWindowStartMs}, but passes over the windows that are to be skipped. */
  public long getNextAnalyzedWindowMs() {
    return skippedWindows.findAnalyzedWindowMs(getNextWindowStartMs());
  }

  public @Nullable CommittedWindow getLastWindow() {
    return firstWindowStartMs == NO_WINDOW
        ? null
        : getWindow(getNextWindowStartMs() - Windows.LENGTH_MS);
  }

  /**
   * Returns null if the window is not committed, or is too old: see {@link #RECENT_WINDOW_COUNT}.
   */
  public @Nullable CommittedWindow getRecentWindow(long windowStartMs) {
    return windowStartMs < getFirstRecentWindowStartMs()
            || windowStartMs >= getNextWindowStartMs()
            || windowStartMs != Windows.getStartMs(windowStartMs)
        ? null
        : getWindow(windowStartMs);
  }

  /** Returns whether the window was published as part of a gap, without any message. */
  public boolean isInGap(long windowStartMs) {
    return gaps.findLine(windowStartMs) != null;
  }

  public ArchiveLog getArchive() {
    return archive;
  }

  /**
   * Returns the end of a run of up to {@code maxCount} windows from the recent one at {@code
   * startMs} that have one topology and one version of the settings. A gap counts as no window.
   */
  public long findUniformSpanEndMs(long startMs, int maxCount) {
    return Math.min(
        getWindowStartMs(getWindowIndex(startMs) + maxCount),
        Math.min(topologies.findNextChangeMs(startMs), settings.findNextChangeMs(startMs)));
  }

  public SkippedWindows getSkippedWindows() {
    return skippedWindows;
  }

  /** Returns the oldest window of {@link #getRecentWindow}, or {@link #NO_WINDOW}. */
  public long getFirstRecentWindowStartMs() {
    return getWindowStartMs(windows.getTailIndex());
  }

  /** Returns the {@code raised} events that are not superseded, ordered by link. */
  public List<AlarmEvent> getOpenAlarms() {
    return alarms.getOpenAlarms();
  }

  /** Returns the offset of the latest alarm event. Offsets count from 1; an empty feed has 0. */
  public long getLastAlarmOffset() {
    return getAlarmOffsets().getLastOffset();
  }

  public FeedOffsets getAlarmOffsets() {
    return alarms.getOffsets();
  }

  public List<MutedAlarm> getMutedAlarms() {
    return alarms.getMutedAlarms();
  }

  /** Returns the {@code raised} advisory events that are not superseded, oldest first. */
  public List<AdvisoryEvent> getOpenAdvisories() {
    return advisories.getOpenAdvisories();
  }

  /** Like {@link #getLastAlarmOffset}, for the advisory feed. */
  public long getLastAdvisoryOffset() {
    return getAdvisoryOffsets().getLastOffset();
  }

  public FeedOffsets getAdvisoryOffsets() {
    return advisories.getOffsets();
  }

  public MaintenanceLog getMaintenance() {
    return maintenance;
  }

  public DrainLog getDrains() {
    return drains;
  }

  /** See {@link MaintenanceLog#listActivePeriods}. */
  public List<Maintenance> listActiveMaintenance() {
    return maintenance.listActivePeriods(getNextWindowStartMs());
  }

  public TimingLog getTimings() {
    return timings;
  }

  public CheckpointLog getCheckpoints() {
    return checkpoints;
  }

  /** Returns the blobs of the last window's checkpoint: the localizer's, then the partitions'. */
  public List<ContentHash> listLastCheckpointBlobs() {
    return Stream.concat(
            Stream.ofNullable(getLastWindow()).map(CommittedWindow::checkpointHash),
            CheckpointMessages.listBlobHashes(checkpoints.getLastManifest()).stream())
        .toList();
  }

  public WindowTotals getTotals() {
    return totals;
  }

  public long getDeliveryCursor(String receiver) {
    return deliveryCursors.getOrDefault(receiver, 0L);
  }

  public boolean isRestored() {
    return restoreMs > 0;
  }

  long getRestoreMs() {
    return restoreMs;
  }

  /** Returns the sum of the growth of all applied {@link Command.AppendLargeRoutes}. */
  long getLargeRouteBytes() {
    return largeRouteBytes;
  }

  NavigableMap<Long, ContentHash> getRetainedTopologies() {
    return topologies.getVersionsFrom(Long.MIN_VALUE);
  }

  public RouteLog getRoutes() {
    return routes;
  }

  PagedLog<CommittedWindow> getWindows() {
    return windows;
  }

  AdvisoryLog getAdvisories() {
    return advisories;
  }

  AlarmLog getAlarms() {
    return alarms;
  }

  /** Requires a committed window that starts at or before {@code timeMs}. */
  long getWindowIndex(long timeMs) {
    return gaps.getEntryIndex(firstWindowStartMs, timeMs);
  }

  /** Returns every blob that the state refers to, those that the next window needs first. */
  SequencedSet<ContentHash> getRetainedBlobs() {
    SequencedSet<ContentHash> hashes = new LinkedHashSet<>(getUpcomingTopologies().values());
    hashes.addAll(listRouteBlobs());
    List<CommittedWindow> recent =
        windows.copyTail(windows.getTailIndex(), windows.getEndIndex()).reversed();
    hashes.addAll(listLastCheckpointBlobs());
    recent.stream()
        .limit(CheckpointLog.RETAINED_COUNT)
        .forEach(window -> hashes.add(window.checkpointHash()));
    hashes.addAll(checkpoints.listBlobHashes());
    hashes.addAll(alarms.getEntries().getPageHashes().reversed());
    hashes.addAll(advisories.getEvents().getPageHashes().reversed());
    hashes.addAll(windows.getPageHashes().reversed());
    hashes.addAll(topologies.getVersionsFrom(NO_WINDOW).values());
    for (CommittedWindow window : recent) {
      hashes.add(window.manifestHash());
      hashes.add(window.verdictHash());
    }
    archive.listPages().stream().flatMap(ArchivePage::streamBlobs).forEach(hashes::add);
    return hashes;
  }

  boolean isOmittedByBackup(ContentHash hash) {
    return omittedBlobs.contains(hash);
  }

  /** Returns whether the blob holds a topology, routes or the last checkpoint. */
  boolean isNeededByNextWindow(ContentHash hash) {
    return getRetainedTopologies().containsValue(hash)
        || listRouteBlobs().contains(hash)
        || listLastCheckpointBlobs().contains(hash);
  }

  private List<ContentHash> listRouteBlobs() {
    List<ContentHash> hashes = new ArrayList<>();
    routes.getSnapshots().reversed().forEach(snapshot -> hashes.add(snapshot.hash()));
    routes.getEntries().forEach(entry -> hashes.addAll(entry.payload().listBlobs()));
    return hashes;
  }

  void notifyListeners() {
    List.copyOf(listeners).forEach(Runnable::run);
  }

  /** Returns false, having changed nothing, if the command's precondition does not hold. */
  boolean apply(Command command) {
    return switch (command) {
      case Command.Initialize initialize ->
          !hasTopology()
              && topologies.setValue(NO_WINDOW, initialize.topologyHash())
              && settings.setValue(NO_WINDOW, initialize.settings());
      case Command.SetTopology change -> setTopology(change, Renames.NONE);
      case Command.SetTopologyWithRenames renaming ->
          isInEffect(renaming)
              || (hasTopology()
                  && getReplacedTopologyHash(renaming.change().fromMs())
                      .equals(renaming.previousHash())
                  && setTopology(renaming.change(), renaming.renames()));
      case Command.SetSettings change -> setVersion(settings, change.fromMs(), change.settings());
      case Command.ChangeAtRevision conditional -> applyAtRevision(conditional);
      case Command.AppendRoutes append -> {
        routes.append(append);
        yield true;
      }
      case Command.AppendLargeRoutes large -> appendLargeRoutes(large, routes::append);
      case Command.AppendRoutesV1 append -> {
        routes.append(append);
        yield true;
      }
      case Command.RewindRoutes rewind -> rewindRoutes(rewind.timeMs());
      case Command.RewindRegions rewind -> routes.rewindRegions(rewind.limitMs(), rewind.timeMs());
      case Command.WriteRoutes write -> writeRoutes(write);
      case Command.ExpireRouteFeeds expire -> routes.expireFeeds(expire.untilMs());
      case Command.CompactRoutes compact -> routes.compact(compact, settings);
      case Command.CompactRoutesV1 compact -> routes.compactReleased(compact.snapshot());
      case Command.ActivateAnalysis activate -> activateAnalysis(activate.version());
      case Command.ActivateLog activate -> {
        activatedLogVersion = Math.max(activatedLogVersion, activate.version());
        yield true;
      }
      case Command.Restore restore -> restoreBackup(restore);
      case Command.StartAttempt start -> startAttempt(start);
      case Command.RegisterSender register -> {
        senders.add(register.senderId());
        yield true;
      }
      case Command.ExpireSender expire -> {
        senders.remove(expire.senderId());
        yield true;
      }
      case Command.DeclareSender change -> declaredSenders.applyChange(change);
      case Command.CommitWindow commit -> commitWindow(commit, List.of());
      case Command.CommitWindowWithDrains observed ->
          commitWindow(observed.commit(), observed.observations());
      case Command.ReportDrains report -> canReport(report) && drains.applyReport(report);
      case Command.RequestDrain drain -> drains.addRequest(drain.request());
      case Command.SetDrainState report -> drains.setState(report);
      case Command.ReleaseDrain release -> drains.releaseDrain(release);
      case Command.RefuseOverdueDrains refusal -> drains.refuseOverdueRequests(refusal.timeMs());
      case Command.SetDrainBudget change -> drains.setBudget(change);
      case Command.CommitGap gap -> commitGap(gap);
      case Command.SkipWindows skip ->
          firstWindowStartMs != NO_WINDOW
              && canCommit(skip.attempt(), skip.decision().span().startMs())
              && skippedWindows.addDecision(skip.decision());
      case Command.RecordTiming(WindowTiming timing) -> recordTiming(timing);
      case Command.Fragment fragment -> fragments.addFragment(fragment, this::apply);
      case Command.SupersedeAlarm supersede -> supersedeAlarm(supersede);
      case Command.StartMaintenance start ->
          maintenance.startPeriod(start, getNextWindowStartMs(), this::fenceWindowsFrom);
      case Command.EndMaintenance end ->
          maintenance.endPeriod(end, getNextWindowStartMs(), this::fenceWindowsFrom);
      case Command.SetDeliveryCursor cursor -> {
        deliveryCursors.merge(cursor.receiver(), cursor.offset(), Math::max);
        yield true;
      }
      case Command.SealWindowPage seal -> sealWindowPage(seal);
      case Command.ArchiveWindows(ArchivePage page) ->
          page.startMs() >= getFirstRecentWindowStartMs() && archive.addPage(page);
      case Command.SealAdvisoryPage seal ->
          advisories.getEvents().sealPage(seal.pageIndex(), seal.pageHash());
      case Command.SealAlarmPage seal ->
          alarms.getEntries().sealPage(seal.pageIndex(), seal.pageHash());
    };
  }

  public byte[] encodeSnapshot() {
    BinaryWriter writer = new BinaryWriter();
    topologies.writeTo(writer, ContentHash::writeTo);
    settings.writeTo(writer, AnalysisSettings::writeTo);
    routes.writeTo(writer);
    windows.writeTo(writer);
    alarms.writeTo(writer);
    totals.writeTo(writer);

    writer
        .writeList(senders, (sender, output) -> output.writeString(sender))
        .writeList(
            deliveryCursors.entrySet(),
            (cursor, output) -> output.writeString(cursor.getKey()).writeVarLong(cursor.getValue()))
        .writeLong(firstWindowStartMs)
        .writeVarLong(attempt)
        .writeBoolean(attemptFenced)
        .writeList(
            Stream.ofNullable(assignment).toList(), (bytes, output) -> output.writeBytes(bytes));
    gaps.writeTo(writer);
    fragments.writeTo(writer);
    advisories.writeTo(writer);
    analysisVersions.writeTo(writer, (version, _) -> writer.writeVarLong(version));
    alarms.writeMutedAlarms(writer);
    alarms.getOffsets().writeTo(writer);
    advisories.getOffsets().writeTo(writer);
    writer.writeVarLong(restoreMs).writeVarLong(changeCount).writeVarLong(largeRouteBytes);
    SnapshotPart.writeParts(parts, writer);
    // An earlier release refuses an unknown part, but ignores further bytes.
    writer.writeVarLong(activatedLogVersion);
    if (!omittedBlobs.isEmpty()) {
      writer.writeList(omittedBlobs, ContentHash::writeTo);
    }
    return new BinaryWriter()
        .writeByte(SNAPSHOT_FORMAT_VERSION)
        .writeBytes(Compression.compress(writer.toByteArray()))
        .toByteArray();
  }

  void restoreSnapshot(byte[] snapshot) {
    BinaryReader header = new BinaryReader(snapshot);
    int version = header.readVersion("cluster state", 1, SNAPSHOT_FORMAT_VERSION);
    byte[] compressed = header.readBytes();
    BinaryReader reader = new BinaryReader(Compression.decompress(compressed));
    topologies.restoreFrom(reader, ContentHash::readFrom);
    settings.restoreFrom(reader, AnalysisSettings::readFrom);
    routes.restoreFrom(reader);
    windows.restoreFrom(reader);
    alarms.restoreFrom(reader);
    totals = WindowTotals.readFrom(reader);

    senders.clear();
    senders.addAll(reader.readList(BinaryReader::readString));
    deliveryCursors.clear();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      deliveryCursors.put(reader.readString(), reader.readVarLong());
    }
    firstWindowStartMs = reader.readLong();
    attempt = reader.readVarLong();
    attemptFenced = reader.readBoolean();
    assignment = reader.readList(BinaryReader::readBytes).stream().findFirst().orElse(null);
    if (version > 1) {
      gaps.restoreFrom(reader);
      fragments.restoreFrom(reader);
      advisories.restoreFrom(reader);
      analysisVersions.restoreFrom(reader, BinaryReader::readVarInt);
      alarms.restoreMutedAlarms(reader);
      alarms.getOffsets().restoreFrom(reader);
      advisories.getOffsets().restoreFrom(reader);
      setRestoreMs(reader.readVarLong());
    }
    changeCount = version > 2 ? reader.readVarLong() : 0;
    largeRouteBytes = reader.getRemaining() > 0 ? reader.readVarLong() : 0;
    parts.forEach(SnapshotPart::clear);
    if (version > 3) {
      SnapshotPart.restoreParts(parts, reader);
    }
    activatedLogVersion = reader.getRemaining() > 0 ? reader.readVarInt() : 0;
    omittedBlobs =
        new LinkedHashSet<>(
            reader.getRemaining() > 0 ? reader.readList(ContentHash::readFrom) : List.of());
  }

  long getWindowStartMs(long windowIndex) {
    return gaps.getStartMs(firstWindowStartMs, windowIndex);
  }

  /** Returns null unless the window is in a gap. */
  public @Nullable WindowLine findGapLine(long startMs) {
    WindowLine line = gaps.findLine(startMs);
    return line == null ? null : skippedWindows.markLine(line);
  }

  private CommittedWindow getWindow(long startMs) {
    CommittedWindow entry = windows.getTailEntry(getWindowIndex(startMs));
    WindowLine idleLine = findGapLine(startMs);
    return idleLine == null ? entry : entry.withLine(idleLine);
  }

  private boolean applyAtRevision(Command.ChangeAtRevision conditional) {
    boolean accepted =
        (conditional.revision() == getRevision() || isInEffect(conditional.change()))
            && apply(conditional.change());
    changeCount += accepted ? 1 : 0;
    return accepted;
  }

  private boolean isInEffect(Command command) {
    return switch (command) {
      case Command.SetTopology change ->
          topologies.hasOnlyValue(getEffectiveMs(change.fromMs()), change.topologyHash());
      case Command.SetTopologyWithRenames renaming -> isInEffect(renaming.change());
      case Command.SetSettings change ->
          settings.hasOnlyValue(getEffectiveMs(change.fromMs()), change.settings());
      default -> false;
    };
  }

  /**
   * Returns whether a change of maintenance from {@code timeMs} on fences the attempt. No node has
   * the context of a window that starts after the routing watermark.
   */
  public boolean isFencedByMaintenanceFrom(long timeMs) {
    return getEffectiveMs(timeMs) <= routes.getWatermarkMs();
  }

  private void fenceWindowsFrom(long windowStartMs) {
    if (isFencedByMaintenanceFrom(windowStartMs)) {
      fenceAttempt();
    }
  }

  private void fenceAttempt() {
    attemptFenced = true;
    fenceCount++;
  }

  private long getEffectiveMs(long fromMs) {
    return fromMs <= getNextWindowStartMs() ? getNextWindowStartMs() : Windows.getStartMs(fromMs);
  }

  /** Returns the topology that a change from {@code fromMs} on would replace first. */
  public ContentHash getReplacedTopologyHash(long fromMs) {
    return getTopologyHash(getEffectiveMs(fromMs));
  }

  /**
   * Returns whether every member applies {@link Command.SetTopologyWithRenames} to maintenance,
   * mutes, drains and budgets.
   */
  public boolean supportsRenames() {
    return getLogVersion() >= DrainLog.MIN_VERSION_WITH_RENAMES;
  }

  /** Returns whether every member applies the renames of {@link Renames#withAbsentCables}. */
  public boolean supportsAbsentCables() {
    return getLogVersion() >= MIN_VERSION_WITH_ABSENT_CABLES;
  }

  /** Returns {@code change} with a reason that every member can decode from the log. */
  public AdvisoryChange adaptAdvisoryChange(AdvisoryChange change) {
    return change.reason() == AdvisoryReason.CONFIRMED
            && getLogVersion() < MIN_VERSION_WITH_CONFIRMED_REASON
        ? AdvisoryChange.supersede(
            change.links(), change.cause(), AdvisoryReason.RELOCALIZED, change.evidence())
        : change;
  }

  /** Returns the ids by which maintenance, mutes and drains refer to present or absent cables. */
  public Set<String> listReferencedLinkIds() {
    return Stream.of(
            maintenance.listPeriods().stream().flatMap(period -> Stream.ofNullable(period.link())),
            getMutedAlarms().stream().map(muted -> muted.alarm().link()),
            drains.listDrains(0).stream()
                .flatMap(
                    drain -> Stream.of(drain.target().link(), drain.target().formatAbsentId())))
        .flatMap(ids -> ids)
        .collect(Collectors.toSet());
  }

  private void applyRenames() {
    long startMs = getNextWindowStartMs();
    maintenance.applyRenames(
        startMs,
        renames -> {
          alarms.renameMutes(renames, startMs, supportsAbsentCables());
          drains.applyRenames(renames);
        });
  }

  private boolean setTopology(Command.SetTopology change, Renames renames) {
    if (hasTopology() && !isInEffect(change)) {
      long fromMs = getEffectiveMs(change.fromMs());
      routes.assignFeeds(getTopologyHash(fromMs), change.topologyHash(), fromMs);
      maintenance.scheduleRenames(
          new ScheduledRenames(fromMs, getSettings(fromMs).getRoutingFromMs(fromMs), renames));
      applyRenames();
    }
    if (isRestored()) {
      routes.recordInventoryAfterRestore(getLogVersion());
    }
    return setVersion(topologies, change.fromMs(), change.topologyHash());
  }

  /** The version that founds a history is also its log version. An upgrade leaves that. */
  private boolean activateAnalysis(int version) {
    int previousVersion = getActiveAnalysisVersion();
    if (version <= previousVersion || !setVersion(analysisVersions, Command.NEXT_WINDOW, version)) {
      return false;
    }
    if (previousVersion == INITIAL_ANALYSIS_VERSION
        && getNextWindowStartMs() == NO_WINDOW
        && version > MAX_VERSION_WITH_EARLY_LOG_ACTIVATION) {
      activatedLogVersion = version;
    }
    return true;
  }

  private <T> boolean setVersion(Timeline<T> timeline, long fromMs, T value) {
    if (!hasTopology()) {
      return false;
    }
    if (timeline.setValue(getEffectiveMs(fromMs), value)) {
      fenceAttempt();
    }
    return true;
  }

  private boolean writeRoutes(Command.WriteRoutes write) {
    RouteWriters.Decision decision =
        routes.getWriters().checkStamp(write.stamp(), write.getRegions());
    if (decision != RouteWriters.Decision.APPEND) {
      return decision == RouteWriters.Decision.REPEAT;
    }
    if (write.append() instanceof Command.AppendLargeRoutes large) {
      return appendLargeRoutes(large, append -> routes.appendNumbered(append, write.stamp()));
    }
    routes.appendNumbered((Command.AppendRoutes) write.append(), write.stamp());
    return true;
  }

  private boolean appendLargeRoutes(
      Command.AppendLargeRoutes large, Consumer<Command.AppendRoutes> appendRoutes) {
    if (largeRouteBytes + large.growthBytes() > large.maxTotalBytes()) {
      return false;
    }
    largeRouteBytes += large.growthBytes();
    appendRoutes.accept(large.append());
    return true;
  }

  boolean canRewindRoutes(long timeMs) {
    if (timeMs >= routes.getWatermarkMs()) {
      return false;
    }
    long lastStartMs = getNextWindowStartMs() - Windows.LENGTH_MS;
    return firstWindowStartMs == NO_WINDOW
        || timeMs >= getSettings(lastStartMs).getRoutingToMs(lastStartMs);
  }

  private boolean rewindRoutes(long timeMs) {
    if (!canRewindRoutes(timeMs)) {
      return false;
    }
    routes.rewindWatermark(timeMs);
    fenceAttempt();
    return true;
  }

  private boolean restoreBackup(Command.Restore restore) {
    if (hasTopology()) {
      return false;
    }
    restoreSnapshot(restore.snapshot());
    omittedBlobs = new LinkedHashSet<>(restore.omittedBlobs());
    if (restore.expectsFullTables()) {
      routes.markRestored(getLogVersion());
    }
    setRestoreMs(Math.max(restoreMs, restore.timeMs()));
    drains.markRestored(restoreMs);
    assignment = null;
    attemptFenced = true;
    return true;
  }

  private void setRestoreMs(long timeMs) {
    restoreMs = timeMs;
    alarms.skipNumbers(timeMs);
    advisories.skipNumbers(timeMs);
  }

  private boolean startAttempt(Command.StartAttempt start) {
    if (start.attempt() != getNextAttempt()) {
      return false;
    }
    attempt = start.attempt();
    assignment = start.assignment();
    attemptFenced = false;
    return true;
  }

  private boolean canCommit(long commitAttempt, long startMs) {
    return commitAttempt == attempt
        && !attemptFenced
        && (firstWindowStartMs == NO_WINDOW || startMs == getNextWindowStartMs());
  }

  private boolean canReport(Command.ReportDrains report) {
    long nextStartMs = getNextWindowStartMs();
    return report.attempt() == attempt
        && report.endMs() <= nextStartMs
        && topologies.getVersionsFrom(report.endMs() - Windows.LENGTH_MS).keySet().stream()
            .noneMatch(fromMs -> fromMs >= report.endMs() && fromMs <= nextStartMs);
  }

  private boolean commitGap(Command.CommitGap gap) {
    if (firstWindowStartMs == NO_WINDOW || !canCommit(gap.attempt(), gap.startMs())) {
      return false;
    }
    gaps.addGap(windows.getEndIndex() - 1, gap.startMs(), gap.endMs(), gap.publishedMs());
    extendMutes(gap.startMs(), gap.endMs());
    drains.advanceWindow(List.of(), gap.endMs(), gap.publishedMs());
    totals = totals.addIdleWindows((gap.endMs() - gap.startMs()) / Windows.LENGTH_MS);
    applyRenames();
    return true;
  }

  private boolean commitWindow(Command.CommitWindow commit, List<DrainObservation> observations) {
    long startMs = commit.line().startMs();
    if (!canCommit(commit.attempt(), startMs)) {
      return false;
    }
    if (firstWindowStartMs == NO_WINDOW) {
      firstWindowStartMs = startMs;
    }
    WindowLine line = skippedWindows.markLine(commit.line());
    windows.append(
        new CommittedWindow(
            attempt,
            line.withPublishedMs(commit.publishedMs()),
            commit.checkpointHash(),
            commit.verdictHash(),
            commit.manifestHash()));
    checkpoints.addManifest(commit.partitionBlobs());
    totals = totals.add(line);
    if (line.status() != WindowLine.Status.COMPLETE) {
      extendMutes(startMs, commit.line().endMs());
    }
    if (supportsAbsentCables()) {
      alarms.confirmRenamedMutes(line.findings().confirmedAlarms(), commit.alarmChanges());
    }
    alarms.expireRenamedMutes(line.endMs(), getLogVersion() >= MIN_VERSION_WITH_FORMER_MUTES);
    alarms.applyChanges(
        commit.line(),
        commit.alarmChanges(),
        commit.publishedMs(),
        link ->
            getAnalysisVersion(startMs) < MIN_VERSION_WITH_CONFIRMED_ALARMS
                || line.findings().confirmedAlarms().contains(link));
    advisories.applyChanges(commit.line(), commit.advisoryChanges(), commit.publishedMs());
    drains.advanceWindow(observations, line.endMs(), commit.publishedMs());
    applyRenames();
    return true;
  }

  private boolean recordTiming(WindowTiming timing) {
    if (timing.getStartMs() >= getNextWindowStartMs()) {
      return false;
    }
    timings.addTiming(timing);
    return true;
  }

  private void extendMutes(long startMs, long endMs) {
    if (getAnalysisVersion(startMs) >= MIN_VERSION_WITH_MUTE_EXTENSION) {
      alarms.extendMutes(startMs, endMs);
    }
  }

  private boolean supersedeAlarm(Command.SupersedeAlarm supersede) {
    CommittedWindow lastWindow = getLastWindow();
    return lastWindow != null && alarms.supersedeAlarm(supersede, lastWindow.line());
  }

  private boolean sealWindowPage(Command.SealWindowPage seal) {
    if (!windows.sealPage(seal.pageIndex(), seal.pageHash())) {
      return false;
    }
    long firstRecentMs = getFirstRecentWindowStartMs();
    topologies.discardBefore(firstRecentMs - Windows.LENGTH_MS);
    settings.discardBefore(firstRecentMs);
    maintenance.discardExpired(firstRecentMs);
    routes.discardBefore(firstRecentMs);
    gaps.discardBefore(windows.getFirstIndex());
    // Only the lines of gaps are derived from the spans; the others store their reason.
    skippedWindows.discardSpans(
        span -> span.endMs() <= firstRecentMs && !gaps.hasGap(span.startMs(), span.endMs()));
    return true;
  }
}
