package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;

import io.waveline.simulator.traffic.HostRule;

/**
 * A host's connection tracking table is full, so it drops each SYN with {@code dropRate}. Open
 * connections continue. The host's own SYNs are dropped before any switch meters them.
 */
public record ConntrackExhaustion(double dropRate) implements Operation {
  public ConntrackExhaustion {
    requireFraction("drop_rate", dropRate);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(site.getHost(), new HostRule.SynDrops(site.interval(), dropRate));
  }
}
