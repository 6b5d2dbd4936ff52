package io.waveline.checker;

import io.waveline.checker.AlarmRules.Naming;
import io.waveline.checker.DeploymentOptions.Senders;
import io.waveline.checker.History.Availability;
import io.waveline.checker.Ledger.Totals;
import io.waveline.checker.NodeObserver.State;
import io.waveline.checker.SingleFailureRules.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One run: drives the senders and observers, applies the rules and writes the report. */
final class CheckRun implements AutoCloseable {
  /** The contents of {@code report.json}. */
  record Report(
      long seed,
      int nodeCount,
      int windowCount,
      long publishedRecordCount,
      long ackedRecordCount,
      long lateRecordCount,
      long expiredRecordCount,
      long unknownRecordCount,
      int verifiedWindowCount,
      int analyzedWindowCount,
      int alarmEventCount,
      int advisoryEventCount,
      int deliveredEventCount,
      int faultCount,
      long secondsWithoutMajority,
      List<Pause> pauses,
      List<Naming> namedFaults,
      List<String> violations) {}

  interface Task {
    void run() throws IOException, InterruptedException;
  }

  final History history;
  private final RunOptions options;
  private final DeploymentOptions deployment;
  private final @Nullable Credentials credentials;
  private final EventLog eventLog;
  private final ApiClient api;
  private final WindowRules windowRules;
  private final AlarmRules alarmRules;
  private final @Nullable WebhookReceiver webhook;
  private final List<String> ingestAddresses = new ArrayList<>();
  private final List<NodeObserver> observers = new ArrayList<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  CheckRun(
      RunOptions options,
      List<String> nodes,
      @Nullable Credentials credentials,
      DeploymentOptions deployment,
      EventLog eventLog)
      throws IOException, InterruptedException {
    this.deployment = deployment;
    this.options = options;
    this.credentials = credentials;
    this.eventLog = eventLog;
    api = new ApiClient(credentials);
    if (!api.getLines(nodes.getFirst() + "/api/v1/windows?limit=1").isEmpty()) {
      throw new IllegalArgumentException("the cluster has published windows; start a new one");
    }
    for (JsonNode node :
        api.getLines(nodes.getFirst() + "/api/v1/cluster").getFirst().path("nodes")) {
      ingestAddresses.add(node.path("ingest_address").asString());
    }
    if (ingestAddresses.size() != nodes.size()) {
      throw new IllegalArgumentException(
          "--nodes has %d URLs for %d members".formatted(nodes.size(), ingestAddresses.size()));
    }
    Workload workload =
        deployment.senders == Senders.CHECKER
            ? options.workload.createWorkload()
            : options.workload.createSharedWorkload();
    history = new History(workload, nodes, deployment.senders == Senders.RELAYS, eventLog);
    windowRules =
        new WindowRules(
            history, deployment, options.areSendersLive || deployment.senders == Senders.RELAYS);
    alarmRules = new AlarmRules(history);
    webhook =
        deployment.webhookAddress == null
            ? null
            : new WebhookReceiver(deployment.webhookAddress, history);
    nodes.forEach(node -> observers.add(new NodeObserver(node, api, history)));
    workload.faults.forEach(fault -> eventLog.recordEvent("scheduled " + fault));
  }

  /** Starts a task that is interrupted when the run ends, and whose failure fails the run. */
  Thread startTask(String name, Task task) {
    Thread thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(
                () -> {
                  try {
                    task.run();
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  } catch (IOException | RuntimeException e) {
                    eventLog.recordViolation("checker", name + " failed: " + e);
                  }
                });
    threads.add(thread);
    return thread;
  }

  /** Returns the exit status: 0 without violations, otherwise 1. */
  int checkCluster() throws IOException, InterruptedException {
    boolean isSettled = waitUntilSettled(startTraffic());
    if (!isSettled) {
      eventLog.recordViolation(
          "convergence", "a sender or node was unfinished after --settle-seconds");
    }
    stopTasks();
    windowRules.checkConvergence();
    if (isSettled) {
      MaintenanceRules.checkPeriods(history, api);
      for (String node : deployment.hasOperator ? history.nodes : List.<String>of()) {
        DrainRules.checkServedDrains(history, node, api.getLines(node + DrainRules.PATH));
      }
    }
    if (history.verifiedCount.get() == 0) {
      eventLog.recordViolation("P2", "no node recomputed any window");
    }
    Report report = checkHistory(true, 0);
    if (!options.wavelineCommand.isEmpty()
        && report.unknownRecordCount() == 0
        && report.windowCount() == history.getExpectedWindowCount()) {
      WavelineCommand waveline = new WavelineCommand(options.wavelineCommand);
      report =
          checkHistory(
              true,
              OfflineComparison.compareResults(
                  history, waveline, options.outputDirectory.resolve("dataset")));
    }
    eventLog.printEvent(
        (report.violations().isEmpty() ? "PASSED " : "FAILED ")
            + formatSummary(report)
            + ", equal to analyze "
            + report.analyzedWindowCount());
    return report.violations().isEmpty() ? 0 : 1;
  }

  /** Returns the threads that must finish before the run can. */
  private List<Thread> startTraffic() {
    Workload workload = history.workload;
    for (NodeObserver observer : observers) {
      startTask("observer", () -> observer.pollNode(workload.endMs));
    }
    startTask("sampler", this::sampleAvailability);
    if (deployment.hasOperator) {
      startTask("maintenance", () -> MaintenanceOperator.startPeriods(history, api));
      startTask(
          "drains", () -> new DrainOperator(history, api).requestDrains(options.workload.seed));
    }
    if (deployment.senders == Senders.RELAYS) {
      return List.of(startTask("verifier", this::verifyFinalWindow));
    }
    startTask("verifier", this::verifyWindows);
    if (deployment.senders == Senders.CHECKER) {
      startTask("routes", () -> RouteFeed.deliverRoutes(history, createPool()));
    }
    startTask("sender crashes", this::crashExtraSenders);
    List<Thread> senders = new ArrayList<>();
    for (int index = 0; index < MessageSource.SENDER_COUNT; index++) {
      senders.add(startSender(index, workload.startMs));
    }
    return senders;
  }

  private Thread startSender(int index, long fromMs) {
    MessageSource source = new MessageSource(history.workload, index, fromMs);
    Sender sender =
        new Sender(
            history.workload,
            source,
            createPool(),
            history.ledger,
            eventLog,
            options.areSendersLive);
    return startTask("sender-" + index, sender::deliverMessages);
  }

  /** Every 100 s a redundant sender joins, and after 12 s disconnects without leaving. */
  private void crashExtraSenders() throws InterruptedException {
    Workload workload = history.workload;
    for (long fromMs = workload.startMs + 75_000; fromMs < workload.endMs; fromMs += 100_000) {
      Thread.sleep(Math.max(0, fromMs - System.currentTimeMillis()));
      Thread sender = startSender(MessageSource.SENDER_COUNT, fromMs);
      Thread.sleep(12_000);
      sender.interrupt();
      eventLog.recordEvent("a redundant sender crashed");
    }
  }

  private ConnectionPool createPool() {
    return new ConnectionPool(ingestAddresses, credentials);
  }

  private void sampleAvailability() throws InterruptedException {
    while (true) {
      Thread.sleep(1000 - System.currentTimeMillis() % 1000);
      history.availability.put(
          System.currentTimeMillis(),
          new Availability(observers.size() - countNodes(State.DOWN), countNodes(State.READY)));
    }
  }

  private int countNodes(State state) {
    return (int) observers.stream().filter(observer -> observer.getState() == state).count();
  }

  private void verifyWindows() throws InterruptedException {
    while (true) {
      Thread.sleep(3000);
      selectObserver().verifyWindow(15);
    }
  }

  /** Waits for the end of the traffic, since one node recomputes the work of the whole cluster. */
  private void verifyFinalWindow() throws InterruptedException {
    Thread.sleep(
        Math.max(0, history.workload.endMs + 2 * Workload.WINDOW_MS - System.currentTimeMillis()));
    while (history.verifiedCount.get() == 0) {
      selectObserver().verifyWindow(90);
      Thread.sleep(1000);
    }
  }

  private NodeObserver selectObserver() {
    return observers.get(ThreadLocalRandom.current().nextInt(observers.size()));
  }

  private boolean waitUntilSettled(List<Thread> senders) throws IOException, InterruptedException {
    long deadlineMs = history.workload.endMs + options.settleSeconds * 1000L;
    long deliveredMs = Long.MAX_VALUE;
    for (int second = 1; System.currentTimeMillis() < deadlineMs; second++) {
      Thread.sleep(1000);
      if (second % 10 == 0) {
        eventLog.printEvent(formatSummary(checkHistory(false, 0)));
      }
      if (senders.stream().noneMatch(Thread::isAlive)) {
        deliveredMs = Math.min(deliveredMs, System.currentTimeMillis());
      }
      if (isConvergedSince(deliveredMs)) {
        return true;
      }
    }
    return false;
  }

  private boolean isConvergedSince(long timeMs) {
    return observers.stream().allMatch(observer -> observer.isFullyReadSince(timeMs))
        && (webhook == null
            || (history.alarmDeliveries.isComplete() && history.advisoryDeliveries.isComplete()))
        && history.nodes.stream()
            .allMatch(node -> history.windows.getCount(node) >= history.getExpectedWindowCount());
  }

  private Report checkHistory(boolean isFinal, int analyzedWindowCount) throws IOException {
    long nowMs = System.currentTimeMillis();
    Workload workload = history.workload;
    if (deployment.failureLog != null) {
      FailureLog.readFailures(deployment.failureLog, history);
    }
    windowRules.checkWindows(nowMs);
    alarmRules.checkEvents(isFinal);
    List<Naming> namings = alarmRules.checkFaults(nowMs, isFinal);
    AdvisoryRules.checkEvents(history, isFinal);
    MaintenanceRules.checkEvents(history);
    DrainRules.checkAnswers(history);
    if (webhook != null) {
      history.alarmDeliveries.checkReceipts(isFinal);
      history.advisoryDeliveries.checkReceipts(isFinal);
    }
    if (deployment.hasSingleFailures) {
      SingleFailureRules.checkHistory(history, nowMs, webhook != null);
    }
    List<JsonNode> windows = history.windows.getLines();
    List<Totals> totals =
        LongStream.range(0, Math.min(windows.size(), history.getExpectedWindowCount()))
            .mapToObj(i -> history.ledger.getTotals(workload.startMs + i * Workload.WINDOW_MS))
            .toList();
    Report report =
        new Report(
            options.workload.seed,
            history.nodes.size(),
            totals.size(),
            windows.stream().mapToLong(window -> window.path("record_count").asLong(0)).sum(),
            totals.stream().mapToLong(Totals::acked).sum(),
            totals.stream().mapToLong(Totals::lateInTime).sum(),
            totals.stream().mapToLong(Totals::expired).sum(),
            totals.stream().mapToLong(Totals::unknown).sum(),
            history.verifiedCount.get(),
            analyzedWindowCount,
            history.alarms.getEntries().size(),
            history.advisories.getEntries().size(),
            history.alarmDeliveries.getReceipts().size()
                + history.advisoryDeliveries.getReceipts().size(),
            (int) workload.faults.stream().filter(fault -> fault.startMs() < nowMs).count(),
            history.getAvailability(workload.startMs, nowMs).stream()
                .filter(sample -> sample.readyCount() < history.getMajority())
                .count(),
            SingleFailureRules.listPauses(history, nowMs),
            namings,
            eventLog.getViolations());
    writeLines("windows.jsonl", windows);
    writeLines("alarms.jsonl", history.alarms.getLines());
    writeLines("advisories.jsonl", history.advisories.getLines());
    writeLines("alarm-deliveries.jsonl", history.alarmDeliveries.getReceipts());
    writeLines("advisory-deliveries.jsonl", history.advisoryDeliveries.getReceipts());
    writeLines("drains.jsonl", history.drainAnswers);
    writeLines("ledger.jsonl", totals);
    ApiClient.JSON
        .writerWithDefaultPrettyPrinter()
        .writeValue(options.outputDirectory.resolve("report.json"), report);
    return report;
  }

  private void writeLines(String name, List<?> values) throws IOException {
    Files.write(
        options.outputDirectory.resolve(name),
        values.stream().map(ApiClient.JSON::writeValueAsString).toList());
  }

  private String formatSummary(Report report) {
    long elapsedMs = System.currentTimeMillis() - history.workload.startMs;
    long dueMs = Math.min(elapsedMs, history.workload.endMs - history.workload.startMs);
    return ("%d s: violations %d, ready %d/%d, windows %d (lag %d s, longest pause %.0f s), counted %d,"
            + " acked %d, late %d,"
            + " verified %d, faults named %d/%d (slowest %.0f s)")
        .formatted(
            elapsedMs / 1000,
            report.violations().size(),
            countNodes(State.READY),
            report.nodeCount(),
            report.windowCount(),
            (dueMs - report.windowCount() * Workload.WINDOW_MS) / 1000,
            report.pauses().stream().mapToDouble(Pause::seconds).max().orElse(0),
            report.publishedRecordCount(),
            report.ackedRecordCount(),
            report.lateRecordCount(),
            report.verifiedWindowCount(),
            report.namedFaults().size(),
            report.faultCount(),
            report.namedFaults().stream().mapToDouble(Naming::wallSeconds).max().orElse(0));
  }

  private void stopTasks() throws InterruptedException {
    for (Thread thread : threads) {
      thread.interrupt();
      thread.join();
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    api.close();
    if (webhook != null) {
      webhook.close();
    }
  }
}
