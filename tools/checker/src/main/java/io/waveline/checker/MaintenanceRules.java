package io.waveline.checker;

import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Checks that confirmed maintenance is kept, and that its links raise nothing. */
final class MaintenanceRules {
  static final String PATH = "/api/v1/maintenance";

  /** A maintenance as the cluster confirmed it. */
  record Period(String id, String link, String reason, long startMs, long endMs) {
    static Period parseLine(JsonNode line) {
      return new Period(
          line.path("id").asString(""),
          line.path("link").asString(""),
          line.path("reason").asString(""),
          line.path("start_ms").asLong(0),
          line.path("end_ms").asLong(0));
    }

    boolean covers(String linkId, long windowStartMs) {
      return link.equals(linkId) && startMs <= windowStartMs && windowStartMs < endMs;
    }
  }

  private MaintenanceRules() {}

  static void checkEvents(History history) {
    for (Publications feed : List.of(history.alarms, history.advisories)) {
      for (JsonNode event : feed.getLines()) {
        String link =
            event.path("links").size() == 1
                ? event.at("/links/0").asString("")
                : AlarmRules.getLink(event);
        if (AlarmRules.isRaised(event)
            && history.isInMaintenance(link, event.at("/window/start_ms").asLong(0))) {
          history.eventLog.recordViolation("maintenance", "raised during a maintenance: " + event);
        }
      }
    }
  }

  /** Requires that all nodes are ready. */
  static void checkPeriods(History history, ApiClient api)
      throws IOException, InterruptedException {
    for (String node : history.maintenance.isEmpty() ? List.<String>of() : history.nodes) {
      List<Period> served = api.getLines(node + PATH).stream().map(Period::parseLine).toList();
      if (!served.containsAll(history.maintenance)) {
        history.eventLog.recordViolation(
            "maintenance",
            "%s serves %s, but %s were confirmed".formatted(node, served, history.maintenance));
      }
    }
  }
}
