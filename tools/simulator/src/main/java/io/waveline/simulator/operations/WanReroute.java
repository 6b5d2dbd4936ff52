package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * For planned work, the transport network moves all circuits between the link's two regions to a
 * longer path, without loss and without a route change. Port counters do not change.
 *
 * @param delayMs the additional delay in each direction
 */
public record WanReroute(double delayMs) implements Operation {
  public WanReroute {
    requireRange("delay_ms", delayMs, 0, 1000);
  }

  @Override
  public void applyTo(Site site) {
    ClosNetwork network = site.network();
    Condition condition =
        site.createCondition(
            site.interval(), 0, delayMs, Double.POSITIVE_INFINITY, ServiceMasks.ALL);
    for (int link = network.getFirstLink(Event.Tier.INTER_REGION);
        link < network.getEndLink(Event.Tier.INTER_REGION);
        link++) {
      if (network.getLowerSwitch(link).racks.equals(network.getLowerSwitch(site.link()).racks)
          && network.getUpperSwitch(link).racks.equals(network.getUpperSwitch(site.link()).racks)) {
        site.addCondition(2 * link, condition);
        site.addCondition(2 * link + 1, condition);
      }
    }
  }
}
