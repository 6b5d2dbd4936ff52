package io.waveline.benchmarks;

import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.FlowRecord;
import io.waveline.simulator.Partition;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Slice;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends one partition of a scenario to UDP ports on loopback, when the wall clock reaches each
 * capture time. It prints what it sent, and its longest delay, as JSON. See {@code
 * benchmarks/scripts/compare-udp}.
 */
public final class UdpLoad {
  private UdpLoad() {}

  /** Counts by datagram, because a switch's last datagram may still be open when the run ends. */
  private record DeliveryCounter(LongAdder total) implements RecordObserver {
    @Override
    public void observeRecord(
        Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered) {}

    @Override
    public void observeDatagram(long exportTimeUs, int recordCount, boolean isDelivered) {
      total.add(isDelivered ? recordCount : 0);
    }
  }

  /** Arguments: scenario file, seed, partition index, partition count, then the ports. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Simulation simulation =
        new Simulation(ScenarioLoader.load(arguments[0], Long.parseLong(arguments[1]), Map.of()));
    Partition partition =
        new Partition(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    int[] ports = Arrays.stream(arguments).skip(4).mapToInt(Integer::parseInt).toArray();
    LoopbackSender sender = new LoopbackSender();
    LongAdder recordCount = new LongAdder();
    DatagramSource simulated =
        simulation.openSource(
            partition,
            simulation.getStartMs(),
            simulation.getEndMs(),
            new DeliveryCounter(recordCount));
    GeneratedSource source = new GeneratedSource(simulated, 256 << 20, (_, _) -> {});
    new TaskGroup("generator").start(source::generate);
    long datagramCount = 0;
    long maxDelayMs = 0;
    for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
      long delayMs = datagram.captureTimeUs / 1000 - System.currentTimeMillis();
      if (delayMs > 0) {
        Thread.sleep(delayMs);
      }
      datagramCount++;
      maxDelayMs = Math.max(maxDelayMs, -delayMs);
      for (int port : ports) {
        sender.sendDatagram(datagram, port);
      }
    }
    System.out.printf(
        "{\"datagrams\":%d,\"records\":%d,\"max_delay_ms\":%d}%n",
        datagramCount, recordCount.sum(), maxDelayMs);
  }
}
