package io.waveline.connectors.routes.fpm;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.waveline.common.IpAddress;
import io.waveline.connectors.routes.feed.RateLimitedLog;
import io.waveline.connectors.routes.feed.RouteSource;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchFeed;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Accepts the connections of zebra daemons, and identifies each switch by its source address. */
public final class FpmSource implements RouteSource {
  private final SourceLoop loop;
  private final FpmConfig config;
  private final Channel listener;
  private final Map<IpAddress, List<SwitchFeed>> feedsByAddress = new HashMap<>();
  private final Map<SwitchFeed, FpmConnection> connections = new HashMap<>();
  private final RateLimitedLog refusals = new RateLimitedLog(FpmSource.class);

  /** Must not run on {@code loop}. */
  public FpmSource(FpmConfig config, SourceLoop loop) throws IOException {
    this.loop = loop;
    this.config = config;
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(loop.getEventLoop())
            .channel(NioServerSocketChannel.class)
            // Connections wait in the backlog until the inventory has been read.
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel);
                  }
                });
    loop.getKeepaliveOptions().forEach(bootstrap::childOption);
    config.listen().requireResolvable();
    ChannelFuture binding =
        bootstrap.bind(config.listen().toSocketAddress()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s".formatted(config.listen(), binding.cause().getMessage()),
          binding.cause());
    }
    listener = binding.channel();
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void addSwitch(SwitchFeed feed) {
    IpAddress address = feed.getAddress();
    if (address == null) {
      feed.reportMissingAddress();
    } else {
      feedsByAddress.computeIfAbsent(address, _ -> new ArrayList<>(1)).add(feed);
    }
    listener.config().setAutoRead(true);
  }

  @Override
  public void removeSwitch(SwitchFeed feed) {
    feedsByAddress.computeIfPresent(
        feed.getAddress(), (_, feeds) -> feeds.remove(feed) && feeds.isEmpty() ? null : feeds);
    closeConnection(feed);
  }

  @Override
  public void checkSwitches(long watermarkMs) {
    connections.values().forEach(FpmConnection::completeTableIfSettled);
  }

  @Override
  public void close() {
    var _ = listener.close();
    connections.values().forEach(FpmConnection::close);
  }

  private void acceptConnection(SocketChannel channel) {
    IpAddress address = IpAddress.of(channel.remoteAddress().getAddress());
    List<SwitchFeed> feeds = feedsByAddress.getOrDefault(address, List.of());
    if (feeds.size() != 1) {
      refusals.logWarning(
          "refused an FPM connection from %s, which is the address of %d switches of this feed; state each switch's source address under addresses"
              .formatted(address, feeds.size()));
      var _ = channel.close();
      return;
    }
    closeConnection(feeds.getFirst());
    connections.put(
        feeds.getFirst(), FpmConnection.attachTo(channel, feeds.getFirst(), config, loop));
  }

  private void closeConnection(SwitchFeed feed) {
    FpmConnection connection = connections.remove(feed);
    if (connection != null) {
      connection.close();
    }
  }
}
