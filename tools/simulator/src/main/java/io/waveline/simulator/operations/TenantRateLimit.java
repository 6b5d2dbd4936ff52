package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Condition;

/**
 * The hypervisor limits the flows of one tenant, which runs some of the host's services.
 *
 * @param flowMbps the rate that each flow gets
 * @param queueDelayMs the delay of a shaper, which queues the excess
 * @param lossRate the loss of a policer, which drops it
 */
public record TenantRateLimit(
    int services, boolean inbound, double flowMbps, double queueDelayMs, double lossRate)
    implements Operation {
  public TenantRateLimit {
    requireRange("services", services, 1, 64);
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
    requireRange("queue_delay_ms", queueDelayMs, 0, 10_000);
    requireRange("loss_rate", lossRate, 0, 0.2);
  }

  @Override
  public void applyTo(Site site) {
    site.addCondition(
        2 * site.getHost() + (inbound ? 1 : 0),
        new Condition(
            site.interval(),
            ~site.eventIndex(),
            lossRate,
            1000 * queueDelayMs,
            flowMbps / 8,
            1,
            1,
            site.drawServices(services)));
  }
}
