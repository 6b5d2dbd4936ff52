package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One outgoing connection and its open requests.
 *
 * <p>TCP does not report a partition for minutes, and resumes as late after it heals. So sent data
 * is followed by a ping, and a connection that leaves it unanswered is replaced.
 */
final class OutboundLink implements Connection.Handler {
  private static final long PING_PERIOD_MS = 2_000;
  private static final long PING_TIMEOUT_MS = 3_000;

  /** Abandoning a handshake that waits in a busy peer's queue would only lengthen that queue. */
  private static final long HANDSHAKE_TIMEOUT_MS = 10_000;

  private static final long IDLE_TIMEOUT_MS = 30_000;

  /** The lowest throughput at which a connection with a backlog still counts as working. */
  private static final long MIN_BYTES_PER_MS = 2_000;

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** Is told whether the peer answers. */
  interface Observer {
    void onAnswer();

    /** Gets what the peer sent with {@link PeerMessenger#sendReply}. */
    void onReply(PeerMessage reply);

    void onReversalRequest(Channel channel);

    /** Reports an established connection, which the peer opened if {@code reversed}. */
    void onConnected(boolean reversed);

    void onClosed(boolean failed);
  }

  private record OpenRequest(
      Consumer<PeerMessage> onResponse, Runnable onFailure, EventLoop.Timer timeout) {}

  private final EventLoop loop;
  private final Endpoint address;
  private final Handshake handshake;
  private final Observer observer;
  private final HistoryFilter historyFilter;
  private final int timeoutFactor;
  private final Connection connection;
  private final FrameSplitter splitter;
  private final Map<Long, OpenRequest> openRequests = new LinkedHashMap<>();
  private long lastRequestId;
  private long lastSendMs;
  private long nextPingMs;
  private long answerDeadlineMs;
  private long bytesSincePing;
  private long pingCount;

  /** With {@code requestReversal}, the link uses a {@link ReversibleConnection}. */
  OutboundLink(
      Environment environment,
      Endpoint address,
      Handshake handshake,
      HistoryFilter historyFilter,
      int timeoutFactor,
      @Nullable BooleanSupplier requestReversal,
      Observer observer) {
    this.timeoutFactor = timeoutFactor;
    this.loop = environment.loop();
    this.address = address;
    this.handshake = handshake;
    this.observer = observer;
    this.historyFilter = historyFilter;
    this.nextPingMs = loop.getMonotonicMs();
    this.answerDeadlineMs = nextPingMs + timeoutFactor * HANDSHAKE_TIMEOUT_MS;
    int timeoutMs = timeoutFactor * Connection.CONNECT_TIMEOUT_MS;
    this.connection =
        requestReversal == null
            ? environment.network().connect(address, timeoutMs, this)
            : new ReversibleConnection(environment, address, timeoutMs, this, requestReversal);
    this.splitter = new FrameSplitter(connection);
    connection.send(handshake.encode());
  }

  long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  /** Returns the handler of a connection that the peer opened, or null if it is not needed. */
  Connection.@Nullable Handler acceptReversal(Connection accepted, Endpoint peerAddress) {
    return connection instanceof ReversibleConnection reversible && address.equals(peerAddress)
        ? reversible.acceptReversal(accepted)
        : null;
  }

  void abandonReversal() {
    if (connection instanceof ReversibleConnection reversible) {
      reversible.abandonReversal();
    }
  }

  boolean send(long requestId, byte[]... content) {
    if (connection.getQueuedBytes() >= handshake.channel().getMaxQueuedBytes()) {
      return false;
    }
    splitter.sendFrame(
        Frames.encode(Frames.MESSAGE, requestId, historyFilter.getLocalId(), content));
    bytesSincePing += Frames.getLength(content);
    lastSendMs = loop.getMonotonicMs();
    sendPingIfDue(lastSendMs);
    return true;
  }

  void sendRequest(
      long timeoutMs, Consumer<PeerMessage> onResponse, Runnable onFailure, byte[]... content) {
    long requestId = ++lastRequestId;
    EventLoop.Timer timeout =
        loop.schedule(send(requestId, content) ? timeoutMs : 0, () -> failRequest(requestId));
    openRequests.put(requestId, new OpenRequest(onResponse, onFailure, timeout));
  }

  /** {@code extraTimeoutMs} applies to pings, and not to the handshake. */
  void checkHealth(long nowMs, @Nullable Endpoint presentAddress, long extraTimeoutMs) {
    if (!address.equals(presentAddress)) {
      close(false);
    } else if (nowMs - (pingCount > 0 ? extraTimeoutMs : 0) >= answerDeadlineMs) {
      close(true);
    } else if (openRequests.isEmpty() && nowMs - lastSendMs >= IDLE_TIMEOUT_MS) {
      close(false);
    } else {
      sendPingIfDue(nowMs);
    }
  }

  /** Returns whether a ping has been unanswered for a third of its timeout. */
  boolean isPongLate(long nowMs) {
    return pingCount > 0
        && answerDeadlineMs != NO_DEADLINE
        && answerDeadlineMs - nowMs <= timeoutFactor * PING_TIMEOUT_MS * 2 / 3;
  }

  /** Makes the next ping one with jumbo padding, and due at once. */
  void advanceJumboPing() {
    pingCount = Frames.PINGS_PER_JUMBO_PADDING - 1;
    nextPingMs = loop.getMonotonicMs();
    sendPingIfDue(nextPingMs);
  }

  void close(boolean failed) {
    connection.close();
    observer.onClosed(failed);
    List.copyOf(openRequests.keySet()).forEach(this::failRequest);
  }

  @Override
  public void onConnected(Connection source) {
    observer.onConnected(
        source instanceof ReversibleConnection reversible && reversible.isReversed());
    answerDeadlineMs = NO_DEADLINE;
    sendPingIfDue(loop.getMonotonicMs());
  }

  @Override
  public void onFrame(Connection source, byte[] received) {
    // A large response delays the pong behind it.
    if (answerDeadlineMs != NO_DEADLINE) {
      answerDeadlineMs += received.length / MIN_BYTES_PER_MS;
    }
    byte[] frame = splitter.joinFrame(received);
    if (frame == null) {
      return;
    }
    BinaryReader reader = new BinaryReader(frame);
    int type = reader.readByte();
    long requestId = reader.readVarLong();
    historyFilter.requireCompatible(handshake.receiverId(), address, reader.readLong());
    OpenRequest request = openRequests.remove(requestId);
    observer.onAnswer();
    if (type == Frames.PONG) {
      answerDeadlineMs = NO_DEADLINE;
    } else if (type == Frames.REVERSAL_REQUEST) {
      observer.onReversalRequest(Channel.readFrom(reader));
    } else if (type == Frames.MESSAGE) {
      observer.onReply(
          new PeerMessage(handshake.receiverId(), frame, reader.getPosition(), _ -> {}));
    } else if (request != null) {
      request.timeout().cancel();
      request
          .onResponse()
          .accept(new PeerMessage(handshake.receiverId(), frame, reader.getPosition(), _ -> {}));
    }
  }

  @Override
  public void onClosed(Connection source, String reason) {
    close(true);
  }

  private void sendPingIfDue(long nowMs) {
    if (bytesSincePing > 0 && answerDeadlineMs == NO_DEADLINE && nowMs >= nextPingMs) {
      connection.send(
          Frames.encode(
              Frames.PING,
              0,
              historyFilter.getLocalId(),
              Frames.createPingPadding(handshake.channel(), ++pingCount)));
      nextPingMs = nowMs + timeoutFactor * PING_PERIOD_MS;
      long backlogBytes = Math.min(bytesSincePing, connection.getQueuedBytes() + (4 << 20));
      answerDeadlineMs = nowMs + timeoutFactor * PING_TIMEOUT_MS + backlogBytes / MIN_BYTES_PER_MS;
      bytesSincePing = 0;
    }
  }

  private void failRequest(long requestId) {
    OpenRequest request = openRequests.remove(requestId);
    if (request != null) {
      request.timeout().cancel();
      request.onFailure().run();
    }
  }
}
