package io.waveline.simulator.traffic;

import static io.waveline.simulator.traffic.PeerSelector.RINGS;
import static io.waveline.simulator.traffic.TrafficModel.BYTES_PER_US_PER_GBPS;

import io.waveline.fabric.EcmpHash;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.scenario.TrafficSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The expected background load of each directed link, and the speeds that an operator would have
 * installed for it: the lowest standard speed that keeps a link below the utilization limit.
 */
public final class LinkLoads {
  private static final double[] STANDARD_GBPS = {1, 10, 25, 40, 50, 100, 200, 400};
  private static final int UNIT_LEVELS = RINGS.length - 1;

  private final ClosNetwork network;
  private final double[] loads;
  private final float[] speedsGbps;

  /** Bytes per microsecond that leave and enter each rack, pod and region, by its first rack. */
  private final double[][] outgoing;

  private final double[][] incoming;

  LinkLoads(ClosNetwork network, TrafficSpec spec, List<Population> populations) {
    this.network = network;
    loads = new double[2 * network.getLinkCount()];
    speedsGbps = new float[network.getLinkCount()];
    outgoing = new double[UNIT_LEVELS][network.rackCount];
    incoming = new double[UNIT_LEVELS][network.rackCount];
    PeerSelector peers = new PeerSelector(network, spec);
    populations.stream()
        .filter(population -> population.byteRate() > 0)
        .forEach(population -> addPopulation(population, peers));
    for (int host = 0; host < network.hostCount; host++) {
      installCables(host, network.spec.hostGbps());
    }
    double minGbps = 2 * network.spec.hostGbps();
    for (Tier tier : List.of(Tier.RACK, Tier.SPINE, Tier.BORDER, Tier.INTER_REGION)) {
      for (int link = network.getFirstLink(tier); link < network.getEndLink(tier); link++) {
        spreadLoad(tier, link);
        installCables(link, tier == Tier.RACK ? minGbps : 2 * minGbps);
      }
    }
  }

  public double getLoad(int directedLink) {
    return loads[directedLink];
  }

  public double getSpeedGbps(int link) {
    return speedsGbps[link];
  }

  public double getCapacity(int directedLink) {
    return speedsGbps[directedLink / 2] * BYTES_PER_US_PER_GBPS;
  }

  public double getSpareCapacity(int directedLink) {
    return getCapacity(directedLink) - loads[directedLink];
  }

  private void addPopulation(Population population, PeerSelector peers) {
    // Bytes per slot of the remote pool, sent by each unit to a ring and summed over its racks.
    double[][] sentDensities = new double[RINGS.length][network.rackCount];
    double[][] excludedDensities = new double[RINGS.length][network.rackCount];
    for (int rack = 0; rack < network.rackCount; rack++) {
      peers.setRack(rack);
      peers.setPool(population.remoteHosts());
      double rate = population.byteRate() * population.localHosts().getSlotCount(peers.getRange(0));
      for (int ring = 0; ring < RINGS.length; ring++) {
        double density = rate * peers.getShare(ring) / Math.max(1, peers.getSlotCount(ring));
        sentDensities[ring][peers.getRange(ring).first()] += density;
        if (ring > 0) {
          excludedDensities[ring][peers.getRange(ring - 1).first()] += density;
        }
        for (int level = 0; level < ring; level++) {
          outgoing[level][peers.getRange(level).first()] += rate * peers.getShare(ring);
        }
      }
    }
    for (int rack = 0; rack < network.rackCount; rack++) {
      peers.setRack(rack);
      int slotCount = population.remoteHosts().getSlotCount(peers.getRange(0));
      double density = 0;
      for (int ring = RINGS.length - 1; ring > 0; ring--) {
        RackRange inner = peers.getRange(ring - 1);
        density += sentDensities[ring][peers.getRange(ring).first()];
        density -= excludedDensities[ring][inner.first()];
        incoming[ring - 1][inner.first()] += density * slotCount;
      }
      density += sentDensities[0][rack];
      for (int host = rack * network.hostsPerRack;
          host < (rack + 1) * network.hostsPerRack;
          host++) {
        loads[2 * host] += population.byteRate() * population.localHosts().getWeight(host);
        loads[2 * host + 1] += density * population.remoteHosts().getWeight(host);
      }
    }
  }

  /** Gives {@code link} its ECMP share of the traffic that leaves and enters the unit below it. */
  private void spreadLoad(Tier tier, int link) {
    Switch lower = network.getLowerSwitch(link);
    int level = Math.min(tier.level - 1, UNIT_LEVELS - 1);
    int planes = network.spec.planes();
    int linkCount = network.getEndLink(tier) - network.getFirstLink(tier);
    double linksPerUnit = (double) linkCount * lower.racks.size() / network.rackCount;
    if (tier == Tier.INTER_REGION) {
      linksPerUnit *= 2;
    }
    if (tier != Tier.RACK && network.spec.ecmpHash() == EcmpHash.CRC32) {
      // CRC is affine, so the low hash bits that chose the plane also fix those of this choice.
      int spineUplinks = network.spec.spinesPerPlane() * network.spec.parallelCables();
      linksPerUnit /= Math.min(Integer.lowestOneBit(planes), Integer.lowestOneBit(spineUplinks));
    }
    loads[2 * link] = outgoing[level][lower.racks.first()] / linksPerUnit;
    loads[2 * link + 1] = incoming[level][lower.racks.first()] / linksPerUnit;
  }

  private void installCables(int logicalLink, double minGbps) {
    for (int direction = 0; direction < 2; direction++) {
      double total = loads[2 * logicalLink + direction];
      network
          .listCables(2 * logicalLink + direction)
          .forEach(cable -> loads[cable] = total * network.getShare(cable));
    }
    int[] cables = network.listCables(2 * logicalLink).toArray();
    double peakLoad =
        IntStream.of(cables)
            .mapToDouble(cable -> Math.max(loads[cable], loads[cable + 1]))
            .max()
            .orElseThrow();
    for (int cable : cables) {
      speedsGbps[cable / 2] = selectSpeedGbps(peakLoad / BYTES_PER_US_PER_GBPS, minGbps);
    }
  }

  private float selectSpeedGbps(double peakGbps, double minGbps) {
    double requiredGbps = Math.max(minGbps, peakGbps / network.spec.maxLinkUtilization());
    double gbps = STANDARD_GBPS[0];
    for (int step = 1; gbps < requiredGbps; step++) {
      gbps = step < STANDARD_GBPS.length ? STANDARD_GBPS[step] : 2 * gbps;
    }
    return (float) gbps;
  }
}
