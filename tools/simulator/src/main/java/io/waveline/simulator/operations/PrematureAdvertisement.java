package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.SeededRandom;

/**
 * The switch at the link's upper end is drained for the event's duration, and then advertises its
 * routes before its forwarding chip has them. It drops the packets towards each child until that
 * route is programmed, at a uniformly distributed time within {@code programmingS}.
 */
public record PrematureAdvertisement(double programmingS) implements Operation {
  public PrematureAdvertisement {
    requireRange("programming_s", programmingS, 0.001, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    new Maintenance(true).applyTo(site);
    Switch device = site.network().getUpperSwitch(site.link());
    long seed = site.random().nextLong();
    for (int port = 0; port < device.getPortCount() - device.getUpPortCount(); port++) {
      int downlink = device.getEgressLink(port);
      int child = site.network().getLowerSwitch(downlink / 2).index;
      double delayS = programmingS * SeededRandom.deriveFraction(seed, child);
      site.dropBeforePort(
          downlink, site.getSpan(site.getDurationS(), site.getDurationS() + delayS));
    }
  }
}
