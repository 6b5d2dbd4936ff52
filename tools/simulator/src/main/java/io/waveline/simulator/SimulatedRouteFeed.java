package io.waveline.simulator;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.List;

/** A cursor over the route feed of a run, which also sees drains that are added meanwhile. */
public final class SimulatedRouteFeed {
  private final Simulation simulation;
  private long watermarkMs = Long.MIN_VALUE;

  public SimulatedRouteFeed(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Returns the updates since the previous call up to {@code timeMs}; at first, the full tables.
   */
  public RouteBatch readThrough(long timeMs) {
    long previousMs = watermarkMs;
    watermarkMs = Math.max(watermarkMs, timeMs);
    List<RouteUpdate> updates =
        previousMs == Long.MIN_VALUE
            ? simulation.createRouteFeed()
            : simulation.getForwarding().getReportedUpdates();
    return RouteBatch.of(
        updates.stream()
            .filter(update -> update.timeMs() > previousMs && update.timeMs() <= timeMs)
            .toList(),
        watermarkMs);
  }
}
