package io.waveline.simulator.operations;

import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A planned upgrade reprograms the forwarding chip of the switch at the link's upper end, which
 * drops all that it receives meanwhile. Ports stay up, routes stay, and export continues.
 */
public record InServiceUpgrade() implements Operation {
  @Override
  public void applyTo(Site site) {
    Condition blocked =
        site.createCondition(site.interval(), 1, 0, Double.POSITIVE_INFINITY, ServiceMasks.ALL);
    for (int egress : site.network().getUpperSwitch(site.link()).listCables().toArray()) {
      site.disturbances().addCondition(egress ^ 1, blocked);
      site.disturbances().addPortEffect(egress, site.interval(), PortEffect.Type.LOAD_FACTOR, 0);
    }
  }
}
