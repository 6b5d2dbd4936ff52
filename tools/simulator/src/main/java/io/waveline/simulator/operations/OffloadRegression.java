package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A driver or policy rollout moves segmentation or encryption from the NIC to the CPU, on one host
 * after another. Each flow is then limited by one core, in both directions and without loss.
 */
public record OffloadRegression(int hosts, double staggerS, double flowMbps, double delayMs)
    implements Operation {
  public OffloadRegression {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("stagger_s", staggerS, 0, 1e5);
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
    requireRange("delay_ms", delayMs, 0, 1000);
  }

  @Override
  public void applyTo(Site site) {
    double startS = 0;
    for (int host : site.drawGroup(Effect.Scope.POD, hosts)) {
      Condition condition =
          site.createCondition(
              site.getSpan(startS, startS + site.getDurationS()),
              0,
              delayMs,
              flowMbps,
              ServiceMasks.ALL);
      site.addCondition(2 * host, condition);
      site.addCondition(2 * host + 1, condition);
      startS += staggerS;
    }
  }
}
