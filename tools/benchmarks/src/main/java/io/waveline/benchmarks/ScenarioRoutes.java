package io.waveline.benchmarks;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.relay.replay.RouteSource;
import java.util.List;

/** A simulation's route feed. */
final class ScenarioRoutes implements RouteSource {
  private final List<RouteUpdate> updates;
  private int nextIndex;

  ScenarioRoutes(List<RouteUpdate> updates) {
    this.updates = updates;
  }

  @Override
  public RouteBatch readThrough(long watermarkMs) {
    int firstIndex = nextIndex;
    while (nextIndex < updates.size() && updates.get(nextIndex).timeMs() <= watermarkMs) {
      nextIndex++;
    }
    return RouteBatch.of(updates.subList(firstIndex, nextIndex), watermarkMs);
  }
}
