package io.waveline.connectors.kafka;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.connectors.ClusterTopology;
import io.waveline.fabric.Topology;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.LeaseToken;
import io.waveline.flow.MessageFile;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The topic is read for this long after the period, for the records that were written late. */
  private static final Duration WRITE_LOOKAHEAD = Duration.ofMinutes(15);

  private static final long SORT_BUFFER_BYTES = 32 << 20;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(30);

  private final AdmissionSettings settings;
  private final SflowAgents.Inventory inventory;
  private final SkippedSpan range;
  private final MessageFile.Writer writer;
  private final Consumer<String> warnings;
  private final ProblemSummary problems;
  private final Admission admission;

  /** The bounds of the capture times that can affect a message of the period. */
  private final long startUs;

  private final long endUs;
  private long invalidRecordCount;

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
    startUs = 1000 * Math.max(0, range.startMs() - TEMPLATE_LOOKBACK.toMillis());
    long endMs =
        Math.min(range.endMs(), System.currentTimeMillis() + settings.allowedClockOffsetMs());
    endUs = 1000 * (endMs + 1000 + settings.allowedLatenessMs() + settings.reorderToleranceMs());
    problems = new ProblemSummary(writer::addMessage);
    admission = new Admission(settings, new RangeFilter());
  }

  /**
   * Writes the messages whose export time is in {@code range}. It sorts the datagrams in files in
   * {@code temporaryDirectory}.
   */
  public static void copyMessages(
      KafkaConfig config,
      Path configFile,
      SkippedSpan range,
      Path temporaryDirectory,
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
            fetchInventory(config, configFile, range, warnings),
            range,
            writer,
            warnings);
    try (KafkaConsumer<byte[], byte[]> consumer =
            new KafkaConsumer<>(
                properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        DatagramSorter sorter = new DatagramSorter(temporaryDirectory, SORT_BUFFER_BYTES);
        DatagramSorter sflowBuckets = new DatagramSorter(temporaryDirectory, SORT_BUFFER_BYTES)) {
      SflowCopyFilter copies = new SflowCopyFilter(sflowBuckets, export.settings);
      DatagramSorter.Output output =
          (timeUs, datagram) -> {
            if (timeUs >= export.startUs && timeUs < export.endUs) {
              sorter.addDatagram(timeUs, datagram);
            }
          };
      export.readTopic(consumer, config.topic(), copies, output);
      copies.readOriginals(output);
      sorter.readDatagrams(0, Long.MAX_VALUE, (_, datagram) -> export.acceptDatagram(datagram));
      export.admission.finish();
    } catch (KafkaException failure) {
      throw KafkaConnector.wrapFailure(failure);
    }
    export.reportProblems();
  }

  /** The inventory only attributes forwarded sFlow to its agents. It filters no message. */
  private static SflowAgents.Inventory fetchInventory(
      KafkaConfig config, Path configFile, SkippedSpan range, Consumer<String> warnings)
      throws IOException {
    try (ClusterClient client = config.openClient(configFile)) {
      ClusterTopology cluster = new ClusterTopology(client);
      List<Topology> topologies = new ArrayList<>();
      for (long timeMs :
          List.of(range.startMs(), Math.min(range.endMs() - 1, System.currentTimeMillis()))) {
        try {
          topologies.add(cluster.fetchTopology(timeMs));
        } catch (InvalidInputException failure) {
          warnings.accept(
              "the present inventory identifies the agents of forwarded sFlow, because "
                  + failure.getMessage());
          cluster.fetchSchedule().versions().forEach(version -> topologies.add(version.topology()));
        }
      }
      return (high, low) ->
          topologies.stream().anyMatch(topology -> topology.findSwitch(high, low) != Topology.NONE);
    }
  }

  private void readTopic(
      KafkaConsumer<byte[], byte[]> consumer,
      String topic,
      SflowCopyFilter copies,
      DatagramSorter.Output output)
      throws IOException {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic, BROKER_TIMEOUT).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new IOException("Kafka has no topic " + topic);
    }
    consumer.assign(partitions);
    BacklogSeeker.findOffsets(consumer, startUs / 1000, BROKER_TIMEOUT).forEach(consumer::seek);
    warnOfDeletedRecords(consumer);
    Map<TopicPartition, Long> endOffsets =
        new HashMap<>(consumer.endOffsets(partitions, BROKER_TIMEOUT));
    Map<TopicPartition, PeriodEndDetector> detectors = new HashMap<>();
    long lastRecordNs = System.nanoTime();
    while (!endOffsets.isEmpty()) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      for (TopicPartition partition : List.copyOf(endOffsets.keySet())) {
        PeriodEndDetector detector =
            detectors.computeIfAbsent(
                partition, _ -> new PeriodEndDetector(endUs, WRITE_LOOKAHEAD.toSeconds()));
        for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
          Datagram datagram = decodeRecord(record);
          if (datagram != null) {
            detector.addCaptureTime(datagram.captureTimeUs);
            SflowAgents.resolveExporter(datagram, inventory);
            if (!copies.offerDatagram(partition.partition(), datagram)) {
              output.acceptDatagram(datagram.captureTimeUs, datagram);
            }
          }
        }
        if (detector.hasEnded()
            || consumer.position(partition, BROKER_TIMEOUT)
                >= Objects.requireNonNull(endOffsets.get(partition))) {
          endOffsets.remove(partition);
          consumer.pause(List.of(partition));
        }
      }
      if (!records.isEmpty()) {
        lastRecordNs = System.nanoTime();
      } else if (System.nanoTime() - lastRecordNs > BROKER_TIMEOUT.toNanos()) {
        throw new IOException(
            "Kafka returned no record of %s for %d s"
                .formatted(endOffsets.keySet(), BROKER_TIMEOUT.toSeconds()));
      }
    }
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

  /**
   * {@link SflowCopyFilter} has removed the copies, so the lease token is the capture time. It has
   * no history, and is therefore valid only in an offline analysis.
   */
  private void acceptDatagram(Datagram datagram) throws IOException {
    datagram.leaseToken = LeaseToken.encode(Frame.NO_HISTORY, datagram.captureTimeUs / 1000);
    long previousWatermarkMs = admission.getWatermarkMs();
    admission.accept(datagram);
    if (admission.getWatermarkMs() > previousWatermarkMs) {
      writer.writeBlock(admission.getWatermarkMs());
    }
  }

  private void reportProblems() {
    problems.formatLines().forEach(warnings);
    if (invalidRecordCount > 0) {
      warnings.accept(
          invalidRecordCount
              + " Kafka records were left out because they are no RawFlow messages, or their time_received is wrong");
    }
  }

  private final class RangeFilter implements AdmissionSink {
    @Override
    public void onMessage(FlowMessage message) {
      if (range.contains(message.getExportTimeMs())) {
        problems.onMessage(message);
      }
    }

    @Override
    public void onWarning(IpAddress exporter, String warning) {
      problems.onWarning(exporter, warning);
    }

    @Override
    public void onRefusal(Refusal refusal) {
      if (range.contains(refusal.captureTimeMs())) {
        problems.onRefusal(refusal);
      }
    }
  }
}
