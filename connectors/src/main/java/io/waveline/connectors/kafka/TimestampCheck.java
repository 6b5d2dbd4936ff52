package io.waveline.connectors.kafka;

import io.waveline.common.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Refuses a live topic without {@code LogAppendTime}. Its partitions mix the clocks of several
 * inlets, so nothing would show how far a backlog has been read.
 */
final class TimestampCheck {
  private static final long INTERVAL_MS = 5_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Consumer<?, ?> consumer;
  private final Admin admin;
  private final String topic;
  private long nextCheckMs = Long.MIN_VALUE;

  TimestampCheck(Consumer<?, ?> consumer, Admin admin, String topic) {
    this.consumer = consumer;
    this.admin = admin;
    this.topic = topic;
  }

  /**
   * Call it for a record that has its producer's timestamp, and was written when its datagram was
   * received. That is permitted if the topic has no record from {@code recentMs} on, or has had its
   * setting changed since.
   */
  void requireAppendTimes(long recentMs, long monotonicMs) {
    if (monotonicMs < nextCheckMs) {
      return;
    }
    nextCheckMs = monotonicMs + INTERVAL_MS;
    if (hasRecordsSince(recentMs) && !"LogAppendTime".equals(fetchTimestampType())) {
      throw new InvalidInputException(
          ("topic %1$s receives live records without the broker's append time; run: kafka-configs.sh"
                  + " --bootstrap-server BROKER --alter --topic %1$s --add-config"
                  + " message.timestamp.type=LogAppendTime")
              .formatted(topic));
    }
  }

  private boolean hasRecordsSince(long timeMs) {
    return consumer
        .offsetsForTimes(
            consumer.assignment().stream()
                .collect(Collectors.toMap(partition -> partition, _ -> timeMs)),
            TIMEOUT)
        .values()
        .stream()
        .anyMatch(Objects::nonNull);
  }

  private String fetchTimestampType() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return Objects.requireNonNull(
            KafkaFutures.awaitResult(admin.describeConfigs(List.of(resource)).all()).get(resource))
        .get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG)
        .value();
  }
}
