package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.flow.Datagram;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.UdpSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UdpReceiverTest {
  /** The queue has two blocks, so batches wait for it. */
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1"})
  void keepsTheSourceAndPayloadOfEachDatagramThroughAFullQueue(String host)
      throws IOException, InterruptedException {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral(host)) != null);
    try (UdpReceiver receiver = new UdpReceiver(List.of(new Endpoint(host, 0)), 0, 0);
        DatagramChannel exporter = DatagramChannel.open()) {
      exporter.bind(new InetSocketAddress(host, 0));
      Random random = new Random(1);
      List<ByteBuffer> sent = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        byte[] payload = new byte[index == 0 ? 0 : 65_507 - index];
        random.nextBytes(payload);
        sent.add(ByteBuffer.wrap(payload));
        exporter.send(
            ByteBuffer.wrap(payload), receiver.getEndpoints().getFirst().toSocketAddress());
        receiver.receiveBlocks();
      }

      List<ByteBuffer> received = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        for (DatagramBlock block : receiver.drainBlocks()) {
          for (Datagram datagram = block.readNext();
              datagram != null;
              datagram = block.readNext()) {
            assertThat(
                    new InetSocketAddress(
                        datagram.getSourceAddress().toInetAddress(), datagram.sourcePort))
                .isEqualTo(exporter.getLocalAddress());
            received.add(ByteBuffer.wrap(datagram.copy().data));
          }
        }
        receiver.receiveBlocks();
      }
      assertThat(received).isEqualTo(sent);
    }
  }

  @Test
  void dropsNothingOfASecondAtFourMillionRecordsWhileItIsPaused() throws IOException {
    try (UdpSocket probe =
        UdpSocket.bind(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4 << 20, false)) {
      assumeTrue(probe.getBufferBytes() >= 4 << 20, "net.core.rmem_max is below 4 MiB");
    }
    try (UdpReceiver receiver =
        new UdpReceiver(List.of(new Endpoint("127.0.0.1", 0)), 512 << 20, 0)) {
      ByteBuffer payload = ByteBuffer.allocate(60_000);
      for (int index = 0; index < 3_200; index++) {
        try (DatagramChannel exporter = DatagramChannel.open()) {
          exporter.send(payload.clear(), receiver.getEndpoints().getFirst().toSocketAddress());
        }
      }

      assertThat(receiver.readDropCount()).isZero();
    }
  }

  /** The socket holds at most 2,237 of these datagrams, and the queue only two blocks. */
  @Test
  void countsEachDatagramOfAnOverflowAsReadOrDropped() throws IOException, InterruptedException {
    int sentCount = 2_500;
    try (UdpReceiver receiver = new UdpReceiver(List.of(new Endpoint("127.0.0.1", 0)), 0, 0);
        DatagramChannel exporter = DatagramChannel.open()) {
      exporter.connect(receiver.getEndpoints().getFirst().toSocketAddress());
      ByteBuffer payload = ByteBuffer.allocate(60_000);
      for (int index = 0; index < sentCount; index++) {
        exporter.write(payload.clear());
      }

      long readCount = 0;
      for (int round = 0; round < sentCount; round++) {
        receiver.receiveBlocks();
        for (DatagramBlock block : receiver.drainBlocks()) {
          while (block.readNext() != null) {
            readCount++;
          }
        }
      }
      assertThat(readCount).isBetween(1L, sentCount - 1L);
      assertThat(receiver.readDropCount()).isEqualTo(sentCount - readCount);
    }
  }

  /** The first burst after an idle period has no precursor: journal/decisions/ingest-cost.md. */
  @Test
  void pausesForLessThanABurstTakesToFillOneSocketEvenWhenIdle() throws IOException {
    try (UdpReceiver receiver =
            new UdpReceiver(List.of(new Endpoint("127.0.0.1", 0)), 16 << 20, 0);
        UdpSocket probe =
            UdpSocket.bind(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64 << 20, false)) {
      long bytesAt8GbitPerSecond = receiver.getPauseNs();

      assertThat(bytesAt8GbitPerSecond).isPositive().isLessThanOrEqualTo(probe.getBufferBytes());
    }
  }

  @Test
  void givesADatagramOnlyATokenThatPrecedesItsArrival() throws IOException, InterruptedException {
    try (UdpReceiver receiver =
            new UdpReceiver(List.of(new Endpoint("127.0.0.1", 0)), 16 << 20, 1);
        DatagramChannel exporter = DatagramChannel.open()) {
      exporter.connect(receiver.getEndpoints().getFirst().toSocketAddress());
      // This datagram waits in the socket, as in a pause, while a later commit becomes known.
      exporter.write(ByteBuffer.allocate(8));
      receiver.setLeaseToken(2);
      receiver.receiveBlocks();
      exporter.write(ByteBuffer.allocate(8));
      receiver.receiveBlocks();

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
