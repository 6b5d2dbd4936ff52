package io.waveline.connectors.kafka;

import io.waveline.connectors.ClusterTopology;
import io.waveline.fabric.Topology;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.MessageFile;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the messages of a period from a topic. It joins no group and writes nothing to Kafka, so
 * the connector may be running.
 */
public final class TopicExport {
  /** The datagrams of this time before the period are decoded for their templates and options. */
  private static final Duration TEMPLATE_LOOKBACK = Duration.ofMinutes(15);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(30);

  private final AdmissionSettings settings;
  private final SflowAgents.Inventory inventory;
  private final SkippedSpan range;
  private final MessageFile.Writer writer;
  private final Consumer<String> warnings;
  private final ProblemSummary problems;
  private final Admission admission;
  private long invalidRecordCount;
  private long unlistedMessageCount;

  private TopicExport(
      AdmissionSettings settings,
      SflowAgents.Inventory inventory,
      SkippedSpan range,
      MessageFile.Writer writer,
      Consumer<String> warnings) {
    this.settings = settings;
    this.inventory = inventory;
    this.range = range;
    this.writer = writer;
    this.warnings = warnings;
    problems = new ProblemSummary(writer::addMessage);
    admission = new Admission(settings, new RangeFilter());
  }

  /** Writes the messages of the cluster's switches whose export time is in {@code range}. */
  public static void copyMessages(
      KafkaConfig config,
      Path configFile,
      SkippedSpan range,
      MessageFile.Writer writer,
      Consumer<String> warnings)
      throws IOException {
    Map<String, Object> properties = new HashMap<>(KafkaConnector.DEFAULT_PROPERTIES);
    properties.putAll(config.loadClientProperties(configFile));
    properties.remove("group.id");
    // A reset would omit the records that the retention deletes during the export.
    properties.putAll(
        Map.of(
            "enable.auto.commit", false,
            "auto.offset.reset", "none",
            "allow.auto.create.topics", false));
    TopicExport export =
        new TopicExport(
            config.resolveAdmissionSettings(),
            fetchInventory(config, configFile),
            range,
            writer,
            warnings);
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      export.readTopic(consumer, config.topic());
    } catch (KafkaException failure) {
      throw KafkaConnector.wrapFailure(failure);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    export.reportProblems();
  }

  private static SflowAgents.Inventory fetchInventory(KafkaConfig config, Path configFile)
      throws IOException {
    try (ClusterClient client = config.openClient(configFile)) {
      List<Topology> topologies =
          new ClusterTopology(client)
              .fetchSchedule().versions().stream().map(version -> version.topology()).toList();
      return (high, low) ->
          topologies.stream().anyMatch(topology -> topology.findSwitch(high, low) != Topology.NONE);
    }
  }

  private void readTopic(KafkaConsumer<byte[], byte[]> consumer, String topic) throws IOException {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic, BROKER_TIMEOUT).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new IOException("Kafka has no topic " + topic);
    }
    consumer.assign(partitions);
    Map<Integer, Long> startOffsets = new TreeMap<>();
    BacklogSeeker.findOffsets(
            consumer, Math.max(0, range.startMs() - TEMPLATE_LOOKBACK.toMillis()), BROKER_TIMEOUT)
        .forEach(
            (partition, offset) -> {
              consumer.seek(partition, offset);
              startOffsets.put(partition.partition(), offset);
            });
    warnOfDeletedRecords(consumer);
    Map<TopicPartition, Long> endOffsets =
        new HashMap<>(consumer.endOffsets(partitions, BROKER_TIMEOUT));
    PartitionMerger merger =
        new PartitionMerger(startOffsets, 0, settings, PartitionMerger.MAX_BUFFERED_BYTES);
    long lastRecordNs = System.nanoTime();
    while (!endOffsets.isEmpty() && admission.getWatermarkMs() < range.endMs()) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        merger.addRecord(record.partition(), record.offset(), decodeRecord(record));
      }
      for (TopicPartition partition : partitions) {
        if (consumer.position(partition, BROKER_TIMEOUT)
            >= endOffsets.getOrDefault(partition, Long.MAX_VALUE)) {
          endOffsets.remove(partition);
          merger.finishPartition(partition.partition());
        }
      }
      invalidRecordCount += merger.releaseDatagrams(this::acceptDatagram);
      consumer.pause(partitions);
      consumer.resume(
          endOffsets.keySet().stream()
              .filter(partition -> !merger.isFull(partition.partition()))
              .toList());
      if (!records.isEmpty()) {
        lastRecordNs = System.nanoTime();
      } else if (System.nanoTime() - lastRecordNs > BROKER_TIMEOUT.toNanos()) {
        throw new IOException(
            "Kafka returned no record of %s for %d s"
                .formatted(endOffsets.keySet(), BROKER_TIMEOUT.toSeconds()));
      }
    }
    admission.finish();
  }

  /** A partition whose first retained record is in the period has lost the ones before it. */
  private void warnOfDeletedRecords(KafkaConsumer<?, ?> consumer) {
    Map<TopicPartition, Long> periodOffsets =
        BacklogSeeker.findOffsets(consumer, range.startMs(), BROKER_TIMEOUT);
    consumer
        .beginningOffsets(consumer.assignment(), BROKER_TIMEOUT)
        .forEach(
            (partition, offset) -> {
              if (offset > 0 && offset.equals(periodOffsets.get(partition))) {
                warnings.accept(
                    "Kafka has deleted the records of %s before offset %d, which may include some from %s on"
                        .formatted(partition, offset, Instant.ofEpochMilli(range.startMs())));
              }
            });
  }

  private @Nullable Datagram decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      Datagram datagram =
          RawFlows.decodeDatagram(Objects.requireNonNullElseGet(record.value(), () -> new byte[0]));
      if (datagram.captureTimeUs / 1000
          <= System.currentTimeMillis() + settings.allowedClockOffsetMs()) {
        return datagram;
      }
    } catch (IOException _) {
      // The record is counted below.
    }
    invalidRecordCount++;
    return null;
  }

  private void acceptDatagram(Datagram datagram) {
    long previousWatermarkMs = admission.getWatermarkMs();
    SflowAgents.resolveExporter(datagram, inventory);
    admission.accept(datagram);
    if (admission.getWatermarkMs() > previousWatermarkMs) {
      try {
        writer.writeBlock(admission.getWatermarkMs());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void reportProblems() {
    problems.formatLines().forEach(warnings);
    if (invalidRecordCount > 0) {
      warnings.accept(
          invalidRecordCount
              + " Kafka records were left out because they are no RawFlow messages, or their time_received is wrong");
    }
    if (unlistedMessageCount > 0) {
      warnings.accept(
          unlistedMessageCount
              + " messages were left out because their exporters are not in the cluster's inventory");
    }
  }

  private final class RangeFilter implements AdmissionSink {
    @Override
    public void onMessage(FlowMessage message) {
      if (!range.contains(message.getExportTimeMs())) {
        return;
      }
      if (inventory.isListed(message.getExporter().high(), message.getExporter().low())) {
        problems.onMessage(message);
      } else {
        unlistedMessageCount++;
      }
    }

    @Override
    public void onRefusal(Refusal refusal) {
      if (range.contains(refusal.captureTimeMs())) {
        problems.onRefusal(refusal);
      }
    }
  }
}
