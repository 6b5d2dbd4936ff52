package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Status;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.sender.Backlog.Request;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one node, reopened whenever it fails. Silence is counted in ticks rather than
 * by the clock, so that a pause of this process is not taken for a failure of the node.
 */
final class NodeSession implements Connection.Handler {
  static final long TICK_MS = 250;

  private static final int PING_TICKS = 2;
  private static final int SUSPECT_TICKS = 6;
  private static final int UNREACHABLE_TICKS = 16;
  private static final int RECONNECT_TICKS = 40;

  /** An earlier answer to a probe shows a slow connection, or a cut whose backoff is harmless. */
  private static final int MIN_CUT_TICKS = 14;

  /** Probes continue for as long as the cluster may still wait for this sender. */
  private static final int LAST_PROBE_TICKS = 48;

  /** After the exclusion of an unreachable owner is due, and before this sender would expire. */
  private static final int TUNNEL_TICKS = 36;

  private static final int TUNNEL_PERIOD_TICKS = 2 * RECONNECT_TICKS;

  /** A closed tunnel is retried through this many nodes without waiting for the period. */
  private static final int MAX_PROMPT_TUNNEL_COUNT = 6;

  private static final Status NO_STATUS = new Status(0, Frame.NO_TIME, Frame.NO_TIME, 0);

  /** Receives the events of all sessions. */
  interface Listener {
    /** Returns whether the node belongs to the history that the sender delivers to. */
    boolean acceptIdentity(NodeSession session, Frame.Identity identity);

    void onFrame(NodeSession session, Frame frame);

    long getSenderId();

    void onWritable(NodeSession session);

    /** Returns a node outside {@code excludedNodes} that answers on a direct connection, if any. */
    default @Nullable NodeSession selectTunnelNode(Set<Endpoint> excludedNodes) {
      return null;
    }
  }

  private final Network network;
  private final Endpoint endpoint;
  private final Listener listener;
  private final OwnerQueue queue;
  private final BatchConnections batchConnections;
  private final PathProbe probe = new PathProbe();
  private final Set<Endpoint> triedTunnelNodes = new HashSet<>();
  private @Nullable Connection connection;
  private Status status = NO_STATUS;
  private String lastFailure = "no answer yet";
  private boolean isTunneled;
  private boolean hasAnswered;
  private boolean isIdentityRejected;

  /** The silence at the first tick after a probe was answered, or 0. */
  private int probeAnswerTicks;

  private int silentTicks;
  private int nextTunnelTicks = TUNNEL_TICKS;
  private int ticksSinceConnecting;

  NodeSession(Network network, Endpoint endpoint, OwnerQueue queue, Listener listener) {
    this.network = network;
    this.endpoint = endpoint;
    this.queue = queue;
    this.listener = listener;
    batchConnections = new BatchConnections(network, this, listener);
    connect(endpoint);
  }

  void tick() {
    silentTicks++;
    ticksSinceConnecting++;
    NodeSession tunnelNode = isTunnelDue() ? selectTunnelNode() : null;
    if (tunnelNode != null) {
      disconnect(lastFailure);
      connect(tunnelNode.endpoint);
    } else if (isTunneled && probe.hasAnswer()) {
      reconnect("its direct connection works again");
    } else if (connection == null) {
      if (silentTicks < UNREACHABLE_TICKS || silentTicks % 4 == 0) {
        connect(endpoint);
      }
    } else if (Math.min(silentTicks, ticksSinceConnecting) >= RECONNECT_TICKS
        || probeAnswerTicks >= MIN_CUT_TICKS) {
      reconnect("no answer for " + silentTicks * TICK_MS + " ms");
    } else if (silentTicks % PING_TICKS == 0 || isIdentityRejected) {
      sendPing();
      if (!isIdentityRejected
          && !probe.hasAnswer()
          && silentTicks > SUSPECT_TICKS
          && silentTicks <= LAST_PROBE_TICKS) {
        probe.openConnection(network, endpoint);
      }
    }
    if (isTunneled && ticksSinceConnecting % RECONNECT_TICKS == 0) {
      probe.openConnection(network, endpoint);
    }
    // Takes effect one tick later, because a node that was only paused answers on both connections.
    if (probeAnswerTicks == 0 && probe.hasAnswer()) {
      probeAnswerTicks = silentTicks;
    }
    batchConnections.tick(hasAnswered && !isTunneled && (isResponsive() || probe.hasAnswer()));
    if (connection != null
        && batchConnections.isInUse()
        && (connection.getQueuedBytes() > 0 || batchConnections.isSessionStalled())) {
      // Its batches are the oldest, and pings would wait behind them.
      connection.close();
      resetOwnConnection("its connection is slow");
      connect(endpoint);
    }
  }

  /** Reconnects if the node's identity was accepted, so that it is checked again. */
  void revokeIdentity() {
    if (hasAnswered) {
      reconnect("its history was replaced");
    }
  }

  void send(Frame frame) {
    if (connection != null) {
      FrameCodec.send(connection, frame);
    }
  }

  /** Returns the connection for the next batch, or null if none can take one now. */
  @Nullable Connection selectBatchConnection() {
    if (batchConnections.isInUse()) {
      return batchConnections.selectConnection();
    }
    return connection != null
            && connection.isWritable()
            && (!batchConnections.isNeeded() || connection.getQueuedBytes() == 0)
        ? connection
        : null;
  }

  void sendBatch(Connection target, Request request, Frame.Batch frame) {
    request.connection = target.equals(connection) ? null : target;
    batchConnections.recordBatch(target, request);
    FrameCodec.send(target, frame);
  }

  void close() {
    stopProbing();
    batchConnections.closeConnections();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  OwnerQueue getQueue() {
    return queue;
  }

  /** Returns the newest status on the present connection; its attempt is 0 if there is none. */
  Status getStatus() {
    return status;
  }

  /** Returns whether the node can serve and has answered recently. */
  boolean isResponsive() {
    return status.attempt() > 0 && silentTicks < SUSPECT_TICKS;
  }

  /** Returns whether the node has answered recently; it takes routes before it has an attempt. */
  boolean isAnswering() {
    return hasAnswered && silentTicks < SUSPECT_TICKS;
  }

  boolean isTunneled() {
    return isTunneled;
  }

  boolean isUnreachable() {
    return silentTicks >= UNREACHABLE_TICKS;
  }

  String describeState() {
    return endpoint
        + (isResponsive()
            ? ": attempt " + status.attempt()
            : silentTicks < SUSPECT_TICKS ? ": not ready" : ": " + lastFailure);
  }

  @Override
  public void onFrame(Connection source, byte[] data) {
    Frame frame = FrameCodec.decode(data);
    if (!isTunneled) {
      stopProbing();
    }
    if (frame instanceof Frame.Identity identity) {
      hasAnswered = listener.acceptIdentity(this, identity);
      isIdentityRejected = !hasAnswered;
      lastFailure =
          identity.isReady()
              ? "it serves another history, of cluster " + identity.clusterId()
              : "not ready";
    }
    if (!hasAnswered || frame instanceof Frame.Identity) {
      return;
    }
    silentTicks = 0;
    nextTunnelTicks = TUNNEL_TICKS;
    triedTunnelNodes.clear();
    lastFailure = "no answer";
    if (frame instanceof Status newStatus) {
      if (status.equals(NO_STATUS)) {
        queue.requeueCommitted(newStatus.committedMs());
      }
      status = newStatus;
    }
    if (batchConnections.acceptSessionFrame(frame)) {
      listener.onFrame(this, frame);
    }
  }

  @Override
  public void onClosed(Connection source, String reason) {
    // The other node cannot reach this one either, as when it is in the sender's own zone.
    if (isTunneled && !hasAnswered && triedTunnelNodes.size() < MAX_PROMPT_TUNNEL_COUNT) {
      nextTunnelTicks = silentTicks;
    }
    resetConnection(reason);
  }

  private void resetConnection(String reason) {
    batchConnections.closeConnections();
    resetOwnConnection(reason);
  }

  private void resetOwnConnection(String reason) {
    stopProbing();
    connection = null;
    isTunneled = false;
    hasAnswered = false;
    isIdentityRejected = false;
    status = NO_STATUS;
    lastFailure = reason;
    batchConnections.restartSessionTimer();
    queue.requeueUndelivered();
  }

  @Override
  public void onWritable(Connection source) {
    listener.onWritable(this);
  }

  private boolean isTunnelDue() {
    return silentTicks >= nextTunnelTicks
        && !queue.isEmpty()
        && !isIdentityRejected
        && !probe.hasAnswer();
  }

  /** Tries each node once; after the last, starts again in the next period. */
  private @Nullable NodeSession selectTunnelNode() {
    NodeSession node = listener.selectTunnelNode(triedTunnelNodes);
    if (node != null) {
      triedTunnelNodes.add(node.endpoint);
    } else if (!triedTunnelNodes.isEmpty()) {
      triedTunnelNodes.clear();
      nextTunnelTicks = silentTicks + TUNNEL_PERIOD_TICKS;
    }
    return node;
  }

  private void connect(Endpoint firstNode) {
    connection = network.connect(firstNode, (int) (RECONNECT_TICKS * TICK_MS), this);
    isTunneled = !firstNode.equals(endpoint);
    if (isTunneled) {
      nextTunnelTicks = silentTicks + TUNNEL_PERIOD_TICKS;
      send(new Frame.Tunnel(endpoint.toString()));
    }
    ticksSinceConnecting = 0;
    sendPing();
  }

  private void reconnect(String reason) {
    disconnect(reason);
    connect(endpoint);
  }

  private void disconnect(String reason) {
    if (connection != null) {
      connection.close();
      resetConnection(reason);
    }
  }

  private void sendPing() {
    if (!hasAnswered) {
      send(new Frame.Identify(queue.isEmpty() ? 0 : listener.getSenderId()));
    }
    send(new Frame.Ping());
  }

  private void stopProbing() {
    probe.closeConnections();
    probeAnswerTicks = 0;
  }
}
