package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * Hosts that are in the inventory, and have had no traffic, enter service. Their caches are cold
 * for the event's duration.
 */
public record NewHosts(Effect.Scope scope, double rampS, double warmUpFactor) implements Operation {
  public NewHosts {
    requireRange("ramp_s", rampS, 0, 1e5);
    requireRange("warm_up_factor", warmUpFactor, 1, 10_000);
  }

  @Override
  public void applyTo(Site site) {
    for (int host : site.getHosts(scope)) {
      site.setDemand(host, site.getSpan(-Site.UNBOUNDED_S, 0), 0, 0);
      site.setDemand(host, site.getSpan(0, rampS), 0, 1);
      if (warmUpFactor > 1) {
        site.addRule(
            host, new HostRule.Delay(site.interval(), ServiceMasks.ALL, false, warmUpFactor, 0));
      }
    }
  }
}
