package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;

import io.waveline.simulator.traffic.HostRule;

/**
 * A host's firewall restarts without its connection table. Outgoing packets restore the entries of
 * busy connections; a request on an idle one is dropped. Clients replace those connections over the
 * event's duration.
 *
 * @param staleShare the part of the reused connections that is affected at first
 */
public record FirewallStateLoss(double staleShare) implements Operation {
  public FirewallStateLoss {
    requireFraction("stale_share", staleShare);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(site.getHost(), new HostRule.StaleConnections(site.interval(), staleShare));
  }
}
