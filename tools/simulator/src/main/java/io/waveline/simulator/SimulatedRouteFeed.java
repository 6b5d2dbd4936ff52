package io.waveline.simulator;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.simulator.network.Forwarding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the route feed of a run, which also sees drains that are added meanwhile. */
public final class SimulatedRouteFeed {
  private final Simulation simulation;
  private long watermarkMs = Long.MIN_VALUE;

  /** The forwarding from which {@link #updates} were created. */
  private @Nullable Forwarding forwarding;

  private List<RouteUpdate> updates = List.of();
  private int nextIndex;

  public SimulatedRouteFeed(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Returns the updates since the previous call up to {@code timeMs}; at first, the full tables.
   */
  public RouteBatch readThrough(long timeMs) {
    if (!simulation.getForwarding().equals(forwarding)) {
      forwarding = simulation.getForwarding();
      updates = simulation.createRouteFeed();
      nextIndex = 0;
      skipThrough(watermarkMs);
    }
    int firstIndex = nextIndex;
    watermarkMs = Math.max(watermarkMs, timeMs);
    skipThrough(watermarkMs);
    return RouteBatch.of(updates.subList(firstIndex, nextIndex), watermarkMs);
  }

  private void skipThrough(long timeMs) {
    while (nextIndex < updates.size() && updates.get(nextIndex).timeMs() <= timeMs) {
      nextIndex++;
    }
  }
}
