package io.waveline.server.metrics;

import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.relay.RelayStatus;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/** The metrics of a relay. */
public final class RelayMetrics {
  private RelayMetrics() {}

  /** Adds the metrics of a relay that has a process of its own. */
  public static void collectStandalone(MetricSet metrics, RelayStatus status, Path dataDirectory) {
    ProcessMetrics.collectFreeSpace(metrics, dataDirectory);
    collect(metrics, status);
  }

  static void collect(MetricSet metrics, RelayStatus status) {
    metrics.addCounter(
        "waveline_relay_datagrams",
        "Datagrams that the relay received.",
        status.receivedDatagramCount());
    if (status.droppedDatagramCount() != null) {
      metrics.addCounter(
          "waveline_relay_dropped_datagrams",
          "Datagrams that the kernel dropped at the relay's sockets.",
          status.droppedDatagramCount());
    }
    // A rate misses the first increase of a series that does not start at 0.
    SortedMap<String, Count> statuses = new TreeMap<>(status.statuses());
    RelayStatus.REFUSAL_STATUSES.forEach(name -> statuses.putIfAbsent(name, Count.ZERO));
    statuses.forEach(
        (name, count) ->
            metrics.addCounter(
                "waveline_relay_messages",
                "Export messages by their final status.",
                count.messageCount(),
                "status",
                name));
    metrics.addGauge(
        "waveline_relay_spool_bytes", "Size of the relay's spool.", status.spoolBytes());
    metrics.addGauge(
        "waveline_relay_clock_error_seconds",
        "How far the system clock is ahead of the clock that stamps datagrams.",
        status.clockErrorMs() / 1e3);
    metrics.addCounter(
        "waveline_relay_dropped_bytes",
        "Spooled data that was never sent.",
        status.droppedSpoolBytes());
  }
}
