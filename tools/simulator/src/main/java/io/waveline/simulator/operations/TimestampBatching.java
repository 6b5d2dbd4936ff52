package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.network.Switch;
import io.waveline.simulator.traffic.TimestampBatches;

/**
 * The CPU of the switch at the link's upper end is busy, and its metering process runs only every
 * {@code periodMs}. It dates packets when it reads them. Traffic and all counts are unaffected.
 */
public record TimestampBatching(double periodMs) implements Operation {
  public TimestampBatching {
    requireRange("period_ms", periodMs, 0.001, 1000);
  }

  @Override
  public void applyTo(Site site) {
    Switch device = site.network().getUpperSwitch(site.link());
    site.disturbances()
        .timestampBatches
        .add(new TimestampBatches(site.interval(), device.index, Math.round(1000 * periodMs)));
    device.listCables().forEach(cable -> site.addFootprint(cable / 2));
  }
}
