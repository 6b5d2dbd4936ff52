package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waveline.checker.Workload.Export;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends sFlow and IPFIX through two relays, across a pause, a restart of the agents, an idle gap
 * and a restore. Relays report only totals, so each round exports in one window and waits for all
 * its outcomes.
 */
final class RelayPairCheck implements AutoCloseable {
  private static final long PAUSE_MS = 20_000;
  private static final long TIMEOUT_MS = 120_000;

  /** Windows are idle from the 13th without a message, and 8 or more are published as one gap. */
  private static final long IDLE_MS = 24 * Workload.WINDOW_MS;

  private final WavelineCommand waveline;
  private final LocalCluster cluster;
  private final List<LocalRelay> relays;
  private final Workload workload;
  private final Path directory;
  private final EventLog eventLog;
  private final UdpExporter exporter;
  private final ApiClient api = new ApiClient(null);
  private final Map<LocalRelay, Long> sentCounts = new HashMap<>();
  private final Map<LocalRelay, Long> acknowledgedTotals = new HashMap<>();
  private final TreeMap<Long, Long> acknowledgedByWindow = new TreeMap<>();
  private final TreeMap<Long, Long> countedByWindow = new TreeMap<>();
  private @Nullable Process routeFeed;
  private int sflowSequence;
  private long bootMs;
  private long roundWindowMs;
  private long roundRecordCount;

  RelayPairCheck(
      RunOptions options, LocalCluster cluster, List<LocalRelay> relays, EventLog eventLog) {
    this.cluster = cluster;
    this.relays = relays;
    this.eventLog = eventLog;
    waveline = new WavelineCommand(options.wavelineCommand);
    workload = options.workload.createWorkload();
    bootMs = workload.startMs;
    directory = options.outputDirectory;
    exporter = new UdpExporter(workload, 0, List.of());
  }

  /** Returns the exit status. */
  int checkCluster() throws IOException, InterruptedException {
    startRouteFeed();
    waitUntil(() -> relays.stream().allMatch(LocalRelay::hasReachedCluster), "the relays' start");
    exportWindow(relays);
    checkRound("copies without templates");
    exportWindow(relays.subList(1, 2));
    checkRound("only copies without templates");

    relays.getLast().sendSignal("STOP");
    exportWindow(relays);
    Thread.sleep(PAUSE_MS);
    relays.getLast().sendSignal("CONT");
    checkRound("a paused relay");

    sflowSequence = 0;
    bootMs = System.currentTimeMillis();
    exportWindow(relays.subList(1, 2));
    checkRound("restarted agents that only the second relay hears");
    relays.getLast().sendSignal("STOP");
    exportWindow(relays);
    Thread.sleep(PAUSE_MS);
    relays.getLast().sendSignal("CONT");
    checkRound("a handover to the first relay");

    stopRouteFeed();
    Thread.sleep(IDLE_MS);
    exportWindow(relays);
    startRouteFeed();
    checkRound("an idle gap");

    restoreFromBackup();
    return eventLog.getViolations().isEmpty() ? 0 : 1;
  }

  private void restoreFromBackup() throws IOException, InterruptedException {
    String backup = directory.resolve("backup.zip").toString();
    waveline.run("backup", formatClusterOption(), backup);
    exportWindow(relays);
    checkRound("a window after the backup");
    acknowledgedByWindow.remove(roundWindowMs);
    stopRouteFeed();
    // The lost cluster gives receipts for this window, but cannot publish it.
    exportWindow(relays);
    Thread.sleep(Workload.WINDOW_MS);
    List<Integer> nodes = IntStream.range(0, cluster.urls.size()).boxed().toList();
    cluster.killNodes(nodes);
    for (int node : nodes) {
      FileTrees.deleteTree(cluster.getPath(node, "data"));
      waveline.run("restore", "--config=" + cluster.getPath(node, "node.yaml"), backup);
    }
    cluster.startNodes(nodes);
    countedByWindow.clear();
    startRouteFeed();
    checkRound("a restore");
  }

  /** Sends a datagram of each rack in the next window. Only the first relay gets templates. */
  private void exportWindow(List<LocalRelay> targets) throws IOException, InterruptedException {
    long nowMs = System.currentTimeMillis();
    roundWindowMs = Math.ceilDiv(nowMs, Workload.WINDOW_MS) * Workload.WINDOW_MS;
    roundRecordCount = 0;
    sflowSequence++;
    Thread.sleep(roundWindowMs + 200 - nowMs);
    for (int index = 0; index < workload.getMessagesPerSecond(); index++) {
      if (index == 0 || workload.getRack(index) != workload.getRack(index - 1)) {
        sendExport(workload.generateExport(roundWindowMs, index), targets);
      }
    }
  }

  private void sendExport(Export export, List<LocalRelay> targets) throws IOException {
    boolean isSflow = export.rack() % 2 == 0;
    for (LocalRelay relay : targets) {
      byte[] datagram =
          isSflow
              ? ExportEncoder.encodeSflowDatagram(
                  export, sflowSequence, (int) (export.timeMs() - bootMs))
              : ExportEncoder.encodeDatagram(export, relay.equals(relays.getFirst()));
      exporter.sendDatagram(export.rack(), datagram, List.of(relay.address));
      sentCounts.merge(relay, 1L, Long::sum);
    }
    roundRecordCount += isSflow || targets.contains(relays.getFirst()) ? export.flows().size() : 0;
  }

  private void checkRound(String name) throws IOException, InterruptedException {
    long acknowledgedCount = 0;
    for (LocalRelay relay : relays) {
      waitUntil(
          () -> relay.countAnsweredMessages() >= sentCounts.getOrDefault(relay, 0L),
          "outcomes after " + name);
      long total = relay.countAcknowledgedRecords();
      // The second relay's records are a subset of the first one's.
      acknowledgedCount =
          Math.max(acknowledgedCount, total - acknowledgedTotals.getOrDefault(relay, 0L));
      acknowledgedTotals.put(relay, total);
    }
    acknowledgedByWindow.put(roundWindowMs, acknowledgedCount);
    // Every window in which a copy was answered has ended.
    long lastWindowMs = (System.currentTimeMillis() / Workload.WINDOW_MS - 1) * Workload.WINDOW_MS;
    waitUntil(
        () -> tryReadWindows() && countedByWindow.containsKey(lastWindowMs),
        "windows after " + name);
    eventLog.printEvent(
        "%s: %d decodable records sent, %d acknowledged, %d counted"
            .formatted(
                name,
                roundRecordCount,
                acknowledgedCount,
                countedByWindow.computeIfAbsent(roundWindowMs, _ -> 0L)));
    if (acknowledgedCount != roundRecordCount) {
      eventLog.recordViolation("loss", "the acknowledged and sent records differ after " + name);
    }
    countedByWindow.forEach(
        (windowMs, recordCount) -> {
          long expectedCount = acknowledgedByWindow.getOrDefault(windowMs, 0L);
          if (recordCount != expectedCount) {
            eventLog.recordViolation(
                "P1",
                "window %d counts %d records, but %d were acknowledged"
                    .formatted(windowMs, recordCount, expectedCount));
          }
        });
  }

  private boolean tryReadWindows() {
    try {
      for (JsonNode line :
          api.getLines(cluster.urls.getFirst() + "/api/v1/windows?limit=100000&from_ms=0")) {
        countedByWindow.put(line.path("start_ms").asLong(), line.path("record_count").asLong());
      }
      return true;
    } catch (IOException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void startRouteFeed() throws IOException {
    Process process =
        waveline
            .createProcessBuilder("routes", "send", formatClusterOption())
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("routes.log").toFile()))
            .start();
    routeFeed = process;
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (PrintStream out = new PrintStream(process.getOutputStream(), true, UTF_8)) {
                RouteFeed.printRoutes(workload, 0, out);
              } catch (IOException | InterruptedException failure) {
                eventLog.recordEvent("the route feed ended: " + failure.getMessage());
              }
            });
  }

  private void stopRouteFeed() {
    if (routeFeed != null) {
      routeFeed.destroyForcibly().onExit().join();
    }
  }

  private String formatClusterOption() {
    return "--cluster=" + String.join(",", cluster.urls);
  }

  private static void waitUntil(BooleanSupplier condition, String subject)
      throws IOException, InterruptedException {
    long deadlineMs = System.currentTimeMillis() + TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      if (System.currentTimeMillis() > deadlineMs) {
        throw new IOException("timed out after " + TIMEOUT_MS + " ms waiting for " + subject);
      }
      Thread.sleep(200);
    }
  }

  @Override
  public void close() throws IOException {
    stopRouteFeed();
    api.close();
    exporter.close();
  }
}
