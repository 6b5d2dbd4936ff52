package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import io.waveline.flow.MessageFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each exporter sends one datagram a second. The exported period has the seconds 30 to 89. */
@Timeout(200)
class TopicExportTest {
  private static final long START_S = 1_700_000_000;
  private static final List<Long> PERIOD_SECONDS = LongStream.range(30, 90).boxed().toList();
  private static final byte[] SWITCH_ADDRESS = {(byte) 192, 0, 2, 1};

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static TemporaryCluster cluster;
  private static Path clusterDirectory;
  private static KafkaProducer<byte[], byte[]> producer;
  private String topic;

  @BeforeAll
  static void startServers() throws Exception {
    Path inventory = Files.createDirectory(directory.resolve("inventory"));
    Files.writeString(
        inventory.resolve("devices.csv"),
        "name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval\nleaf,tor,r,192.0.2.1,opaque,,,\nweb,host,r,10.0.0.1,,,,\n");
    Files.writeString(
        inventory.resolve("links.csv"),
        "id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps\nweb0,web,1,leaf,1,25\n");
    broker = new KafkaBroker(directory);
    cluster = new TemporaryCluster();
    clusterDirectory = cluster.start(1, inventory);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress(), "compression.type", "lz4"),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  @AfterAll
  static void stopServers() throws Exception {
    producer.close();
    cluster.close();
    broker.close();
  }

  @BeforeEach
  void createTopic(TestInfo test) throws Exception {
    topic = test.getTestMethod().orElseThrow().getName();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    }
  }

  @Test
  void exportsRecordsThatWereWrittenAfterMegabytesOfLaterOnes() throws Exception {
    for (int index = 0; index < 700; index++) {
      int second = (index + 60) % 700;
      produceDatagram(second, SWITCH_ADDRESS, encodeNetflow(second), second < 60 ? 0 : 150_000);
    }

    assertThat(exportSeconds()).isEqualTo(PERIOD_SECONDS);
  }

  @Test
  void exportsASwitchThatTheInventoryNoLongerHas() throws Exception {
    for (int second = 0; second < 120; second++) {
      produceDatagram(second, new byte[] {(byte) 192, 0, 2, 2}, encodeNetflow(second), 0);
    }

    assertThat(exportSeconds()).isEqualTo(PERIOD_SECONDS);
  }

  @Test
  void omitsTheSflowCopiesOfAFastInlet() throws Exception {
    for (int second = 0; second < 120; second++) {
      produceDatagram(second + 30, SWITCH_ADDRESS, encodeSflow(second), 0);
      produceDatagram(second, SWITCH_ADDRESS, encodeSflow(second), 0);
    }
    produceDatagram(89, SWITCH_ADDRESS, encodeNetflow(89), 0);

    assertThat(exportSeconds()).hasSize(PERIOD_SECONDS.size() + 1).containsAll(PERIOD_SECONDS);
  }

  /** Only the datagrams of the seconds 90 to 119 are sFlow. */
  @Test
  void omitsTheSflowCopiesOfAnInletThatIsBehindTheExportTimes() throws Exception {
    for (int second = 0; second < 120; second++) {
      produceDatagram(second, SWITCH_ADDRESS, encodeNetflow(second), 0);
      if (second >= 90) {
        produceDatagram(second - 30, SWITCH_ADDRESS, encodeSflow(second), 0);
        produceDatagram(second, SWITCH_ADDRESS, encodeSflow(second), 0);
      }
    }

    assertThat(exportSeconds()).isEqualTo(PERIOD_SECONDS);
  }

  @Test
  void exportsSflowThatWasWrittenLateAndHasNoCopy() throws Exception {
    produceDatagram(89, SWITCH_ADDRESS, encodeNetflow(89), 0);
    for (int second = 0; second < 89; second++) {
      produceDatagram(second, SWITCH_ADDRESS, encodeSflow(second), 0);
    }

    assertThat(exportSeconds()).isEqualTo(PERIOD_SECONDS);
  }

  /** The agent sends 40 datagrams a second, and reboots at second 700. */
  @Test
  void analyzesBothRunsOfARebootedSflowAgent() throws Exception {
    for (int index = 0; index < 40 * 720; index++) {
      int sequence = index % (40 * 700) + 1;
      produceDatagram(
          index / 40, SWITCH_ADDRESS, encodeSflowSample(sequence, 25 * sequence, index), 0);
    }
    Path dataset = Files.createDirectories(directory.resolve("dataset/flows")).getParent();
    for (String name : List.of("devices.csv", "links.csv")) {
      Files.copy(directory.resolve("inventory").resolve(name), dataset.resolve(name));
    }
    Files.createFile(dataset.resolve("routes.jsonl"));
    exportPeriod(dataset.resolve("flows/topic" + MessageFile.SUFFIX), 0, 720);

    assertThat(runCommand(0, "analyze", dataset, "--output", directory.resolve("results")))
        .as("summary of analyze")
        .contains("28,800 records");
  }

  private void exportPeriod(Path file, int startSecond, int endSecond) throws IOException {
    producer.flush();
    Files.writeString(directory.resolve("client.properties"), "max.poll.records=50");
    Path config =
        Files.writeString(
            directory.resolve(topic + ".yaml"),
            "{cluster: '%s', bootstrap_servers: '%s', topic: %s, properties_file: client.properties}"
                .formatted(clusterDirectory, broker.getAddress(), topic));
    runCommand(
        0,
        "export-skipped",
        config,
        "--output",
        file,
        "--from",
        1000 * (START_S + startSecond),
        "--to",
        1000 * (START_S + endSecond));
  }

  /** Returns the export time of each message in the file. */
  private List<Long> exportSeconds() throws IOException {
    Path file = directory.resolve(topic + MessageFile.SUFFIX);
    exportPeriod(file, 30, 90);
    List<Long> seconds = new ArrayList<>();
    try (MessageFile.Reader reader = new MessageFile.Reader(file)) {
      while (reader.getWatermarkMs() != Long.MAX_VALUE) {
        reader.readBlock(message -> seconds.add(message.getExportTimeMs() / 1000 - START_S));
      }
    }
    return seconds;
  }

  /** Returns NetFlow v5 with one record. */
  private static byte[] encodeNetflow(int second) {
    ByteBuffer payload = ByteBuffer.allocate(72).putShort((short) 5).putShort((short) 1);
    payload.putInt(1000 * second).putInt((int) START_S + second).putInt(0).putInt(second);
    return payload.putInt(40, 1).putInt(44, 100).array();
  }

  /** Returns sFlow without samples. */
  private static byte[] encodeSflow(int second) {
    ByteBuffer payload = ByteBuffer.allocate(28).putInt(5).putInt(1).put(SWITCH_ADDRESS);
    return payload.putInt(0).putInt(second + 1).putInt(1000 * second).array();
  }

  /** Returns sFlow with one flow sample of a TCP packet. */
  private static byte[] encodeSflowSample(int sequence, int uptimeMs, int sourcePort) {
    ByteBuffer payload = ByteBuffer.allocate(108).putInt(5).putInt(1).put(SWITCH_ADDRESS);
    IntStream.of(0, sequence, uptimeMs, 1).forEach(payload::putInt);
    IntStream.of(1, 72, sequence, 1, 1, sequence, 0, 1, 0, 1).forEach(payload::putInt);
    IntStream.of(3, 32, 1500, 6, 0x0a000001, 0x0a000002, sourcePort, 443, 16, 0)
        .forEach(payload::putInt);
    return payload.array();
  }

  private void produceDatagram(int second, byte[] source, byte[] payload, int paddingBytes)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeUInt64(1, START_S + second);
    output.writeByteArray(2, payload);
    output.writeByteArray(3, source);
    output.writeByteArray(100, new byte[paddingBytes]);
    output.flush();
    var _ = producer.send(new ProducerRecord<>(topic, bytes.toByteArray()));
  }
}
