package io.waveline.benchmarks;

import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Accumulates the nodes' metrics across restarts. A node that does not answer keeps its totals. */
final class ClusterMonitor {
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_SCRAPE_PERIOD = Duration.ofSeconds(5);

  /** Periodic scrapes are spread out, so that a large cluster's cost the senders little. */
  private static final Duration MIN_SCRAPE_SPACING = Duration.ofMillis(15);

  private static final String START_TIME = "process_start_time_seconds";

  /**
   * What one node used in a phase. Memory and connections are the highest sampled values.
   *
   * @param answering false if the last scrape failed, so that the latest usage is missing
   */
  record NodeUsage(
      boolean answering,
      boolean leader,
      double cpuSeconds,
      double gcSeconds,
      double ingestBytes,
      double peerSentBytes,
      double diskWrittenBytes,
      double residentBytes,
      double connectionCount) {}

  private final ClusterClient client;
  private final List<NodeMonitor> nodes;
  private final Thread scheduler =
      Thread.ofPlatform().daemon().name("bench-monitor").unstarted(this::scrapePeriodically);

  ClusterMonitor(ClusterClient client, List<String> nodeUrls) {
    this.client = client;
    nodes = nodeUrls.stream().map(NodeMonitor::new).toList();
  }

  void start() {
    if (!nodes.isEmpty()) {
      scheduler.start();
    }
  }

  void stop() {
    scheduler.interrupt();
  }

  /** Returns the nodes that were ready at their last scrape, those with the latest window first. */
  List<String> listReadyUrls() {
    return nodes.stream()
        .map(node -> Map.entry(node.url, node.getReadyWindowEndS()))
        .filter(entry -> entry.getValue() >= 0)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Scrapes all nodes at once, and waits for them. */
  void scrapeNodes() {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> executor.execute(node::scrape));
    }
  }

  /** Returns each node's usage between the previous call and the latest scrape. */
  List<NodeUsage> takeUsage() {
    return nodes.stream().map(NodeMonitor::takeUsage).toList();
  }

  private void scrapePeriodically() {
    Duration spacing =
        Collections.max(List.of(MIN_SCRAPE_SPACING, MIN_SCRAPE_PERIOD.dividedBy(nodes.size())));
    try {
      for (int index = 0; ; index = (index + 1) % nodes.size()) {
        Thread.startVirtualThread(nodes.get(index)::scrape);
        Thread.sleep(spacing);
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  /** Sums each metric of the Prometheus text format over its labels. */
  private static Map<String, Double> parseMetrics(String text) {
    return text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.split("[{ ]", 2)[0],
                line ->
                    Double.valueOf(
                        line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity")),
                Double::sum));
  }

  private final class NodeMonitor {
    private final String url;
    private final Map<String, Double> usage = new HashMap<>();
    private Map<String, Double> previous = Map.of();
    private volatile boolean answering;

    NodeMonitor(String url) {
      this.url = url;
    }

    void scrape() {
      Map<String, Double> current;
      try {
        current =
            parseMetrics(
                new String(
                    client.getFromNode(url, "/metrics", SCRAPE_TIMEOUT), StandardCharsets.UTF_8));
      } catch (IOException | InterruptedException _) {
        answering = false;
        return;
      }
      recordMetrics(current);
    }

    /** Returns the end of the node's latest window, or -1 if it is not ready. */
    synchronized double getReadyWindowEndS() {
      return answering && previous.getOrDefault("waveline_ready", 0.0) > 0
          ? previous.getOrDefault("waveline_window_end_timestamp_seconds", 0.0)
          : -1;
    }

    private synchronized void recordMetrics(Map<String, Double> current) {
      answering = true;
      boolean hasRestarted =
          !previous.getOrDefault(START_TIME, 0.0).equals(current.get(START_TIME));
      current.forEach(
          (name, value) -> {
            if (name.endsWith("_total")) {
              usage.merge(
                  name, value - (hasRestarted ? 0 : previous.getOrDefault(name, 0.0)), Double::sum);
            } else {
              usage.merge(name, value, Math::max);
            }
          });
      previous = current;
    }

    synchronized NodeUsage takeUsage() {
      NodeUsage result =
          new NodeUsage(
              answering,
              getValue("waveline_leader") > 0,
              getValue("process_cpu_seconds_total"),
              getValue("waveline_gc_seconds_total"),
              getValue("waveline_ingest_received_bytes_total"),
              getValue("waveline_peer_sent_bytes_total"),
              getValue("waveline_disk_written_bytes_total"),
              getValue("process_resident_memory_bytes"),
              getValue("waveline_peer_connections") + getValue("waveline_sender_connections"));
      usage.clear();
      return result;
    }

    private double getValue(String name) {
      return usage.getOrDefault(name, 0.0);
    }
  }
}
