package io.waveline.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks the advisory feed against the published windows and the injected link faults. */
final class AdvisoryRules {
  private static final Set<String> CAUSES =
      Set.of("host_or_link", "link_set", "switch", "incomplete_window", "suspected_fault");
  private static final Set<String> REASONS =
      Set.of("recovered", "alarmed", "confirmed", "drained", "relocalized", "inconclusive");

  private AdvisoryRules() {}

  /** If {@code isFinal}, no further window can follow. */
  static void checkEvents(History history, boolean isFinal) {
    EventLog eventLog = history.eventLog;
    List<JsonNode> events = history.advisories.getLines();
    Map<Long, JsonNode> windows = history.getWindowsByStart();
    Map<String, JsonNode> previousById = new HashMap<>();
    AlarmRules.checkOffsets(events, eventLog);
    for (JsonNode event : events) {
      JsonNode previous = previousById.put(event.path("id").asString(""), event);
      if (!canFollow(event, previous)) {
        eventLog.recordViolation("P5", "advisory " + event + " cannot follow " + previous);
      }
      if (!hasRequiredFields(event)) {
        eventLog.recordViolation("P3", "a required field is missing in advisory " + event);
      }
      JsonNode window = windows.get(event.at("/window/start_ms").asLong(0));
      if (window == null ? isFinal : !window.path("coverage").equals(event.path("coverage"))) {
        eventLog.recordViolation("P3", "advisory " + event + " contradicts its window " + window);
      }
      if (AlarmRules.isRaised(event)
          && history.workload.faults.stream()
              .noneMatch(fault -> AlarmRules.isCausedBy(event, fault))) {
        eventLog.recordViolation("P4", "false advisory " + event);
      }
    }
  }

  private static boolean canFollow(JsonNode event, @Nullable JsonNode previous) {
    if (previous == null) {
      return AlarmRules.isRaised(event) && event.path("sequence").asLong(0) == 1;
    }
    return AlarmRules.isRaised(previous)
        && event.path("type").asString("").equals("superseded")
        && event.path("sequence").asLong(0) == 2
        && event.path("supersedes").asLong(0) == 1
        && REASONS.contains(event.path("reason").asString(""));
  }

  private static boolean hasRequiredFields(JsonNode event) {
    return !event.path("id").asString("").isEmpty()
        && !event.path("links").isEmpty()
        && CAUSES.contains(event.path("cause").asString(""))
        && event.path("coverage").isNumber()
        && event.path("evidence").isObject();
  }
}
