package io.waveline.consensus.peer;

import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a peer that either end may open, since a firewall can block one direction. Frames
 * are queued until the direct or the reversed connection is established, and then use that one.
 */
final class ReversibleConnection implements Connection {
  /** The direct connection is tried alone for {@code timeoutMs} divided by this. */
  private static final int REVERSAL_DELAY_DIVISOR = 6;

  private final Handler handler;
  private final BooleanSupplier requestReversal;
  private final Connection direct;
  private final EventLoop.Timer reversalTimer;
  private final EventLoop.Timer reversalTimeout;
  private final List<byte[][]> queuedFrames = new ArrayList<>();
  private long queuedBytes;
  private @Nullable Connection established;
  private @Nullable String directFailure;
  private boolean reversalRequested;
  private boolean reversalPending;
  private boolean connecting = true;

  /** {@code requestReversal} asks the peer to connect, and returns false if it cannot be asked. */
  ReversibleConnection(
      Environment environment,
      Endpoint address,
      int timeoutMs,
      Handler handler,
      BooleanSupplier requestReversal) {
    this.handler = handler;
    this.requestReversal = requestReversal;
    direct = environment.network().connect(address, timeoutMs, new DirectHandler());
    reversalTimer =
        environment.loop().schedule(timeoutMs / REVERSAL_DELAY_DIVISOR, this::startReversal);
    reversalTimeout = environment.loop().schedule(timeoutMs, this::abandonReversal);
  }

  /** Uses {@code reversed} and returns its handler, or returns null if it is no longer needed. */
  @Nullable Handler acceptReversal(Connection reversed) {
    if (!connecting) {
      return null;
    }
    direct.close();
    useConnection(reversed);
    return handler;
  }

  boolean isReversed() {
    return established != null && !established.equals(direct);
  }

  /** Stops waiting for the peer, so that a failure of the direct connection is final. */
  void abandonReversal() {
    reversalPending = false;
    reportFinalFailure();
  }

  @Override
  public void send(byte[]... parts) {
    if (established != null) {
      established.send(parts);
    } else if (connecting) {
      queuedFrames.add(parts);
      queuedBytes += Connection.getFrameSize(parts);
    }
  }

  @Override
  public long getQueuedBytes() {
    return established == null ? queuedBytes : established.getQueuedBytes();
  }

  @Override
  public boolean isWritable() {
    return established != null && established.isWritable();
  }

  @Override
  public void setReading(boolean enabled) {
    (established == null ? direct : established).setReading(enabled);
  }

  @Override
  public void close() {
    stopConnecting();
    (established == null ? direct : established).close();
  }

  @Override
  public String getRemoteAddress() {
    return direct.getRemoteAddress();
  }

  private void startReversal() {
    if (!reversalRequested) {
      reversalRequested = true;
      reversalPending = requestReversal.getAsBoolean();
    }
  }

  private void useConnection(Connection connection) {
    established = connection;
    queuedFrames.forEach(connection::send);
    stopConnecting();
    handler.onConnected(this);
  }

  private void reportFinalFailure() {
    String reason = directFailure;
    if (connecting && reason != null && !reversalPending) {
      close();
      handler.onClosed(this, reason);
    }
  }

  private void stopConnecting() {
    connecting = false;
    queuedFrames.clear();
    reversalTimer.cancel();
    reversalTimeout.cancel();
  }

  private final class DirectHandler implements Handler {
    @Override
    public void onConnected(Connection source) {
      useConnection(source);
    }

    @Override
    public void onFrame(Connection source, byte[] frame) {
      handler.onFrame(source, frame);
    }

    @Override
    public void onClosed(Connection source, String reason) {
      if (connecting) {
        directFailure = reason;
        startReversal();
        reportFinalFailure();
      } else {
        handler.onClosed(source, reason);
      }
    }
  }
}
