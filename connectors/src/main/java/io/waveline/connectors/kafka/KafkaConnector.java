package io.waveline.connectors.kafka;

import io.waveline.common.Metrics;
import io.waveline.connectors.OutcomeCounter;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.runtime.system.SystemRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member of a consumer group, which forwards the whole topic while it is the group's active
 * member.
 */
public final class KafkaConnector implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnector.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * The session timeout is the lowest that brokers allow by default, so that a standby takes over
   * soon.
   */
  static final Map<String, Object> DEFAULT_PROPERTIES =
      Map.of(
          "session.timeout.ms",
          6_000,
          "heartbeat.interval.ms",
          500,
          "metadata.max.age.ms",
          1_000,
          "fetch.max.wait.ms",
          100,
          "max.poll.records",
          10_000,
          "receive.buffer.bytes",
          -1,
          "isolation.level",
          "read_committed");

  private final KafkaConfig config;
  private final Path configFile;
  private final OutcomeCounts counts = new OutcomeCounts();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile @Nullable ActiveSession session;
  private volatile @Nullable StateWriter stateWriter;
  private volatile @Nullable String resumeProblem;
  private volatile @Nullable DatagramForwarder forwarder;
  private volatile long latestCaptureMs;
  private volatile boolean isClosed;

  public KafkaConnector(KafkaConfig config, Path configFile) {
    this.config = config;
    this.configFile = configFile;
  }

  /** Runs until {@link #close}, through outages of the brokers and of the cluster. */
  public void run() throws IOException {
    Map<String, Object> properties = config.loadClientProperties(configFile);
    try (ClusterClient client = config.openClient(configFile);
        SystemRuntime runtime = new SystemRuntime("kafka", 1, client.getCredentials());
        StateTopic stateTopic = new StateTopic(config.resolveGroupId() + "-state", properties);
        StateWriter writer = new StateWriter(stateTopic)) {
      stateWriter = writer;
      KafkaConsumer<byte[], byte[]> consumer = createConsumer(properties);
      Admin admin = Admin.create(properties);
      try {
        consumeTopic(
            consumer,
            admin,
            new GroupProgress(config, consumer, stateTopic, writer),
            client,
            runtime);
      } finally {
        endSession();
        admin.close(Duration.ZERO);
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
      }
    } catch (CancellationException _) {
      // close() has ended a wait for the cluster.
    } catch (KafkaException failure) {
      throw wrapFailure(failure);
    } finally {
      stopped.countDown();
    }
  }

  static IOException wrapFailure(KafkaException failure) {
    return new IOException(
        "Kafka: "
            + Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(Throwable::getMessage)
                .collect(Collectors.joining(": ")),
        failure);
  }

  /** Returns what an operator must repair. Any thread may call it. */
  public Optional<String> findProblem() {
    return Optional.ofNullable(resumeProblem)
        .or(() -> Optional.ofNullable(session).flatMap(ActiveSession::findProblem))
        .or(() -> Optional.ofNullable(stateWriter).flatMap(StateWriter::findProblem));
  }

  public void collectMetrics(Metrics metrics) {
    metrics.addGauge(
        "waveline_kafka_connector_ready",
        "0 while /readyz names a problem, such as a wrong clock or an unavailable state topic.",
        findProblem().isEmpty());
    OutcomeCounter.collectMetrics(metrics, "waveline_kafka_connector_messages", counts);
    metrics.addGauge(
        "waveline_kafka_connector_active",
        "Whether this connector forwards the topic, or stands by.",
        forwarder != null);
    if (forwarder != null && latestCaptureMs > 0) {
      metrics.addGauge(
          "waveline_kafka_connector_lag_seconds",
          "The age of the latest datagram that was forwarded.",
          (double) (System.currentTimeMillis() - latestCaptureMs) / 1e3);
    }
  }

  /** Leaves the group, so that a standby takes over at once. Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    DatagramForwarder current = forwarder;
    if (current != null) {
      current.close();
    }
    try {
      var _ = stopped.await(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void consumeTopic(
      KafkaConsumer<byte[], byte[]> consumer,
      Admin admin,
      GroupProgress progress,
      ClusterClient client,
      SystemRuntime runtime)
      throws IOException {
    consumer.subscribe(List.of(config.topic()), new AssignmentListener());
    LOGGER.info(
        "joining group {}; standing by until it assigns topic {}",
        config.resolveGroupId(),
        config.topic());
    while (!isClosed) {
      try {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        if (session != null) {
          session.processRecords(records);
          latestCaptureMs = Objects.requireNonNull(forwarder).getLatestCaptureMs();
        } else if (!consumer.assignment().isEmpty()) {
          ResumePoint start = progress.seekToResumePoint();
          DatagramForwarder started =
              new DatagramForwarder(
                  runtime, client, config.resolveAdmissionSettings(), start, counts);
          forwarder = started;
          session = new ActiveSession(config, consumer, admin, progress, start, started, counts);
          resumeProblem = null;
          LOGGER.info("forwarding topic {} from the offsets {}", config.topic(), start.offsets());
        }
      } catch (RetriableException | ClusterClient.UnavailableException failure) {
        LOGGER.warn("resuming from the stored offsets after a failure: {}", failure.getMessage());
        resumeProblem = "cannot resume from the stored offsets: " + failure.getMessage();
        endSession();
      }
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> clientProperties) {
    Map<String, Object> properties = new HashMap<>(DEFAULT_PROPERTIES);
    properties.putAll(clientProperties);
    properties.putAll(
        Map.of(
            "group.id",
            config.resolveGroupId(),
            "group.protocol",
            "classic",
            "partition.assignment.strategy",
            SingleConsumerAssignor.class.getName(),
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest",
            "allow.auto.create.topics",
            false));
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private void endSession() {
    DatagramForwarder ended = forwarder;
    if (ended != null) {
      ended.close();
    }
    forwarder = null;
    session = null;
  }

  private final class AssignmentListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      if (!partitions.isEmpty()) {
        resumeProblem = null;
        endSession();
      }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      onPartitionsRevoked(partitions);
    }
  }
}
