package io.waveline.cluster.archive;

import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.RoutingReplica;
import io.waveline.cluster.state.StateLog;
import io.waveline.common.Windows;
import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, adds the published windows to the archive, one page at a time. */
public final class Archiver {
  private static final int WINDOWS_PER_PAGE = 240;
  private static final long CHECK_PERIOD_MS = 1_000;
  private static final long RETRY_DELAY_MS = 30_000;
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  private final Membership membership;
  private final StateLog stateLog;
  private final PageBuilder.Sources sources;
  private boolean isBusy;

  private Archiver(Membership membership, StateLog stateLog, PageBuilder.Sources sources) {
    this.membership = membership;
    this.stateLog = stateLog;
    this.sources = sources;
  }

  public static void start(
      EventLoop loop,
      Membership membership,
      StateLog stateLog,
      BlobStore blobs,
      RoutingReplica routing,
      OpenEventHistory openEvents) {
    var sources = new PageBuilder.Sources(loop, stateLog.getState(), blobs, routing, openEvents);
    loop.scheduleRepeating(CHECK_PERIOD_MS, new Archiver(membership, stateLog, sources)::startPage);
  }

  private void startPage() {
    ClusterState state = stateLog.getState();
    if (isBusy || !membership.isLeader() || state.getLastWindow() == null) {
      return;
    }
    long startMs = Math.max(state.getArchive().getEndMs(), state.getFirstRecentWindowStartMs());
    while (isVerdictLost(startMs)) {
      startMs = state.findUniformSpanEndMs(startMs, 1);
    }
    long endMs = findPageEndMs(startMs);
    // An operator can still add events to the latest window.
    long latestMs = state.getNextWindowStartMs() - Windows.LENGTH_MS;
    if (state.getRoutes().getRetainedFromMs() > startMs) {
      // These routes have left the memory, so every query would decode a snapshot.
      endMs = Math.min(endMs, latestMs);
    }
    // An older build would omit the fields of the verdicts that it does not know.
    if (startMs < endMs
        && endMs <= latestMs
        && state.getAnalysisVersion(endMs - Windows.LENGTH_MS)
            <= membership.getLocalAnalysisVersion()) {
      isBusy = true;
      new PageBuilder(sources, startMs, endMs, this::proposePage, this::scheduleRetry).buildPage();
    }
  }

  /** A page ends before a window without a verdict, so that the archive lacks only that window. */
  private long findPageEndMs(long startMs) {
    ClusterState state = stateLog.getState();
    long maxEndMs = state.findUniformSpanEndMs(startMs, WINDOWS_PER_PAGE);
    long endMs = startMs;
    while (endMs < maxEndMs && !isVerdictLost(endMs)) {
      endMs = state.findUniformSpanEndMs(endMs, 1);
    }
    return Math.min(endMs, maxEndMs);
  }

  private boolean isVerdictLost(long windowStartMs) {
    CommittedWindow window = stateLog.getState().getRecentWindow(windowStartMs);
    return window != null && sources.blobs().isLost(window.verdictHash());
  }

  private void proposePage(ArchivePage page, List<byte[]> newBlobs) {
    sources
        .blobs()
        .replicate(
            newBlobs,
            lease ->
                stateLog.propose(
                    new Command.ArchiveWindows(page),
                    lease,
                    result -> {
                      isBusy = false;
                      if (result == CommandResult.ACCEPTED) {
                        startPage();
                      }
                    }),
            this::scheduleRetry);
  }

  private void scheduleRetry(String reason) {
    LOG.warn("cannot archive the published windows yet: {}", reason);
    sources.loop().schedule(RETRY_DELAY_MS, () -> isBusy = false);
  }
}
