package io.waveline.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} on a Netty channel. No frame passes before the peer is authorized. */
@SuppressWarnings("FutureReturnValueIgnored") // Write failures arrive at exceptionCaught.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private final SystemEventLoop loop;
  private final String remoteAddress;
  private final Permission requiredPermission;
  private final FrameQueue queue = new FrameQueue();
  private final FrameAssembler assembler = new FrameAssembler();
  private @Nullable Function<Connection, Handler> acceptor;
  private @Nullable Handler handler;
  private @Nullable Channel channel;
  private boolean open = true;
  private boolean established;
  private boolean reading = true;
  private boolean writable = true;
  private boolean flushScheduled;

  /** Creates an outgoing connection. Only a node may be at its other end. */
  NettyConnection(SystemEventLoop loop, String remoteAddress, Handler handler) {
    this.loop = loop;
    this.remoteAddress = remoteAddress;
    this.requiredPermission = Permission.NODE;
    this.handler = handler;
  }

  /** Creates an incoming connection. */
  NettyConnection(
      SystemEventLoop loop,
      String remoteAddress,
      Permission requiredPermission,
      Function<Connection, Handler> acceptor) {
    this.loop = loop;
    this.remoteAddress = remoteAddress;
    this.requiredPermission = requiredPermission;
    this.acceptor = acceptor;
  }

  @Override
  public void send(byte[]... parts) {
    if (open) {
      queue.add(parts);
      writable &= queue.getByteCount() < HIGH_WATER_MARK_BYTES;
      scheduleFlush();
    }
  }

  @Override
  public long getQueuedBytes() {
    return queue.getByteCount();
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public void setReading(boolean enabled) {
    reading = enabled;
    if (established && channel != null) {
      channel.config().setAutoRead(enabled);
    }
  }

  @Override
  public void close() {
    if (open) {
      open = false;
      writeChunks();
      queue.clear();
      if (channel != null) {
        channel.close();
      }
    }
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, CHUNK_BYTES));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      establish();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (!handshake.isSuccess()) {
      fail("TLS handshake failed: " + describeFailure(handshake.cause()));
      return;
    }
    Permission permission =
        Credentials.getPeerPermission(
            context.pipeline().get(SslHandler.class).engine().getSession());
    if (permission.includes(requiredPermission)) {
      establish();
    } else {
      refuse("the peer has the permission " + permission + " but needs " + requiredPermission);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    loop.runOrHalt(
        () -> {
          try {
            while (open && established && handler != null && input.isReadable()) {
              byte[][] parts = assembler.readFrame(input, handler);
              if (parts != null) {
                handler.onFrameParts(this, parts);
              }
            }
          } catch (InvalidInputException failure) {
            refuse(String.valueOf(failure.getMessage()));
          }
        });
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable() && queue.getByteCount() > 0) {
      scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("connection closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  boolean isOpen() {
    return open;
  }

  void fail(Throwable cause) {
    fail(describeFailure(cause));
  }

  void fail(String reason) {
    loop.execute(() -> closeAndNotify(reason));
  }

  private void refuse(String reason) {
    LOGGER.warn("closing connection to {}: {}", remoteAddress, reason);
    closeAndNotify(reason);
  }

  private void closeAndNotify(String reason) {
    notifyHandler(
        target -> {
          close();
          target.onClosed(this, reason);
        });
    close();
  }

  private void establish() {
    if (!open) {
      return;
    }
    established = true;
    Function<Connection, Handler> handlerFactory = acceptor;
    if (handlerFactory != null) {
      loop.runOrHalt(() -> handler = handlerFactory.apply(this));
    } else {
      notifyHandler(target -> target.onConnected(this));
    }
    setReading(reading);
    scheduleFlush();
  }

  /** Defers the write, so that the frames of one loop iteration share a system call. */
  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    writeChunks();
    if (!writable && queue.getByteCount() < HIGH_WATER_MARK_BYTES / 2) {
      writable = true;
      notifyHandler(target -> target.onWritable(this));
    }
  }

  /** Copies to direct memory only what the socket takes, however much is queued. */
  private void writeChunks() {
    int remainingChunkCount = HIGH_WATER_MARK_BYTES / CHUNK_BYTES;
    while (established && channel != null && channel.isWritable() && queue.getByteCount() > 0) {
      if (remainingChunkCount-- == 0) {
        // A zero delay, unlike a task, lets the loop serve the other sockets first.
        loop.schedule(0, this::scheduleFlush);
        return;
      }
      int size = (int) Math.min(CHUNK_BYTES, queue.getByteCount());
      ByteBuf chunk = channel.alloc().ioBuffer(size, size);
      queue.drainTo(chunk);
      channel.writeAndFlush(chunk, channel.voidPromise());
    }
  }

  private void notifyHandler(Consumer<Handler> event) {
    Handler target = handler;
    if (open && target != null) {
      loop.runOrHalt(() -> event.accept(target));
    }
  }

  private static String describeFailure(Throwable cause) {
    return cause.getMessage() != null ? cause.getMessage() : cause.getClass().getSimpleName();
  }
}
