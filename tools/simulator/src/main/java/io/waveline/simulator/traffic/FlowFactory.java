package io.waveline.simulator.traffic;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;
import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;
import java.util.ArrayList;
import java.util.List;

/** Draws the properties that a flow has on a healthy path. One instance for each thread. */
final class FlowFactory {
  private static final int FIRST_CLIENT_PORT = 32_768;
  private static final int CLIENT_PORT_COUNT = 28_232;
  private static final double HOP_ROUND_TRIP_US = 6;
  private static final double MAX_TRANSFER_US = RackGenerator.MAX_TRANSFER_S * 1e6;
  private static final double MAX_SLOW_FLOW_LOG = Math.log(300);
  private static final double PAIR_FACTOR_SIGMA = 0.15;
  private static final int PAIR_FACTOR_COUNT = 256;

  private final ClosNetwork network;
  private final TrafficSpec spec;
  private final HostProfiles hosts;
  private final Sampling sampling;
  private final TcpModel tcp;
  private final ServiceSpec[] services;
  private final List<Disturbances.Slowdown> allSlowdowns;
  private final List<Disturbances.Slowdown> slowdowns = new ArrayList<>();
  private final float[] pairFactors = new float[PAIR_FACTOR_COUNT];
  private final long pauseSeed;

  FlowFactory(TrafficModel traffic, Disturbances disturbances, TcpModel tcp, long seed) {
    network = traffic.network;
    spec = traffic.spec;
    hosts = traffic.hosts;
    sampling = traffic.getSampling();
    this.tcp = tcp;
    services = spec.services().toArray(ServiceSpec[]::new);
    allSlowdowns = disturbances.slowdowns;
    pauseSeed = SeededRandom.deriveSeed(seed, "host pauses");
    SeededRandom random = new SeededRandom(seed, "server factors");
    for (int index = 0; index < PAIR_FACTOR_COUNT; index++) {
      pairFactors[index] = (float) random.nextLogNormal(PAIR_FACTOR_SIGMA);
    }
  }

  static int drawClientPort(SeededRandom random) {
    return FIRST_CLIENT_PORT + random.nextIndex(CLIENT_PORT_COUNT);
  }

  /** Limits the slowdowns that are tested for each flow to those within a span. */
  void selectSlowdowns(long fromUs, long toUs) {
    slowdowns.clear();
    for (Disturbances.Slowdown slowdown : allSlowdowns) {
      if (slowdown.interval().overlaps(fromUs, toUs)) {
        slowdowns.add(slowdown);
      }
    }
  }

  /** Sets who talks to whom, and the healthy rate and round trip between them. */
  void connectHosts(
      Flow flow,
      int source,
      int destination,
      int service,
      boolean isResponse,
      SeededRandom random) {
    ServiceSpec serviceSpec = services[service];
    int clientPort = drawClientPort(random);
    flow.id = random.nextLong();
    flow.source = source;
    flow.destination = destination;
    flow.sourceRack = network.getRack(source);
    flow.destinationRack = network.getRack(destination);
    flow.service = service;
    flow.isResponse = isResponse;
    flow.transport = serviceSpec.transport();
    flow.outsideClient =
        serviceSpec.outsideFraction() > 0
                && SeededRandom.deriveFraction(flow.id, Long.MIN_VALUE)
                    < serviceSpec.outsideFraction()
            ? network.getOutsideAddress(flow.id)
            : null;
    flow.sourcePort = isResponse ? serviceSpec.port() : clientPort;
    flow.destinationPort = isResponse ? clientPort : serviceSpec.port();
    flow.exemptCause = TcpModel.NO_CAUSE;
    double noise = random.nextLogNormal(serviceSpec.rateSigma());
    // A server is persistently better or worse at one service than at its others.
    int server = isResponse ? source : destination;
    double serverFactor = pairFactors[((server * 31 + service) * 0x9e3779b1) >>> 24];
    double availableRate = Math.min(hosts.getSendRate(source), hosts.getReceiveRate(destination));
    flow.rateNoise = Math.min(noise, 1.5);
    flow.rate = availableRate * Math.min(1, 0.7 * noise * serverFactor);
    flow.roundTripUs =
        (hosts.getLatencyUs(source) + hosts.getLatencyUs(destination))
                * (0.8 + 0.2 * random.nextExponential())
            + getPropagationUs(flow.sourceRack, flow.destinationRack);
  }

  /** Starts a transfer of the service's own kind: perhaps paced, slow, or on an open connection. */
  void startTransfer(Flow flow, double bytes, long startUs, SeededRandom random) {
    ServiceSpec service = services[flow.service];
    startBlock(flow, bytes, startUs, random);
    flow.isNewConnection = random.nextDouble() >= service.reuseFraction();
    double kind = random.nextDouble();
    if (kind < service.pacedFraction()) {
      // Pacing spreads a transfer over time, but never beyond what an application would wait.
      flow.applicationUs = Math.min(bytes / drawPacedRate(flow, random), MAX_TRANSFER_US / 2);
    }
    if (service.thinkTimeMs() > 0) {
      flow.waitUs +=
          1000
              * service.thinkTimeMs()
              * hosts.getSlowness(flow.getServer())
              * random.nextLogNormal(0.7);
    }
    double stretch = getSlowdownFactor(flow);
    if (1 - kind < service.slowFlowFraction()) {
      double severity = random.nextDouble();
      stretch *= Math.exp(MAX_SLOW_FLOW_LOG * severity * severity);
    }
    if (stretch > 1) {
      flow.applicationUs = stretch * Math.max(flow.applicationUs, tcp.getHealthyTransferUs(flow));
      flow.waitUs *= stretch;
    }
    double pauseUs = getPauseUs(flow.destination, startUs);
    flow.waitUs += pauseUs;
    flow.isPaused = pauseUs > 0;
  }

  /** Starts one request on a pooled connection whose slice ends at {@code endUs}. */
  void startRequest(Flow flow, double bytes, long startUs, long endUs, SeededRandom random) {
    startTransfer(flow, bytes, startUs, random);
    flow.deadlineUs = endUs;
    flow.isNewConnection = false;
    flow.isPersistent = true;
    flow.isPooled = true;
  }

  private void startSampling(Flow flow, double selectionProbability, SeededRandom random) {
    flow.skipCount = sampling.drawSkipCount(selectionProbability, random);
    flow.samplingSeed = random.nextLong();
  }

  /** Starts one flow of {@code workload}. */
  void startWorkloadFlow(Flow flow, Workload workload, long startUs, SeededRandom random) {
    int peer = workload.peers().getInt(random.nextIndex(workload.peers().size()));
    boolean isOutbound = random.nextDouble() < workload.outboundFraction();
    connectHosts(
        flow,
        isOutbound ? workload.host() : peer,
        isOutbound ? peer : workload.host(),
        0,
        isOutbound == workload.isServer(),
        random);
    int port = workload.firstPort() + random.nextIndex(workload.portCount());
    flow.sourcePort = flow.isResponse ? port : flow.sourcePort;
    flow.destinationPort = flow.isResponse ? flow.destinationPort : port;
    flow.transport = TrafficSpec.Transport.TCP;
    // A client that ignores the SYN-ACK has a spoofed address.
    flow.outsideClient =
        workload.transfers().reply() == Flow.Reply.SYN_COOKIE
            ? network.getOutsideAddress(flow.id)
            : null;
    flow.isAckOnly = false;
    Workload.Transfers transfers = workload.transfers();
    startBlock(
        flow,
        Math.ceil(transfers.medianBytes() * random.nextLogNormal(transfers.sigma())),
        startUs,
        random);
    flow.isNewConnection = true;
    flow.isServiceSlow = true;
    flow.reply = transfers.reply();
    flow.applicationUs =
        flow.bytes / transfers.pacedRate() * random.nextLogNormal(transfers.sigma() / 2);
    flow.waitUs = transfers.thinkUs() * random.nextLogNormal(transfers.sigma());
  }

  /** Starts a transfer that only the network limits. */
  void startBlock(Flow flow, double bytes, long startUs, SeededRandom random) {
    startFlow(flow, bytes, startUs, startUs + (long) MAX_TRANSFER_US, random);
    flow.isPersistent = false;
    if (sampling.switchCount() > 0) {
      startSampling(flow, sampling.getSelectionProbability(bytes, false), random);
    } else if (sampling.isPerPacket()) {
      // The flow exists because at least one packet is sampled: a truncated exponential.
      double meanCount = sampling.countPackets(bytes, flow.isAckOnly) / sampling.interval();
      flow.nextSampleFraction =
          -Math.log1p(random.nextDouble() * Math.expm1(-meanCount)) / meanCount;
    }
  }

  /** Starts one slice of a persistent connection that the application paces at {@code rate}. */
  void startSlice(Flow flow, double rate, long startUs, long endUs, SeededRandom random) {
    startFlow(flow, Math.ceil(rate * (double) (endUs - startUs)), startUs, endUs, random);
    flow.isPersistent = true;
    flow.applicationUs = (double) (endUs - startUs) * getSlowdownFactor(flow);
    if (sampling.switchCount() > 0) {
      startSampling(flow, 1, random);
    } else if (sampling.isPerPacket()) {
      flow.nextSampleFraction =
          random.nextExponential()
              * sampling.interval()
              / sampling.countPackets(flow.bytes, flow.isAckOnly);
    }
  }

  double drawPacedRate(Flow flow, SeededRandom random) {
    ServiceSpec service = services[flow.service];
    return service.pacedMbps() / 8 * random.nextLogNormal(service.pacedSigma());
  }

  private static void startFlow(
      Flow flow, double bytes, long startUs, long deadlineUs, SeededRandom random) {
    flow.bytes = bytes;
    flow.startUs = startUs;
    flow.connectionStartUs = startUs;
    flow.deadlineUs = deadlineUs;
    flow.isNewConnection = false;
    flow.applicationUs = 0;
    flow.waitUs = 0;
    flow.spuriousRetransmissionRate = 0;
    flow.isServiceSlow = false;
    flow.isPaused = false;
    flow.isIncast = false;
    flow.isPooled = false;
    flow.isResetAtDeadline = false;
    flow.reply = Flow.Reply.ACCEPT;
    flow.unansweredUntilUs = startUs;
    long draws = random.nextLong();
    flow.timeoutDraw = (draws >>> 24) * 0x1.0p-40;
    flow.admissionDraw = (draws & 0xffffff) * 0x1.0p-24;
    flow.progress.reset(startUs);
    flow.sliceStartUs = startUs;
    flow.sliceStartFraction = 0;
    flow.sequenceOffset = 0;
  }

  private double getPropagationUs(int sourceRack, int destinationRack) {
    int regionDistance =
        Math.abs(sourceRack / network.racksPerRegion - destinationRack / network.racksPerRegion);
    if (regionDistance > 0) {
      return 2000 * network.spec.regionLatencyMs() * Math.sqrt(regionDistance);
    }
    int racksPerPod = network.spec.racksPerPod();
    int hopCount =
        sourceRack == destinationRack
            ? 1
            : sourceRack / racksPerPod == destinationRack / racksPerPod ? 3 : 5;
    return hopCount * HOP_ROUND_TRIP_US;
  }

  private double getSlowdownFactor(Flow flow) {
    double factor = 1;
    for (int index = 0; index < slowdowns.size(); index++) {
      Disturbances.Slowdown slowdown = slowdowns.get(index);
      boolean isAffected =
          slowdown.service() == Disturbances.ALL_SERVICES
              ? containsHost(slowdown, flow.source) || containsHost(slowdown, flow.destination)
              : slowdown.service() == flow.service && containsHost(slowdown, flow.getServer());
      if (isAffected && slowdown.interval().isActive(flow.startUs)) {
        factor *= slowdown.factor();
        flow.isServiceSlow |= !slowdown.isSurge();
      }
    }
    return factor;
  }

  private static boolean containsHost(Disturbances.Slowdown slowdown, int host) {
    return host >= slowdown.firstHost() && host < slowdown.endHost();
  }

  /** Returns how long {@code host} remains paused: a burst of correlated slow flows. */
  private double getPauseUs(int host, long timeUs) {
    long second = timeUs / 1_000_000;
    long key = second * network.hostCount + host;
    if (SeededRandom.deriveFraction(pauseSeed, key) >= spec.hostPauseProbability()) {
      return 0;
    }
    double lengthUs =
        1000 * spec.hostPauseMs() * (0.2 + 0.8 * SeededRandom.deriveFraction(~pauseSeed, key));
    double endUs = lengthUs + (1e6 - lengthUs) * SeededRandom.deriveFraction(pauseSeed + 1, key);
    double remainingUs = endUs - (double) (timeUs - second * 1_000_000);
    return remainingUs > 0 && remainingUs <= lengthUs ? remainingUs : 0;
  }
}
