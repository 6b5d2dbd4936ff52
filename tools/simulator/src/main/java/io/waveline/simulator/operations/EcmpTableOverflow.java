package io.waveline.simulator.operations;

import io.waveline.simulator.network.RouteChange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;

/**
 * The switch at the link's lower end has no free ECMP group, and programs its default route with a
 * single next hop. That uplink gets the outbound load of all of them.
 *
 * @param reported whether the route feed shows the forwarding table, and so has the change
 */
public record EcmpTableOverflow(boolean reported) implements Operation {
  @Override
  public void applyTo(Site site) {
    Switch device = site.network().getLowerSwitch(site.link());
    if (!device.hasDefaultGroup()) {
      return;
    }
    Interval interval = site.interval();
    int remainingIndex = site.random().nextIndex(device.getUpPortCount());
    site.routeChanges()
        .add(
            new RouteChange.Reweight(
                interval.startUs() / 1000, device.index, new int[] {remainingIndex}, reported));
    site.routeChanges()
        .add(new RouteChange.Reweight(interval.endUs() / 1000, device.index, new int[0], reported));
    double movedLoad = 0;
    for (int index = 0; index < device.getUpPortCount(); index++) {
      int uplink = device.getUplink(index);
      if (index != remainingIndex) {
        movedLoad +=
            site.network().listCables(uplink).mapToDouble(site.traffic().getLoads()::getLoad).sum();
        site.addPortEffect(uplink, interval, PortEffect.Type.LOAD_FACTOR, 0);
        site.addFootprint(uplink / 2);
      }
    }
    site.addLoad(device.getUplink(remainingIndex), interval, movedLoad);
  }
}
