package io.waveline.simulator;

import io.waveline.flow.DatagramSource;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.simulator.traffic.Flow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Small simulations for tests. */
final class Simulations {
  private Simulations() {}

  /** Returns the 96 hosts of "tiny" with the keys in {@code yaml}. */
  static Simulation create(long seed, String yaml) {
    byte[] content = ("extends: tiny\n" + yaml).getBytes(StandardCharsets.UTF_8);
    return new Simulation(ScenarioLoader.parse("test", content, seed, Map.of()));
  }

  static void observeAll(Simulation simulation, RecordObserver observer) {
    drainSource(
        simulation.openSource(
            Partition.ALL, simulation.getStartMs(), simulation.getEndMs(), observer));
  }

  static int drainSource(DatagramSource source) {
    try (source) {
      int datagramCount = 0;
      while (source.readNext() != null) {
        datagramCount++;
      }
      return datagramCount;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static Route traceData(Simulation simulation, Flow flow, long timeUs) {
    Route route = new Route();
    simulation.getForwarding().traceRoute(flow.orientRoute(route, true), timeUs);
    return route;
  }
}
