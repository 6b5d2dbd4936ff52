package io.waveline.benchmarks.routes;

import io.waveline.fabric.routes.RouteUpdate;
import java.io.Closeable;
import java.io.IOException;

/** Switches that deliver their tables to a route connector, and then changes. */
interface SimulatedSwitches extends Closeable {
  /** Returns the keys of the connector's YAML file that select these switches. */
  String formatConfig();

  /** Called once the connector listens. */
  void openConnections() throws IOException;

  void sendChange(RouteUpdate update) throws IOException;
}
