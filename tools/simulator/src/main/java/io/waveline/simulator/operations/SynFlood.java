package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Workload;

/**
 * SYNs with spoofed outside addresses enter through gateway hosts and reach the first service's
 * port on one host, which answers each with one SYN cookie.
 *
 * @param flowFactor the SYNs for each flow of an average host
 */
public record SynFlood(int gateways, double flowFactor) implements Operation {
  public SynFlood {
    requireRange("gateways", gateways, 1, 100_000);
    requireRange("flow_factor", flowFactor, 0.001, 10_000);
  }

  @Override
  public void applyTo(Site site) {
    site.addWorkload(
        new Workload(
            site.interval(),
            site.getHost(),
            site.drawPeers(Effect.Scope.REGION, gateways),
            true,
            0,
            site.traffic().getService(0).port(),
            1,
            flowFactor * site.traffic().getMeanHostFlowRate(),
            Workload.Transfers.createProbes(Flow.Reply.SYN_COOKIE)));
  }
}
