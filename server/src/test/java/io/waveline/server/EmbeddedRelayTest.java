package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.Json;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class EmbeddedRelayTest {
  @TempDir Path directory;

  @Test
  void oneProcessTurnsDatagramsIntoAPublishedWindow() throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    int port = TestCluster.findFreePorts(1).getFirst();
    String relay = "relay: {listen: ['127.0.0.1:" + port + "'], allowed_lateness_ms: 1000}";
    try (TestCluster cluster = new TestCluster(directory, 1, relay);
        DatagramSocket socket = new DatagramSocket(0, loopback)) {
      Files.writeString(
          directory.resolve("devices.csv"), TestCluster.DEVICES.replace("10.9.0.1", "127.0.0.1"));
      cluster.start(0);

      waitUntil(() -> Files.exists(directory.resolve("data-0/relay/placement")));

      List<Datagram> datagrams = new ArrayList<>();
      ExportEncoder exporter =
          ExportEncoder.create(
              ExportFormat.of(ExportProtocol.IPFIX),
              IpAddress.of(loopback),
              1,
              0,
              datagram -> datagrams.add(datagram.copy()));
      FlowRecord record =
          new FlowRecord().setAddresses(IpAddress.parse("10.0.0.1"), IpAddress.parse("10.0.1.1"));
      record.startUs = System.currentTimeMillis() * 1000;
      record.endUs = record.startUs;
      exporter.addTemplates(record.endUs);
      exporter.addRecord(record, record.endUs);
      exporter.flush(record.endUs);
      for (Datagram datagram : datagrams) {
        socket.send(new DatagramPacket(datagram.data, datagram.length, loopback, port));
      }

      waitUntil(
          () ->
              cluster
                          .send(
                              "POST",
                              "/api/v1/routes",
                              "{\"watermark\":true,\"time_ms\":" + System.currentTimeMillis() + "}")
                          .statusCode()
                      == 200
                  && cluster
                      .get("/metrics")
                      .body()
                      .contains("waveline_relay_messages_total{status=\"acked\"}"));
      waitUntil(() -> !cluster.get("/api/v1/windows").body().isEmpty());
      assertThat(
              cluster
                  .get("/api/v1/windows")
                  .body()
                  .lines()
                  .mapToLong(line -> Json.MAPPER.readTree(line).path("record_count").asLong())
                  .sum())
          .isEqualTo(1);
    }
  }
}
