package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;

/**
 * Several services of one host wait for something that they share, such as a disk or a database.
 */
public record SlowPorts(int services, double factor, double waitMs) implements Operation {
  public SlowPorts {
    requireRange("services", services, 1, 64);
    requireRange("factor", factor, 1, 10_000);
    requireRange("wait_ms", waitMs, 0, 60_000);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(
        site.getHost(),
        new HostRule.Delay(
            site.interval(), site.drawServices(services), false, factor, 1000 * waitMs));
  }
}
