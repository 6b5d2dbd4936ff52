package io.waveline.checker;

import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Puts faulty links into maintenance, and records what the cluster confirms. */
final class MaintenanceOperator {
  private static final long DURATION_MS = 45_000;
  private static final long INTERVAL_MS = 190_000;

  private MaintenanceOperator() {}

  /** Starts a maintenance periodically, and repeats each request on random nodes until a 200. */
  static void startPeriods(History history, ApiClient api) throws InterruptedException {
    Workload workload = history.workload;
    for (long dueMs = workload.startMs + INTERVAL_MS;
        dueMs < workload.endMs;
        dueMs += INTERVAL_MS) {
      Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
      String request = formatRequest(history);
      while (true) {
        String node = history.nodes.get(ThreadLocalRandom.current().nextInt(history.nodes.size()));
        try {
          sendRequest(history, api, node, request);
          break;
        } catch (IOException e) {
          history.recordFailedRequest(e);
          Thread.sleep(500);
        }
      }
    }
  }

  /** Selects the link of the fault whose onset is nearest. */
  static String formatRequest(History history) {
    long nowMs = System.currentTimeMillis();
    String link =
        history.workload.faults.stream()
            .min(Comparator.comparingLong(fault -> Math.abs(fault.startMs() - nowMs)))
            .map(Workload.LinkFault::getLinkId)
            .orElse(Fabric.getLinkId(0));
    return ApiClient.JSON.writeValueAsString(
        Map.of("id", "M" + nowMs, "link", link, "reason", "check", "duration_ms", DURATION_MS));
  }

  static void sendRequest(History history, ApiClient api, String node, String request)
      throws IOException, InterruptedException {
    MaintenanceRules.Period period =
        MaintenanceRules.Period.parseLine(api.post(node + MaintenanceRules.PATH, request, 30));
    history.maintenance.add(period);
    history.eventLog.recordEvent(node + " confirmed " + period);
  }
}
