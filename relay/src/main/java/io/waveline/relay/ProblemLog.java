package io.waveline.relay;

import io.waveline.common.IpAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each kind of problem once per exporter and interval, and keeps the lines for the status. */
final class ProblemLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemLog.class);
  private static final long INTERVAL_US = 600_000_000;
  private static final int MAX_PROBLEMS_PER_KIND = 100;

  private record Problem(IpAddress exporter, String kind) {}

  private final Map<Problem, String> lineByProblem = new LinkedHashMap<>();
  private final Map<String, Integer> countByKind = new HashMap<>();
  private long intervalStartUs;
  private volatile List<String> lines = List.of();

  void advanceTo(long monotonicUs) {
    if (monotonicUs - intervalStartUs > INTERVAL_US) {
      intervalStartUs = monotonicUs;
      lineByProblem.clear();
      countByKind.clear();
      lines = List.of();
    }
  }

  void reportProblem(IpAddress exporter, String kind, String detail) {
    Problem problem = new Problem(exporter, kind);
    if (countByKind.getOrDefault(kind, 0) < MAX_PROBLEMS_PER_KIND
        && !lineByProblem.containsKey(problem)) {
      String line = "exporter " + exporter + ": " + kind + ": " + detail;
      LOGGER.warn("{}", line);
      lineByProblem.put(problem, line);
      countByKind.merge(kind, 1, Integer::sum);
      lines = List.copyOf(lineByProblem.values());
    }
  }

  /** Returns the problems of the present interval. Any thread may call it. */
  List<String> getLines() {
    return lines;
  }
}
