package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A job saturates a host's memory bus in phases. The NIC's DMA writes wait, so all inbound packets
 * queue in its buffer, which drops {@code lossRate} of them and counts these as the host's
 * discards.
 *
 * @param flowMbps the rate that each inbound flow gets
 * @param factor how much longer the host's applications take, in both directions
 */
public record MemoryBandwidthContention(
    double flowMbps,
    double delayMs,
    double lossRate,
    double factor,
    double periodS,
    double dutyCycle)
    implements Operation {
  public MemoryBandwidthContention {
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
    requireRange("delay_ms", delayMs, 0, 1000);
    requireRange("loss_rate", lossRate, 0, 0.2);
    requireRange("factor", factor, 1, 100);
    requireRange("period_s", periodS, 0.01, 1e6);
    requireRange("duty_cycle", dutyCycle, 0.001, 1);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    Interval phases = site.interval().withDutyCycle(periodS, dutyCycle);
    site.addCondition(
        2 * host + 1, site.createCondition(phases, lossRate, delayMs, flowMbps, ServiceMasks.ALL));
    site.addPortEffect(2 * host + 1, phases, PortEffect.Type.HOST_DISCARDS, lossRate);
    site.addRule(host, new HostRule.Delay(phases, ServiceMasks.ALL, true, factor, 0));
  }
}
