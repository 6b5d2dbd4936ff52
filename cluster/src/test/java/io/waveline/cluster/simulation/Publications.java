package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Everything that any analyzer process has published, checked as it appears. */
final class Publications {
  private static final double MIN_COVERAGE = 0.95;

  final List<WindowLine> windows = new ArrayList<>();
  final List<AlarmEvent> alarms = new ArrayList<>();
  final List<AdvisoryEvent> advisories = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final Map<String, AlarmEvent> lastEventByLink = new HashMap<>();
  private final RoleVersions roleVersions = new RoleVersions();
  private long firstAlarmMs = Long.MAX_VALUE;

  Publications(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the end of the last published window. */
  long getEndMs() {
    return cluster.workload.startMs + windows.size() * Windows.LENGTH_MS;
  }

  long getFirstAlarmMs() {
    return firstAlarmMs;
  }

  /** Also looks at states whose listeners have not run yet. */
  boolean isCommitted(long windowStartMs) {
    return windowStartMs < getEndMs()
        || cluster.analyzers.stream()
            .map(AnalyzerHost::getAnalyzer)
            .filter(Objects::nonNull)
            .anyMatch(analyzer -> windowStartMs < analyzer.getState().getNextWindowStartMs());
  }

  void observeProcess(AnalyzerHost host) {
    roleVersions.recordProcess(host);
    ProcessObserver observer = new ProcessObserver(host);
    host.getAnalyzer().getState().addListener(observer::readState);
    host.getAnalyzer().getControlLog().addListener(observer::readState);
  }

  private void addWindow(WindowLine line) {
    long windowMs = SimulatedCluster.toRunTimeMs(line.startMs());
    Invariant.P3_INCOMPLETE_WINDOW_IS_MARKED.require(
        (line.status() == WindowLine.Status.COMPLETE) == (line.coverage() >= MIN_COVERAGE),
        "window %d is %s with coverage %s",
        windowMs,
        line.status(),
        line.coverage());
    Invariant.P1_CONNECTED_SENDER_LOSES_NOTHING.require(
        line.failure() == null || cluster.failingSteps.isFailing(line.startMs()),
        "window %d was skipped: %s",
        windowMs,
        line.failure());
    Invariant.P1_CONNECTED_SENDER_LOSES_NOTHING.require(
        line.skipped() == null || cluster.load.allowsSkipping(),
        "window %d was skipped for %s under the load %s",
        windowMs,
        line.skipped(),
        cluster.load);
    windows.add(line);
    cluster.availability.checkPublication(line);
    cluster.trace(
        "published window %d: %d records, %s, %s"
            .formatted(windowMs, line.recordCount(), line.status(), line.findings()));
  }

  private void addAlarm(AlarmEvent event) {
    AlarmEvent previous = lastEventByLink.put(event.link(), event);
    boolean raised = event.type() == AlarmEvent.Type.RAISED;
    boolean wasOpen = previous != null && previous.type() == AlarmEvent.Type.RAISED;
    Invariant.P5_SEQUENCES_INCREASE.require(
        event.sequence() == (previous == null ? 1 : previous.sequence() + 1)
            && Objects.equals(event.offset(), alarms.size() + 1L)
            && raised != wasOpen
            && (raised
                || (event.reason() != null
                    && Objects.equals(event.supersedes(), event.sequence() - 1))),
        "%s follows %s",
        event,
        previous);
    if (raised) {
      WindowLine line =
          windows.get(
              (int) ((event.window().startMs() - cluster.workload.startMs) / Windows.LENGTH_MS));
      Invariant.P3_ALARM_HAS_EVIDENCE_AND_COVERAGE.require(
          line.status() == WindowLine.Status.COMPLETE
              && event.coverage() >= MIN_COVERAGE
              && event.evidence().outlierFlows() > 0,
          "%s was raised in %s",
          event,
          line);
      Invariant.P3_NO_FALSE_ALARM.require(
          event.link().equals(cluster.workload.faultyLink)
              && event.window().endMs() > cluster.workload.faultStartMs,
          "%s, but the fault is on %s",
          event,
          cluster.workload.faultyLink);
      firstAlarmMs = Math.min(firstAlarmMs, cluster.getTimeMs());
    }
    alarms.add(event);
    cluster.trace("published alarm " + event.link() + " " + event.type());
  }

  private final class ProcessObserver {
    private final AnalyzerHost host;
    private final Analyzer analyzer;
    private final int windowCountAtStart = windows.size();
    private int windowCount;
    private int alarmCount;
    private long requestedAlarmOffset;
    private long requestedAdvisoryOffset;

    ProcessObserver(AnalyzerHost host) {
      this.host = host;
      this.analyzer = host.getAnalyzer();
    }

    void readState() {
      ClusterState state = analyzer.getState();
      cluster.proposals.recordAttempt(state.getAttempt());
      roleVersions.checkAssignment(state);
      cluster.availability.checkFeedExpiry(state);
      long firstMs = state.getFirstWindowStartMs();
      Invariant.P1_CONNECTED_SENDER_LOSES_NOTHING.require(
          firstMs == ClusterState.NO_WINDOW || firstMs == cluster.workload.startMs,
          "the first window is %d",
          SimulatedCluster.toRunTimeMs(firstMs));
      if (firstMs != ClusterState.NO_WINDOW) {
        long pagedCount = (state.getFirstRecentWindowStartMs() - firstMs) / Windows.LENGTH_MS;
        windowCount = Math.max(windowCount, (int) pagedCount);
      }
      for (long startMs = cluster.workload.startMs + windowCount * Windows.LENGTH_MS;
          startMs < state.getNextWindowStartMs();
          startMs += Windows.LENGTH_MS) {
        if (!state.isInGap(startMs)) {
          cluster.proposals.checkCommit(state.getRecentWindow(startMs));
        }
        if (windowCount == windows.size() && state.getLastWindow().line().startMs() == startMs) {
          new StorageProgress(cluster).checkLastCheckpoint(state);
        }
        compareWindow(state.getRecentWindow(startMs).line());
      }
      Invariant.READY_NODE_IS_CAUGHT_UP.require(
          windowCount >= windowCountAtStart || !analyzer.isReady(),
          "%s is ready with %d windows, but %d were published before it started",
          host,
          windowCount,
          windowCountAtStart);
      if (state.getLastAdvisoryOffset() != requestedAdvisoryOffset) {
        Invariant.P5_FEED_IS_APPEND_ONLY.require(
            state.getLastAdvisoryOffset() > requestedAdvisoryOffset,
            "the advisory feed of %s shrank",
            host);
        requestedAdvisoryOffset = state.getLastAdvisoryOffset();
        analyzer
            .getHistory()
            .loadAdvisories(
                0, 1_000, events -> compareFeed(events.orElseThrow(), advisories, advisories::add));
      }
      if (state.getLastAlarmOffset() != requestedAlarmOffset) {
        requestedAlarmOffset = state.getLastAlarmOffset();
        analyzer.getHistory().loadAlarms(0, 1_000, events -> compareAlarms(events.orElseThrow()));
      }
    }

    private void compareWindow(WindowLine line) {
      if (windowCount == windows.size()) {
        addWindow(line);
      }
      Invariant.P2_NODES_AGREE.require(
          line.equals(windows.get(windowCount)),
          "%s has %s, but %s was published",
          host,
          line,
          windows.get(windowCount));
      windowCount++;
    }

    private void compareAlarms(List<AlarmEvent> events) {
      Invariant.P5_FEED_IS_APPEND_ONLY.require(
          events.size() >= alarmCount, "the feed of %s shrank", host);
      alarmCount = events.size();
      compareFeed(events, alarms, Publications.this::addAlarm);
    }

    private <E> void compareFeed(List<E> events, List<E> published, Consumer<E> addEvent) {
      events.stream().skip(published.size()).toList().forEach(addEvent);
      Invariant.P5_FEED_IS_APPEND_ONLY.require(
          events.equals(published.subList(0, events.size())),
          "%s has %s, but %s was published",
          host,
          events,
          published);
    }
  }
}
