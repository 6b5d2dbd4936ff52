package io.waveline.simulator;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleConsumer;

/**
 * Sends a run's datagrams over UDP when the wall clock reaches their capture times. A collector
 * identifies an exporter by its source address, so each has a socket bound to its own address; the
 * scenario must therefore have {@code fabric.loopback_exporters}.
 */
public final class LiveSender {
  private LiveSender() {}

  /** Returns after the last datagram; {@code progress} receives the fraction that is done. */
  public static Truth sendAll(
      Simulation simulation, InetSocketAddress collector, DoubleConsumer progress)
      throws IOException, InterruptedException {
    TruthRecorder recorder = new TruthRecorder(simulation);
    Map<IpAddress, DatagramChannel> channels = new HashMap<>();
    long startMs = simulation.getStartMs();
    try (DatagramSource source =
        simulation.openSource(Partition.ALL, startMs, simulation.getEndMs(), recorder)) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        long timeMs = datagram.captureTimeUs / 1000;
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochMilli(timeMs)));
        IpAddress exporter = datagram.getSourceAddress();
        DatagramChannel channel = channels.get(exporter);
        if (channel == null) {
          channel = DatagramChannel.open();
          channels.put(exporter, channel);
          channel.bind(new InetSocketAddress(exporter.toInetAddress(), 0));
        }
        channel.send(ByteBuffer.wrap(datagram.data, datagram.offset, datagram.length), collector);
        progress.accept((double) Math.max(0, timeMs - startMs) / (simulation.getEndMs() - startMs));
      }
    } finally {
      for (DatagramChannel channel : channels.values()) {
        channel.close();
      }
    }
    return recorder.createTruth();
  }
}
