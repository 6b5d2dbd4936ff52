package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.MessageId;
import io.waveline.flow.capture.PcapWriter;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop.IoWork;
import io.waveline.runtime.simulation.FailingDisk;
import io.waveline.runtime.system.FileDisk;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real sockets, files and time, against a model cluster whose routes are always complete. */
@Timeout(90)
@Tag("integration")
class RelayTest {
  private static final Path SOFTFLOWD = Path.of("/usr/sbin/softflowd");
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);
  private static final RelayConfig CONFIG =
      new RelayConfig(List.of(ANY_PORT), null, 1_000L, null, null);
  private static final int FLOW_COUNT = 100;

  @TempDir Path directory;

  private final ModelCluster cluster = new ModelCluster(Long.MAX_VALUE);
  private SystemRuntime clusterRuntime;
  private Endpoint node = ANY_PORT;

  @BeforeEach
  void startCluster() throws IOException {
    cluster.wallClockMs = System.currentTimeMillis() + 90_000;
    clusterRuntime = new SystemRuntime("cluster", 1, null);
    node =
        clusterRuntime.call(
            () -> {
              Endpoint bound = cluster.startNode(clusterRuntime.getNetwork(), node);
              cluster.startAttempt(List.of(bound), List.of(bound), Set.of(bound));
              return bound;
            });
  }

  @AfterEach
  void stopCluster() {
    clusterRuntime.close();
    cluster.forgetConnections();
  }

  @Test
  void redundantPairCountsRecordsOnceThroughAnOutageAndRestarts() throws Exception {
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter = createExporter(datagrams);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      try (Relay first = startRelay("first");
          Relay second = startRelay("second")) {
        waitUntil(
            () ->
                Files.exists(directory.resolve("first/placement"))
                    && Files.exists(directory.resolve("second/placement")));
        stopCluster();
        exporter.addTemplates(System.currentTimeMillis() * 1000);
        exportRecords(exporter);
        sendDatagrams(socket, datagrams, first, second);
      }
      try (Relay first = startRelay("first");
          Relay second = startRelay("second")) {
        exportRecords(exporter);
        sendDatagrams(socket, datagrams, first, second);
      }
    }
    startCluster();
    try (Relay first = startRelay("first");
        Relay second = startRelay("second")) {
      waitUntil(
          () ->
              getAckedRecordCount(first) == 2 * FLOW_COUNT
                  && getAckedRecordCount(second) == 2 * FLOW_COUNT);
    }
    assertThat(countCommittedRecords()).isEqualTo(2 * FLOW_COUNT);
  }

  /** The model never expires a sender, so the second run must replace the first run's sender. */
  @Test
  void windowsDoNotWaitForTheSenderIdOfAnEarlierRun() throws Exception {
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter = createExporter(datagrams);
    exporter.addTemplates(System.currentTimeMillis() * 1000);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      try (Relay relay = startRelay("relay")) {
        exportRecords(exporter);
        sendDatagrams(socket, datagrams, relay);
        waitUntil(() -> Files.exists(directory.resolve("relay/sender-id")));
      }
      try (Relay relay = startRelay("relay")) {
        exportRecords(exporter);
        sendDatagrams(socket, datagrams, relay);
        waitUntil(() -> countCommittedRecords() >= 2 * FLOW_COUNT);
      }
    }
    assertThat(countCommittedRecords()).isEqualTo(2 * FLOW_COUNT);
  }

  @Test
  void forwardsIpfixAndNetflowFromSoftflowd() throws Exception {
    assumeTrue(
        Files.exists(SOFTFLOWD) || System.getenv("CI") != null, "softflowd is not installed");
    Path packets = directory.resolve("packets.pcap");
    try (PcapWriter writer = new PcapWriter(packets)) {
      for (int flow = 0; flow < FLOW_COUNT; flow++) {
        Datagram packet = new Datagram().setSource(IpAddress.parse("192.0.2.1"), 10_000 + flow);
        packet.captureTimeUs = System.currentTimeMillis() * 1000;
        writer.write(packet.setPayload(new byte[100], 0, 100));
      }
    }
    try (Relay relay = startRelay("relay")) {
      String target = relay.getEndpoints().getFirst().toString();
      for (String version : List.of("5", "9", "10")) {
        Process process =
            new ProcessBuilder(
                    SOFTFLOWD.toString(),
                    "-d",
                    "-r",
                    "packets.pcap",
                    "-v",
                    version,
                    "-n",
                    target,
                    "-c",
                    "none")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.waitFor()).isZero();
      }
      waitUntil(() -> getAckedRecordCount(relay) == 3 * FLOW_COUNT);
      assertThat(relay.getStatus().statuses()).containsOnlyKeys(OutcomeCounts.ACKED);
    }
    assertThat(countCommittedRecords()).isEqualTo(3 * FLOW_COUNT);
  }

  @Test
  void advancesItsLeaseTokenWhileTheClusterCommitsNothing() throws Exception {
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter =
        ExportEncoder.create(
            ExportFormat.of(ExportProtocol.SFLOW5),
            ModelCluster.LISTED_EXPORTER,
            1,
            0,
            datagram -> datagrams.add(datagram.copy()));
    long committedMs = Windows.getStartMs(System.currentTimeMillis() - 60_000);
    clusterRuntime
        .getLoop()
        .execute(
            () -> {
              cluster.committedMs = committedMs;
              cluster.routeWatermarkMs = committedMs;
              cluster.acceptedAheadMs = 3_600_000;
            });
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        Relay relay = startRelay("relay")) {
      while (clusterRuntime.call(() -> cluster.maxTokenMs) <= committedMs) {
        exportRecords(exporter);
        sendDatagrams(socket, datagrams, relay);
        Thread.sleep(200);
      }
    }
    assertThat(clusterRuntime.call(() -> cluster.committedMs)).isEqualTo(committedMs);
  }

  @Test
  void attributesSflowFromAReplicatorToItsListedAgent() throws Exception {
    List<Datagram> datagrams = new ArrayList<>();
    for (IpAddress agent : List.of(IpAddress.parse("192.0.2.8"), ModelCluster.LISTED_AGENT)) {
      exportRecords(
          ExportEncoder.create(
              ExportFormat.of(ExportProtocol.SFLOW5),
              agent,
              1,
              0,
              datagram -> datagrams.add(datagram.copy())));
    }
    try (DatagramSocket replicator = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.2"));
        Relay relay = startRelay("relay")) {
      sendDatagrams(replicator, datagrams, relay);
      waitUntil(() -> getAckedRecordCount(relay) == FLOW_COUNT);
      assertThat(relay.getStatus().statuses())
          .containsOnlyKeys(OutcomeCounts.ACKED, "unknown_exporter");
    }
    assertThat(clusterRuntime.call(() -> List.copyOf(cluster.recordCountByMessage.keySet())))
        .extracting(MessageId::exporter)
        .containsOnly(ModelCluster.LISTED_AGENT);
  }

  @ParameterizedTest
  @CsvSource({
    "urls, 1, true, true",
    "urls, 2, true, false",
    "other-urls, 1, true, false",
    "urls, 1, false, false"
  })
  void usesSavedNodesOnlyWithTheSameConfigurationAndHistory(
      String target, long historyId, boolean hasSavedHistory, boolean expectsDelivery)
      throws Exception {
    spoolRecords();
    clusterRuntime.call(() -> cluster.historyId = historyId);
    if (!hasSavedHistory) {
      Files.delete(directory.resolve("relay/cluster"));
    }
    assertDeliveryWithoutDiscovery(target, List.of(), expectsDelivery);
  }

  @ParameterizedTest
  @CsvSource({"localhost:7400, true", "127.0.0.1:7403, false"})
  void usesNodesSavedWithoutAHistoryIfAConfiguredAddressIsTheirMember(
      String address, boolean expectsDelivery) throws Exception {
    spoolRecords();
    Files.delete(directory.resolve("relay/cluster"));
    assertDeliveryWithoutDiscovery("urls", List.of(Endpoint.parse(address)), expectsDelivery);
  }

  private void assertDeliveryWithoutDiscovery(
      String target, List<Endpoint> httpAddresses, boolean expectsDelivery) throws Exception {
    AtomicInteger failureCount = new AtomicInteger();
    Relay.Discovery failing =
        new Relay.Discovery(
            target,
            httpAddresses,
            () -> {
              throw new IOException("failure " + failureCount.incrementAndGet());
            });

    try (Relay _ = Relay.start(CONFIG, directory.resolve("relay"), null, failing)) {
      waitUntil(
          () ->
              clusterRuntime.call(() -> cluster.receivedBatchCount > 0)
                  || (!expectsDelivery && failureCount.get() > 3));
    }

    assertThat(clusterRuntime.call(() -> cluster.receivedBatchCount > 0))
        .isEqualTo(expectsDelivery);
  }

  @Test
  void acceptsSwitchesThatABackupLacksUntilTheRestoredClusterHasCaughtUp() throws Exception {
    spoolRecords();
    stopCluster();
    cluster.historyId++;
    cluster.exporters = List.of(ModelCluster.LISTED_AGENT);
    cluster.routeWatermarkMs = 0;
    startCluster();
    Path placementFile = directory.resolve("relay/placement");
    byte[] formerPlacement = Files.readAllBytes(placementFile);
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter = createExporter(datagrams);
    exporter.addTemplates(System.currentTimeMillis() * 1000);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      for (int start = 0; start < 2; start++) {
        try (Relay relay = startRelay("relay")) {
          waitUntil(() -> !Arrays.equals(Files.readAllBytes(placementFile), formerPlacement));
          exportRecords(exporter);
          sendDatagrams(socket, datagrams, relay);
        }
        assertThat(directory.resolve("relay/status.json"))
            .content()
            .doesNotContain(Intake.UNKNOWN_EXPORTER);
      }
      stopCluster();
      cluster.forgetSenders();
      cluster.routeWatermarkMs = Long.MAX_VALUE;
      startCluster();

      try (Relay relay = startRelay("relay")) {
        waitUntil(() -> getAckedRecordCount(relay) == 3 * FLOW_COUNT);
        waitUntil(
            () -> {
              exportRecords(exporter);
              sendDatagrams(socket, datagrams, relay);
              return relay.getStatus().statuses().containsKey(Intake.UNKNOWN_EXPORTER);
            });
      }
    }
  }

  @Test
  void startsAlthoughTheBeginningOfEveryFileIsCorrupt() throws Exception {
    spoolRecords();
    try (Stream<Path> paths = Files.walk(directory.resolve("relay"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "x".repeat(512), StandardOpenOption.WRITE);
      }
    }

    try (Relay relay = startRelay("relay")) {
      waitUntil(() -> relay.getStatus().droppedSpoolBytes() > 0);
      assertThat(relay.getStatus().droppedSpoolBytes()).isGreaterThanOrEqualTo(512);
    }
  }

  @Test
  void deliversEveryRecordAlthoughEachFileOperationFailsOnce() throws Exception {
    spoolRecords();
    Set<String> failedOperations = ConcurrentHashMap.newKeySet();
    Disk disk =
        FailingDisk.wrapDisk(new FileDisk(directory.resolve("relay")), failedOperations::add);
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter =
        ExportEncoder.create(
            ExportFormat.of(ExportProtocol.IPFIX),
            ModelCluster.LISTED_EXPORTER,
            2,
            0,
            datagram -> datagrams.add(datagram.copy()));

    Relay relay = startRelayWithRetries(disk);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      exporter.addTemplates(System.currentTimeMillis() * 1000);
      exportRecords(exporter);
      sendDatagrams(socket, datagrams, relay);
      waitUntil(
          () ->
              relay.getStatus().droppedSpoolBytes() > 0
                  || (getAckedRecordCount(relay) >= 2 * FLOW_COUNT
                      && failedOperations.stream().anyMatch(name -> name.startsWith("delete"))));
    } finally {
      var _ = catchIOException(relay::close);
    }

    assertThat(relay.getStatus().droppedSpoolBytes()).isZero();
    assertThat(countCommittedRecords()).isEqualTo(2 * FLOW_COUNT);
    assertThat(failedOperations).contains("list spool", "readAll placement");
  }

  private Relay startRelayWithRetries(Disk disk) throws IOException {
    while (true) {
      FileChannel lockFile = FileChannel.open(directory.resolve("relay/lock"));
      try {
        return new Relay(
            CONFIG, disk, lockFile, null, createDiscovery(), 0, SystemRuntime::getNetwork);
      } catch (IOException _) {
        lockFile.close();
      }
    }
  }

  @Test
  void acceptsBothWildcardAddressesOnOnePort() throws IOException {
    int port;
    try (DatagramSocket socket = new DatagramSocket()) {
      port = socket.getLocalPort();
    }

    try (UdpReceiver receiver =
        new UdpReceiver(
            List.of(Endpoint.parse("0.0.0.0:" + port), Endpoint.parse("[::]:" + port)), 0, 0)) {
      assertThat(receiver.getEndpoints()).hasSize(1);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void countsDatagramsThatAFullSocketDrops() throws Exception {
    try (UdpReceiver flooded = new UdpReceiver(List.of(ANY_PORT), 0, 0);
        UdpReceiver idle = new UdpReceiver(List.of(ANY_PORT), 0, 0);
        DatagramSocket socket = new DatagramSocket()) {
      byte[] payload = new byte[60_000];
      // The kernel doubles the requested 64 MiB, which holds at most 2,237 of these.
      for (int count = 0; count < 2_500; count++) {
        socket.send(
            new DatagramPacket(
                payload, payload.length, flooded.getEndpoints().getFirst().toSocketAddress()));
      }

      assertThat(flooded.readDropCount()).isBetween(1L, 2_499L);
      assertThat(idle.readDropCount()).isZero();
    }
  }

  @Test
  void secondRelayCannotShareAPort() throws IOException {
    try (Relay first = startRelay("first")) {
      RelayConfig samePort = new RelayConfig(first.getEndpoints(), null, null, null, null);
      assertThatThrownBy(
              () -> Relay.start(samePort, directory.resolve("second"), null, createDiscovery()))
          .hasMessageContaining("cannot listen on UDP");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "listen: [127.0.0.1:0]|cluster is missing",
        "{cluster: x, listen: [4739]}|listen",
        "{cluster: x, max_spool_bytes: 1}|max_spool_bytes must be at least",
        "{cluster: x, spool: 1}|spool: unknown key"
      })
  void refusesBadConfigurationBeforeCreatingAnything(String content, String expectedCause)
      throws IOException {
    Path file = Files.writeString(directory.resolve("relay.yaml"), content);
    assertThatThrownBy(() -> RelayFile.read(file).startRelay(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("relay.yaml:1", expectedCause);
    assertThat(directory.resolve("relay-data")).doesNotExist();
  }

  private Relay startRelay(String name) throws IOException {
    return Relay.start(CONFIG, directory.resolve(name), null, createDiscovery());
  }

  private Relay.Discovery createDiscovery() {
    return new Relay.Discovery("urls", List.of(), () -> new ClusterSeeds("model", List.of(node)));
  }

  /** Leaves a data directory with a placement, a history and undelivered messages. */
  private void spoolRecords() throws Exception {
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder exporter = createExporter(datagrams);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        Relay relay = startRelay("relay")) {
      waitUntil(
          () ->
              Files.exists(directory.resolve("relay/cluster"))
                  && Files.exists(directory.resolve("relay/placement")));
      stopCluster();
      exporter.addTemplates(System.currentTimeMillis() * 1000);
      exportRecords(exporter);
      sendDatagrams(socket, datagrams, relay);
    }
    startCluster();
  }

  private int countCommittedRecords() throws IOException {
    return clusterRuntime.call(
        () -> cluster.recordCountByMessage.values().stream().mapToInt(count -> count).sum());
  }

  private static long getAckedRecordCount(Relay relay) {
    return relay.getStatus().statuses().getOrDefault(OutcomeCounts.ACKED, Count.ZERO).recordCount();
  }

  private static ExportEncoder createExporter(List<Datagram> datagrams) {
    return ExportEncoder.create(
        ExportFormat.of(ExportProtocol.IPFIX),
        ModelCluster.LISTED_EXPORTER,
        1,
        0,
        datagram -> datagrams.add(datagram.copy()));
  }

  private static void exportRecords(ExportEncoder exporter) {
    FlowRecord record =
        new FlowRecord().setAddresses(ModelCluster.LISTED_EXPORTER, ModelCluster.LISTED_EXPORTER);
    record.startUs = System.currentTimeMillis() * 1000;
    record.endUs = record.startUs;
    for (int flow = 0; flow < FLOW_COUNT; flow++) {
      exporter.addRecord(record, record.endUs);
    }
    exporter.flush(record.endUs);
  }

  private static void sendDatagrams(
      DatagramSocket socket, List<Datagram> datagrams, Relay... relays) throws IOException {
    for (Datagram datagram : datagrams) {
      for (Relay relay : relays) {
        socket.send(
            new DatagramPacket(
                datagram.data, datagram.length, relay.getEndpoints().getFirst().toSocketAddress()));
      }
    }
    datagrams.clear();
  }

  private static void waitUntil(IoWork<Boolean> condition)
      throws IOException, InterruptedException {
    while (!condition.run()) {
      Thread.sleep(20);
    }
  }
}
