package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * An incast to one host holds the shared buffer of its rack switch. The switch's other ports then
 * discard ordinary bursts at {@code otherLossRate}, although their load is unchanged.
 */
public record SharedBufferExhaustion(
    int senders, double blockBytes, double lossRate, double otherLossRate) implements Operation {
  public SharedBufferExhaustion {
    requireRange("senders", senders, 2, 100_000);
    requireRange("block_bytes", blockBytes, 1e4, 1e9);
    requireRange("loss_rate", lossRate, 0, 0.2);
    requireRange("other_loss_rate", otherLossRate, 0, 0.2);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    site.disturbances()
        .addIncast(
            site.eventIndex(),
            host,
            site.traffic().findMainService(host),
            site.interval(),
            new Effect.Incast(senders, blockBytes, false, 1, 1, lossRate, null),
            site.random());
    Condition condition =
        site.createCondition(
            site.interval(), otherLossRate, 0, Double.POSITIVE_INFINITY, ServiceMasks.ALL);
    for (int cable : site.network().getUpperSwitch(host).listCables().toArray()) {
      if (site.network().getLogicalLink(cable / 2) != host) {
        site.disturbances().addCondition(cable, condition);
        site.disturbances()
            .addPortEffect(cable, site.interval(), PortEffect.Type.DISCARDS, otherLossRate);
      }
    }
  }
}
