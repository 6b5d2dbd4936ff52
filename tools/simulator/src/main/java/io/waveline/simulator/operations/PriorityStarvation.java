package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;

/**
 * A few flows of a higher class, which sampling misses, fill a link. The scheduler leaves {@code
 * classOfService} its minimum bandwidth, and the other classes are unaffected.
 *
 * @param upward whether the full direction is that away from the hosts
 * @param flowMbps the rate that each flow of the starved class gets
 * @param lossRate the loss of the starved class
 */
public record PriorityStarvation(
    boolean upward, int classOfService, double flowMbps, double delayMs, double lossRate)
    implements Operation {
  /** The starved class's part of the packets of the full link. */
  private static final double MINIMUM_BANDWIDTH_SHARE = 0.05;

  public PriorityStarvation {
    requireRange("class_of_service", classOfService, 0, 255);
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
    requireRange("delay_ms", delayMs, 0, 10_000);
    requireRange("loss_rate", lossRate, 0, 0.2);
  }

  @Override
  public void applyTo(Site site) {
    int cable = site.selectCable(2 * site.link() + (upward ? 0 : 1));
    Interval interval = site.interval();
    site.disturbances()
        .addPortEffect(
            cable,
            interval,
            PortEffect.Type.ADDED_LOAD,
            site.traffic().getLoads().getSpareCapacity(cable));
    site.disturbances()
        .addPortEffect(
            cable, interval, PortEffect.Type.DISCARDS, MINIMUM_BANDWIDTH_SHARE * lossRate);
    site.disturbances()
        .addCondition(
            cable,
            site.createCondition(
                interval,
                lossRate,
                delayMs,
                flowMbps,
                site.traffic().createClassMask(classOfService)));
  }
}
