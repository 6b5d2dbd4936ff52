package io.waveline.server.metrics;

import io.waveline.cluster.pipeline.PipelineStatistics;

/** The metrics of a node's data path. */
final class PipelineMetrics {
  private PipelineMetrics() {}

  static void collect(MetricSet metrics, PipelineStatistics statistics) {
    metrics.addGauge(
        "waveline_shards", "Shards that this node owns.", statistics.ownedShardCount());
    metrics.addGauge(
        "waveline_sender_connections",
        "Open connections from senders.",
        statistics.senderConnectionCount());
    metrics.addGauge(
        "waveline_buffered_bytes",
        "Memory of batches that await their commit.",
        statistics.bufferedBytes());
    metrics.addGauge(
        "waveline_segment_bytes",
        "Size of the segments on this node.",
        statistics.storedSegmentBytes());
    metrics.addCounter(
        "waveline_ingest_received_bytes",
        "Bytes received from senders.",
        statistics.receivedBytes());
    addMessageCount(metrics, "acked", statistics.ackedMessageCount());
    addMessageCount(metrics, "late", statistics.lateMessageCount());
    addMessageCount(metrics, "expired", statistics.expiredMessageCount());
    addMessageCount(metrics, "shed", statistics.shedMessageCount());
    metrics.addCounter(
        "waveline_refused_batches",
        "Invalid batches from senders.",
        statistics.refusedBatchCount());
    metrics.addCounter(
        "waveline_localized_windows",
        "Windows that this node committed as localizer.",
        statistics.localizedWindowCount());
    metrics.addCounter(
        "waveline_freeze_to_commit_seconds",
        "Time from freezing to commit, summed over those windows.",
        statistics.publicationTimeMs() / 1e3);
    metrics.addCounter(
        "waveline_prefetch_misses",
        "Times that this node repeated its part of a window as localizer, for links it had not fetched.",
        statistics.prefetchMissCount());
    metrics.addCounter(
        "waveline_repaired_segments",
        "Segments that this node copied to restore redundancy.",
        statistics.repairedSegmentCount());
  }

  private static void addMessageCount(MetricSet metrics, String status, long count) {
    metrics.addCounter(
        "waveline_messages", "Export messages that this node answered.", count, "status", status);
  }
}
