package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * Every process of a host, client or server, runs slower and waits for the scheduler. The kernel
 * still answers, so nothing is retransmitted.
 */
public record CpuStarvation(double factor, double waitMs, double periodS, double dutyCycle)
    implements Operation {
  public CpuStarvation {
    requireRange("factor", factor, 1, 10_000);
    requireRange("wait_ms", waitMs, 0, 60_000);
    requireRange("period_s", periodS, 0.01, 1e6);
    requireRange("duty_cycle", dutyCycle, 0.001, 1);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(
        site.getHost(),
        new HostRule.Delay(
            site.interval().withDutyCycle(periodS, dutyCycle),
            ServiceMasks.ALL,
            true,
            factor,
            1000 * waitMs));
  }
}
