package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A guest's memory is copied out by a flow that sampling misses, while the guest is throttled; then
 * it freezes briefly.
 *
 * @param loadShare the part of the link's spare capacity that the copy takes
 */
public record LiveMigration(double loadShare, double factor, double blackoutS)
    implements Operation {
  public LiveMigration {
    requireFraction("load_share", loadShare);
    requireRange("factor", factor, 1, 10_000);
    requireRange("blackout_s", blackoutS, 0, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    int cable = site.selectCable(2 * host);
    site.disturbances()
        .addLoad(
            site.eventIndex(),
            cable,
            site.interval(),
            loadShare * site.traffic().getLoads().getSpareCapacity(cable));
    site.addRule(host, new HostRule.Delay(site.interval(), ServiceMasks.ALL, true, factor, 0));
    site.silenceHost(
        host, site.getSpan(site.getDurationS(), site.getDurationS() + blackoutS), false);
  }
}
