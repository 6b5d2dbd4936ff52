package io.waveline.simulator;

import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.traffic.Disturbances;
import io.waveline.simulator.traffic.LinkLoads;
import io.waveline.simulator.traffic.PortEffect;
import java.util.ArrayList;
import java.util.List;

/** One switch's sFlow agent, which reports each port's counters of all traffic, sampled or not. */
final class CounterAgent {
  private static final int SOURCE_PORT = 46_343;
  private static final int MIN_PERIOD_S = 10;
  private static final int MAX_PERIOD_S = 30;
  private static final long STEP_US = 50_000;
  private static final double MAX_UTILIZATION = 0.99;
  private static final double LOAD_SIGMA = 0.1;

  private final Simulation simulation;
  private final Disturbances disturbances;
  private final LinkLoads loads;
  private final Switch device;
  private final DatagramQueue queue;
  private final ExportEncoder encoder;
  private final SeededRandom random;
  private final int periodS;
  private final double packetBytes;
  private final List<Port> ports = new ArrayList<>();
  private long nowUs;

  private record Port(int phaseS, LinkTotals input, LinkTotals output) {}

  /** The cumulative counts of one directed link, and its latest state. */
  private static final class LinkTotals {
    final int directedLink;
    double sentOctets;
    double lostOctets;
    double errorOctets;
    double discardedOctets;
    double speedFactor = 1;
    boolean isDown;

    LinkTotals(int directedLink, double sentOctets) {
      this.directedLink = directedLink;
      this.sentOctets = sentOctets;
    }
  }

  CounterAgent(Simulation simulation, int switchIndex, DatagramQueue queue) {
    this.simulation = simulation;
    this.queue = queue;
    disturbances = simulation.timeline.disturbances;
    loads = simulation.getTraffic().getLoads();
    device = simulation.getNetwork().getSwitch(switchIndex);
    random =
        new SeededRandom(
            SeededRandom.deriveSeed(simulation.getScenario().seed(), switchIndex), "port counters");
    periodS = MIN_PERIOD_S + random.nextIndex(MAX_PERIOD_S - MIN_PERIOD_S + 1);
    // Two full segments and one ACK.
    packetBytes = simulation.getScenario().traffic().mssBytes() * 2.0 / 3;
    encoder =
        ExportEncoder.create(
            ExportFormat.of(ExportProtocol.SFLOW5),
            simulation.getNetwork().getSwitchAddress(switchIndex),
            SOURCE_PORT,
            0,
            this::sendDatagram);
    for (int link : device.listCables().toArray()) {
      ports.add(
          new Port(
              random.nextIndex(periodS),
              new LinkTotals(link ^ 1, 1e13 * random.nextDouble()),
              new LinkTotals(link, 1e13 * random.nextDouble())));
    }
  }

  /** Reports the ports that are due; must be called once a second. */
  void pollPorts(long timeUs) {
    nowUs = timeUs;
    long second = timeUs / 1_000_000;
    for (int index = 0; index < ports.size(); index++) {
      Port port = ports.get(index);
      if (second % periodS == port.phaseS) {
        addPeriod(port.input);
        addPeriod(port.output);
        encoder.addCounters(
            createCounters(index + 1, (int) (second / periodS), port.input, port.output),
            false,
            timeUs);
      }
    }
    encoder.flush(timeUs);
  }

  private InterfaceCounters createCounters(
      int ifindex, int sequence, LinkTotals input, LinkTotals output) {
    double receivedOctets = input.sentOctets - input.lostOctets;
    return new InterfaceCounters(
        ifindex,
        sequence,
        Math.round(
            1e9
                * loads.getSpeedGbps(input.directedLink / 2)
                * Math.min(input.speedFactor, output.speedFactor)),
        input.isDown || output.isDown ? InterfaceCounters.ADMIN_UP : InterfaceCounters.UP,
        (long) receivedOctets,
        countPackets(receivedOctets),
        0,
        countPackets(input.errorOctets),
        (long) output.sentOctets,
        countPackets(output.sentOctets),
        countPackets(output.discardedOctets),
        0);
  }

  /** Packet counters have 32 bits and wrap. */
  private int countPackets(double octets) {
    return (int) (long) (octets / packetBytes);
  }

  private void addPeriod(LinkTotals totals) {
    long fromUs = nowUs - 1_000_000L * periodS;
    List<PortEffect> effects =
        disturbances.getPortEffects(totals.directedLink).stream()
            .filter(effect -> effect.interval().overlaps(fromUs, nowUs))
            .toList();
    long stepUs = effects.isEmpty() ? 1_000_000 : STEP_US;
    double background = loads.getLoad(totals.directedLink) * random.nextLogNormal(LOAD_SIGMA);
    int link = simulation.getNetwork().getLogicalLink(totals.directedLink / 2);
    for (long timeUs = fromUs + stepUs; timeUs <= nowUs; timeUs += stepUs) {
      double share =
          link < simulation.getNetwork().hostCount
              ? disturbances.hostRules.getDemandShare(link, timeUs)
              : 1;
      addStep(totals, effects, share * background, timeUs, stepUs);
    }
  }

  private void addStep(
      LinkTotals totals, List<PortEffect> effects, double background, long timeUs, long stepUs) {
    double load = background;
    double loadFactor = 1;
    double errorRate = 0;
    double silentLossRate = 0;
    // Microbursts overflow healthy queues too; a route has about five of them.
    double discardRate = simulation.getScenario().traffic().backgroundLossRate() / 5;
    totals.speedFactor = 1;
    totals.isDown = false;
    for (PortEffect effect : effects) {
      if (effect.interval().isActive(timeUs)) {
        switch (effect.type()) {
          case ADDED_LOAD -> load += effect.value();
          case LOAD_FACTOR -> loadFactor *= effect.value();
          case ERRORS -> errorRate += effect.value();
          case DISCARDS -> discardRate += effect.value();
          case SILENT_LOSS -> silentLossRate += effect.value();
          case SPEED_FACTOR -> totals.speedFactor *= effect.value();
          case DOWN -> totals.isDown = true;
        }
      }
    }
    double capacity = MAX_UTILIZATION * totals.speedFactor * loads.getCapacity(totals.directedLink);
    double octets = totals.isDown ? 0 : (double) stepUs * Math.min(load * loadFactor, capacity);
    totals.sentOctets += octets;
    totals.lostOctets += octets * Math.min(1, errorRate + silentLossRate);
    totals.errorOctets += octets * errorRate;
    totals.discardedOctets += octets * discardRate;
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
