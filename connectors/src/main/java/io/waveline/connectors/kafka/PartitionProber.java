package io.waveline.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Asks the brokers for the end of each partition, and tells the merger how far it has read. The
 * consumer's own lag is cached, so it would take an unreachable broker for an idle partition.
 */
final class PartitionProber {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A partition's end after some partition had been read up to {@code latestTimeUs}. */
  private record Probe(long endOffset, long latestTimeUs) {}

  private final KafkaConsumer<?, ?> consumer;
  private final PartitionMerger merger;

  /** The oldest probe of each partition whose end the consumer has not reached. */
  private final Map<TopicPartition, Probe> pendingProbes = new HashMap<>();

  PartitionProber(KafkaConsumer<?, ?> consumer, PartitionMerger merger) {
    this.consumer = consumer;
    this.merger = merger;
  }

  void probePartitions(long monotonicMs) {
    List<Integer> silent = merger.takeSilentPartitions();
    long latestTimeUs = merger.getLatestTimeUs();
    try {
      consumer
          .endOffsets(consumer.assignment(), TIMEOUT)
          .forEach(
              (partition, endOffset) ->
                  applyProbe(
                      partition,
                      new Probe(endOffset, latestTimeUs),
                      silent.contains(partition.partition()),
                      monotonicMs));
    } catch (TimeoutException _) {
      silent.forEach(index -> merger.recordProbe(index, false, monotonicMs));
    }
  }

  private void applyProbe(
      TopicPartition partition, Probe probe, boolean isSilent, long monotonicMs) {
    long position = consumer.position(partition, TIMEOUT);
    Probe awaited = position >= probe.endOffset() ? probe : pendingProbes.get(partition);
    boolean isReached = awaited != null && position >= awaited.endOffset();
    if (awaited != null) {
      if (isReached) {
        merger.setReadUntilUs(partition.partition(), awaited.latestTimeUs());
        pendingProbes.remove(partition);
      }
      if (isSilent) {
        merger.recordProbe(partition.partition(), isReached, monotonicMs);
      }
    }
    if (position < probe.endOffset()) {
      pendingProbes.putIfAbsent(partition, probe);
    }
  }
}
