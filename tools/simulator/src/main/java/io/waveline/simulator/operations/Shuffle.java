package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Workload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.TreeMap;

/**
 * Workers in one pod fetch blocks from each other.
 *
 * @param loadShare the part of the narrowest link's spare capacity that they take; 1 fills it
 */
public record Shuffle(int workers, double blockBytes, double loadShare) implements Operation {
  public Shuffle {
    requireRange("workers", workers, 2, 10_000);
    requireRange("block_bytes", blockBytes, 1e4, 1e9);
    requireRange("load_share", loadShare, 0.001, 1);
  }

  @Override
  public void applyTo(Site site) {
    ClosNetwork network = site.network();
    IntList members = site.drawPeers(Effect.Scope.POD, workers - 1);
    members.add(site.getHost());
    // The load of each directed link, in units of one worker's rate.
    Map<Integer, Double> weights = new TreeMap<>();
    for (int host : members) {
      int rack = network.getRack(host);
      double remoteShare =
          (double) members.intStream().filter(peer -> network.getRack(peer) != rack).count()
              / (members.size() - 1);
      for (int direction = 0; direction < 2; direction++) {
        weights.put(2 * host + direction, 1.0);
        for (Switch tor : network.listRackSwitches(rack)) {
          for (int plane = 0; plane < network.spec.planes(); plane++) {
            weights.merge(
                tor.getUplink(plane) + direction,
                remoteShare / network.spec.planes() / network.spec.cabling().rackSwitches(),
                Double::sum);
          }
        }
      }
    }
    double rate =
        loadShare
            * weights.entrySet().stream()
                .mapToDouble(entry -> site.getSpareRate(entry.getKey()) / entry.getValue())
                .min()
                .orElseThrow();
    weights.forEach(
        (directedLink, weight) -> site.addLoad(directedLink, site.interval(), weight * rate));
    Workload.Transfers blocks =
        new Workload.Transfers(blockBytes, 0.5, Double.POSITIVE_INFINITY, 0, Flow.Reply.ACCEPT);
    int port = site.drawNewPort();
    for (int host : members) {
      IntList peers = new IntArrayList(members);
      peers.rem(host);
      site.disturbances()
          .addWorkload(
              new Workload(
                  site.interval(),
                  host,
                  peers,
                  true,
                  1,
                  port,
                  1,
                  rate / blocks.getMeanBytes(),
                  blocks));
    }
  }
}
