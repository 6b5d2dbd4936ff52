package io.waveline.runtime;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A network whose listeners another event loop of the process can reach without a socket. */
public final class LocalNetwork implements Network {
  private final EventLoop loop;
  private final Network network;
  private final Map<Integer, Function<Connection, Connection.Handler>> acceptorByPort =
      new ConcurrentHashMap<>();

  public LocalNetwork(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      Permission requiredPermission,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    Listener listener = network.listen(endpoint, requiredPermission, acceptor);
    acceptorByPort.put(listener.getEndpoint().port(), acceptor);
    return listener;
  }

  @Override
  public Connection connect(Endpoint endpoint, int timeoutMs, Connection.Handler handler) {
    return network.connect(endpoint, timeoutMs, handler);
  }

  /**
   * Returns {@code clientNetwork} with its connections to {@code localAddress} in memory. They need
   * no permission. The listener on that port must stay open.
   */
  public Network createClient(EventLoop clientLoop, Network clientNetwork, Endpoint localAddress) {
    return new Network() {
      @Override
      public Listener listen(
          Endpoint endpoint,
          Permission requiredPermission,
          Function<Connection, Connection.Handler> acceptor)
          throws IOException {
        return clientNetwork.listen(endpoint, requiredPermission, acceptor);
      }

      @Override
      public Connection connect(Endpoint endpoint, int timeoutMs, Connection.Handler handler) {
        var acceptor = isLocal(endpoint) ? acceptorByPort.get(endpoint.port()) : null;
        return acceptor == null
            ? clientNetwork.connect(endpoint, timeoutMs, handler)
            : LocalConnection.connect(clientLoop, handler, loop, acceptor);
      }

      @Override
      public boolean isLocal(Endpoint endpoint) {
        return endpoint.equals(localAddress);
      }
    };
  }
}
