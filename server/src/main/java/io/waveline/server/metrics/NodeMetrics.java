package io.waveline.server.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.PeerClocks;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.relay.Relay;
import io.waveline.server.NodeAccess;
import io.waveline.server.delivery.Delivery;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.ExpiredRouteFeed;
import io.waveline.window.verdict.SkipReason;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the node's counters when it is scraped, so that the data path pays nothing for metrics. */
public final class NodeMetrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final NodeAccess node;
  private final Path dataDirectory;
  private final List<Delivery> deliveries = new CopyOnWriteArrayList<>();
  private volatile @Nullable Relay relay;

  public NodeMetrics(NodeAccess node, Path dataDirectory) {
    this.node = node;
    this.dataDirectory = dataDirectory;
  }

  public void addDelivery(Delivery delivery) {
    deliveries.add(delivery);
  }

  public void setRelay(Relay embedded) {
    relay = embedded;
  }

  public void writeTo(OutputStream output) throws IOException {
    MetricSet metrics = node.query(this::collect);
    MonitoringMetrics.collect(metrics, ClusterMonitoring.assess(node));
    DrainMetrics.collect(
        metrics, node.query(analyzer -> analyzer.getState().getDrains().listDrains(0)));
    ProcessMetrics.collect(metrics);
    ProcessMetrics.collectFreeSpace(metrics, dataDirectory);
    if (relay != null) {
      RelayMetrics.collect(metrics, relay.getStatus());
    }
    metrics.writeTo(output);
  }

  private MetricSet collect(Analyzer analyzer) {
    MetricSet metrics = new MetricSet();
    metrics.addGauge(
        "waveline_ready", "1 if this node is caught up and in a majority.", analyzer.isReady());
    metrics.addGauge(
        "waveline_blob_bytes",
        "Size of the blobs on this node.",
        analyzer.getBlobs().getStoredBytes());
    collectClockOffset(metrics, analyzer.getStateLog().getClocks());
    collectMembership(metrics, analyzer.getControlLog());
    collectPeerTraffic(metrics, analyzer.getMessenger());
    collectProgress(metrics, analyzer.getState());
    collectExpiredFeeds(metrics, analyzer.getState());
    TimingMetrics.collect(metrics, analyzer.getState());
    PipelineMetrics.collect(metrics, analyzer.getPipeline().getStatistics());
    deliveries.stream()
        .collect(Collectors.groupingBy(Delivery::getReceiverName))
        .forEach(
            (receiver, feeds) -> collectDelivery(metrics, analyzer.getState(), receiver, feeds));
    return metrics;
  }

  private static void collectDelivery(
      MetricSet metrics, ClusterState state, String receiver, List<Delivery> feeds) {
    metrics.addGauge(
        "waveline_delivery_pending_events",
        "Events, drains and changes of the monitoring status that a receiver has not confirmed.",
        feeds.stream().mapToLong(feed -> feed.countPendingEvents(state)).sum(),
        "receiver",
        receiver);
    metrics.addCounter(
        "waveline_delivery_failures",
        "Failed attempts of this node to deliver events.",
        feeds.stream().mapToLong(Delivery::getFailureCount).sum(),
        "receiver",
        receiver);
  }

  private static void collectClockOffset(MetricSet metrics, PeerClocks clocks) {
    // For the next scrape: nothing else samples the clocks while no routes arrive.
    clocks.requestSamples();
    metrics.addGauge(
        "waveline_clock_offset_seconds",
        "Largest difference between this node's clock and those of up to four other analyzers.",
        clocks.findLargestOffsetMs() / 1e3);
  }

  private static void collectMembership(MetricSet metrics, ControlLog<?> log) {
    metrics.addGauge("waveline_leader", "1 if this node is the leader.", log.isLeader());
    metrics.addGauge("waveline_term", "Election term.", log.getTerm());
    metrics.addGauge(
        "waveline_applied_index", "Last applied entry of the control log.", log.getAppliedIndex());
    metrics.addGauge("waveline_members", "Analyzers in the cluster.", log.getMembers().size());
    metrics.addGauge(
        "waveline_members_alive",
        "Analyzers that answer the leader.",
        (double)
            log.getMembers().stream().filter(member -> log.isProbablyAlive(member.id())).count());
  }

  private static void collectPeerTraffic(MetricSet metrics, PeerMessenger messenger) {
    metrics.addGauge(
        "waveline_peer_connections",
        "Open connections to and from other analyzers.",
        messenger.getConnectionCount());
    for (Channel channel : Channel.values()) {
      String name = channel.name().toLowerCase(Locale.ROOT);
      metrics.addCounter(
          "waveline_peer_sent_bytes",
          "Bytes sent to other analyzers.",
          messenger.getSentBytes(channel),
          "channel",
          name);
      metrics.addCounter(
          "waveline_peer_received_bytes",
          "Bytes received from other analyzers.",
          messenger.getReceivedBytes(channel),
          "channel",
          name);
    }
  }

  private static void collectExpiredFeeds(MetricSet metrics, ClusterState state) {
    Map<String, Integer> valueByRegion = new TreeMap<>(Map.of("", 0));
    ExpiredRouteFeed.listFeeds(state)
        .forEach(feed -> valueByRegion.put(feed.region(), feed.inMaintenance() ? 0 : 1));
    valueByRegion.forEach(
        (region, value) ->
            metrics.addGauge(
                "waveline_route_feed_expired",
                "1 if windows no longer wait for the route feed of a region that is not in maintenance.",
                value,
                "region",
                region));
  }

  private static void collectProgress(MetricSet metrics, ClusterState state) {
    metrics.addGauge(
        "waveline_attempt", "Number of the current assignment of shards.", state.getAttempt());
    metrics.addGauge(
        "waveline_senders", "Senders that windows wait for.", state.getSenders().size());
    metrics.addGauge(
        "waveline_open_alarms", "Alarms that are not superseded.", state.getOpenAlarms().size());
    metrics.addCounter(
        "waveline_alarm_events",
        "Events in the alarm feed.",
        state.getAlarmOffsets().getEventCount());
    metrics.addGauge(
        "waveline_muted_links",
        "Links that have not recovered since an operator closed their alarm.",
        state.getMutedAlarms().size());
    metrics.addGauge(
        "waveline_maintenance_periods",
        "Periods of maintenance that are in effect.",
        state.listActiveMaintenance().size());
    for (SkipReason reason : SkipReason.values()) {
      metrics.addCounter(
          "waveline_skipped_windows",
          "Windows that were skipped in order to analyze newer ones in time.",
          state.getSkippedWindows().getWindowCount(reason),
          "reason",
          reason.getLabel());
    }
    metrics.addGauge(
        "waveline_open_advisories",
        "Advisories that are not superseded.",
        state.getOpenAdvisories().size());
    metrics.addCounter(
        "waveline_advisory_events",
        "Events in the advisory feed.",
        state.getAdvisoryOffsets().getEventCount());
    metrics.addCounter(
        "waveline_windows",
        "Windows that the cluster has published.",
        state.getTotals().completeWindowCount(),
        "status",
        "complete");
    metrics.addCounter(
        "waveline_windows",
        "Windows that the cluster has published.",
        state.getTotals().incompleteWindowCount(),
        "status",
        "incomplete");
    metrics.addCounter(
        "waveline_records",
        "Flow records in the cluster's published windows.",
        state.getTotals().recordCount());
    metrics.addGauge(
        "waveline_routing_watermark_timestamp_seconds",
        "Unix time up to which the route feed is committed, or 0.",
        Math.max(0, state.getRoutingWatermarkMs()) / 1e3);
    CommittedWindow window = state.getLastWindow();
    metrics.addGauge(
        "waveline_window_end_timestamp_seconds",
        "Unix time at which the latest published window ends, or 0.",
        window == null ? 0 : window.line().endMs() / 1e3);
    if (window != null) {
      WindowLine line = window.line();
      metrics.addGauge(
          "waveline_window_coverage_ratio", "Coverage of the latest window.", line.coverage());
      metrics.addGauge(
          "waveline_window_records", "Flow records in the latest window.", line.recordCount());
      metrics.addGauge(
          "waveline_window_suspects",
          "Suspects in the latest window.",
          line.findings().suspects().size());
      metrics.addGauge(
          "waveline_publication_lag_seconds",
          "Time from the end of the latest window to its publication.",
          (Objects.requireNonNull(line.publishedMs()) - line.endMs()) / 1e3);
    }
  }
}
