package io.waveline.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Checks that grants of drains are safe together, within the budget, and never lost. */
final class DrainRules {
  static final String PATH = "/api/v1/drains";
  static final int GRANTS_PER_HOUR = 90;

  /** A rack's ECMP group must keep two links. */
  private static final int MAX_GRANTS_PER_RACK = Fabric.SPINE_COUNT - 2;

  private static final long HOUR_MS = 3_600_000;

  /** The requests of one {@code group} are for two racks, and none is released before the last. */
  record Answer(String id, int group, int rack, int spine, boolean isGranted, JsonNode body) {}

  private DrainRules() {}

  static void checkAnswers(History history) {
    for (List<Answer> grants :
        history.drainAnswers.stream()
            .filter(Answer::isGranted)
            .collect(groupingBy(Answer::group))
            .values()) {
      if (!areSafeTogether(grants)) {
        history.eventLog.recordViolation(
            "drain", "granted together: " + grants.stream().map(Answer::id).toList());
      }
    }
  }

  /** The racks must also keep a spine in common, and no link may be granted twice. */
  private static boolean areSafeTogether(List<Answer> grants) {
    return countSpines(grants) < Fabric.SPINE_COUNT
        && grants.stream().collect(groupingBy(Answer::rack)).values().stream()
            .allMatch(
                rack -> rack.size() <= MAX_GRANTS_PER_RACK && countSpines(rack) == rack.size());
  }

  private static long countSpines(List<Answer> grants) {
    return grants.stream().map(Answer::spine).distinct().count();
  }

  /** Checks the list of all drains that {@code node} serves after the last answer. */
  static void checkServedDrains(History history, String node, List<JsonNode> drains) {
    Map<String, JsonNode> drainById =
        drains.stream().collect(toMap(drain -> drain.path("id").asString(""), drain -> drain));
    for (Answer answer : history.drainAnswers) {
      JsonNode served = drainById.get(answer.id());
      if (answer.body().has("state")
          && (served == null
              || !served.path("granted_ms").equals(answer.body().path("granted_ms")))) {
        history.eventLog.recordViolation(
            "drain", "%s serves %s, but the answer was %s".formatted(node, served, answer.body()));
      }
    }
    List<JsonNode> grants = drains.stream().filter(drain -> drain.has("granted_ms")).toList();
    if (grants.isEmpty() && !history.drainAnswers.isEmpty()) {
      history.eventLog.recordViolation("drain", "no drain was granted");
    }
    for (JsonNode grant : grants) {
      for (JsonNode region : grant.path("regions")) {
        if (countGrants(grants, region, grant.path("granted_ms").asLong()) > GRANTS_PER_HOUR) {
          history.eventLog.recordViolation("drain", "the budget of " + region + " is exceeded");
        }
      }
    }
  }

  /** Counts the grants of the hour that begins at {@code fromMs}. */
  private static long countGrants(List<JsonNode> grants, JsonNode region, long fromMs) {
    return grants.stream()
        .filter(grant -> grant.path("regions").valueStream().anyMatch(region::equals))
        .mapToLong(grant -> grant.path("granted_ms").asLong())
        .filter(timeMs -> timeMs >= fromMs && timeMs < fromMs + HOUR_MS)
        .count();
  }
}
