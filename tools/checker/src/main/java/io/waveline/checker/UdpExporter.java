package io.waveline.checker;

import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Sends the datagrams of a region's racks in real time, each from its rack's address. Processes
 * with the same workload send the same bytes, as a replicator in front of redundant relays does.
 */
final class UdpExporter implements AutoCloseable {
  /** A second that is further behind the clock is skipped, since a relay would refuse it. */
  private static final long MAX_DELAY_MS = 3000;

  /** What was sent for one second of export time, and how long after that second's start. */
  private record SentSecond(long exportTimeMs, long recordCount, long elapsedMs) {}

  private final Workload workload;
  private final List<InetSocketAddress> relays;
  private final int[] messageIndexes;
  private final Map<Integer, DatagramChannel> channelsByRack = new HashMap<>();

  UdpExporter(Workload workload, int region, List<InetSocketAddress> relays) {
    for (InetSocketAddress relay : relays) {
      if (relay.isUnresolved() || !relay.getAddress().isLoopbackAddress()) {
        throw new IllegalArgumentException("--relays needs loopback addresses, not " + relay);
      }
    }
    this.workload = workload;
    this.relays = relays;
    IntPredicate filter = workload.fabric.createRegionFilter(region);
    messageIndexes =
        IntStream.range(0, workload.getMessagesPerSecond())
            .filter(index -> filter.test(workload.getRack(index)))
            .toArray();
  }

  /** Runs until the traffic ends, and prints one JSON line for each second. */
  void exportFlows(PrintStream log) throws IOException, InterruptedException {
    for (int index : messageIndexes) {
      openChannel(workload.getRack(index));
    }
    for (long timeMs = workload.startMs; timeMs < workload.endMs; timeMs += 1000) {
      if (System.currentTimeMillis() - timeMs < MAX_DELAY_MS) {
        log.println(ApiClient.JSON.writeValueAsString(exportSecond(timeMs)));
      }
    }
  }

  private SentSecond exportSecond(long timeMs) throws IOException, InterruptedException {
    long windowMs = timeMs - timeMs % Workload.WINDOW_MS;
    int firstIndex = (int) (timeMs - windowMs) / 1000 * workload.getMessagesPerSecond();
    long recordCount = 0;
    for (int position = 0; position < messageIndexes.length; position++) {
      long waitMs = timeMs + 1000L * position / messageIndexes.length - System.currentTimeMillis();
      if (waitMs > 0) {
        Thread.sleep(waitMs);
      }
      int index = firstIndex + messageIndexes[position];
      if (!workload.isWithheld(windowMs, index)) {
        byte[] datagram = ExportEncoder.encodeDatagram(workload.generateExport(windowMs, index));
        sendDatagram(workload.getRack(index), datagram, relays);
        recordCount += workload.getRecordCount(index);
      }
    }
    return new SentSecond(timeMs, recordCount, System.currentTimeMillis() - timeMs);
  }

  void sendDatagram(int rack, byte[] datagram, List<InetSocketAddress> targets) throws IOException {
    for (InetSocketAddress target : targets) {
      openChannel(rack).send(ByteBuffer.wrap(datagram), target);
    }
  }

  /** Returns the rack's socket, which stays open from the first call on. */
  private DatagramChannel openChannel(int rack) throws IOException {
    DatagramChannel channel = channelsByRack.get(rack);
    if (channel == null) {
      channel = DatagramChannel.open(StandardProtocolFamily.INET);
      channelsByRack.put(rack, channel);
      channel.bind(
          new InetSocketAddress(
              Fabric.formatAddress(Fabric.getRackAddress(rack)), ExportEncoder.SOURCE_PORT));
    }
    return channel;
  }

  @Override
  public void close() throws IOException {
    for (DatagramChannel channel : channelsByRack.values()) {
      channel.close();
    }
  }
}
