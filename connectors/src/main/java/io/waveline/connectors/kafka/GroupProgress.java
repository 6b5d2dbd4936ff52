package io.waveline.connectors.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a group's progress in its state topic, and as committed offsets. The state topic decides
 * where to resume, unless it is unavailable or an operator has reset the offsets.
 */
final class GroupProgress {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupProgress.class);

  /** Kafka's tools commit offsets without metadata. */
  private static final String OWN_METADATA = "waveline";

  private final KafkaConfig config;
  private final KafkaConsumer<?, ?> consumer;
  private final StateTopic stateTopic;
  private final StateWriter stateWriter;

  GroupProgress(
      KafkaConfig config,
      KafkaConsumer<?, ?> consumer,
      StateTopic stateTopic,
      StateWriter stateWriter) {
    this.stateWriter = stateWriter;
    this.config = config;
    this.consumer = consumer;
    this.stateTopic = stateTopic;
  }

  /** Moves the consumer to the point from which nothing is lost, and returns that point. */
  ResumePoint seekToResumePoint() {
    Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(consumer.assignment());
    boolean hasCommits = commits.values().stream().anyMatch(Objects::nonNull);
    ResumePoint saved = readSavedPoint(hasCommits);
    String topicId = stateTopic.fetchTopicId(config.topic());
    boolean isSameTopic = saved.topicId().isEmpty() || saved.topicId().equals(topicId);
    for (TopicPartition partition : consumer.assignment()) {
      OffsetAndMetadata commit = commits.get(partition);
      Long savedOffset = isSameTopic ? saved.offsets().get(partition.partition()) : null;
      boolean isReset = commit != null && !commit.metadata().equals(OWN_METADATA);
      if (savedOffset != null && !isReset) {
        consumer.seek(partition, savedOffset);
      } else if (commit != null && (isSameTopic || isReset)) {
        consumer.seek(partition, commit.offset());
      } else if (saved.offsets().isEmpty()
          && !hasCommits
          && config.start() != KafkaConfig.Start.EARLIEST) {
        consumer.seekToEnd(List.of(partition));
      } else {
        consumer.seekToBeginning(List.of(partition));
      }
    }
    Map<Integer, Long> offsets =
        consumer.assignment().stream()
            .collect(Collectors.toMap(TopicPartition::partition, consumer::position));
    return saved.moveTo(offsets, topicId);
  }

  private ResumePoint readSavedPoint(boolean hasCommits) {
    int replicaCount =
        consumer.partitionsFor(config.topic()).stream()
            .mapToInt(info -> info.replicas().length)
            .max()
            .orElse(1);
    try {
      return stateTopic.readLatest(replicaCount).orElse(ResumePoint.NONE);
    } catch (RetriableException failure) {
      if (!hasCommits) {
        throw failure;
      }
      LOGGER.warn(
          "resuming from the committed offsets without the switches' templates, because the state topic {} cannot be read: {}",
          stateTopic.getName(),
          failure.getMessage());
      return ResumePoint.NONE;
    }
  }

  /**
   * A former owner may store an older point afterwards. That only repeats records, which the
   * cluster counts once.
   */
  void storePoint(ResumePoint point) {
    stateWriter.submitPoint(point);
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    point
        .offsets()
        .forEach(
            (index, offset) ->
                offsets.put(
                    new TopicPartition(config.topic(), index),
                    new OffsetAndMetadata(offset, OWN_METADATA)));
    consumer.commitAsync(
        offsets,
        (_, failure) -> {
          if (failure != null) {
            LOGGER.warn(
                "cannot commit the offsets of group {}: {}",
                config.resolveGroupId(),
                failure.getMessage());
          }
        });
  }
}
