package io.waveline.checker;

import io.waveline.checker.DeploymentOptions.Senders;
import io.waveline.checker.History.Availability;
import io.waveline.checker.Ledger.Totals;
import io.waveline.checker.Publications.Entry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks published windows against the ledger and the nodes' availability. */
final class WindowRules {
  private static final double COVERAGE_THRESHOLD = 0.95;
  private static final double COVERAGE_TOLERANCE = 0.02;
  private static final int READY_STALL_LIMIT_SECONDS = 60;
  private static final int ALIVE_STALL_LIMIT_SECONDS = 120;

  /** The documented shortest backlog that may be skipped, less its first window. */
  private static final long MIN_SKIP_DELAY_MS = 25_000;

  /** Senders repeat a message up to eight windows later, and failures can delay those. */
  private static final long MAX_REPEAT_DELAY_MS = 240_000;

  private final History history;
  private final EventLog eventLog;
  private final DeploymentOptions deployment;
  private final boolean areAllSendersLive;

  WindowRules(History history, DeploymentOptions deployment, boolean areAllSendersLive) {
    this.areAllSendersLive = areAllSendersLive;
    this.history = history;
    this.eventLog = history.eventLog;
    this.deployment = deployment;
  }

  /** Applies the rules that hold at every moment of a run. */
  void checkWindows(long nowMs) {
    long startMs = history.workload.startMs;
    long previousObservedMs = startMs;
    JsonNode previousWindow = null;
    for (Entry entry : history.windows.getEntries()) {
      JsonNode window = entry.line();
      if (window.path("start_ms").asLong(0) != startMs
          || window.path("end_ms").asLong(0) != startMs + Workload.WINDOW_MS
          || (startMs >= history.workload.endMs && deployment.senders == Senders.CHECKER)) {
        eventLog.recordViolation("order", "expected start_ms " + startMs + " in " + window);
        return;
      }
      if (startMs >= history.workload.endMs) {
        if (window.path("record_count").asLong(-1) != 0) {
          eventLog.recordViolation("P1", "no record was sent for " + window);
        }
        startMs += Workload.WINDOW_MS;
        continue;
      }
      Totals totals = history.ledger.getTotals(startMs);
      checkRecordCount(window, totals);
      checkCoverage(window, totals);
      if (window.has("skipped")) {
        checkSkip(window, previousWindow);
      }
      previousWindow = window;
      checkProgress(startMs, previousObservedMs, entry.observedMs());
      if (!deployment.isCheckerPartitioned) {
        checkBacklog(window, totals);
        checkMajority(window, nowMs);
      }
      checkPartitions(window);
      if (deployment.failureLog != null) {
        checkExpiry(window, totals);
      }
      previousObservedMs = entry.observedMs();
      startMs += Workload.WINDOW_MS;
    }
    if (startMs < history.workload.endMs) {
      checkProgress(startMs, previousObservedMs, nowMs);
    }
  }

  /** Applies the rules that hold once all faults have ended. */
  void checkConvergence() {
    int alarmCount = history.alarms.getEntries().size();
    int advisoryCount = history.advisories.getEntries().size();
    for (String node : history.nodes) {
      if (history.windows.getCount(node) < history.getExpectedWindowCount()
          || history.alarms.getCount(node) != alarmCount
          || history.advisories.getCount(node) != advisoryCount) {
        eventLog.recordViolation(
            "convergence",
            "%s serves %d of %d windows, %d of %d alarm events and %d of %d advisory events"
                .formatted(
                    node,
                    history.windows.getCount(node),
                    history.getExpectedWindowCount(),
                    history.alarms.getCount(node),
                    alarmCount,
                    history.advisories.getCount(node),
                    advisoryCount));
      }
    }
  }

  private void checkRecordCount(JsonNode window, Totals totals) {
    long recordCount = window.path("record_count").asLong(-1);
    if (recordCount < totals.acked() || recordCount > totals.acked() + totals.unknown()) {
      eventLog.recordViolation(
          "P1",
          "window %d has record_count %d, but %d records are acked and %d have no outcome"
              .formatted(totals.startMs(), recordCount, totals.acked(), totals.unknown()));
    }
    if (window.has("failure") && recordCount != 0) {
      eventLog.recordViolation("P1", "a failed window counts records: " + window);
    }
    if (window.path("digest").asString("").isEmpty()) {
      eventLog.recordViolation("P2", "no digest in " + window);
    }
  }

  private void checkCoverage(JsonNode window, Totals totals) {
    double coverage = window.path("coverage").asDouble(-1);
    String status = window.path("status").asString("");
    if (!status.equals(coverage < COVERAGE_THRESHOLD ? "incomplete" : "complete")) {
      eventLog.recordViolation("P3", "status contradicts coverage in " + window);
    }
    double trueCoverage = window.path("record_count").asDouble(0) / totals.emitted();
    boolean isComplete = status.equals("complete");
    // An exporter that has never sent anything cannot be missed, which excuses the first window.
    if (totals.startMs() > history.workload.startMs
        && (isComplete
            ? trueCoverage < COVERAGE_THRESHOLD - COVERAGE_TOLERANCE
            : trueCoverage > COVERAGE_THRESHOLD + COVERAGE_TOLERANCE)) {
      eventLog.recordViolation("P3", "true coverage is %.4f in %s".formatted(trueCoverage, window));
    }
  }

  private void checkSkip(JsonNode window, @Nullable JsonNode previousWindow) {
    if (window.path("record_count").asLong(-1) != 0) {
      eventLog.recordViolation("P1", "a skipped window counts records: " + window);
    }
    if (window.path("coverage").asDouble(-1) != 0) {
      eventLog.recordViolation("P3", "a skipped window has coverage: " + window);
    }
    if (!List.of("backlog", "overload").contains(window.path("skipped").asString(""))) {
      eventLog.recordViolation("skip", "unknown reason in " + window);
    }
    if (!areAllSendersLive) {
      eventLog.recordViolation("skip", "a sender is not live, but this was skipped: " + window);
    }
    if ((previousWindow == null || !previousWindow.has("skipped"))
        && window.path("published_ms").asLong(0) - window.path("end_ms").asLong(0)
            < MIN_SKIP_DELAY_MS) {
      eventLog.recordViolation("skip", "skipped without a backlog: " + window);
    }
  }

  private void checkPartitions(JsonNode window) {
    Map.Entry<Long, Long> partition =
        history.partitionsWithoutMajority.lowerEntry(window.path("end_ms").asLong(0));
    if (partition != null && window.path("published_ms").asLong(0) < partition.getValue()) {
      eventLog.recordViolation(
          "majority", "published in a partition without a majority: " + window);
    }
  }

  private void checkExpiry(JsonNode window, Totals totals) {
    Long lossMs = history.indexLossTimesMs.ceiling(totals.startMs());
    if (totals.expired() > 0
        && (lossMs == null
            || lossMs > window.path("published_ms").asLong(0) + MAX_REPEAT_DELAY_MS)) {
      eventLog.recordViolation(
          "expiry",
          "a message of window " + totals.startMs() + " expired without a loss of its index");
    }
  }

  private void checkBacklog(JsonNode window, Totals totals) {
    if (totals.lateInTime() > 0 && !window.has("skipped")) {
      eventLog.recordViolation(
          "backlog", "window " + totals.startMs() + " closed without a live sender's messages");
    }
  }

  private void checkMajority(JsonNode window, long nowMs) {
    long publishedMs = window.path("published_ms").asLong(0);
    List<Availability> samples = history.getAvailability(publishedMs - 6000, publishedMs + 4000);
    if (nowMs > publishedMs + 4000
        && !samples.isEmpty()
        && samples.stream().allMatch(sample -> sample.aliveCount() < history.getMajority())) {
      eventLog.recordViolation("majority", "published while no majority was running: " + window);
    }
  }

  private void checkProgress(long startMs, long previousObservedMs, long untilMs) {
    int readySeconds = 0;
    int aliveSeconds = 0;
    long dueMs = Math.max(previousObservedMs, startMs + Workload.WINDOW_MS);
    for (Availability sample : history.getAvailability(dueMs, untilMs)) {
      readySeconds = sample.readyCount() >= history.getMajority() ? readySeconds + 1 : 0;
      aliveSeconds = sample.aliveCount() >= history.getMajority() ? aliveSeconds + 1 : 0;
      if (readySeconds > READY_STALL_LIMIT_SECONDS || aliveSeconds > ALIVE_STALL_LIMIT_SECONDS) {
        eventLog.recordViolation(
            "progress",
            "window %d is unpublished after %d s with a ready and %d s with a running majority"
                .formatted(startMs, readySeconds, aliveSeconds));
        return;
      }
    }
  }
}
