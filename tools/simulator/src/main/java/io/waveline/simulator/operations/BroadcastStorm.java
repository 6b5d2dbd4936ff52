package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A bridging loop in one host floods its rack with frames that no flow record counts.
 *
 * @param loadShare the flood relative to the spare capacity of the target's link; 1 fills it
 * @param factor how much longer flows take because each host processes the frames
 */
public record BroadcastStorm(double loadShare, double factor) implements Operation {
  public BroadcastStorm {
    requireRange("load_share", loadShare, 0.001, 10);
    requireRange("factor", factor, 1, 100);
  }

  @Override
  public void applyTo(Site site) {
    double rate = loadShare * site.getSpareHostRate(site.getHost());
    for (int host : site.getHosts(Effect.Scope.RACK)) {
      site.addLoad(2 * host + (host == site.getHost() ? 0 : 1), site.interval(), rate);
      site.addRule(host, new HostRule.Delay(site.interval(), ServiceMasks.ALL, true, factor, 0));
    }
  }
}
