package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;

/**
 * A queueing discipline limits all traffic of a host to {@code rateFactor} of its link's speed.
 * Flows behave as on a slow link.
 */
public record HostShaper(Effect.Direction direction, double rateFactor) implements Operation {
  public HostShaper {
    requireRange("rate_factor", rateFactor, 1e-5, 1);
  }

  @Override
  public void applyTo(Site site) {
    for (int cable : site.network().listCables(2 * site.getHost()).toArray()) {
      site.disturbances()
          .addFault(
              ~site.eventIndex(),
              cable / 2,
              site.interval(),
              new Effect.Fault(direction, 0, rateFactor, 0, 1, 0, 1, 1, false, false, 1),
              true);
    }
  }
}
