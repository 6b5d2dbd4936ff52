package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * Bursts of under a millisecond overflow a port's share of the switch's buffer. The mean load does
 * not change, and the port counts the drops as discards.
 *
 * @param upward whether the queue is that of the direction away from the hosts
 */
public record Microbursts(boolean upward, double lossRate, double delayMs) implements Operation {
  public Microbursts {
    requireRange("loss_rate", lossRate, 0, 0.2);
    requireRange("delay_ms", delayMs, 0, 1000);
  }

  @Override
  public void applyTo(Site site) {
    int cable = site.selectCable(2 * site.link() + (upward ? 0 : 1));
    site.disturbances().addPortEffect(cable, site.interval(), PortEffect.Type.DISCARDS, lossRate);
    site.disturbances()
        .addCondition(
            cable,
            site.createCondition(
                site.interval(), lossRate, delayMs, Double.POSITIVE_INFINITY, ServiceMasks.ALL));
  }
}
