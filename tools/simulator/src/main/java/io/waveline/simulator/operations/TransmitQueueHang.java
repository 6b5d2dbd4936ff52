package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.PortEffect;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * One of a NIC's {@code queues} transmit queues hangs, and the flows that hash to it send nothing.
 * At the event's end, the driver's watchdog resets the NIC, whose port is down for {@code resetS}.
 */
public record TransmitQueueHang(int queues, double resetS) implements Operation {
  public TransmitQueueHang {
    requireRange("queues", queues, 1, 1024);
    requireRange("reset_s", resetS, 0, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    int cable = site.selectCable(2 * site.getHost());
    site.disturbances()
        .addPortEffect(cable, site.interval(), PortEffect.Type.LOAD_FACTOR, 1 - 1.0 / queues);
    site.disturbances()
        .addCondition(
            cable,
            new Condition(
                site.interval(),
                ~site.eventIndex(),
                1,
                0,
                Double.POSITIVE_INFINITY,
                1,
                1.0 / queues,
                ServiceMasks.ALL));
    site.silenceHost(
        site.getHost(), site.getSpan(site.getDurationS(), site.getDurationS() + resetS), true);
  }
}
