package io.waveline.runtime.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * One direction between two sites. The connections with unsent bytes share its rate equally. While
 * it is saturated it drops packets, and their connections pause for a retransmission timeout that
 * doubles with each consecutive drop.
 */
final class SiteLink {
  private static final int PACKET_BYTES = 16 << 10;
  private static final long MIN_RETRANSMISSION_TIMEOUT_US = 200_000;
  private static final int MAX_BACKOFF_EXPONENT = 8;

  /** {@code dropProbability} applies to a packet that finds another connection's in the queue. */
  record Limits(long bytesPerSecond, double dropProbability) {}

  private final Simulation simulation;
  private final Limits limits;
  private final long roundTripUs;
  private final SequencedSet<SimulatedConnection> queue = new LinkedHashSet<>();
  private final Set<SimulatedConnection> pausedConnections = new HashSet<>();
  private final Map<SimulatedConnection, Integer> dropCounts = new HashMap<>();
  private boolean busy;

  SiteLink(Simulation simulation, Limits limits, long roundTripUs) {
    this.simulation = simulation;
    this.limits = limits;
    this.roundTripUs = roundTripUs;
  }

  void addConnection(SimulatedConnection connection) {
    if (connection.hasUnsentBytes() && !pausedConnections.contains(connection)) {
      queue.add(connection);
    }
    if (!busy) {
      sendNextPacket();
    }
  }

  private void sendNextPacket() {
    while (!busy && !queue.isEmpty()) {
      SimulatedConnection connection = queue.removeFirst();
      if (!queue.isEmpty() && simulation.getRandom().nextDouble() < limits.dropProbability()) {
        pauseConnection(connection);
      } else {
        busy = true;
        dropCounts.remove(connection);
        simulation.scheduleUs(
            1_000_000L * connection.sendBytes(PACKET_BYTES) / limits.bytesPerSecond(),
            () -> {
              busy = false;
              addConnection(connection);
            });
      }
    }
  }

  private void pauseConnection(SimulatedConnection connection) {
    int exponent =
        Math.min(MAX_BACKOFF_EXPONENT, dropCounts.merge(connection, 1, Integer::sum) - 1);
    pausedConnections.add(connection);
    simulation.scheduleUs(
        (MIN_RETRANSMISSION_TIMEOUT_US + roundTripUs) << exponent,
        () -> {
          pausedConnections.remove(connection);
          addConnection(connection);
        });
  }
}
