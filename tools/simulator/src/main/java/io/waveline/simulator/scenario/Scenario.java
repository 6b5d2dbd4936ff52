package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import java.util.List;

/**
 * A scenario in which every parameter has been drawn. docs/internals/simulator.md describes each
 * key.
 */
public record Scenario(
    long seed,
    long startMs,
    int durationS,
    FabricSpec fabric,
    TrafficSpec traffic,
    ExportSpec export,
    RoutingSpec routing,
    List<Event> events) {
  public Scenario {
    requireRange("start_ms", (double) startMs, 1e9, 4e12);
    requireRange("duration_s", durationS, 1, 7 * 86_400);
    for (TrafficSpec.ServiceSpec service : traffic.services()) {
      if (!export.bothDirections()
          && (service.usesPool() || service.transport() != TrafficSpec.Transport.TCP)) {
        throw new IllegalArgumentException(
            "service "
                + service.name()
                + ": transport and request_interval_s need export.both_directions");
      }
    }
    if (startMs % 1000 != 0) {
      throw new IllegalArgumentException("start_ms is " + startMs + "; expected a whole second");
    }
  }

  /**
   * Route changes that happen throughout the run.
   *
   * @param drainOnAlarmS for how long an evaluation drains a link that the detector names; 0 for no
   *     drains
   * @param prefixPerRack whether the feed has a route for each rack on every switch
   * @param switchTimes whether the feed dates a change when each switch applies it
   */
  public record RoutingSpec(
      double changesPerMinute,
      double convergenceMs,
      double drainOnAlarmS,
      Boolean prefixPerRack,
      Boolean switchTimes) {
    public RoutingSpec {
      prefixPerRack = Boolean.TRUE.equals(prefixPerRack);
      switchTimes = Boolean.TRUE.equals(switchTimes);
      requireRange("changes_per_minute", changesPerMinute, 0, 10_000);
      requireRange("convergence_ms", convergenceMs, 0, 10_000);
      requireRange("drain_on_alarm_s", drainOnAlarmS, 0, 1e7);
    }
  }
}
