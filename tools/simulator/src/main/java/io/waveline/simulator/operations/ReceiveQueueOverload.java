package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * The core that serves one of a NIC's {@code queues} receive queues is overloaded. The packets of
 * the flows that hash to that queue wait in its ring, which drops {@code lossRate} of them.
 */
public record ReceiveQueueOverload(int queues, double delayMs, double lossRate)
    implements Operation {
  public ReceiveQueueOverload {
    requireRange("queues", queues, 1, 1024);
    requireRange("delay_ms", delayMs, 0, 1000);
    requireRange("loss_rate", lossRate, 0, 0.2);
  }

  @Override
  public void applyTo(Site site) {
    int cable = site.selectCable(2 * site.getHost() + 1);
    site.disturbances()
        .addPortEffect(cable, site.interval(), PortEffect.Type.HOST_DISCARDS, lossRate / queues);
    site.disturbances()
        .addCondition(
            cable,
            new Condition(
                site.interval(),
                ~site.eventIndex(),
                lossRate,
                1000 * delayMs,
                Double.POSITIVE_INFINITY,
                1,
                1.0 / queues,
                ServiceMasks.ALL));
  }
}
