package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Hosts of one pod take over the clients that the first service has in other regions. The port and
 * the median size are the usual ones, and the round trips are much longer. With one region, the
 * clients are all other hosts.
 *
 * @param flowFactor each host's additional flows for each flow of an average host; they take at
 *     most half of its link's spare capacity
 */
public record RegionFailover(int hosts, double flowFactor) implements Operation {
  public RegionFailover {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("flow_factor", flowFactor, 0.001, 1000);
  }

  @Override
  public void applyTo(Site site) {
    IntList servers = site.drawGroup(Effect.Scope.POD, hosts);
    IntList clients = site.getHosts(Effect.Scope.FABRIC);
    clients.removeAll(
        new IntOpenHashSet(
            site.network().spec.regions() > 1 ? site.getHosts(Effect.Scope.REGION) : servers));
    for (int host : servers) {
      site.addFirstServiceFlows(host, clients, flowFactor);
    }
  }
}
