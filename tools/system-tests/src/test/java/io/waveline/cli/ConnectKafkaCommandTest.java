package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import io.waveline.common.Json;
import io.waveline.flow.Datagram;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.client.MovedCluster;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
class ConnectKafkaCommandTest {
  private static final String TOPIC = "flows-v5";
  private static final String GROUP = "waveline-flows-v5";
  private static final int PARTITION_COUNT = 4;
  private static final Map<String, String> APPEND_TIME =
      Map.of("message.timestamp.type", "LogAppendTime");

  @TempDir Path directory;
  private final List<Process> connectors = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @AfterEach
  void killConnectors() {
    connectors.forEach(Process::destroyForcibly);
  }

  @Test
  void publishesTheOfflineResultsAcrossKillsAndRebalances() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "demo", "--seed", 2, "--output", dataset);
    List<Datagram> datagrams = reduceToRawFlowPrecision(dataset);
    runCommand(0, "analyze", dataset, "--output", directory.resolve("expected"));
    List<WindowLine> expected =
        Json.MAPPER
            .readerFor(WindowLine.class)
            .<WindowLine>readValues(directory.resolve("expected/windows.jsonl"))
            .readAll();
    int third = datagrams.size() / 3;

    try (KafkaBroker broker = new KafkaBroker(directory);
        TemporaryCluster cluster = new TemporaryCluster();
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.getAddress(), "compression.type", "lz4"),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1))).all().get();
      Path clusterDirectory = cluster.start(3, dataset);
      Files.writeString(
          dataset.resolve("routes.jsonl"),
          "{\"time_ms\":%d,\"watermark\":true}\n".formatted(expected.getLast().endMs() + 20_000),
          StandardOpenOption.APPEND);
      runCommand(
          0, "routes", "send", dataset.resolve("routes.jsonl"), "--cluster", clusterDirectory);
      Path config =
          Files.writeString(
              directory.resolve("kafka.yaml"),
              "{cluster: '%s', bootstrap_servers: '%s', topic: %s, start: earliest}"
                  .formatted(clusterDirectory, broker.getAddress(), TOPIC));
      Callable<Long> committedCount =
          () ->
              admin
                  .listConsumerGroupOffsets(GROUP)
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .values()
                  .stream()
                  .mapToLong(OffsetAndMetadata::offset)
                  .sum();
      Iterator<Datagram> remaining = datagrams.iterator();

      producer
          .send(new ProducerRecord<>(TOPIC, "no protobuf".getBytes(StandardCharsets.UTF_8)))
          .get();
      produceDatagrams(producer, remaining, third);
      startConnector(config);
      produceUntil(producer, remaining, () -> committedCount.call() > third);
      startConnector(config);
      produceUntil(producer, remaining, () -> countMembers(admin) == 2);
      connectors.get(0).destroyForcibly().waitFor();
      long countAtKill = committedCount.call();
      produceUntil(producer, remaining, () -> countMembers(admin) == 1);
      startConnector(config);
      produceUntil(producer, remaining, () -> countMembers(admin) == 2);
      produceDatagrams(producer, remaining, datagrams.size());
      connectors.get(1).destroy();
      assertThat(countAtKill).isLessThan(datagrams.size());
      produceUntil(producer, remaining, () -> committedCount.call() == datagrams.size() + 1);

      try (ClusterClient client = ClusterClient.open(clusterDirectory.toString(), null)) {
        produceUntil(
            producer,
            remaining,
            () ->
                client.getJsonLines("/api/v1/windows", WindowLine.class).size() >= expected.size());
        assertThat(
                client.getJsonLines("/api/v1/windows?limit=" + expected.size(), WindowLine.class))
            .map(window -> window.withPublishedMs(null))
            .isEqualTo(expected);
        assertThat(client.getJsonLines("/api/v1/alarms", AlarmEvent.class)).hasSize(1);
      }
      assertTopicIsExported(config, dataset, expected, admin);
    }
  }

  /** The later period has its templates only in the records before it. */
  private void assertTopicIsExported(
      Path config, Path dataset, List<WindowLine> expected, Admin admin) throws Exception {
    Files.move(dataset.resolve("flows"), directory.resolve("captures"));
    Path file = dataset.resolve("flows/topic.messages");
    assertThat(runCommand(2, "export-skipped", config, "--output", file)).contains("--from");

    assertThat(exportAndAnalyze(config, dataset, expected)).isEqualTo(expected);
    List<WindowLine> period = expected.subList(5, 9);
    assertThat(exportAndAnalyze(config, dataset, period))
        .map(window -> List.of(window.startMs(), window.recordCount()))
        .isEqualTo(
            period.stream()
                .map(window -> List.of(window.startMs(), window.recordCount()))
                .toList());

    admin
        .deleteRecords(Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(10)))
        .all()
        .get();
    assertThat(runCommand(0, "export-skipped", config, "--output", file, "--from", 0))
        .contains("has deleted the records of flows-v5-0 before offset 10");
  }

  private List<WindowLine> exportAndAnalyze(Path config, Path dataset, List<WindowLine> period)
      throws IOException {
    Path file = dataset.resolve("flows/topic.messages");
    runCommand(
        0,
        "export-skipped",
        config,
        "--output",
        file,
        "--from",
        period.getFirst().startMs(),
        "--to",
        period.getLast().endMs());
    runCommand(0, "analyze", dataset, "--output", directory.resolve("exported"));
    Files.delete(file);
    return Json.MAPPER
        .readerFor(WindowLine.class)
        .<WindowLine>readValues(directory.resolve("exported/windows.jsonl"))
        .readAll();
  }

  @Test
  void readsARecreatedTopicFromItsBeginning() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "demo", "--duration", 10, "--set", "events=[]", "--output", dataset);
    try (KafkaBroker broker = new KafkaBroker(directory);
        TemporaryCluster cluster = new TemporaryCluster();
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
      Path config =
          Files.writeString(
              directory.resolve("kafka.yaml"),
              "{cluster: '%s', bootstrap_servers: '%s', topic: %s}"
                  .formatted(cluster.start(1, dataset), broker.getAddress(), TOPIC));
      // A new group starts at the end, so the first topic's stored offset is 10.
      for (long expectedOffset : List.of(10L, 0L)) {
        admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
        try (KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.getAddress()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
          for (int index = 0; index < 10; index++) {
            producer.send(new ProducerRecord<>(TOPIC, new byte[0])).get();
          }
        }
        Process connector =
            prepareConnector(config).redirectError(ProcessBuilder.Redirect.PIPE).start();
        connectors.add(connector);
        assertThat(
                connector
                    .errorReader()
                    .lines()
                    .filter(line -> line.contains("forwarding topic"))
                    .findFirst())
            .hasValueSatisfying(line -> assertThat(line).endsWith("{0=" + expectedOffset + "}"));
        connector.destroy();
        connector.waitFor();
        admin.deleteTopics(List.of(TOPIC)).all().get();
      }
    }
  }

  @Test
  void statesALiveWatermarkOnlyOnceTheTopicHasRecentAndTimelyRecords() throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory);
        MovedCluster cluster = new MovedCluster();
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.getAddress()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      admin
          .createTopics(
              List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1).configs(APPEND_TIME)))
          .all()
          .get();
      cluster.model.hasExporterList = true;
      // Only the first answer lists a closed port.
      cluster.client.discoverSeeds();
      startConnector(
          Files.writeString(
              directory.resolve("kafka.yaml"),
              "{cluster: '%s', bootstrap_servers: '%s', topic: %s, start: earliest, max_delay_ms: 1000}"
                  .formatted(cluster.getUrl(), broker.getAddress(), TOPIC)));
      Datagram datagram = new Datagram().setPayload(new byte[] {0}, 0, 1);
      Frame.Heartbeat heartbeat = null;

      datagram.captureTimeUs = 1000 * (System.currentTimeMillis() - 3_600_000);
      while (heartbeat == null || heartbeat.watermarkMs() == Frame.NO_TIME) {
        heartbeat = produceAndGetHeartbeat(producer, datagram, cluster);
      }
      for (int index = 0; index < 10; index++) {
        heartbeat = produceAndGetHeartbeat(producer, datagram, cluster);
        assertThat(heartbeat.hasExtendedTimeouts()).as("extended timeouts").isTrue();
        assertThat(heartbeat.liveWatermarkMs()).as("recorded data").isEqualTo(Frame.NO_TIME);
      }

      long startMs = System.currentTimeMillis();
      while (heartbeat.liveWatermarkMs() == Frame.NO_TIME) {
        datagram.captureTimeUs = 1000 * System.currentTimeMillis();
        heartbeat = produceAndGetHeartbeat(producer, datagram, cluster);
      }
      assertThat(heartbeat.liveWatermarkMs())
          .isBetween(startMs - 9_000, System.currentTimeMillis() - 9_000);
    }
  }

  /** The state topic fails by refusing every record, which needs no second broker. */
  @Test
  void refusesALiveTopicUntilItHasAppendTimesAndOutlastsItsStateTopic() throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory);
        MovedCluster cluster = new MovedCluster();
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.getAddress()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1))).all().get();
      cluster.model.hasExporterList = true;
      cluster.client.discoverSeeds();
      int httpPort = TemporaryCluster.findFreePorts(1);
      Path config =
          Files.writeString(
              directory.resolve("kafka.yaml"),
              "{cluster: '%s', bootstrap_servers: '%s', topic: %s, start: earliest, http_listen: '127.0.0.1:%d'}"
                  .formatted(cluster.getUrl(), broker.getAddress(), TOPIC, httpPort));
      Datagram datagram = new Datagram().setPayload(new byte[] {0}, 0, 1);
      Path log = directory.resolve("connector.log");
      Process refused = prepareConnector(config).redirectError(log.toFile()).start();
      connectors.add(refused);
      while (!refused.waitFor(200, TimeUnit.MILLISECONDS)) {
        datagram.captureTimeUs = 1000 * System.currentTimeMillis();
        produceDatagrams(producer, List.of(datagram).iterator(), 1);
      }
      assertThat(refused.exitValue()).isEqualTo(2);
      assertThat(log)
          .content()
          .contains("--topic flows-v5", "message.timestamp.type=LogAppendTime");

      setTopicOption(admin, TOPIC, "message.timestamp.type", "LogAppendTime");
      setTopicOption(admin, GROUP + "-state", "max.message.bytes", "0");
      long startMs = System.currentTimeMillis();
      startConnector(config);
      Frame.Heartbeat heartbeat = null;
      while (heartbeat == null || heartbeat.watermarkMs() < startMs) {
        datagram.captureTimeUs = 1000 * System.currentTimeMillis();
        var _ = produceAndGetHeartbeat(producer, datagram, cluster);
        heartbeat =
            cluster.runtime.call(cluster.model::listHeartbeats).stream()
                .max(Comparator.comparingLong(Frame.Heartbeat::watermarkMs))
                .orElse(null);
      }
      try (HttpClient client = HttpClient.newHttpClient()) {
        HttpResponse<String> readiness =
            client.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + "/readyz"))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(readiness.statusCode()).isEqualTo(503);
        assertThat(readiness.body()).contains("cannot write the state topic " + GROUP + "-state");
      }
    }
  }

  private static void setTopicOption(Admin admin, String topic, String name, String value)
      throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  /** Returns the connector's latest heartbeat, or null before its first. */
  private Frame.Heartbeat produceAndGetHeartbeat(
      KafkaProducer<byte[], byte[]> producer, Datagram datagram, MovedCluster cluster)
      throws Exception {
    assertThat(connectors.getLast().isAlive()).isTrue();
    produceDatagrams(producer, List.of(datagram).iterator(), 1);
    Thread.sleep(200);
    return cluster.runtime.call(cluster.model::listHeartbeats).stream().findFirst().orElse(null);
  }

  private static int countMembers(Admin admin) throws Exception {
    return admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).members().size();
  }

  private void startConnector(Path config) throws IOException {
    connectors.add(prepareConnector(config).start());
  }

  private static ProcessBuilder prepareConnector(Path config) {
    return Commands.prepareJvm(
        List.of("-Xmx512m"), Waveline.class, "connect", "kafka", "--config", config.toString());
  }

  /** Produces the datagrams in real time until {@code condition} holds. */
  private void produceUntil(
      KafkaProducer<byte[], byte[]> producer,
      Iterator<Datagram> remaining,
      Callable<Boolean> condition)
      throws Exception {
    while (!condition.call()) {
      long secondUs = produceDatagrams(producer, remaining, 1);
      while (remaining.hasNext() && produceDatagrams(producer, remaining, 1) == secondUs) {
        assertThat(connectors.getLast().isAlive()).isTrue();
      }
      Thread.sleep(1000);
    }
  }

  /** Returns the capture time of the last datagram. The last partition stays empty. */
  private long produceDatagrams(
      KafkaProducer<byte[], byte[]> producer, Iterator<Datagram> remaining, int count)
      throws IOException {
    long timeUs = 0;
    for (int index = 0; index < count && remaining.hasNext(); index++) {
      Datagram datagram = remaining.next();
      timeUs = datagram.captureTimeUs;
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      output.writeUInt64(1, timeUs / 1_000_000);
      output.writeByteArray(2, datagram.data);
      output.writeByteArray(
          3,
          ByteBuffer.allocate(16).putLong(datagram.sourceHigh).putLong(datagram.sourceLow).array());
      output.writeEnum(5, 1);
      output.flush();
      var _ =
          producer.send(
              new ProducerRecord<>(
                  TOPIC, random.nextInt(PARTITION_COUNT - 1), null, bytes.toByteArray()));
    }
    return timeUs;
  }

  /** Rewrites the captures without source ports and with whole seconds. */
  private List<Datagram> reduceToRawFlowPrecision(Path dataset) throws IOException {
    List<Datagram> datagrams = new ArrayList<>();
    Captures.rewriteCaptures(
        dataset,
        datagram -> {
          datagram.sourcePort = 0;
          datagram.captureTimeUs -= datagram.captureTimeUs % 1_000_000;
          return datagrams.add(datagram.copy());
        });
    return datagrams;
  }
}
