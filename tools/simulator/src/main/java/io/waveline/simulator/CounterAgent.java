package io.waveline.simulator;

import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.SeededRandom;

/** One switch's sFlow agent, which reports each port's counters. */
final class CounterAgent {
  private static final int SOURCE_PORT = 46_343;

  private final Simulation simulation;
  private final Switch device;
  private final DatagramQueue queue;
  private final ExportEncoder encoder;
  private final SeededRandom random;
  private final DeviceCounters counters;
  private long nowUs;

  CounterAgent(Simulation simulation, int switchIndex, DatagramQueue queue) {
    this.simulation = simulation;
    this.queue = queue;
    device = simulation.getNetwork().getSwitch(switchIndex);
    random =
        new SeededRandom(
            SeededRandom.deriveSeed(simulation.getScenario().seed(), switchIndex), "port counters");
    counters =
        new DeviceCounters(simulation, device.listCables().toArray(), /* isHost= */ false, random);
    encoder =
        ExportEncoder.create(
            ExportFormat.of(ExportProtocol.SFLOW5),
            simulation.getNetwork().getSwitchAddress(switchIndex),
            SOURCE_PORT,
            0,
            this::sendDatagram);
  }

  /** Reports the ports that are due; must be called once a second. */
  void pollPorts(long timeUs) {
    nowUs = timeUs;
    counters.pollPorts(timeUs, sample -> encoder.addCounters(sample, false, timeUs));
    encoder.flush(timeUs);
  }

  private void sendDatagram(Datagram datagram) {
    boolean isLost = random.nextDouble() < simulation.getScenario().export().lossRate();
    for (Timeline.Outage outage : simulation.timeline.outages) {
      isLost |=
          outage.exporters().get(device.index)
              && outage.interval().isActive(nowUs)
              && random.nextDouble() < outage.lossRate();
    }
    if (!isLost) {
      queue.addCopy(datagram, nowUs);
    }
  }
}
