package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A power or cooling limit lowers the clock rate of all hosts of {@code scope} at once. Each host's
 * flows take between 1 and {@code maxFactor} times as long.
 */
public record PowerCap(Effect.Scope scope, double maxFactor) implements Operation {
  public PowerCap {
    requireRange("max_factor", maxFactor, 1, 100);
  }

  @Override
  public void applyTo(Site site) {
    for (int host : site.getHosts(scope)) {
      double factor = 1 + (maxFactor - 1) * site.random().nextDouble();
      site.addRule(host, new HostRule.Delay(site.interval(), ServiceMasks.ALL, true, factor, 0));
    }
  }
}
