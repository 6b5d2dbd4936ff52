package io.waveline.checker;

import io.waveline.checker.Ledger.Totals;
import io.waveline.checker.Publications.Entry;
import io.waveline.checker.Workload.FaultKind;
import io.waveline.checker.Workload.LinkFault;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The limits that hold while at most one process, machine or link between sites has failed. */
final class SingleFailureRules {
  private static final long PAUSE_LIMIT_SECONDS = 20;
  private static final long ALARM_LIMIT_MS = 45_000;
  private static final long MIN_PAUSE_MS = 7500;

  /** The time for which no node served a new window before the one at {@code windowStartMs}. */
  record Pause(long windowStartMs, long fromMs, double seconds) {}

  private SingleFailureRules() {}

  static void checkHistory(History history, long nowMs, boolean hasWebhook) {
    for (Pause pause : listPauses(history, nowMs)) {
      if (pause.seconds() > PAUSE_LIMIT_SECONDS) {
        history.eventLog.recordViolation(
            "pause",
            "no window was published for over %d s from %d"
                .formatted(PAUSE_LIMIT_SECONDS, pause.fromMs()));
      }
    }
    checkRecordCounts(history);
    for (LinkFault fault : history.workload.faults) {
      if (fault.kind() == FaultKind.LOSS
          && fault.endMs() - fault.startMs() >= ALARM_LIMIT_MS
          && getNotificationMs(history, fault, nowMs, hasWebhook) - fault.startMs()
              > ALARM_LIMIT_MS) {
        history.eventLog.recordViolation(
            "latency",
            "the alarm for the fault on %s from %d took over %d ms"
                .formatted(fault.getLinkId(), fault.startMs(), ALARM_LIMIT_MS));
      }
    }
  }

  /** Returns the intervals between windows that are 1.5 times the usual, an unfinished one too. */
  static List<Pause> listPauses(History history, long nowMs) {
    List<Entry> windows = history.windows.getEntries();
    List<Pause> pauses = new ArrayList<>();
    long previousMs = history.workload.startMs + Workload.WINDOW_MS;
    for (int index = 0;
        index <= windows.size() && index < history.getExpectedWindowCount();
        index++) {
      long observedMs = index < windows.size() ? windows.get(index).observedMs() : nowMs;
      if (observedMs - previousMs >= MIN_PAUSE_MS) {
        pauses.add(
            new Pause(
                history.workload.startMs + index * Workload.WINDOW_MS,
                previousMs,
                (observedMs - previousMs) / 1000.0));
      }
      previousMs = observedMs;
    }
    return pauses;
  }

  private static void checkRecordCounts(History history) {
    for (JsonNode window : history.windows.getLines()) {
      long startMs = window.path("start_ms").asLong(0);
      if (startMs >= history.workload.startMs && startMs < history.workload.endMs) {
        Totals totals = history.ledger.getTotals(startMs);
        long sentCount = totals.acked() + totals.lateInTime() + totals.unknown();
        long recordCount = window.path("record_count").asLong(0);
        if (recordCount < sentCount) {
          history.eventLog.recordViolation(
              "loss",
              "window %d has record_count %d, but %d records were sent"
                  .formatted(startMs, recordCount, sentCount));
        }
      }
    }
  }

  /** Returns when the fault's alarm had been served and delivered, or else {@code nowMs}. */
  private static long getNotificationMs(
      History history, LinkFault fault, long nowMs, boolean hasWebhook) {
    Entry alarm = new AlarmRules(history).findAlarm(fault);
    if (alarm == null) {
      return nowMs;
    }
    long offset = alarm.line().path("offset").asLong(0);
    Deliveries deliveries =
        alarm.line().has("links") ? history.advisoryDeliveries : history.alarmDeliveries;
    return hasWebhook
        ? Math.max(alarm.observedMs(), deliveries.findFirstReceiptMs(offset).orElse(nowMs))
        : alarm.observedMs();
  }
}
