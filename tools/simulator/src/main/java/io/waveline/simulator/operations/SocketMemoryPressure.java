package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.traffic.HostRule;

/**
 * A host is short of socket memory and shrinks its receive windows. A flow towards it delivers
 * {@code windowBytes} in each round trip, without loss or a queue.
 */
public record SocketMemoryPressure(double windowBytes) implements Operation {
  public SocketMemoryPressure {
    requireRange("window_bytes", windowBytes, 1000, 1e9);
  }

  @Override
  public void applyTo(Site site) {
    site.addRule(site.getHost(), new HostRule.WindowLimit(site.interval(), windowBytes));
  }
}
