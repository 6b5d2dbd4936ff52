package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * The stateful firewalls of a group of hosts stop admitting some subnets, on all ports.
 *
 * @param rackFraction the part of the fabric's racks whose new connections get no answer
 */
public record SecurityGroupChange(int hosts, double rackFraction) implements Operation {
  public SecurityGroupChange {
    requireRange("hosts", hosts, 1, 100_000);
    requireFraction("rack_fraction", rackFraction);
  }

  @Override
  public void applyTo(Site site) {
    HostRule filter =
        new HostRule.ClientFilter(
            site.interval(),
            new IntOpenHashSet(
                site.drawRacks((int) Math.ceil(rackFraction * site.network().rackCount))));
    for (int host : site.drawGroup(Effect.Scope.REGION, hosts)) {
      site.addRule(host, filter);
    }
  }
}
