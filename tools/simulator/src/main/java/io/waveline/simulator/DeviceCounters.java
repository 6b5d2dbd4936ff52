package io.waveline.simulator;

import io.waveline.flow.InterfaceCounters;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.traffic.Disturbances;
import io.waveline.simulator.traffic.LinkLoads;
import io.waveline.simulator.traffic.PortEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The counters of one switch's or host's ports, which count all traffic, sampled or not. */
final class DeviceCounters {
  private static final int MIN_PERIOD_S = 10;
  private static final int MAX_PERIOD_S = 30;
  private static final long STEP_US = 50_000;
  private static final double MAX_UTILIZATION = 0.99;
  private static final double LOAD_SIGMA = 0.1;

  /** ARP, LLDP and connection attempts: a kilobyte a second. */
  private static final double CONTROL_OCTETS_PER_US = 1e-3;

  private final Simulation simulation;
  private final Disturbances disturbances;
  private final LinkLoads loads;
  private final SeededRandom random;
  private final boolean isHost;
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
    double hostDiscardedOctets;
    boolean isDown;
    boolean isSenderHalted;

    LinkTotals(int directedLink, double sentOctets) {
      this.directedLink = directedLink;
      this.sentOctets = sentOctets;
    }
  }

  DeviceCounters(Simulation simulation, int[] egressLinks, boolean isHost, SeededRandom random) {
    this.simulation = simulation;
    this.isHost = isHost;
    this.random = random;
    disturbances = simulation.timeline.disturbances;
    loads = simulation.getTraffic().getLoads();
    periodS = MIN_PERIOD_S + random.nextIndex(MAX_PERIOD_S - MIN_PERIOD_S + 1);
    // Two full segments and one ACK.
    packetBytes = simulation.getScenario().traffic().mssBytes() * 2.0 / 3;
    for (int link : egressLinks) {
      ports.add(
          new Port(
              random.nextIndex(periodS),
              new LinkTotals(link ^ 1, 1e13 * random.nextDouble()),
              new LinkTotals(link, 1e13 * random.nextDouble())));
    }
  }

  /** Passes the samples that are due; must be called once a second. A halted host gives none. */
  void pollPorts(long timeUs, Consumer<InterfaceCounters> output) {
    nowUs = timeUs;
    long second = timeUs / 1_000_000;
    for (int index = 0; index < ports.size(); index++) {
      Port port = ports.get(index);
      if (second % periodS == port.phaseS) {
        addPeriod(port.input);
        addPeriod(port.output);
        int ifindex =
            isHost ? simulation.getNetwork().getSourceIfindex(port.output.directedLink) : index + 1;
        if (!port.output.isSenderHalted) {
          output.accept(createCounters(ifindex, (int) (second / periodS), port.input, port.output));
        }
      }
    }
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
        (input.isDown || output.isDown ? InterfaceCounters.ADMIN_UP : InterfaceCounters.UP)
            | (isHost ? InterfaceCounters.POLLED : 0),
        (long) receivedOctets,
        countPackets(receivedOctets),
        countPackets(input.hostDiscardedOctets),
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
    double hostDiscardRate = 0;
    boolean isBlocked = false;
    // Microbursts overflow healthy queues too; a route has about five of them.
    double discardRate = simulation.getScenario().traffic().backgroundLossRate() / 5;
    totals.speedFactor = 1;
    totals.isDown = false;
    totals.isSenderHalted = false;
    for (PortEffect effect : effects) {
      if (effect.interval().isActive(timeUs)) {
        switch (effect.type()) {
          case ADDED_LOAD -> load += effect.value();
          case LOAD_FACTOR -> loadFactor *= effect.value();
          case ERRORS -> errorRate += effect.value();
          case DISCARDS -> discardRate += effect.value();
          case SILENT_LOSS -> silentLossRate += effect.value();
          case SPEED_FACTOR -> totals.speedFactor *= effect.value();
          case HOST_DISCARDS -> hostDiscardRate += effect.value();
          case BLOCKED -> isBlocked = true;
          case SENDER_HALTED -> totals.isSenderHalted = true;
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
    totals.hostDiscardedOctets += octets * hostDiscardRate;
    if (simulation.getScenario().export().hostCounters()
        && !totals.isDown
        && !totals.isSenderHalted) {
      double controlOctets = (double) stepUs * CONTROL_OCTETS_PER_US;
      totals.sentOctets += controlOctets;
      totals.lostOctets += isBlocked ? controlOctets : 0;
    }
  }
}
