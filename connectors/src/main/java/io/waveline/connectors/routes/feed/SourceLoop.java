package io.waveline.connectors.routes.feed;

import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;

/** The one thread that owns a route connector's sockets and tables. Its channels use Java NIO. */
public final class SourceLoop implements AutoCloseable {
  private static final long TICK_MS = 50;

  /** The kernel's timers and the heartbeats of a switch are a little late. */
  private static final long TIMER_MARGIN_MS = 300;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("route-source", true), NioIoHandler.newFactory());
  private final int timeoutS;
  private long tickMs = System.currentTimeMillis();
  private long polledMs = tickMs;

  /** A switch is lost when it has not answered for {@code timeoutS}, which is at least 2. */
  public SourceLoop(int timeoutS) {
    this.timeoutS = timeoutS;
    var _ = group.scheduleWithFixedDelay(this::recordTick, 0, TICK_MS, TimeUnit.MILLISECONDS);
  }

  public EventLoop getEventLoop() {
    return group.next();
  }

  public int getTimeoutS() {
    return timeoutS;
  }

  /** Returns the time up to which all input has been read. It stands while the process pauses. */
  public long getPolledMs() {
    return polledMs;
  }

  /** Returns the time up to which the loss of any switch has been noticed. */
  public long getConfirmedMs() {
    return polledMs - 1_000L * timeoutS - TIMER_MARGIN_MS;
  }

  /** Returns the TCP keepalive settings that end a connection within the timeout. */
  public Map<ChannelOption<Integer>, Integer> getKeepaliveOptions() {
    int idleS = Math.max(1, timeoutS / 3);
    return Map.of(
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
        idleS,
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
        1,
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
        timeoutS - idleS);
  }

  /** Runs {@code task} on the loop, and waits for it. */
  public <T> T computeValue(Supplier<T> task) {
    return group.submit(task::get).syncUninterruptibly().getNow();
  }

  /** Runs {@code task} on the loop, and waits for it. */
  public void runTask(Runnable task) {
    var _ = group.submit(task).syncUninterruptibly();
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(TICK_MS, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  /** The loop polls its sockets between any two ticks. */
  private void recordTick() {
    polledMs = tickMs;
    tickMs = System.currentTimeMillis();
  }
}
