package io.waveline.simulator.traffic;

import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.scenario.Scenario;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Generates the sampled flows of a rack's hosts, one second at a time. The flows of a rack and a
 * second depend only on the seed, and the only state between seconds is the list of unfinished
 * transfers. One instance for each thread serves any number of racks.
 */
public final class RackGenerator {
  /** No transfer lasts longer, so generation that begins this much earlier misses none. */
  public static final int MAX_TRANSFER_S = 60;

  private static final long STEP_US = 1_000_000;
  private static final double DRIFT_PERIOD_US = 600e6;
  private static final double MEAN_CONNECTION_US = 120e6;

  private final TrafficModel traffic;
  private final TrafficSpec spec;
  private final Disturbances disturbances;
  private final PeerSelector peers;
  private final FlowFactory factory;
  private final FlowMeter meter;
  private final TcpModel tcp;
  private final long seed;
  private final long activeTimeoutUs;
  private final SeededRandom random = new SeededRandom(0);
  private final ArrayDeque<Flow> freeFlows = new ArrayDeque<>();
  private final SeededRandom arrivalRandom = new SeededRandom(0);
  private final Arrivals arrivals = new Arrivals();
  private Flow flow = new Flow();

  // The arguments of the present call of generateSecond.
  private long untilUs;
  private ArrayDeque<Flow> unfinished = new ArrayDeque<>();

  public RackGenerator(
      Scenario scenario,
      int activeTimeoutS,
      TrafficModel traffic,
      Disturbances disturbances,
      Supplier<Forwarding> forwarding,
      BiConsumer<Flow, Slice> sink) {
    this.traffic = traffic;
    spec = traffic.spec;
    this.disturbances = disturbances;
    seed = SeededRandom.deriveSeed(scenario.seed(), "flows");
    boolean exportsEachSample = scenario.export().exportsEachSample();
    activeTimeoutUs = exportsEachSample ? STEP_US : STEP_US * activeTimeoutS;
    tcp = new TcpModel(traffic, disturbances, forwarding);
    peers = new PeerSelector(traffic.network, spec);
    factory = new FlowFactory(traffic, disturbances, tcp, scenario.seed());
    meter = new FlowMeter(traffic, tcp, activeTimeoutUs, exportsEachSample, sink);
  }

  /**
   * Emits the slices of {@code rack} that end in the second up to {@code untilUs}.
   *
   * @param unfinished the rack's unfinished transfers, which the caller keeps between calls
   * @param needsOutput false if the caller only wants {@code unfinished} brought up to date
   */
  public void generateSecond(
      int rack, long untilUs, ArrayDeque<Flow> unfinished, boolean needsOutput) {
    this.untilUs = untilUs;
    this.unfinished = unfinished;
    long fromUs = untilUs - STEP_US;
    for (int remaining = unfinished.size(); remaining > 0; remaining--) {
      Flow waiting = unfinished.remove();
      (meter.runFlow(waiting, untilUs) ? freeFlows : unfinished).add(waiting);
    }
    factory.selectSlowdowns(fromUs - activeTimeoutUs, untilUs);
    peers.setRack(rack);
    long rackSeed = SeededRandom.deriveSeed(seed, rack);
    long secondSeed = SeededRandom.deriveSeed(rackSeed, untilUs);
    double activity = drawActivity(rackSeed, secondSeed, untilUs);
    for (int index = 0; index < disturbances.populations.size(); index++) {
      Population population = disturbances.populations.get(index);
      int slotCount = population.localHosts().getSlotCount(peers.getRange(0));
      if (slotCount == 0 || population.startUs() >= untilUs || population.endUs() <= fromUs) {
        continue;
      }
      peers.setPool(population.remoteHosts());
      if (!population.service().persistent()) {
        generateTransfers(
            population, SeededRandom.deriveSeed(secondSeed, index), activity * slotCount);
      } else if (needsOutput) {
        generateSlices(population, SeededRandom.deriveSeed(~rackSeed, index), slotCount);
      }
    }
    runArrivals();
    for (Disturbances.IncastSender sender :
        disturbances.incastSenders.getOrDefault(rack, List.of())) {
      if (sender.interval().overlaps(fromUs, untilUs)) {
        generateIncast(sender, secondSeed);
      }
    }
    for (Disturbances.Elephant elephant : disturbances.elephants.getOrDefault(rack, List.of())) {
      generateElephantSlices(elephant);
    }
    List<Workload> workloads = disturbances.workloads.getOrDefault(rack, List.of());
    for (int index = 0; index < workloads.size(); index++) {
      if (workloads.get(index).interval().overlaps(fromUs, untilUs)) {
        generateWorkload(workloads.get(index), SeededRandom.deriveSeed(secondSeed, ~index));
      }
    }
  }

  /** Returns a factor with mean 1 on the rack's arrival rate: bursts on top of a slow drift. */
  private double drawActivity(long rackSeed, long secondSeed, long timeUs) {
    random.setSeed(secondSeed);
    double phase = timeUs / DRIFT_PERIOD_US % 1 + SeededRandom.deriveFraction(rackSeed, 0);
    double sigma = spec.burstiness();
    return random.nextLogNormal(sigma)
        * Math.exp(-sigma * sigma / 2)
        * (1 + spec.driftAmplitude() * Math.sin(2 * Math.PI * phase));
  }

  private void generateTransfers(Population population, long populationSeed, double slotCount) {
    long fromUs = Math.max(untilUs - STEP_US, population.startUs());
    double spanUs = (double) (Math.min(untilUs, population.endUs()) - fromUs);
    double meanGapUs = 1 / (population.flowRate() * slotCount);
    arrivalRandom.setSeed(populationSeed);
    double offsetUs = meanGapUs * arrivalRandom.nextExponential();
    for (; offsetUs < spanUs; offsetUs += meanGapUs * arrivalRandom.nextExponential()) {
      addArrival(population, fromUs + (long) offsetUs, 0);
    }
  }

  /**
   * A rack has a fixed number of persistent connections, each with a fixed phase within the active
   * timeout, and each replaced by another after a number of slices. A slice is thus a function of
   * its time, and needs no state.
   */
  private void generateSlices(Population population, long populationSeed, int slotCount) {
    long connectionCount =
        (long)
            (population.flowRate() * slotCount + SeededRandom.deriveFraction(populationSeed, -1));
    double activeShare = computeActiveShare(population);
    long stepsPerTimeout = activeTimeoutUs / STEP_US;
    long step = untilUs / STEP_US + Math.floorMod(populationSeed, stepsPerTimeout);
    for (long index = step % stepsPerTimeout; index < connectionCount; index += stepsPerTimeout) {
      long slotSeed = SeededRandom.deriveSeed(populationSeed, index);
      if (activeShare < 1 && SeededRandom.deriveFraction(~slotSeed, step) >= activeShare) {
        continue;
      }
      arrivalRandom.setSeed(slotSeed);
      long endUs = untilUs - arrivalRandom.nextIndex((int) STEP_US);
      long lifetimeSlices =
          1 + (long) (MEAN_CONNECTION_US / activeTimeoutUs * arrivalRandom.nextExponential());
      long sliceIndex = endUs / activeTimeoutUs + arrivalRandom.nextIndex(Integer.MAX_VALUE);
      arrivalRandom.setSeed(SeededRandom.deriveSeed(slotSeed, sliceIndex / lifetimeSlices));
      addArrival(population, endUs, (int) (sliceIndex % lifetimeSlices));
    }
  }

  /**
   * Returns the share of the slices that are generated: under packet sampling, those of a pool with
   * a selected request.
   */
  private double computeActiveShare(Population population) {
    return traffic.getSampling().isPerPacket() && population.service().usesPool()
        ? -Math.expm1(-activeTimeoutUs / computeRequestGapUs(population))
        : 1;
  }

  /** Returns the mean time between a pooled connection's requests that are generated. */
  private double computeRequestGapUs(Population population) {
    return 1e6
        * population.service().requestIntervalS()
        / (traffic.getSampling().isPerPacket() ? population.sizes().getSelectedFraction() : 1);
  }

  private void addArrival(Population population, long timeUs, int sliceIndex) {
    HostPool localHosts = population.localHosts();
    RackRange rack = peers.getRange(0);
    int index = arrivals.count++;
    arrivals.populations[index] = population;
    arrivals.timesUs[index] = timeUs;
    arrivals.sliceIndexes[index] = sliceIndex;
    // Each flow has its own seed, so that an event changes no draw of any other flow.
    arrivals.seeds[index] = arrivalRandom.nextLong();
    arrivals.localHosts[index] =
        localHosts.getFirstSlot(rack.first())
            + arrivalRandom.nextIndex(localHosts.getSlotCount(rack));
    arrivals.remoteHosts[index] = peers.drawSlot(arrivalRandom);
    if (arrivals.isFull()) {
      runArrivals();
    }
  }

  private void runArrivals() {
    arrivals.resolveHosts(traffic, disturbances);
    for (int index = 0; index < arrivals.count; index++) {
      int local = arrivals.localHosts[index];
      int remote = arrivals.remoteHosts[index];
      if (local == remote) {
        continue;
      }
      Population population = arrivals.populations[index];
      random.setSeed(arrivals.seeds[index]);
      flow.isAckOnly = population.isAckOnly();
      factory.connectHosts(
          flow,
          flow.isAckOnly ? remote : local,
          flow.isAckOnly ? local : remote,
          population.serviceIndex(),
          population.isResponse(),
          random);
      if (population.service().usesPool()) {
        runRequests(population, arrivals.timesUs[index], arrivals.sliceIndexes[index]);
      } else if (population.service().persistent()) {
        runSlice(population, arrivals.timesUs[index], arrivals.sliceIndexes[index]);
      } else {
        factory.startTransfer(
            flow, population.sizes().drawBytes(random), arrivals.timesUs[index], random);
        runTransfer();
      }
    }
    arrivals.count = 0;
  }

  private void runSlice(Population population, long endUs, int sliceIndex) {
    double rate = Math.min(factory.drawPacedRate(flow, random), flow.rate / 2);
    random.setSeed(SeededRandom.deriveSeed(flow.id, sliceIndex));
    double variation = random.nextLogNormal(population.service().rateSigma() / 4);
    factory.startSlice(flow, rate * variation, endUs - activeTimeoutUs, endUs, random);
    flow.connectionStartUs -= activeTimeoutUs * sliceIndex;
    flow.sequenceOffset = (long) (rate * (double) (activeTimeoutUs * sliceIndex));
    if (disturbances.hostRules.applyRules(flow, tcp)) {
      meter.runFlow(flow, endUs);
    }
  }

  /**
   * A pooled connection carries one request at a time, and is idle for an exponential time after
   * each.
   */
  private void runRequests(Population population, long endUs, int sliceIndex) {
    random.setSeed(SeededRandom.deriveSeed(flow.id, sliceIndex));
    double meanGapUs = computeRequestGapUs(population);
    double firstGap =
        traffic.getSampling().isPerPacket()
            ? -Math.log(1 - computeActiveShare(population) * random.nextDouble())
            : random.nextExponential();
    long startUs = endUs - activeTimeoutUs + (long) (meanGapUs * firstGap);
    while (startUs < endUs) {
      factory.startRequest(flow, population.sizes().drawBytes(random), startUs, endUs, random);
      if (disturbances.hostRules.applyRules(flow, tcp)) {
        meter.runRequest(flow);
      }
      startUs = flow.progress.nowUs + 1 + (long) (meanGapUs * random.nextExponential());
    }
    flow.startUs = endUs - activeTimeoutUs;
    flow.connectionStartUs = flow.startUs - activeTimeoutUs * sliceIndex;
    meter.emitConnection(flow);
  }

  private void generateWorkload(Workload workload, long workloadSeed) {
    random.setSeed(workloadSeed);
    double meanGapUs =
        1
            / (workload.flowRate()
                * traffic
                    .getSampling()
                    .getSelectionProbability(workload.transfers().getMeanBytes(), false));
    for (double offsetUs = meanGapUs * random.nextExponential();
        offsetUs < STEP_US;
        offsetUs += meanGapUs * random.nextExponential()) {
      long startUs = untilUs - STEP_US + (long) offsetUs;
      if (workload.interval().isActive(startUs)) {
        factory.startWorkloadFlow(flow, workload, startUs, random);
        runTransfer();
      }
    }
  }

  private void generateIncast(Disturbances.IncastSender sender, long secondSeed) {
    long senderKey =
        sender.interval().startUs() * 31 + ((long) sender.host() << 32) + sender.firstVictim();
    random.setSeed(SeededRandom.deriveSeed(~secondSeed, senderKey));
    double offsetUs = random.nextExponential() / sender.flowRate();
    for (; offsetUs < STEP_US; offsetUs += random.nextExponential() / sender.flowRate()) {
      long startUs = untilUs - STEP_US + (long) offsetUs;
      if (sender.interval().isActive(startUs)) {
        int victim = sender.firstVictim() + random.nextIndex(sender.victimCount());
        flow.isAckOnly = false;
        factory.connectHosts(flow, sender.host(), victim, sender.service(), true, random);
        factory.startBlock(
            flow,
            Math.ceil(sender.blockBytes() * (0.8 + 0.4 * random.nextDouble())),
            startUs,
            random);
        flow.isIncast = true;
        runTransfer();
      }
    }
  }

  private void generateElephantSlices(Disturbances.Elephant elephant) {
    Interval interval = elephant.interval();
    if (!interval.overlaps(untilUs - STEP_US, untilUs)) {
      return;
    }
    long startUs =
        interval.startUs()
            + Math.max(0, untilUs - STEP_US - interval.startUs())
                / activeTimeoutUs
                * activeTimeoutUs;
    for (; startUs < interval.endUs(); startUs += activeTimeoutUs) {
      long endUs = Math.min(startUs + activeTimeoutUs, interval.endUs());
      if (endUs > untilUs) {
        return;
      }
      random.setSeed(
          SeededRandom.deriveSeed(interval.startUs() + elephant.source(), elephant.clientPort()));
      flow.isAckOnly = false;
      factory.connectHosts(
          flow, elephant.source(), elephant.destination(), elephant.service(), false, random);
      flow.sourcePort = elephant.clientPort();
      // The flow was hashed onto its link as plain TCP between the hosts' own addresses.
      flow.transport = TrafficSpec.Transport.TCP;
      flow.outsideClient = null;
      flow.rate = 2 * elephant.rate();
      flow.exemptCause = elephant.causeIndex();
      random.setSeed(SeededRandom.deriveSeed(flow.id, startUs));
      factory.startSlice(
          flow, elephant.rate() * (0.97 + 0.05 * random.nextDouble()), startUs, endUs, random);
      flow.connectionStartUs = interval.startUs();
      flow.sequenceOffset = (long) (elephant.rate() * (double) (startUs - interval.startUs()));
      meter.runFlow(flow, endUs);
    }
  }

  private void runTransfer() {
    if (disturbances.hostRules.applyRules(flow, tcp) && !meter.runFlow(flow, untilUs)) {
      unfinished.add(flow);
      flow = freeFlows.isEmpty() ? new Flow() : freeFlows.removeLast();
    }
  }
}
