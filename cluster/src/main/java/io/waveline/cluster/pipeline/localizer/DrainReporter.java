package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.DrainLog;
import io.waveline.detector.DrainAnalysis;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainTarget;
import io.waveline.window.WindowMaintenance;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the requests and observes the drains once a window is committed, so that they do not
 * delay its publication. It reports one window at a time, so that each counts the grants of the one
 * before.
 */
final class DrainReporter {
  private static final Logger LOG = LoggerFactory.getLogger(DrainReporter.class);

  /** Each holds the state of its step. In a longer backlog, the oldest is not reported. */
  private static final int MAX_QUEUED_WINDOW_COUNT = 4;

  /**
   * What a window's commit has of the drains.
   *
   * @param objections by new alarm that the verdict calls safe to drain: why it is not
   * @param observations empty unless a member cannot apply {@link Command.ReportDrains}
   */
  record CommitPart(Map<String, String> objections, List<DrainObservation> observations) {
    static final CommitPart EMPTY = new CommitPart(Map.of(), List.of());
  }

  private record QueuedWindow(long endMs, DrainAnalysis analysis) {}

  private final NodeServices services;
  private final long attempt;
  private final Deque<QueuedWindow> queue = new ArrayDeque<>();
  private boolean isReporting;

  DrainReporter(NodeServices services, long attempt) {
    this.services = services;
    this.attempt = attempt;
  }

  /**
   * Tells {@code analysis} the present drains, and returns work for another thread that follows the
   * window's step.
   */
  Supplier<CommitPart> prepareCommitPart(long endMs, DrainAnalysis analysis) {
    DrainLog log = services.state().getDrains();
    List<DrainQuery> queries = log.listQueries(endMs);
    WindowMaintenance scheduled = log.selectScheduledMaintenance(endMs);
    boolean supportsReports = log.supportsReports();
    analysis.expectDrains(queries, scheduled);
    return () -> {
      try {
        return new CommitPart(
            analysis.findAlarmObjections(queries, scheduled),
            supportsReports
                ? List.of()
                : analysis.observeDrains(queries, scheduled).observations());
      } catch (RuntimeException failure) {
        // As a failure of the step, it would let a drain change the window's verdict.
        LOG.error("cannot count the {} open drains", queries.size(), failure);
        Map<String, String> objections = new HashMap<>();
        analysis
            .listSafeAlarms()
            .forEach(
                alarm -> objections.put(alarm.link(), "The open drains could not be counted."));
        return new CommitPart(objections, List.of());
      }
    };
  }

  /** Returns {@code part} with the objections of the budget, and queues the window's report. */
  CommitPart finishStep(long endMs, DrainAnalysis analysis, CommitPart part) {
    DrainLog log = services.state().getDrains();
    if (log.supportsReports()
        && part.observations.isEmpty()
        && !(log.listQueries(endMs).isEmpty() && log.selectScheduledMaintenance(endMs).isEmpty())) {
      if (queue.size() == MAX_QUEUED_WINDOW_COUNT) {
        queue.remove();
      }
      queue.add(new QueuedWindow(endMs, analysis));
    }
    Map<String, String> objections = new HashMap<>(part.objections);
    for (DrainTarget alarm : analysis.listSafeAlarms()) {
      log.findBudgetObjection(alarm, DrainTimer.getClusterTimeMs(services))
          .ifPresent(reason -> objections.putIfAbsent(alarm.link(), reason));
    }
    return new CommitPart(objections, part.observations);
  }

  /** Reports the queued windows that are committed. */
  void reportCommittedWindows() {
    if (isReporting
        || queue.isEmpty()
        || queue.getFirst().endMs > services.state().getNextWindowStartMs()) {
      return;
    }
    isReporting = true;
    QueuedWindow window = queue.remove();
    DrainLog log = services.state().getDrains();
    List<DrainQuery> queries = log.listQueries(window.endMs);
    WindowMaintenance scheduled = log.selectScheduledMaintenance(window.endMs);
    services
        .stepExecutor()
        .offloadCatching(
            () -> window.analysis.observeDrains(queries, scheduled),
            report -> proposeReport(window.endMs, report),
            _ -> finishReport());
  }

  void close() {
    queue.clear();
  }

  private void proposeReport(long endMs, DrainReport report) {
    if (report.observations().isEmpty()) {
      finishReport();
      return;
    }
    services
        .stateLog()
        .propose(
            new Command.ReportDrains(attempt, endMs, DrainTimer.getClusterTimeMs(services), report),
            _ -> finishReport());
  }

  private void finishReport() {
    isReporting = false;
    reportCommittedWindows();
  }
}
