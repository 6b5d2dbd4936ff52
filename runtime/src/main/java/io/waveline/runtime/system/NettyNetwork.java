package io.waveline.runtime.system;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** TCP on the event loop's thread, with mutual TLS when there are credentials. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach NettyConnection as events.
final class NettyNetwork implements Network {
  /** A node that starts a thousand handshakes at once on one core needs this long for the last. */
  private static final long TLS_HANDSHAKE_TIMEOUT_MS = 60_000;

  static {
    // With the pooled allocator this saves a third of a transfer's CPU time:
    // journal/decisions/transport.md.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final EventLoopGroup group;
  private final SystemEventLoop loop;
  private final @Nullable Credentials credentials;
  private final @Nullable SslContext clientTls;

  NettyNetwork(EventLoopGroup group, SystemEventLoop loop, @Nullable Credentials credentials) {
    this.group = group;
    this.loop = loop;
    this.credentials = credentials;
    this.clientTls = credentials == null ? null : credentials.createTransportContext(true);
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      Permission requiredPermission,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    Credentials.requireForListening(endpoint, credentials);
    Channel channel = createServerChannel(requiredPermission, acceptor);
    // On the loop's own thread, registration and binding complete before they return.
    ChannelFuture binding = channel.bind(endpoint.toSocketAddress()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      channel.close();
      throw new IOException(
          "cannot listen on " + endpoint + ": " + binding.cause(), binding.cause());
    }
    int port = ((InetSocketAddress) channel.localAddress()).getPort();
    return new Listener() {
      @Override
      public Endpoint getEndpoint() {
        return new Endpoint(endpoint.host(), port);
      }

      @Override
      public void close() {
        channel.close();
      }
    };
  }

  @Override
  public Connection connect(Endpoint endpoint, int timeoutMs, Connection.Handler handler) {
    NettyConnection connection = new NettyConnection(loop, endpoint.toString(), handler);
    loop.offloadLookup(
        endpoint::toSocketAddress,
        address -> {
          if (address.isUnresolved()) {
            connection.fail("cannot resolve host " + endpoint.host());
          } else if (connection.isOpen()) {
            connectChannel(address, timeoutMs, connection);
          }
        });
    return connection;
  }

  private Channel createServerChannel(
      Permission requiredPermission, Function<Connection, Connection.Handler> acceptor) {
    SslContext serverTls = credentials == null ? null : credentials.createTransportContext(false);
    return new ServerBootstrap()
        .group(group)
        .channel(Transport.getServerChannelType())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                String remoteAddress = String.valueOf(channel.remoteAddress()).replace("/", "");
                initializeChannel(
                    channel,
                    new NettyConnection(loop, remoteAddress, requiredPermission, acceptor),
                    serverTls);
              }
            })
        .register()
        .syncUninterruptibly()
        .channel();
  }

  private void connectChannel(
      InetSocketAddress address, int timeoutMs, NettyConnection connection) {
    new Bootstrap()
        .group(group)
        .channel(Transport.getChannelType())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                initializeChannel(channel, connection, clientTls);
              }
            })
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.fail(result.cause());
              }
            });
  }

  private static void initializeChannel(
      Channel channel, NettyConnection connection, @Nullable SslContext context) {
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
    if (context != null) {
      SslHandler tls = context.newHandler(channel.alloc());
      tls.setHandshakeTimeoutMillis(TLS_HANDSHAKE_TIMEOUT_MS);
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(connection);
  }
}
