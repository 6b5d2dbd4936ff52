package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.Condition;

/**
 * The switch at the link's upper end has too low an ECN threshold for {@code classOfService}, on
 * all of its egress queues. Senders reduce each flow to {@code flowMbps}. There is no delay or
 * discard, and no exported counter of marks.
 */
public record EcnMisconfiguration(int classOfService, double flowMbps) implements Operation {
  public EcnMisconfiguration {
    requireRange("class_of_service", classOfService, 0, 255);
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
  }

  @Override
  public void applyTo(Site site) {
    Condition condition =
        site.createCondition(
            site.interval(), 0, 0, flowMbps, site.traffic().createClassMask(classOfService));
    site.network()
        .getUpperSwitch(site.link())
        .listCables()
        .forEach(cable -> site.disturbances().addCondition(cable, condition));
  }
}
