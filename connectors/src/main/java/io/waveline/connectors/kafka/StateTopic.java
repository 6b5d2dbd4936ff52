package io.waveline.connectors.kafka;

import static io.waveline.connectors.kafka.KafkaFutures.awaitResult;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A compacted topic whose last record is a group's {@link ResumePoint}, so a connector needs no
 * disk.
 */
final class StateTopic implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTopic.class);
  private static final int MAX_RECORD_BYTES = 32 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final byte[] KEY = {0};

  private final TopicPartition partition;
  private final Map<String, Object> properties;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], byte[]> reader;

  StateTopic(String name, Map<String, Object> clientProperties) {
    partition = new TopicPartition(name, 0);
    properties = new HashMap<>(clientProperties);
    properties.remove("group.id");
    properties.putAll(
        Map.of(
            "acks",
            "all",
            "max.block.ms",
            TIMEOUT.toMillis(),
            "request.timeout.ms",
            (int) TIMEOUT.toMillis(),
            "delivery.timeout.ms",
            (int) (2 * TIMEOUT.toMillis()),
            "linger.ms",
            0,
            "max.request.size",
            MAX_RECORD_BYTES,
            "allow.auto.create.topics",
            false));
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    reader =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  String getName() {
    return partition.topic();
  }

  /**
   * Returns the last record, after creating the topic with {@code replicaCount} if it is absent.
   */
  Optional<ResumePoint> readLatest(int replicaCount) {
    List<PartitionInfo> partitions = reader.partitionsFor(getName(), TIMEOUT);
    if (partitions.isEmpty() && createTopic(replicaCount)) {
      return Optional.empty();
    }
    if (partitions.stream().anyMatch(info -> info.replicas().length < replicaCount)) {
      LOGGER.warn(
          "the state topic {} has fewer replicas than the {} of the flow topic; add some with kafka-reassign-partitions.sh",
          getName(),
          replicaCount);
    }
    long endOffset =
        Objects.requireNonNull(reader.endOffsets(List.of(partition), TIMEOUT).get(partition));
    if (endOffset
        == Objects.requireNonNull(
            reader.beginningOffsets(List.of(partition), TIMEOUT).get(partition))) {
      return Optional.empty();
    }
    reader.assign(List.of(partition));
    reader.seek(partition, endOffset - 1);
    List<ConsumerRecord<byte[], byte[]>> records =
        reader.poll(TIMEOUT.multipliedBy(2)).records(partition);
    if (records.isEmpty()) {
      throw new TimeoutException("cannot read the last record of " + partition);
    }
    return Optional.of(ResumePoint.decode(records.getLast().value()));
  }

  /** Returns the id of topic {@code name}, which changes if the topic is created again. */
  String fetchTopicId(String name) {
    try (Admin admin = Admin.create(properties)) {
      return Objects.requireNonNull(
              awaitResult(admin.describeTopics(List.of(name)).allTopicNames()).get(name))
          .topicId()
          .toString();
    }
  }

  void writePoint(ResumePoint point) {
    awaitResult(producer.send(new ProducerRecord<>(partition.topic(), 0, KEY, point.encode())));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    reader.close();
  }

  /** Returns false if it exists already. Kafka places replicas only on running brokers. */
  private boolean createTopic(int replicaCount) {
    try (Admin admin = Admin.create(properties)) {
      int brokerCount = awaitResult(admin.describeCluster().nodes()).size();
      NewTopic topic =
          new NewTopic(partition.topic(), 1, (short) Math.min(replicaCount, brokerCount))
              .configs(
                  Map.of(
                      "cleanup.policy",
                      "compact",
                      "segment.bytes",
                      Integer.toString(2 * MAX_RECORD_BYTES),
                      "max.message.bytes",
                      Integer.toString(MAX_RECORD_BYTES)));
      awaitResult(admin.createTopics(List.of(topic)).all());
      return true;
    } catch (TopicExistsException _) {
      return false;
    }
  }
}
