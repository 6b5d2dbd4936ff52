package io.waveline.checker;

import io.waveline.checker.Publications.Entry;
import io.waveline.checker.Workload.FaultKind;
import io.waveline.checker.Workload.LinkFault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks the alarm feed against the published windows and the injected link faults. */
final class AlarmRules {
  private static final long PROMISED_FAULT_DURATION_MS = 60_000;
  private static final long NAMING_LIMIT_SECONDS = 120;
  private static final long FALSE_ALARM_LOOKBACK_MS = 120_000;
  private static final int MIN_COMPLETE_WINDOWS = 6;
  private static final Set<String> REASONS =
      Set.of("recovered", "drained", "relocalized", "inconclusive", "operator");

  /** The time to name a fault: by the wall clock, and counting only time with a ready majority. */
  record Naming(FaultKind kind, String link, long startMs, double wallSeconds, long readySeconds) {}

  private final History history;
  private final EventLog eventLog;

  AlarmRules(History history) {
    this.history = history;
    this.eventLog = history.eventLog;
  }

  /** If {@code isFinal}, no further window can follow. */
  void checkEvents(boolean isFinal) {
    List<JsonNode> events = history.alarms.getLines();
    Map<Long, JsonNode> windows = history.getWindowsByStart();
    Map<String, JsonNode> previousByLink = new HashMap<>();
    checkOffsets(events, eventLog);
    for (JsonNode event : events) {
      checkSequence(event, previousByLink.put(getLink(event), event));
      JsonNode window = windows.get(event.at("/window/start_ms").asLong(0));
      if (window == null && isFinal) {
        eventLog.recordViolation("P3", "the window of " + event + " is not published");
      }
      checkContent(event, window);
      if (isRaised(event) && !hasFault(event)) {
        eventLog.recordViolation("P4", "false alarm " + event);
      }
    }
  }

  static void checkOffsets(List<JsonNode> events, EventLog eventLog) {
    long previousOffset = 0;
    for (JsonNode event : events) {
      if (event.path("offset").asLong(0) <= previousOffset) {
        eventLog.recordViolation("P5", "offset does not increase at " + event);
      }
      previousOffset = event.path("offset").asLong(0);
    }
  }

  /** Returns the named faults. If {@code isFinal}, no further alarm can follow. */
  List<Naming> checkFaults(long nowMs, boolean isFinal) {
    List<Naming> namings = new ArrayList<>();
    for (LinkFault fault : history.workload.faults) {
      Entry alarm = findNaming(fault);
      long untilMs = alarm == null ? nowMs : Math.max(fault.startMs(), alarm.observedMs());
      long readySeconds = history.countReadySeconds(fault.startMs(), untilMs);
      if (alarm != null) {
        double wallSeconds = (untilMs - fault.startMs()) / 1000.0;
        namings.add(
            new Naming(
                fault.kind(), fault.getLinkId(), fault.startMs(), wallSeconds, readySeconds));
      }
      if ((readySeconds > NAMING_LIMIT_SECONDS || (alarm == null && isFinal))
          && isPromised(fault)) {
        eventLog.recordViolation(
            "P4",
            "the fault on %s from %d was not named within %d s of a ready majority"
                .formatted(fault.getLinkId(), fault.startMs(), NAMING_LIMIT_SECONDS));
      }
    }
    return namings;
  }

  /**
   * P3 takes precedence over P4 when too few of a fault's windows were delivered. Its time in
   * maintenance, without a route feed, or in skipped windows that had no ready majority does not
   * count toward its duration.
   */
  private boolean isPromised(LinkFault fault) {
    int completeCount = 0;
    long unmonitoredMs = 0;
    Map<Long, JsonNode> windows = history.getWindowsByStart();
    long firstMs = Math.ceilDiv(fault.startMs(), Workload.WINDOW_MS) * Workload.WINDOW_MS;
    for (long windowMs = firstMs; windowMs < fault.endMs(); windowMs += Workload.WINDOW_MS) {
      completeCount += history.ledger.getTotals(windowMs).late() == 0 ? 1 : 0;
      if (history.isRouteFeedStalled(fault.link(), windowMs)
          || history.isInMaintenance(fault.getLinkId(), windowMs)
          || isSkippedInOutage(windows.get(windowMs))) {
        unmonitoredMs += Workload.WINDOW_MS;
      }
    }
    return fault.endMs() - fault.startMs() - unmonitoredMs >= PROMISED_FAULT_DURATION_MS
        && completeCount >= MIN_COMPLETE_WINDOWS;
  }

  private boolean isSkippedInOutage(@Nullable JsonNode window) {
    return window != null
        && window.has("skipped")
        && history.countReadySeconds(
                window.path("start_ms").asLong(0), window.path("end_ms").asLong(0))
            == 0;
  }

  /** Returns the fault's alarm, or an earlier advisory if that suffices for its kind. */
  private @Nullable Entry findNaming(LinkFault fault) {
    Stream<Entry> advisories =
        history.advisories.getEntries().stream()
            .filter(
                entry ->
                    history.workload.isAmbiguous(fault)
                        && isRaised(entry.line())
                        && isCausedBy(entry.line(), fault));
    return Stream.concat(Stream.ofNullable(findAlarm(fault)), advisories)
        .min(Comparator.comparingLong(Entry::observedMs))
        .orElse(null);
  }

  /**
   * Returns the first alarm raised for the fault, or else an earlier one that outlasted it. On a
   * host link, a confirmed advisory of exactly that link takes the place of a missing alarm.
   */
  @Nullable Entry findAlarm(LinkFault fault) {
    Entry alarm =
        findRaisedEvent(
            fault,
            history.alarms.getEntries().stream()
                .filter(entry -> getLink(entry.line()).equals(fault.getLinkId())));
    if (alarm != null || !history.workload.isOnHostLink(fault)) {
      return alarm;
    }
    return findRaisedEvent(
        fault,
        history.advisories.getEntries().stream()
            .filter(entry -> entry.line().path("links").size() == 1)
            .filter(entry -> entry.line().at("/links/0").asString("").equals(fault.getLinkId()))
            .filter(
                entry ->
                    !isRaised(entry.line()) || entry.line().path("confirmed").asBoolean(false)));
  }

  private @Nullable Entry findRaisedEvent(LinkFault fault, Stream<Entry> linkEntries) {
    Entry openAlarm = null;
    for (Entry entry : linkEntries.toList()) {
      JsonNode event = entry.line();
      if (isRaised(event) && isCausedBy(event, fault)) {
        return entry;
      }
      if (event.at("/window/end_ms").asLong(0) <= fault.endMs()) {
        openAlarm = isRaised(event) ? entry : null;
      }
    }
    long publishedMs =
        history.workload.startMs + history.windows.getEntries().size() * Workload.WINDOW_MS;
    return publishedMs > fault.startMs() ? openAlarm : null;
  }

  private void checkSequence(JsonNode event, @Nullable JsonNode previous) {
    long previousSequence = previous == null ? 0 : previous.path("sequence").asLong(0);
    if (event.path("sequence").asLong(0) != previousSequence + 1) {
      eventLog.recordViolation(
          "P5", "expected sequence " + (previousSequence + 1) + " in " + event);
    }
    boolean isOpen = previous != null && isRaised(previous);
    boolean isSuperseding =
        event.path("type").asString("").equals("superseded")
            && event.path("supersedes").asLong(0) == previousSequence
            && REASONS.contains(event.path("reason").asString(""));
    if (isOpen ? !isSuperseding : !isRaised(event)) {
      eventLog.recordViolation("P5", event + " cannot follow " + previous);
    }
  }

  private void checkContent(JsonNode event, @Nullable JsonNode window) {
    boolean hasFields =
        List.of(
                "/window/start_ms",
                "/window/end_ms",
                "/coverage",
                "/evidence/flows",
                "/evidence/outlier_flows",
                "/evidence/expected_outlier_flows")
            .stream()
            .allMatch(pointer -> event.at(pointer).isNumber());
    if (!hasFields || getLink(event).isEmpty()) {
      eventLog.recordViolation("P3", "a required field is missing in " + event);
    } else if (isRaised(event)
        && (event.at("/evidence/outlier_flows").asLong() <= 0
            || event.at("/evidence/outlier_flows").asLong()
                > event.at("/evidence/flows").asLong())) {
      eventLog.recordViolation("P3", "outlier_flows is not between 1 and flows in " + event);
    } else if (window != null
        && (!window.path("coverage").equals(event.path("coverage"))
            || (isRaised(event) && !window.path("status").asString("").equals("complete")))) {
      eventLog.recordViolation("P3", event + " contradicts its window " + window);
    }
  }

  private boolean hasFault(JsonNode event) {
    return history.workload.faults.stream().anyMatch(fault -> isCausedBy(event, fault));
  }

  /** Whether an alarm or advisory names the link of a fault that is recent enough. */
  static boolean isCausedBy(JsonNode event, LinkFault fault) {
    long endMs = event.at("/window/end_ms").asLong(0);
    return (getLink(event).equals(fault.getLinkId())
            || event
                .path("links")
                .valueStream()
                .anyMatch(link -> link.asString("").equals(fault.getLinkId())))
        && fault.startMs() < endMs
        && fault.endMs() > endMs - FALSE_ALARM_LOOKBACK_MS;
  }

  static String getLink(JsonNode event) {
    return event.path("link").asString("");
  }

  static boolean isRaised(JsonNode event) {
    return event.path("type").asString("").equals("raised");
  }
}
