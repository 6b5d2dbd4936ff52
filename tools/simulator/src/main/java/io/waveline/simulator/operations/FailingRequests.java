package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;

/**
 * Services answer {@code errorShare} of their requests with a short error after {@code timeoutMs},
 * on {@code hosts} hosts of {@code scope} at once.
 */
public record FailingRequests(
    Effect.Scope scope, int hosts, int services, double errorShare, double timeoutMs)
    implements Operation {
  public FailingRequests {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("services", services, 1, 64);
    requireFraction("error_share", errorShare);
    requireRange("timeout_ms", timeoutMs, 0, 30_000);
  }

  @Override
  public void applyTo(Site site) {
    HostRule errors =
        new HostRule.ErrorResponses(
            site.interval(), site.drawServices(services), errorShare, 1000 * timeoutMs);
    for (int host : site.drawGroup(scope, hosts)) {
      site.addRule(host, errors);
    }
  }
}
