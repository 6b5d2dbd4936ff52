package io.waveline.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A compacted topic whose last record is a group's {@link ResumePoint}, so a connector needs no
 * disk.
 */
final class StateTopic implements AutoCloseable {
  private static final int MAX_RECORD_BYTES = 32 << 20;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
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
            "max.request.size",
            MAX_RECORD_BYTES,
            "allow.auto.create.topics",
            false));
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    reader =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns the last record, after creating the topic if it does not exist. */
  Optional<ResumePoint> readLatest() {
    if (reader.partitionsFor(partition.topic()).isEmpty() && createTopic()) {
      return Optional.empty();
    }
    long endOffset = Objects.requireNonNull(reader.endOffsets(List.of(partition)).get(partition));
    if (endOffset
        == Objects.requireNonNull(reader.beginningOffsets(List.of(partition)).get(partition))) {
      return Optional.empty();
    }
    reader.assign(List.of(partition));
    reader.seek(partition, endOffset - 1);
    List<ConsumerRecord<byte[], byte[]>> records = reader.poll(READ_TIMEOUT).records(partition);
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

  private boolean createTopic() {
    NewTopic topic =
        new NewTopic(partition.topic(), Optional.of(1), Optional.empty())
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "segment.bytes",
                    Integer.toString(2 * MAX_RECORD_BYTES),
                    "max.message.bytes",
                    Integer.toString(MAX_RECORD_BYTES)));
    try (Admin admin = Admin.create(properties)) {
      awaitResult(admin.createTopics(List.of(topic)).all());
      return true;
    } catch (TopicExistsException _) {
      return false;
    }
  }

  private static <T> T awaitResult(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof KafkaException cause
          ? cause
          : new KafkaException(failure.getCause());
    } catch (InterruptedException failure) {
      throw new InterruptException(failure);
    }
  }
}
