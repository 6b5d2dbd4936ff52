package io.waveline.connectors.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Moves the consumer past the records of windows that are published or skipped. Decoding them keeps
 * the templates current, so it seeks only if that takes too long.
 */
final class BacklogSeeker {
  static final long MAX_DECODING_MS = 5_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Consumer<?, ?> consumer;
  private long seekAtMs = Long.MAX_VALUE;

  BacklogSeeker(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /**
   * Returns the offsets by partition after a seek, or nothing if the consumer has not moved.
   *
   * @param targetMs no record with an earlier timestamp can be counted
   */
  Optional<Map<Integer, Long>> seekIfDue(PartitionMerger merger, long targetMs, long nowMs) {
    if (merger.getReleasedUs() / 1000 >= targetMs) {
      seekAtMs = Long.MAX_VALUE;
      return Optional.empty();
    }
    seekAtMs = Math.min(seekAtMs, nowMs + MAX_DECODING_MS);
    if (nowMs < seekAtMs) {
      return Optional.empty();
    }
    seekAtMs = Long.MAX_VALUE;
    Map<TopicPartition, Long> targetOffsets;
    try {
      targetOffsets = findOffsets(consumer, targetMs, TIMEOUT);
      if (targetOffsets.entrySet().stream()
          .allMatch(entry -> entry.getValue() <= consumer.position(entry.getKey(), TIMEOUT))) {
        return Optional.empty();
      }
    } catch (TimeoutException _) {
      return Optional.empty();
    }
    Map<Integer, Long> offsets = new TreeMap<>(merger.getReleasedOffsets());
    targetOffsets.forEach(
        (partition, offset) ->
            consumer.seek(partition, offsets.merge(partition.partition(), offset, Math::max)));
    return Optional.of(offsets);
  }

  /** Returns each partition's first offset with a timestamp from {@code timeMs} on, or its end. */
  static Map<TopicPartition, Long> findOffsets(
      Consumer<?, ?> consumer, long timeMs, Duration timeout) {
    // A record that is written between the two requests must not precede the end.
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment(), timeout);
    Map<TopicPartition, OffsetAndTimestamp> found =
        consumer.offsetsForTimes(
            endOffsets.keySet().stream()
                .collect(Collectors.toMap(partition -> partition, _ -> timeMs)),
            timeout);
    return endOffsets.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                entry ->
                    Optional.ofNullable(found.get(entry.getKey()))
                        .map(OffsetAndTimestamp::offset)
                        .orElse(entry.getValue())));
  }
}
