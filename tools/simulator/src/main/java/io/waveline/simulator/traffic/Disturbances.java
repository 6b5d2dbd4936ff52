package io.waveline.simulator.traffic;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Effect.Direction;
import io.waveline.simulator.scenario.Effect.Scope;
import io.waveline.simulator.scenario.SeededRandom;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that events do to traffic: conditions on links, additional senders and slow
 * applications. It is filled before generation begins and only read afterwards.
 */
public final class Disturbances {
  public static final int ALL_SERVICES = -1;

  private static final double FULL_UTILIZATION = 0.98;
  private static final double MAX_QUEUE_DELAY_US = 50_000;
  private static final double SATURATED_FLOW_COUNT = 30;
  private static final double SATURATED_LOSS_RATE = 0.002;
  private static final double BURST_BYTES = 64_000;
  private static final int MAX_PLACEMENT_ATTEMPTS = 20_000;
  private static final Condition[] NO_CONDITIONS = {};

  final List<Population> populations;
  final List<Slowdown> slowdowns = new ArrayList<>();
  final Int2ObjectMap<List<IncastSender>> incastSenders = new Int2ObjectOpenHashMap<>();
  final Int2ObjectMap<List<Elephant>> elephants = new Int2ObjectOpenHashMap<>();
  final Int2ObjectMap<List<Workload>> workloads = new Int2ObjectOpenHashMap<>();
  final Condition[][] conditions;
  public final HostRules hostRules;
  public final List<Footprint> footprints = new ArrayList<>();
  public final List<MeteringLoss> meteringLosses = new ArrayList<>();
  public final List<TimestampBatches> timestampBatches = new ArrayList<>();

  /** For each rack, the first and the last time at which its flows can meet a condition. */
  final long[] rackSpansUs;

  private final Int2ObjectMap<List<PortEffect>> portEffects = new Int2ObjectOpenHashMap<>();
  private final TrafficModel traffic;
  private final ClosNetwork network;
  private final LinkLoads loads;

  /** Flows of a service whose server is among the hosts take {@code factor} times as long. */
  record Slowdown(
      Interval interval, int firstHost, int endHost, int service, double factor, boolean isSurge) {}

  /** A host that sends blocks to the victims; {@code flowRate} is after sampling. */
  record IncastSender(
      Interval interval,
      int host,
      int firstVictim,
      int victimCount,
      int service,
      double blockBytes,
      double flowRate) {}

  record Elephant(
      Interval interval,
      int source,
      int destination,
      int clientPort,
      int service,
      double rate,
      int causeIndex) {}

  private record Placement(
      int source, int destination, int clientPort, long untilUs, IntSet switches) {}

  public Disturbances(TrafficModel traffic) {
    this.traffic = traffic;
    network = traffic.network;
    loads = traffic.getLoads();
    hostRules = new HostRules(network.hostCount);
    populations = new ArrayList<>(traffic.populations);
    conditions = new Condition[2 * network.getLinkCount()][];
    Arrays.fill(conditions, NO_CONDITIONS);
    rackSpansUs = new long[2 * network.rackCount];
    Arrays.setAll(rackSpansUs, index -> index % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  /**
   * Impairs a link.
   *
   * @param causeIndex as in {@link Condition}
   * @param isSilent whether the ports report no error, discard, lower speed or loss of carrier
   */
  public void addFault(
      int causeIndex, int link, Interval span, Effect.Fault fault, boolean isSilent) {
    Interval interval = span.withDutyCycle(fault.periodS(), fault.dutyCycle());
    int[] directedLinks = getDirectedLinks(link, fault.direction());
    double flowFraction = fault.flowFraction();
    if (fault.affectedFlows() > 0) {
      // Flows in either direction cross a faulty direction, with their data or with their ACKs.
      double load = loads.getLoad(2 * link) + loads.getLoad(2 * link + 1);
      flowFraction = fault.affectedFlows() / (60e6 * load * traffic.getRecordsPerByte());
    }
    for (int directedLink : directedLinks) {
      double capacity = fault.rateFactor() * loads.getCapacity(directedLink);
      double load = loads.getLoad(directedLink);
      boolean isSaturated = load > capacity * (1 - 1 / SATURATED_FLOW_COUNT);
      double rateLimit = isSaturated ? capacity / SATURATED_FLOW_COUNT : capacity - load;
      double queueDelayUs =
          isSaturated
              ? getFullQueueDelayUs(capacity)
              : Math.min(BURST_BYTES / rateLimit * load / capacity, getFullQueueDelayUs(capacity));
      boolean isRateReduced = fault.rateFactor() < 1;
      Condition condition =
          new Condition(
              interval,
              causeIndex,
              Math.min(1, fault.lossRate() + (isSaturated ? SATURATED_LOSS_RATE : 0)),
              1000 * fault.addedLatencyMs() + (isRateReduced ? queueDelayUs : 0),
              isRateReduced ? rateLimit : Double.POSITIVE_INFINITY,
              isSaturated ? Math.min(1, FULL_UTILIZATION * capacity / load) : 1,
              flowFraction,
              fault.byDestination(),
              ServiceMasks.ALL);
      addCondition(directedLink, condition);
      addFaultCounters(directedLink, condition, fault, isSilent);
    }
  }

  private void addFaultCounters(
      int directedLink, Condition condition, Effect.Fault fault, boolean isSilent) {
    Interval interval = condition.interval();
    double flowFraction = Math.min(1, condition.flowFraction());
    boolean isBlocking = fault.lossRate() == 1;
    addPortEffect(
        directedLink,
        interval,
        PortEffect.Type.LOAD_FACTOR,
        1 - flowFraction * (isBlocking ? 1 : 1 - condition.admittedFraction()));
    if (!isBlocking) {
      addPortEffect(
          directedLink,
          interval,
          isSilent ? PortEffect.Type.SILENT_LOSS : PortEffect.Type.ERRORS,
          flowFraction * fault.lossRate());
    } else if (!isSilent && fault.dutyCycle() < 1 && flowFraction == 1) {
      addPortEffect(directedLink, interval, PortEffect.Type.DOWN, 0);
    } else if (flowFraction == 1) {
      addPortEffect(directedLink, interval, PortEffect.Type.BLOCKED, 0);
    }
    if (!isSilent && fault.rateFactor() < 1) {
      addPortEffect(directedLink, interval, PortEffect.Type.SPEED_FACTOR, fault.rateFactor());
      addPortEffect(
          directedLink,
          interval,
          PortEffect.Type.DISCARDS,
          condition.lossRate() - fault.lossRate());
    }
  }

  public void addPortEffect(
      int directedLink, Interval interval, PortEffect.Type type, double value) {
    portEffects
        .computeIfAbsent(directedLink, _ -> new ArrayList<>())
        .add(new PortEffect(interval, type, value));
  }

  public List<PortEffect> getPortEffects(int directedLink) {
    return portEffects.getOrDefault(directedLink, List.of());
  }

  /** Adds the workload's flows. What their bytes do to other flows is added by {@link #addLoad}. */
  public void addWorkload(Workload workload) {
    workloads
        .computeIfAbsent(network.getRack(workload.host()), _ -> new ArrayList<>())
        .add(workload);
  }

  public boolean hasWorkloads() {
    return !workloads.isEmpty();
  }

  /**
   * Adds {@code rate} bytes per microsecond to a link. Above half of its capacity, flows meet the
   * queue of an M/M/1 system of bursts; a full link also drops packets and turns away the excess.
   */
  public void addLoad(int eventIndex, int directedLink, Interval interval, double rate) {
    if (rate == 0) {
      return;
    }
    double capacity = loads.getCapacity(directedLink);
    double load = loads.getLoad(directedLink) + rate;
    addPortEffect(directedLink, interval, PortEffect.Type.ADDED_LOAD, rate);
    if (load < capacity / 2) {
      footprints.add(new Footprint(eventIndex, directedLink / 2, interval));
      return;
    }
    double spare = Math.max(capacity - load, capacity / SATURATED_FLOW_COUNT);
    boolean isSaturated = spare > capacity - load;
    double lossRate = isSaturated ? SATURATED_LOSS_RATE : 0;
    double delayUs =
        isSaturated
            ? getFullQueueDelayUs(capacity)
            : Math.min(BURST_BYTES / spare * load / capacity, getFullQueueDelayUs(capacity));
    addPortEffect(directedLink, interval, PortEffect.Type.DISCARDS, lossRate);
    addCondition(
        directedLink,
        new Condition(
            interval,
            ~eventIndex,
            lossRate,
            delayUs,
            spare,
            Math.min(1, FULL_UTILIZATION * capacity / load),
            1,
            ServiceMasks.ALL));
  }

  /** Takes the ports of a bundle's member down, and moves its load to the other members. */
  public void addMemberShutdown(int eventIndex, int link, Interval interval) {
    for (int member : getDirectedLinks(link, Direction.BOTH)) {
      addPortEffect(member, interval, PortEffect.Type.DOWN, 0);
      int[] others =
          network
              .listCables(member)
              .filter(
                  cable ->
                      cable != member
                          && network.getSourceSwitch(cable) == network.getSourceSwitch(member))
              .toArray();
      for (int other : others) {
        addLoad(eventIndex, other, interval, loads.getLoad(member) / others.length);
      }
    }
  }

  /** Adds senders that together fill the victim's link, or the narrowest links into its rack. */
  public void addIncast(
      int eventIndex,
      int victim,
      int service,
      Interval span,
      Effect.Incast incast,
      SeededRandom random) {
    Interval interval = span.withDutyCycle(incast.periodS(), incast.dutyCycle());
    int rack = network.getRack(victim);
    int firstVictim = incast.wholeRack() ? rack * network.hostsPerRack : victim;
    int victimCount = incast.wholeRack() ? network.hostsPerRack : 1;
    int[] hostLinks =
        IntStream.range(firstVictim, firstVictim + victimCount)
            .flatMap(host -> network.listCables(2 * host + 1))
            .toArray();
    int[] rackLinks =
        network.listRackSwitches(rack).stream()
            .flatMapToInt(tor -> IntStream.range(0, tor.getUpPortCount()).map(tor::getUplink))
            .flatMap(uplink -> network.listCables(uplink + 1))
            .toArray();
    int[] bottleneck =
        getEvenFillRate(hostLinks) <= getEvenFillRate(rackLinks) ? hostLinks : rackLinks;
    double totalRate = getEvenFillRate(bottleneck);
    RackRange region = network.getRacks(Scope.REGION, rack);
    IntPredicate isCandidate =
        host ->
            network.getRack(host) != rack
                && !hostRules.hasRule(host, span)
                && !isLimitedByEvent(2 * host, span);
    int candidateCount =
        (int)
            IntStream.range(
                    region.first() * network.hostsPerRack, region.end() * network.hostsPerRack)
                .filter(isCandidate)
                .count();
    if (candidateCount == 0) {
      return;
    }
    int senderCount = Math.min(incast.senders(), candidateCount);
    double flowRate =
        totalRate
            / incast.blockBytes()
            / senderCount
            * traffic.getSampling().getSelectionProbability(incast.blockBytes(), false);
    IntSet senders = new IntOpenHashSet();
    while (senders.size() < senderCount) {
      int host = drawHost(region, random);
      if (isCandidate.test(host) && senders.add(host)) {
        incastSenders
            .computeIfAbsent(network.getRack(host), _ -> new ArrayList<>())
            .add(
                new IncastSender(
                    interval,
                    host,
                    firstVictim,
                    victimCount,
                    service,
                    incast.blockBytes(),
                    flowRate));
      }
    }
    for (int[] links : List.of(hostLinks, rackLinks)) {
      for (int link : links) {
        addPortEffect(link, interval, PortEffect.Type.ADDED_LOAD, totalRate / links.length);
      }
    }
    for (int sender : senders) {
      network
          .listCables(2 * sender)
          .forEach(
              cable ->
                  addPortEffect(
                      cable,
                      interval,
                      PortEffect.Type.ADDED_LOAD,
                      network.getShare(cable) * totalRate / senderCount));
    }
    double bottleneckRate = totalRate / bottleneck.length;
    for (int link : bottleneck) {
      // Links that are faster than the narrowest one do not fill.
      if (getFillRate(link) < bottleneckRate + 0.1 * loads.getCapacity(link)) {
        addCongestion(eventIndex, link, interval, totalRate / senderCount, incast.lossRate(), null);
      }
    }
  }

  /**
   * Adds long flows whose ports hash onto {@code link} and which together fill it. If no flow stays
   * on the link through all route changes, they end when the first one leaves it.
   *
   * @return the switches that forward them, whose routes must not change meanwhile
   */
  public IntSet addElephants(
      int eventIndex,
      int link,
      int service,
      Interval span,
      Effect.Elephants effect,
      Forwarding forwarding,
      SeededRandom random) {
    IntSet switches = new IntOpenHashSet();
    Sampling sampling = traffic.getSampling();
    int flowsPerRecord = sampling.isPerPacket() ? 1 : sampling.interval();
    for (int directedLink : getDirectedLinks(link, effect.direction())) {
      double totalRate = getFillRate(directedLink);
      double maxFlowRate = 0.3 * network.spec.hostGbps() * TrafficModel.BYTES_PER_US_PER_GBPS;
      int minFlowCount = (int) Math.ceil(totalRate / maxFlowRate);
      int flowCount = Math.max(effect.flows(), minFlowCount);
      int sampledCount;
      if (effect.flows() == 0) {
        sampledCount = Math.max(effect.sampledFlows(), Math.ceilDiv(minFlowCount, flowsPerRecord));
        flowCount = sampledCount * flowsPerRecord;
      } else {
        sampledCount =
            (int)
                IntStream.range(0, flowCount)
                    .filter(_ -> random.nextIndex(flowsPerRecord) == 0)
                    .count();
      }
      double rate = totalRate / flowCount;
      List<Placement> placements = new ArrayList<>();
      Interval interval = span;
      while (placements.size() < sampledCount) {
        Placement placement = placeFlow(service, directedLink, interval, forwarding, random);
        if (placement == null) {
          // A polarized hash or a drain sends nothing over this link.
          return switches;
        }
        placements.add(placement);
        interval = new Interval(span.startUs(), placement.untilUs);
      }
      for (Placement placement : placements) {
        elephants
            .computeIfAbsent(network.getRack(placement.source), _ -> new ArrayList<>())
            .add(
                new Elephant(
                    interval,
                    placement.source,
                    placement.destination,
                    placement.clientPort,
                    service,
                    rate,
                    ~eventIndex));
        switches.addAll(placement.switches);
      }
      addPortEffect(directedLink, interval, PortEffect.Type.ADDED_LOAD, totalRate);
      addCongestion(
          eventIndex, directedLink, interval, rate, effect.lossRate(), effect.queueDelayMs());
    }
    return switches;
  }

  public void addSlowdown(
      Interval interval, int firstHost, int endHost, int service, double factor) {
    slowdowns.add(new Slowdown(interval, firstHost, endHost, service, factor, false));
  }

  public void addSurge(Interval interval, Effect.Surge surge) {
    if (surge.factor() > 1) {
      populations.addAll(traffic.createSurge(surge, interval.startUs(), interval.endUs()));
    }
    slowdowns.add(
        new Slowdown(interval, 0, network.hostCount, ALL_SERVICES, surge.slowdown(), true));
  }

  /** Returns the flow that crosses the link for the longest time from the interval's start. */
  private @Nullable Placement placeFlow(
      int service,
      int directedLink,
      Interval interval,
      Forwarding forwarding,
      SeededRandom random) {
    Route route = new Route();
    Flow flow = new Flow();
    flow.destinationPort = traffic.spec.services().get(service).port();
    Placement best = null;
    int link = directedLink / 2;
    RackRange near = network.getLowerSwitch(link).racks;
    RackRange far =
        network.getRacks(
            near.size() < network.racksPerRegion ? Scope.REGION : Scope.FABRIC, near.first());
    for (int attempt = 0; attempt < MAX_PLACEMENT_ATTEMPTS; attempt++) {
      int nearHost =
          network.isHostLink(link) ? network.getLogicalLink(link) : drawHost(near, random);
      int farHost = drawHost(far, random);
      if (hostRules.hasRule(nearHost, interval) || hostRules.hasRule(farHost, interval)) {
        continue;
      }
      flow.source = directedLink % 2 == 0 ? nearHost : farHost;
      flow.destination = directedLink % 2 == 0 ? farHost : nearHost;
      flow.sourcePort = FlowFactory.drawClientPort(random);
      IntSet switches = new IntOpenHashSet();
      long untilUs = interval.startUs();
      for (; nearHost != farHost && untilUs < interval.endUs(); untilUs = route.getValidUntilUs()) {
        forwarding.traceRoute(flow.orientRoute(route, true), untilUs);
        if (!route.contains(directedLink) || isLimitedElsewhere(route, directedLink, interval)) {
          break;
        }
        for (int hop = 1; hop < route.getLinkCount(); hop++) {
          switches.add(network.getSourceSwitch(route.getLink(hop)));
        }
      }
      if (untilUs > (best == null ? interval.startUs() : best.untilUs)) {
        best =
            new Placement(
                flow.source,
                flow.destination,
                flow.sourcePort,
                Math.min(untilUs, interval.endUs()),
                switches);
        if (untilUs >= interval.endUs()) {
          break;
        }
      }
    }
    return best;
  }

  private boolean isLimitedElsewhere(Route route, int directedLink, Interval span) {
    return IntStream.range(0, route.getLinkCount())
        .map(route::getLink)
        .anyMatch(link -> link != directedLink && isLimitedByEvent(link, span));
  }

  /**
   * Returns whether an earlier event slows the flows on a link, so that they could not fill
   * another. The model without {@code export.both_directions} ignores this.
   */
  private boolean isLimitedByEvent(int directedLink, Interval span) {
    if (!traffic.export.bothDirections()) {
      return false;
    }
    for (Condition condition : conditions[directedLink]) {
      if (condition.causeIndex() < 0
          && condition.interval().overlaps(span.startUs(), span.endUs())) {
        return true;
      }
    }
    for (Slowdown slowdown : slowdowns) {
      if (slowdown.firstHost == directedLink / 2
          && slowdown.interval.overlaps(span.startUs(), span.endUs())) {
        return true;
      }
    }
    return false;
  }

  private int drawHost(RackRange racks, SeededRandom random) {
    return racks.first() * network.hostsPerRack
        + random.nextIndex(racks.size() * network.hostsPerRack);
  }

  private double getFillRate(int directedLink) {
    return FULL_UTILIZATION * loads.getCapacity(directedLink) - loads.getLoad(directedLink);
  }

  /** Returns the total rate at which traffic, spread evenly, fills the first of the links. */
  private double getEvenFillRate(int[] directedLinks) {
    return directedLinks.length
        * Arrays.stream(directedLinks).mapToDouble(this::getFillRate).min().orElseThrow();
  }

  private double getFullQueueDelayUs(double capacity) {
    return Math.min(network.spec.bufferBytes() / capacity, MAX_QUEUE_DELAY_US);
  }

  private void addCongestion(
      int eventIndex,
      int directedLink,
      Interval interval,
      double fairShare,
      double lossRate,
      @Nullable Double queueDelayMs) {
    double delayUs =
        queueDelayMs == null
            ? getFullQueueDelayUs(loads.getCapacity(directedLink))
            : 1000 * queueDelayMs;
    addPortEffect(directedLink, interval, PortEffect.Type.DISCARDS, lossRate);
    addCondition(
        directedLink,
        new Condition(interval, ~eventIndex, lossRate, delayUs, fairShare, 1, 1, ServiceMasks.ALL));
  }

  public void addCondition(int directedLink, Condition condition) {
    Condition[] extended =
        Arrays.copyOf(conditions[directedLink], conditions[directedLink].length + 1);
    extended[extended.length - 1] = condition;
    conditions[directedLink] = extended;
    if (condition.causeIndex() < 0) {
      footprints.add(
          new Footprint(~condition.causeIndex(), directedLink / 2, condition.interval()));
    }
    // Every flow that crosses a link has one end below it.
    RackRange racks = network.getLowerSwitch(directedLink / 2).racks;
    for (int rack = racks.first(); rack < racks.end(); rack++) {
      rackSpansUs[2 * rack] = Math.min(rackSpansUs[2 * rack], condition.interval().startUs());
      rackSpansUs[2 * rack + 1] = Math.max(rackSpansUs[2 * rack + 1], condition.interval().endUs());
    }
  }

  private static int[] getDirectedLinks(int link, Direction direction) {
    return switch (direction) {
      case UP -> new int[] {2 * link};
      case DOWN -> new int[] {2 * link + 1};
      case BOTH -> new int[] {2 * link, 2 * link + 1};
    };
  }
}
