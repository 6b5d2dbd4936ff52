package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.Datagram;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UdpReceiverTest {
  @Test
  void givesADatagramOnlyATokenThatPrecedesItsArrival() throws IOException, InterruptedException {
    try (UdpReceiver receiver =
            new UdpReceiver(List.of(new Endpoint("127.0.0.1", 0)), 16 << 20, 1);
        DatagramChannel exporter = DatagramChannel.open()) {
      exporter.connect(receiver.getEndpoints().getFirst().toSocketAddress());
      // This datagram waits in the socket, as in a pause, while a later commit becomes known.
      exporter.write(ByteBuffer.allocate(8));
      receiver.setLeaseToken(2);
      receiver.receiveBlock();
      exporter.write(ByteBuffer.allocate(8));
      receiver.receiveBlock();

      List<Long> tokens = new ArrayList<>();
      for (DatagramBlock block : receiver.drainBlocks()) {
        for (Datagram datagram = block.readNext(); datagram != null; datagram = block.readNext()) {
          tokens.add(datagram.leaseToken);
        }
      }
      assertThat(tokens).containsExactly(1L, 2L);
    }
  }
}
