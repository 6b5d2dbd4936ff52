package io.waveline.runtime;

import java.io.IOException;
import java.util.function.Function;

/** Framed TCP connections, used only from the {@link EventLoop}. */
public interface Network {
  /**
   * Accepts connections on {@code endpoint} from peers that hold {@code requiredPermission}. Port 0
   * selects a free port.
   *
   * @param acceptor returns the handler of each accepted connection
   */
  Listener listen(
      Endpoint endpoint,
      Permission requiredPermission,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException;

  /**
   * Starts connecting and returns at once. Frames may be sent immediately and are queued until the
   * connection is established. A failure to connect is reported to {@link
   * Connection.Handler#onClosed}.
   */
  Connection connect(Endpoint endpoint, int timeoutMs, Connection.Handler handler);

  default Connection connect(Endpoint endpoint, Connection.Handler handler) {
    return connect(endpoint, Connection.CONNECT_TIMEOUT_MS, handler);
  }

  /** Returns whether connections to {@code endpoint} stay inside this process. */
  default boolean isLocal(Endpoint endpoint) {
    return false;
  }

  /** A listening socket. */
  interface Listener {
    Endpoint getEndpoint();

    /** Stops accepting; established connections stay open. */
    void close();
  }
}
