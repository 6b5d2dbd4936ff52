package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class SenderIdsTest {
  @Test
  void declaresAndWithdrawsSenders(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      String path = "/api/v1/declared-senders";
      for (String name : List.of("west-1", "east-1", "west-1")) {
        waitUntil(() -> cluster.send("PUT", path + "/" + name, "").statusCode() == 200);
      }
      assertThat(cluster.send("PUT", path + "/a%20b", "").statusCode()).isEqualTo(400);
      assertThat(cluster.get(path).body()).contains("{\"names\":[\"east-1\",\"west-1\"]}");

      assertThat(cluster.send("DELETE", path + "/east-1", "").body())
          .contains("{\"names\":[\"west-1\"]}");
    }
  }

  @Test
  void listsOnlyTheIdOfASenderWithExtendedTimeouts(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0);
        Socket sender = new Socket(InetAddress.getLoopbackAddress(), cluster.getIngestPort(0))) {
      OutputStream output = sender.getOutputStream();
      NodeAccess node = cluster.getNode(0);
      waitUntil(
          () -> {
            byte[] frame =
                FrameCodec.encode(
                    new Frame.Heartbeat(
                        0xab,
                        node.query(analyzer -> analyzer.getState().getAttempt()),
                        Frame.NO_TIME,
                        Frame.NO_TIME,
                        Frame.SenderState.ACTIVE,
                        List.of(),
                        Frame.NO_NODE,
                        Frame.NO_TIME,
                        /* hasExtendedTimeouts= */ true,
                        ""));
            output.write(
                ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(frame.length).array());
            output.write(frame);
            return node.query(analyzer -> !analyzer.getState().getSenders().isEmpty());
          });

      assertThat(cluster.get("/api/v1/cluster").body()).contains("\"senders\":[\"ab\"]");
    }
  }
}
