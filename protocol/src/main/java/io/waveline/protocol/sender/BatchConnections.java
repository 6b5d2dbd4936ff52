package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.sender.Backlog.Request;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Network;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Further connections to one owner, which carry its batches while the session's own connection is
 * slow. Under packet loss one TCP connection pauses for seconds, and every window would wait for
 * it. See journal/bugs/saturated-site-links.md.
 */
final class BatchConnections {
  private static final int CONNECTION_COUNT = 4;
  private static final int CONNECT_TIMEOUT_MS = 10_000;

  private static final int MIN_IN_FLIGHT_BYTES = 16 << 10;

  /** A connection whose batches have had no receipt for this many ticks is slow. */
  private static final int SLOW_TICKS = 6;

  /** These connections stay in use for this many ticks after any connection was slow. */
  private static final int HOLD_TICKS = 80;

  /**
   * A connection is stalled after this many ticks without a receipt, if the others had {@link
   * #OVERTAKING_RECEIPT_COUNT} meanwhile. On a link that is only slow, no batch is sent again.
   */
  private static final int STALLED_TICKS = 20;

  private static final int OVERTAKING_RECEIPT_COUNT = 2 * CONNECTION_COUNT;

  /** How long the batches of one connection have had no receipt. */
  private final class ReceiptTimer {
    int tickCount;
    long startReceiptCount;

    void advance(boolean isAwaitingReceipt) {
      if (isAwaitingReceipt) {
        tickCount++;
      } else {
        restart();
      }
    }

    void restart() {
      tickCount = 0;
      startReceiptCount = receiptCount;
    }

    boolean isSlow() {
      return tickCount >= SLOW_TICKS;
    }

    boolean isStalled() {
      return tickCount >= STALLED_TICKS
          && receiptCount - startReceiptCount >= OVERTAKING_RECEIPT_COUNT;
    }
  }

  private final Network network;
  private final NodeSession session;
  private final NodeSession.Listener listener;
  private final ReceiptTimer sessionTimer = new ReceiptTimer();

  /** The least recently used is first. */
  private final List<BatchConnection> connections = new ArrayList<>();

  private long receiptCount;
  private int remainingHoldTicks;

  BatchConnections(Network network, NodeSession session, NodeSession.Listener listener) {
    this.network = network;
    this.session = session;
    this.listener = listener;
  }

  /** No connection is opened unless {@code isNodeReachable}. */
  void tick(boolean isNodeReachable) {
    OwnerQueue queue = session.getQueue();
    Set<@Nullable Connection> awaiting = queue.findConnections(request -> !request.hasReceipt());
    sessionTimer.advance(awaiting.contains(null));
    connections.forEach(open -> open.timer.advance(awaiting.contains(open.connection)));

    connections.forEach(open -> open.recentBytes /= 2);

    boolean isSlow =
        sessionTimer.isSlow() || connections.stream().anyMatch(open -> open.timer.isSlow());
    remainingHoldTicks =
        isSlow && isNodeReachable ? HOLD_TICKS : Math.max(0, remainingHoldTicks - 1);
    for (BatchConnection open : List.copyOf(connections)) {
      if (open.timer.isStalled()
          || (remainingHoldTicks == 0
              && !queue.findConnections(_ -> true).contains(open.connection))) {
        open.connection.close();
        open.onClosed(open.connection, "stalled or unused");
      }
    }
    while (isNodeReachable && remainingHoldTicks > 0 && connections.size() < CONNECTION_COUNT) {
      connections.add(new BatchConnection());
    }
  }

  /** Returns whether a connection to the node has recently been slow. */
  boolean isNeeded() {
    return remainingHoldTicks > 0;
  }

  boolean isSessionStalled() {
    return sessionTimer.isStalled();
  }

  /** Returns whether batches go over these connections, and not over the session's own. */
  boolean isInUse() {
    return isNeeded() && connections.stream().anyMatch(open -> open.isIdentified);
  }

  /** Returns null if each connection has enough bytes in flight. */
  @Nullable Connection selectConnection() {
    for (BatchConnection open : connections) {
      if (open.hasCapacity()) {
        connections.remove(open);
        connections.add(open);
        return open.connection;
      }
    }
    return null;
  }

  /** Returns whether a frame of the session's own connection counts. See {@link #acceptAnswer}. */
  boolean acceptSessionFrame(Frame frame) {
    return acceptAnswer(frame, null, sessionTimer);
  }

  void recordBatch(Connection target, Request request) {
    connections.stream()
        .filter(open -> open.connection.equals(target))
        .forEach(open -> open.inFlightRequests.add(request));
  }

  /** Leaves their batches to the session's own connection. */
  void closeConnections() {
    for (BatchConnection open : connections) {
      open.connection.close();
      session.getQueue().releaseConnection(open.connection);
    }
    connections.clear();
  }

  void restartSessionTimer() {
    sessionTimer.restart();
  }

  /**
   * A receipt or a retry counts only on the connection that its batch was last sent on. Otherwise a
   * delayed receipt could arrive after the retry that revokes it.
   */
  private boolean acceptAnswer(Frame frame, @Nullable Connection source, ReceiptTimer timer) {
    OwnerQueue queue = session.getQueue();
    if (frame instanceof Frame.Receipt(long requestId)) {
      if (queue.isSentOnOtherConnection(requestId, source)) {
        return false;
      }
      if (queue.isAwaitingReceipt(requestId)) {
        receiptCount++;
        timer.restart();
      }
    }
    return !(frame instanceof Frame.Retry(long requestId)
        && queue.isSentOnOtherConnection(requestId, source));
  }

  private final class BatchConnection implements Connection.Handler {
    final Connection connection = network.connect(session.getEndpoint(), CONNECT_TIMEOUT_MS, this);
    final ReceiptTimer timer = new ReceiptTimer();
    final List<Request> inFlightRequests = new ArrayList<>();

    /** The bytes that got receipts, halved at each tick. */
    long recentBytes;

    boolean isIdentified;

    BatchConnection() {
      FrameCodec.send(connection, new Frame.Identify());
    }

    /** Only what it delivers in half a second can be delayed by a stall, and then be sent twice. */
    boolean hasCapacity() {
      long inFlightBytes = 0;
      for (Iterator<Request> requests = inFlightRequests.iterator(); requests.hasNext(); ) {
        Request request = requests.next();
        if (connection.equals(request.connection)
            && session.getQueue().isAwaitingReceipt(request.id)) {
          inFlightBytes += request.batch.messages().length;
        } else {
          recentBytes += request.hasReceipt() ? request.batch.messages().length : 0;
          requests.remove();
        }
      }
      return isIdentified
          && connection.isWritable()
          && inFlightBytes < Math.max(MIN_IN_FLIGHT_BYTES, recentBytes);
    }

    @Override
    public void onFrame(Connection source, byte[] data) {
      Frame frame = FrameCodec.decode(data);
      if (frame instanceof Frame.Identity identity) {
        isIdentified = listener.acceptIdentity(session, identity);
        listener.onWritable(session);
      } else if (isIdentified
          && !(frame instanceof Frame.Status)
          && acceptAnswer(frame, source, timer)) {
        listener.onFrame(session, frame);
      }
    }

    @Override
    public void onClosed(Connection source, String reason) {
      connections.remove(this);
      if (session.getQueue().releaseConnection(source)) {
        // The node then answers the batches that it holds on the session's own connection.
        session.send(new Frame.Identify(listener.getSenderId()));
      }
    }
  }
}
