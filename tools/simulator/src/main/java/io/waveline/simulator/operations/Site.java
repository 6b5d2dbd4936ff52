package io.waveline.simulator.operations;

import io.waveline.common.InvalidInputException;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.network.RouteChange;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;
import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.Disturbances;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Footprint;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;
import io.waveline.simulator.traffic.TrafficModel;
import io.waveline.simulator.traffic.Workload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.ArraySampler;

/**
 * The link and the time of one event, and the primitives from which its effects are built.
 *
 * @param eventIndex the event's index in the scenario
 */
public record Site(
    ClosNetwork network,
    TrafficModel traffic,
    Disturbances disturbances,
    List<RouteChange> routeChanges,
    int eventIndex,
    int link,
    Interval interval,
    SeededRandom random) {
  /** Longer than any run. */
  static final double UNBOUNDED_S = 1e7;

  /** Returns the host of the event's link. */
  int getHost() {
    if (link >= network.hostCount) {
      throw new InvalidInputException(
          "event %d: target %s must be a host link"
              .formatted(eventIndex, ClosNetwork.getLinkId(link)));
    }
    return link;
  }

  double getDurationS() {
    return (double) (interval.endUs() - interval.startUs()) / 1e6;
  }

  /** Returns the span between two times, in seconds since the event's start. */
  Interval getSpan(double fromS, double toS) {
    return new Interval(
        interval.startUs() + Math.round(1e6 * fromS), interval.startUs() + Math.round(1e6 * toS));
  }

  /** Returns all hosts of {@code scope} around the event's host. */
  IntList getHosts(Effect.Scope scope) {
    RackRange racks = network.getRacks(scope, network.getRack(getHost()));
    return IntArrayList.toList(
        scope == Effect.Scope.HOST
            ? IntStream.of(link)
            : IntStream.range(
                racks.first() * network.hostsPerRack, racks.end() * network.hostsPerRack));
  }

  /** Draws up to {@code count} distinct hosts of {@code scope}, without the event's host. */
  IntList drawPeers(Effect.Scope scope, int count) {
    IntList hosts = getHosts(scope);
    hosts.rem(link);
    return drawSubset(hosts.toIntArray(), count);
  }

  /** Returns the event's host, followed by up to {@code count - 1} others of {@code scope}. */
  IntList drawGroup(Effect.Scope scope, int count) {
    IntList members = drawPeers(scope, count - 1);
    members.add(0, getHost());
    return members;
  }

  /** Draws up to {@code count} distinct racks of the fabric. */
  IntList drawRacks(int count) {
    return drawSubset(IntStream.range(0, network.rackCount).toArray(), count);
  }

  /** Draws the mask of up to {@code count} services of the event's host. */
  long drawServices(int count) {
    return drawSubset(traffic.findServices(getHost()), count)
        .intStream()
        .mapToLong(ServiceMasks::createMask)
        .reduce(0, (left, right) -> left | right);
  }

  /** Draws a port for a service that the fabric has not had before. */
  int drawNewPort() {
    return 12_000 + random.nextIndex(18_000);
  }

  void addRule(int host, HostRule rule) {
    disturbances.hostRules.addRule(host, rule);
    disturbances.footprints.add(
        new Footprint(
            eventIndex,
            host,
            new Interval(
                Math.max(interval.startUs(), rule.interval().startUs()), rule.interval().endUs())));
  }

  /** Changes the share of its usual flows that {@code host} has, linearly over {@code span}. */
  void setDemand(int host, Interval span, double startShare, double endShare) {
    addRule(host, new HostRule.Demand(span, ServiceMasks.ALL, startShare, endShare));
  }

  /** Makes {@code host} send and answer nothing, so that its peers retransmit. */
  void silenceHost(int host, Interval span, boolean isPortDown) {
    addRule(host, new HostRule.Halt(span));
    for (int directedLink :
        IntStream.of(2 * host, 2 * host + 1).flatMap(network::listCables).toArray()) {
      disturbances.addCondition(
          directedLink,
          new Condition(span, ~eventIndex, 1, 0, Double.POSITIVE_INFINITY, 1, 1, ServiceMasks.ALL));
      disturbances.addPortEffect(
          directedLink, span, isPortDown ? PortEffect.Type.DOWN : PortEffect.Type.LOAD_FACTOR, 0);
    }
    network
        .listCables(2 * host)
        .forEach(
            uplink -> disturbances.addPortEffect(uplink, span, PortEffect.Type.SENDER_HALTED, 0));
  }

  /** Returns the bytes per microsecond that the background load leaves of a logical link. */
  double getSpareRate(int directedLink) {
    return network
        .listCables(directedLink)
        .mapToDouble(cable -> traffic.getLoads().getSpareCapacity(cable) / network.getShare(cable))
        .min()
        .orElseThrow();
  }

  /** Returns the spare rate of the busier direction of the link of {@code host}. */
  double getSpareHostRate(int host) {
    return Math.min(getSpareRate(2 * host), getSpareRate(2 * host + 1));
  }

  /**
   * Adds {@code rate} bytes per microsecond to a logical link, with the queue and the drops that
   * follow.
   */
  void addLoad(int directedLink, Interval span, double rate) {
    network
        .listCables(directedLink)
        .forEach(
            cable -> disturbances.addLoad(eventIndex, cable, span, network.getShare(cable) * rate));
  }

  /** Returns a condition of this event for all flows of the services in {@code serviceMask}. */
  Condition createCondition(
      Interval span, double lossRate, double delayMs, double flowMbps, long serviceMask) {
    return new Condition(
        span, ~eventIndex, lossRate, 1000 * delayMs, flowMbps / 8, 1, 1, serviceMask);
  }

  /** Records that the event affects the records of {@code affectedLink}. */
  void addFootprint(int affectedLink) {
    disturbances.footprints.add(new Footprint(eventIndex, affectedLink, interval));
  }

  /** Adds {@code condition} to all cables of a logical link. */
  void addCondition(int directedLink, Condition condition) {
    network.listCables(directedLink).forEach(cable -> disturbances.addCondition(cable, condition));
  }

  /** Adds an effect on the port counters to all cables of a logical link. */
  void addPortEffect(int directedLink, Interval span, PortEffect.Type type, double value) {
    network
        .listCables(directedLink)
        .forEach(cable -> disturbances.addPortEffect(cable, span, type, value));
  }

  /** Makes a switch drop the packets for a logical link in its lookup, so no port counts them. */
  void dropBeforePort(int directedLink, Interval span) {
    addCondition(
        directedLink, createCondition(span, 1, 0, Double.POSITIVE_INFINITY, ServiceMasks.ALL));
    addPortEffect(directedLink, span, PortEffect.Type.LOAD_FACTOR, 0);
  }

  /** Returns one of the directed cables that carry the traffic of a logical link. */
  int selectCable(int directedLink) {
    int[] cables =
        network.listCables(directedLink).filter(cable -> network.getShare(cable) > 0).toArray();
    return cables[eventIndex % cables.length];
  }

  /** Adds the workload's flows, and their load on its host's link. */
  void addWorkload(Workload workload) {
    if (workload.peers().isEmpty()) {
      throw new InvalidInputException(
          "event %d: scope must be wider than host".formatted(eventIndex));
    }
    disturbances.addWorkload(workload);
    double rate = workload.flowRate() * workload.transfers().getMeanBytes();
    addLoad(2 * workload.host(), workload.interval(), rate * workload.outboundFraction());
    addLoad(2 * workload.host() + 1, workload.interval(), rate * (1 - workload.outboundFraction()));
  }

  /**
   * Adds connections from {@code clients} to the first service on {@code host}: {@code flowFactor}
   * for each flow of an average host, up to half of the link's spare capacity.
   */
  void addFirstServiceFlows(int host, IntList clients, double flowFactor) {
    ServiceSpec service = traffic.getService(0);
    Workload.Transfers transfers =
        new Workload.Transfers(
            service.medianBytes(),
            service.sizeSigma(),
            Double.POSITIVE_INFINITY,
            1000 * service.thinkTimeMs(),
            Flow.Reply.ACCEPT);
    double flowRate =
        Math.min(
            flowFactor * traffic.getMeanHostFlowRate(),
            getSpareHostRate(host) / 2 / transfers.getMeanBytes());
    addWorkload(
        new Workload(
            interval,
            host,
            clients,
            true,
            service.responseFraction(),
            service.port(),
            1,
            flowRate,
            transfers));
  }

  private IntList drawSubset(int[] values, int count) {
    return new IntArrayList(
        ArraySampler.shuffle(random, values), 0, Math.min(count, values.length));
  }
}
