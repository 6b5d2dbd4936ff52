package io.waveline.benchmarks;

import io.waveline.flow.Datagram;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;

/** Sends datagrams to UDP ports on loopback. The switch x.a.b.c sends from 127.a.b.c. */
final class LoopbackSender implements Closeable {
  /** Below common descriptor limits. Further switches send each datagram from a new port. */
  private static final int MAX_OPEN_CHANNELS = 16_000;

  private final Long2ObjectMap<DatagramChannel> channels = new Long2ObjectOpenHashMap<>();

  void sendDatagram(Datagram datagram, int port) throws IOException {
    ByteBuffer payload = ByteBuffer.wrap(datagram.data, datagram.offset, datagram.length);
    InetSocketAddress target = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    if (channels.size() < MAX_OPEN_CHANNELS && !channels.containsKey(datagram.sourceLow)) {
      channels.put(datagram.sourceLow, openChannel(datagram));
    }
    DatagramChannel channel = channels.get(datagram.sourceLow);
    if (channel != null) {
      channel.send(payload, target);
      return;
    }
    try (DatagramChannel temporary = openChannel(datagram)) {
      temporary.send(payload, target);
    }
  }

  @Override
  public void close() throws IOException {
    for (DatagramChannel channel : channels.values()) {
      channel.close();
    }
  }

  private static DatagramChannel openChannel(Datagram datagram) throws IOException {
    byte[] address =
        ByteBuffer.allocate(4).putInt((int) datagram.sourceLow).put(0, (byte) 127).array();
    return DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getByAddress(address), 0));
  }
}
