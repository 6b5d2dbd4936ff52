package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;

/**
 * A transit provider behind some gateway hosts is congested or reroutes. The retransmissions of the
 * outside clients are not modelled, only their longer round trip and smaller window.
 *
 * @param clientShare the part of the gateways' outside clients that use the provider
 */
public record TransitDegradation(
    int gateways, double clientShare, double roundTripMs, double windowBytes) implements Operation {
  public TransitDegradation {
    requireRange("gateways", gateways, 1, 100_000);
    requireFraction("client_share", clientShare);
    requireRange("round_trip_ms", roundTripMs, 0.001, 10_000);
    requireRange("window_bytes", windowBytes, 1000, 1e9);
  }

  @Override
  public void applyTo(Site site) {
    for (int host : site.drawGroup(Effect.Scope.POD, gateways)) {
      site.addRule(
          host,
          new HostRule.OutsidePath(site.interval(), clientShare, 1000 * roundTripMs, windowBytes));
    }
  }
}
