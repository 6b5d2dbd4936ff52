package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.PortEffect;

/**
 * A host's virtual switch spreads the packets of a flow over transmit queues, which reorders them.
 * TCP retransmits {@code retransmissionRate} of the segments and reduces its window. No packet is
 * lost, so there is no timeout, error or discard.
 */
public record PacketReordering(double retransmissionRate) implements Operation {
  public PacketReordering {
    requireRange("retransmission_rate", retransmissionRate, 0, 0.2);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(site.getHost(), new HostRule.Reordering(site.interval(), retransmissionRate));
    site.addPortEffect(
        2 * site.getHost(), site.interval(), PortEffect.Type.LOAD_FACTOR, 1 + retransmissionRate);
  }
}
