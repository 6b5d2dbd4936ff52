package io.waveline.simulator.operations;

import io.waveline.common.InvalidInputException;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RouteChange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;

/** A link, or the switch at its upper end, is drained, and its traffic loads the sibling links. */
public record Maintenance(boolean wholeSwitch) implements Operation {
  @Override
  public void applyTo(Site site) {
    ClosNetwork network = site.network();
    Event.Tier tier = network.getTier(site.link());
    if (tier != Event.Tier.RACK && tier != Event.Tier.SPINE) {
      throw new InvalidInputException(
          "event %d: target tier is %s; expected rack or spine"
              .formatted(site.eventIndex(), tier.getLabel()));
    }
    Switch upper = network.getUpperSwitch(site.link());
    for (int port = 0; port < upper.getPortCount() - upper.getUpPortCount(); port++) {
      int link = upper.getEgressLink(port) / 2;
      if (wholeSwitch || link == site.link()) {
        drainLink(site, link);
      }
    }
  }

  private static void drainLink(Site site, int link) {
    Interval interval = site.interval();
    site.routeChanges().add(new RouteChange.Drain(interval.startUs() / 1000, link, true));
    site.routeChanges().add(new RouteChange.Drain(interval.endUs() / 1000, link, false));
    Switch lower = site.network().getLowerSwitch(link);
    for (int direction = 0; direction < 2; direction++) {
      site.network()
          .listCables(2 * link + direction)
          .forEach(
              cable ->
                  site.disturbances()
                      .addPortEffect(cable, interval, PortEffect.Type.LOAD_FACTOR, 0));
      double load =
          site.network().getBundleSize(link)
              * site.traffic().getLoads().getLoad(2 * link + direction);
      for (int index = 0; index < lower.getUpPortCount(); index++) {
        if (lower.getUplink(index) != 2 * link) {
          site.addLoad(
              lower.getUplink(index) + direction, interval, load / (lower.getUpPortCount() - 1));
        }
      }
    }
  }
}
