package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A host falls silent without a drain. Its peers keep trying until health checks remove it.
 *
 * @param portDown false if the NIC keeps its carrier, as after a kernel panic
 * @param detectionS the time until the demand falls to {@code residualShare}
 */
public record HostCrash(boolean portDown, double detectionS, double residualShare, double bootS)
    implements Operation {
  public HostCrash {
    requireRange("detection_s", detectionS, 0, 1e5);
    requireFraction("residual_share", residualShare);
    requireRange("boot_s", bootS, 0, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    double upS = site.getDurationS();
    site.silenceHost(host, site.interval(), portDown);
    site.setDemand(
        host,
        site.getSpan(Math.min(detectionS, upS + bootS), upS + bootS),
        residualShare,
        residualShare);
    site.addRule(
        host,
        new HostRule.ClosedPorts(
            site.getSpan(upS, upS + bootS), ServiceMasks.ALL, Flow.Reply.RESET));
  }
}
