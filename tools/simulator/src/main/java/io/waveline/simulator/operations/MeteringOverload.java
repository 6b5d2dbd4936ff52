package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;

import io.waveline.simulator.network.Switch;
import io.waveline.simulator.traffic.MeteringLoss;

/**
 * The metering process of the switch at the link's upper end is overloaded or policed, and misses
 * {@code missRate} of the packets. Traffic is unaffected, and sequence numbers have no gap.
 */
public record MeteringOverload(double missRate) implements Operation {
  public MeteringOverload {
    requireFraction("miss_rate", missRate);
  }

  @Override
  public void applyTo(Site site) {
    Switch device = site.network().getUpperSwitch(site.link());
    site.disturbances()
        .meteringLosses
        .add(new MeteringLoss(site.interval(), device.index, missRate));
    device.listCables().forEach(cable -> site.addFootprint(cable / 2));
  }
}
