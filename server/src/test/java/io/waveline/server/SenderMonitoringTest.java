package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cause that monitoring gives while a sender is registered and no window is published. */
@Tag("integration")
class SenderMonitoringTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private Socket sender;

  @BeforeEach
  void registerSender(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
    sender = new Socket(InetAddress.getLoopbackAddress(), cluster.getIngestPort(0));
    OutputStream output = sender.getOutputStream();
    NodeAccess node = cluster.getNode(0);
    waitUntil(
        () -> {
          long attempt = node.query(analyzer -> analyzer.getState().getAttempt());
          byte[] frame =
              FrameCodec.encode(
                  new Frame.Heartbeat(
                      1,
                      attempt,
                      Frame.NO_TIME,
                      Frame.NO_TIME,
                      Frame.SenderState.ACTIVE,
                      List.of()));
          output.write(
              ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(frame.length).array());
          output.write(frame);
          return node.query(analyzer -> !analyzer.getState().getSenders().isEmpty());
        });
  }

  @Test
  void reportsNoSenderAfterTheLastHasDisconnected() throws Exception {
    assertThat(listGaps()).map(Monitoring.Gap::cause).doesNotContain("senders");

    sender.close();
    waitUntil(() -> cluster.get("/api/v1/node").body().contains("\"sender_connection_count\":0"));

    assertThat(listGaps()).map(Monitoring.Gap::cause).contains("senders");
  }

  @Test
  void consoleCountsNoConnectionAfterTheLastSenderHasDisconnected() throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      browser.get("http://127.0.0.1:" + cluster.getHttpPort(0) + "/#/health");
      browser.waitForText("1 connection from senders");

      sender.close();

      browser.waitForText("0 connections from senders");
      browser.waitForText("no relay is sending records");
    }
  }

  @Test
  void saysThatANewClustersFirstWindowWaitsForRoutes() throws Exception {
    cluster.send(
        "POST",
        "/api/v1/routes",
        "{\"time_ms\":%d,\"watermark\":true}".formatted(System.currentTimeMillis()));

    assertThat(listGaps())
        .map(Monitoring.Gap::remedy)
        .singleElement()
        .asString()
        .contains("routes");
  }

  private List<Monitoring.Gap> listGaps() {
    return ClusterMonitoring.assess(cluster.getNode(0)).gaps();
  }
}
