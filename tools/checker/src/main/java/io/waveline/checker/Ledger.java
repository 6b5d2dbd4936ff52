package io.waveline.checker;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all senders sent and were told, for each distinct message. Thread-safe. */
final class Ledger {
  enum Outcome {
    ACKED,
    LATE,
    RETRY,
    EXPIRED;

    /** The outcomes, indexed by their protocol codes. */
    static final List<Outcome> CODES = List.of(values());
  }

  /**
   * A window's flow records by their messages' outcomes. {@code unknown} were sent and are neither
   * acked nor late; {@code lateInTime} are late although they were not withheld.
   */
  record Totals(
      long startMs,
      long emitted,
      long acked,
      long late,
      long lateInTime,
      long expired,
      long unknown,
      long messageSendCount) {}

  private static final class Window {
    final BitSet sent = new BitSet();
    final BitSet acked = new BitSet();
    final BitSet late = new BitSet();
    final BitSet expired = new BitSet();
    long sendCount;
  }

  private final Workload workload;
  private final EventLog eventLog;
  private final Map<Long, Window> windows = new HashMap<>();
  private final Map<Long, Totals> relayedTotals = new HashMap<>();
  private final boolean isRelayedOnly;

  /** If {@code isRelayedOnly}, all messages are sent over UDP, so none has a known outcome. */
  Ledger(Workload workload, boolean isRelayedOnly, EventLog eventLog) {
    this.isRelayedOnly = isRelayedOnly;
    this.workload = workload;
    this.eventLog = eventLog;
  }

  private Window getWindow(long windowMs) {
    return windows.computeIfAbsent(windowMs, _ -> new Window());
  }

  synchronized void recordSend(long windowMs, int index) {
    Window window = getWindow(windowMs);
    window.sent.set(index);
    window.sendCount++;
  }

  synchronized void recordOutcome(long windowMs, int index, Outcome outcome, String node) {
    Window window = getWindow(windowMs);
    switch (outcome) {
      case ACKED -> window.acked.set(index);
      case LATE -> window.late.set(index);
      case EXPIRED -> window.expired.set(index);
      case RETRY -> throw new IllegalArgumentException("outcome RETRY is not final");
    }
    if (window.acked.get(index) && window.late.get(index)) {
      eventLog.recordViolation(
          "P1",
          "a message of window %d is both acked and late; %s answered %s"
              .formatted(windowMs, node, outcome));
    }
    if (outcome == Outcome.ACKED && workload.isWithheld(windowMs, index)) {
      eventLog.recordViolation(
          "P1",
          "%s acked a message first sent after the commit of window %d".formatted(node, windowMs));
    }
  }

  synchronized boolean isAcked(long windowMs, int index) {
    return getWindow(windowMs).acked.get(index);
  }

  synchronized Totals getTotals(long windowMs) {
    return isRelayedOnly
        ? relayedTotals.computeIfAbsent(windowMs, this::computeRelayedTotals)
        : computeTotals(windowMs, getWindow(windowMs));
  }

  private Totals computeRelayedTotals(long windowMs) {
    Window window = new Window();
    for (int index = 0; index < workload.getMessagesPerWindow(); index++) {
      (workload.isWithheld(windowMs, index) ? window.late : window.sent).set(index);
    }
    window.sendCount = window.sent.cardinality();
    return computeTotals(windowMs, window);
  }

  private Totals computeTotals(long windowMs, Window window) {
    BitSet emitted = new BitSet();
    emitted.set(0, workload.getMessagesPerWindow());
    BitSet unknown = (BitSet) window.sent.clone();
    unknown.andNot(window.acked);
    unknown.andNot(window.late);
    return new Totals(
        windowMs,
        countRecords(emitted),
        countRecords(window.acked),
        countRecords(window.late),
        countRecordsNotWithheld(window.late, windowMs),
        countRecords(window.expired),
        countRecordsNotWithheld(unknown, windowMs),
        window.sendCount);
  }

  private long countRecords(BitSet messages) {
    return messages.stream().mapToLong(workload::getRecordCount).sum();
  }

  private long countRecordsNotWithheld(BitSet messages, long windowMs) {
    return messages.stream()
        .filter(index -> !workload.isWithheld(windowMs, index))
        .mapToLong(workload::getRecordCount)
        .sum();
  }
}
