package io.waveline.simulator.traffic;

import io.waveline.fabric.SamplingMode;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.ExportSpec;
import io.waveline.simulator.scenario.Scenario;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;
import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The background traffic of a run. The scenario fixes the mean host utilization and the services'
 * sizes, from which the rate of flows follows; the rate of records then fixes the sampling
 * interval, or the reverse. Sampled bytes times the interval therefore add up to the link loads.
 */
public final class TrafficModel {
  static final double BYTES_PER_US_PER_GBPS = 125;

  /** A persistent connection counts as one flow of a service's share in this time. */
  private static final double PERSISTENT_FLOW_US = 10e6;

  private static final int DEFAULT_PACKET_INTERVAL = 4096;
  private static final double MEDIAN_HOST_WEIGHT = 3;
  private static final double MAX_WEIGHT_RATIO = 40;

  final ClosNetwork network;
  final TrafficSpec spec;
  final ExportSpec export;
  final List<Population> populations;
  final HostProfiles hosts;

  private final Sampling sampling;
  private final LinkLoads loads;
  private final HostPool clients;
  private final List<HostPool> servers = new ArrayList<>();
  private final double totalShare;

  /** Flows per microsecond in the whole fabric, before sampling. */
  private final double totalFlowRate;

  public TrafficModel(Scenario scenario, ClosNetwork network) {
    this.network = network;
    spec = scenario.traffic();
    export = scenario.export();
    SeededRandom random = new SeededRandom(scenario.seed(), "host weights");
    double[] weights =
        IntStream.range(0, network.hostCount)
            .mapToDouble(_ -> Math.min(random.nextLogNormal(spec.hostSkew()), MAX_WEIGHT_RATIO))
            .toArray();
    clients = createPool(weights, 1, random);
    spec.services()
        .forEach(service -> servers.add(createPool(weights, service.hostFraction(), random)));
    totalShare = spec.services().stream().mapToDouble(ServiceSpec::share).sum();
    double meanBytes =
        spec.services().stream()
                .mapToDouble(service -> service.share() * getMeanBytes(service))
                .sum()
            / totalShare;
    double hostFlowRate =
        spec.utilization() * network.spec.hostGbps() * BYTES_PER_US_PER_GBPS / meanBytes;

    boolean isPerPacket = export.samplingMode() == SamplingMode.PACKET;
    int interval = export.samplingInterval();
    if (interval == 0 && isPerPacket) {
      interval = DEFAULT_PACKET_INTERVAL;
    } else if (interval == 0) {
      double sampledRate =
          export.recordsPerHostSecond()
              / 1e6
              / (export.bothDirections() ? 2 : 1 + spec.ackRecordFraction());
      interval = Math.clamp(Math.round(hostFlowRate / sampledRate), 1, 1 << 24);
      hostFlowRate = interval * sampledRate;
    }
    int switchCount =
        export.everyHop() ? Route.MAX_LINK_COUNT - 1 : export.bothRackSwitches() ? 2 : 1;
    sampling =
        new Sampling(
            isPerPacket,
            interval,
            spec.mssBytes(),
            isPerPacket && export.bothDirections() ? switchCount : 0);
    totalFlowRate = hostFlowRate * network.hostCount;
    populations = createPopulations(1, 1, Long.MIN_VALUE, Long.MAX_VALUE);
    loads = new LinkLoads(network, spec, populations);
    hosts = new HostProfiles(network, spec, loads, scenario.seed());
  }

  public Sampling getSampling() {
    return sampling;
  }

  /** Returns the flows per microsecond from and to an average host, before sampling. */
  public double getMeanHostFlowRate() {
    return 2 * totalFlowRate / network.hostCount;
  }

  public ServiceSpec getService(int index) {
    return spec.services().get(index);
  }

  public LinkLoads getLoads() {
    return loads;
  }

  /**
   * Returns about how many records are exported for each byte of background load; both directions
   * of one connection count once.
   */
  public double getRecordsPerByte() {
    double recordRate = 0;
    double byteRate = 0;
    for (Population population : populations) {
      int slotCount = population.localHosts().getSlotCount();
      double spanUs = population.service().persistent() ? PERSISTENT_FLOW_US : 1;
      recordRate += slotCount * population.flowRate() / spanUs;
      byteRate += slotCount * population.byteRate();
    }
    return recordRate / byteRate;
  }

  /**
   * Returns the service of which {@code host} serves the most flows; of transfers, if it serves
   * none.
   */
  public int findMainService(int host) {
    int best = 0;
    double bestRate = -1;
    for (int index = 0; index < servers.size(); index++) {
      ServiceSpec service = spec.services().get(index);
      double rate =
          service.share() * servers.get(index).getWeight(host) / servers.get(index).getSlotCount();
      if (!service.persistent()
          && service.transport() != TrafficSpec.Transport.UDP
          && rate > bestRate) {
        best = index;
        bestRate = rate;
      }
    }
    return best;
  }

  /** Returns the indexes of the services that {@code host} serves. */
  public int[] findServices(int host) {
    return IntStream.range(0, servers.size())
        .filter(index -> servers.get(index).getWeight(host) > 0)
        .toArray();
  }

  /** Returns the mask of the services whose packets have {@code classOfService}. */
  public long createClassMask(int classOfService) {
    return IntStream.range(0, servers.size())
        .filter(index -> getService(index).classOfService() == classOfService)
        .mapToLong(ServiceMasks::createMask)
        .reduce(0, (left, right) -> left | right);
  }

  /** Returns the additional transfers of a surge: many more flows that add few bytes. */
  List<Population> createSurge(Effect.Surge surge, long startUs, long endUs) {
    double transferShare =
        spec.services().stream()
            .filter(service -> !service.persistent())
            .mapToDouble(ServiceSpec::share)
            .sum();
    double rateScale = (surge.factor() - 1) * totalShare / transferShare;
    double sizeScale = Math.min(1, (surge.loadFactor() - 1) / rateScale);
    return createPopulations(rateScale, sizeScale, startUs, endUs).stream()
        .filter(population -> !population.service().persistent())
        .toList();
  }

  private List<Population> createPopulations(
      double rateScale, double sizeScale, long startUs, long endUs) {
    List<Population> result = new ArrayList<>();
    // With both directions exported, the ACKs are generated with their data.
    double ackFraction = export.bothDirections() ? 0 : spec.ackRecordFraction();
    for (int index = 0; index < servers.size(); index++) {
      ServiceSpec service = spec.services().get(index);
      for (boolean isAckOnly : List.of(false, true)) {
        SizeDistribution sizes =
            new SizeDistribution(
                service, sizeScale, bytes -> sampling.getSelectionProbability(bytes, isAckOnly));
        // Under packet sampling every persistent connection is generated, and its packets are
        // drawn.
        double sampledScale =
            service.persistent()
                ? PERSISTENT_FLOW_US / (sampling.isPerPacket() ? 1 : sampling.interval())
                : sizes.getSelectedFraction();
        double bytes = service.persistent() ? getMeanBytes(service) : sizes.getMeanBytes();
        for (boolean isResponse : List.of(false, true)) {
          boolean isServerLocal = isResponse != isAckOnly;
          HostPool local = isServerLocal ? servers.get(index) : clients;
          double rate =
              rateScale
                  * totalFlowRate
                  * service.share()
                  / totalShare
                  / local.getSlotCount()
                  * (isResponse ? service.responseFraction() : 1 - service.responseFraction())
                  * (isAckOnly ? ackFraction : 1);
          if (rate > 0) {
            result.add(
                new Population(
                    index,
                    service,
                    local,
                    isServerLocal ? clients : servers.get(index),
                    isResponse,
                    isAckOnly,
                    sizes,
                    rate * sampledScale,
                    isAckOnly ? 0 : rate * bytes,
                    startUs,
                    endUs));
          }
        }
      }
    }
    return result;
  }

  private static double getMeanBytes(ServiceSpec service) {
    if (service.usesPool()) {
      return new SizeDistribution(service, 1, _ -> 1).getMeanBytes()
          * PERSISTENT_FLOW_US
          / (1e6 * service.requestIntervalS());
    }
    return service.persistent()
        ? service.pacedMbps()
            / 8
            * PERSISTENT_FLOW_US
            * StrictMath.exp(service.pacedSigma() * service.pacedSigma() / 2)
        : new SizeDistribution(service, 1, _ -> 1).getMeanBytes();
  }

  private HostPool createPool(double[] weights, double hostFraction, SeededRandom random) {
    double fraction = Math.max(hostFraction, 8.0 / weights.length);
    int[] slotCounts =
        Arrays.stream(weights)
            .mapToInt(
                weight ->
                    random.nextDouble() < fraction
                        ? (int) Math.max(1, MEDIAN_HOST_WEIGHT * weight + random.nextDouble())
                        : 0)
            .toArray();
    int guaranteedHost = random.nextIndex(weights.length);
    slotCounts[guaranteedHost] = Math.max(1, slotCounts[guaranteedHost]);
    return new HostPool(slotCounts, network.hostsPerRack);
  }
}
