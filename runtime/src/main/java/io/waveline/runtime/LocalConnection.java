package io.waveline.runtime;

import io.waveline.common.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between two event loops. Each end's state belongs to its loop. One group
 * of frames is under way in each direction, so that frames share a wake-up of the other loop.
 */
final class LocalConnection implements Connection {
  private final EventLoop loop;
  private @Nullable LocalConnection peer;
  private @Nullable Handler handler;
  private List<byte[][]> unsentFrames = new ArrayList<>();
  private List<byte[][]> unreadFrames = List.of();
  private long queuedBytes;
  private boolean transferring;
  private boolean open = true;
  private boolean reading = true;
  private boolean writable = true;

  private LocalConnection(EventLoop loop) {
    this.loop = loop;
  }

  static Connection connect(
      EventLoop clientLoop,
      Handler handler,
      EventLoop serverLoop,
      Function<Connection, Handler> acceptor) {
    LocalConnection client = new LocalConnection(clientLoop);
    LocalConnection server = new LocalConnection(serverLoop);
    client.peer = server;
    client.handler = handler;
    server.peer = client;
    clientLoop.execute(() -> client.notifyHandler(target -> target.onConnected(client)));
    serverLoop.execute(() -> server.handler = acceptor.apply(server));
    return client;
  }

  @Override
  public void send(byte[]... parts) {
    if (!open) {
      return;
    }
    queuedBytes += Connection.getFrameSize(parts);
    unsentFrames.add(parts);
    writable &= queuedBytes < HIGH_WATER_MARK_BYTES;
    if (!transferring) {
      transferring = true;
      loop.execute(this::transferFrames);
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public void setReading(boolean enabled) {
    reading = enabled;
    if (!unreadFrames.isEmpty()) {
      loop.execute(this::deliverFrames);
    }
  }

  @Override
  public void close() {
    if (open) {
      open = false;
      runOnPeer(other -> other.closeAndNotify("connection closed by the peer"));
    }
  }

  @Override
  public String getRemoteAddress() {
    return "this process";
  }

  private void transferFrames() {
    List<byte[][]> frames = unsentFrames;
    transferring = open && !frames.isEmpty();
    if (transferring) {
      unsentFrames = new ArrayList<>();
      runOnPeer(
          other -> {
            other.unreadFrames = frames;
            other.deliverFrames();
          });
    }
  }

  private void deliverFrames() {
    List<byte[][]> frames = unreadFrames;
    if (!reading || frames.isEmpty()) {
      return;
    }
    unreadFrames = List.of();
    long byteCount = frames.stream().mapToLong(Connection::getFrameSize).sum();
    runOnPeer(other -> other.finishTransfer(byteCount));
    try {
      frames.forEach(parts -> notifyHandler(target -> target.onFrameParts(this, parts)));
    } catch (InvalidInputException failure) {
      closeAndNotify(String.valueOf(failure.getMessage()));
    }
  }

  private void finishTransfer(long byteCount) {
    queuedBytes -= byteCount;
    transferFrames();
    if (!writable && queuedBytes < HIGH_WATER_MARK_BYTES / 2) {
      writable = true;
      notifyHandler(target -> target.onWritable(this));
    }
  }

  private void closeAndNotify(String reason) {
    notifyHandler(
        target -> {
          close();
          target.onClosed(this, reason);
        });
  }

  private void notifyHandler(Consumer<Handler> event) {
    if (open) {
      event.accept(Objects.requireNonNull(handler));
    }
  }

  private void runOnPeer(Consumer<LocalConnection> action) {
    LocalConnection other = Objects.requireNonNull(peer);
    other.loop.execute(() -> action.accept(other));
  }
}
