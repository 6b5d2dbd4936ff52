package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tests with new connections whether a silent node is reachable again. After a cut, the established
 * connection stays silent for up to the cut's length again, because TCP doubles its timeout.
 */
final class PathProbe implements Connection.Handler {
  private static final int MAX_CONNECTION_COUNT = 4;
  private static final int CONNECT_TIMEOUT_MS = 2_000;

  private final Deque<Connection> connections = new ArrayDeque<>();
  private boolean hasAnswer;

  void openConnection(Network network, Endpoint endpoint) {
    if (connections.size() == MAX_CONNECTION_COUNT) {
      connections.remove().close();
    }
    connections.add(network.connect(endpoint, CONNECT_TIMEOUT_MS, this));
    FrameCodec.send(connections.getLast(), new Frame.Identify());
  }

  boolean hasAnswer() {
    return hasAnswer;
  }

  void closeConnections() {
    connections.forEach(Connection::close);
    connections.clear();
    hasAnswer = false;
  }

  @Override
  public void onFrame(Connection connection, byte[] data) {
    hasAnswer = true;
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    connections.remove(connection);
  }
}
