package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A host's work is moved away, and the host is then down for the event's duration, or for good.
 *
 * @param residualShare the part of the demand that ignores the drain, such as health checks
 * @param bootS how long the kernel refuses connections before the services listen
 */
public record HostDrain(
    double drainS, double residualShare, double bootS, double rampS, boolean permanent)
    implements Operation {
  public HostDrain {
    requireRange("drain_s", drainS, 0, 1e5);
    requireFraction("residual_share", residualShare);
    requireRange("boot_s", bootS, 0, 1e5);
    requireRange("ramp_s", rampS, 0, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    double upS = permanent ? Site.UNBOUNDED_S : drainS + site.getDurationS();
    site.setDemand(host, site.getSpan(0, drainS), 1, residualShare);
    site.setDemand(host, site.getSpan(drainS, upS + bootS), residualShare, residualShare);
    site.silenceHost(host, site.getSpan(drainS, upS), true);
    site.addRule(
        host,
        new HostRule.ClosedPorts(
            site.getSpan(upS, upS + bootS), ServiceMasks.ALL, Flow.Reply.RESET));
    site.setDemand(host, site.getSpan(upS + bootS, upS + bootS + rampS), residualShare, 1);
  }
}
