package io.waveline.connectors.routes.gnmi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.waveline.common.InvalidInputException;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens gRPC channels with the configured credentials. Switches behind a gateway share one. */
final class GnmiChannels {
  /** RFC 9113 recommends that a server allow at least this many streams on a connection. */
  private static final int MAX_STREAMS_PER_CHANNEL = 100;

  /** A switch may send its whole table as one JSON value. */
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  private record Destination(Endpoint endpoint, String serverName) {}

  /** A channel, and the number of switches that use it. */
  final class SharedChannel {
    private final Destination destination;
    private final ManagedChannel channel;
    private int switchCount;

    private SharedChannel(Destination destination) {
      this.destination = destination;
      channel = openChannel(destination);
    }

    ManagedChannel getChannel() {
      return channel;
    }

    void releaseChannel() {
      if (--switchCount == 0) {
        latestChannels.remove(destination, this);
        channel.shutdownNow();
      }
    }
  }

  private final GnmiConfig config;
  private final Path configFile;
  private final SourceLoop loop;

  /** Null for plaintext. One context for all channels saves its memory for each switch. */
  private final @Nullable SslContext sslContext;

  private final Map<Destination, SharedChannel> latestChannels = new HashMap<>();

  GnmiChannels(GnmiConfig config, Path configFile, SourceLoop loop) throws IOException {
    this.config = config;
    this.configFile = configFile;
    this.loop = loop;
    sslContext = Boolean.TRUE.equals(config.plaintext()) ? null : createSslContext();
    var _ = createHeaders();
  }

  SharedChannel acquireChannel(Endpoint endpoint, String serverName) {
    SharedChannel shared =
        latestChannels.compute(
            new Destination(endpoint, serverName),
            (destination, latest) ->
                latest == null || latest.switchCount == MAX_STREAMS_PER_CHANNEL
                    ? new SharedChannel(destination)
                    : latest);
    shared.switchCount++;
    return shared;
  }

  /** Reads the password anew, so that it can be replaced while the connector runs. */
  Metadata createHeaders() throws IOException {
    Metadata headers = new Metadata();
    String username = config.username();
    String passwordFile = config.passwordFile();
    if (username != null && passwordFile != null) {
      Path file = configFile.resolveSibling(passwordFile);
      String password =
          new String(Files.readAllBytes(file), UTF_8).replaceAll("^\\uFEFF|[\r\n]+$", "");
      if (!password.matches("[ -~]+") || !username.matches("[ -~]+")) {
        throw new InvalidInputException(
            "username and the password in " + file + " must each be one line of printable ASCII");
      }
      headers.put(Metadata.Key.of("username", Metadata.ASCII_STRING_MARSHALLER), username);
      headers.put(Metadata.Key.of("password", Metadata.ASCII_STRING_MARSHALLER), password);
    }
    return headers;
  }

  private SslContext createSslContext() throws IOException {
    SslContextBuilder builder = GrpcSslContexts.forClient();
    String caFile = config.caFile();
    String certificateFile = config.certificateFile();
    String keyFile = config.keyFile();
    try {
      if (caFile != null) {
        builder.trustManager(configFile.resolveSibling(caFile).toRealPath().toFile());
      }
      if (certificateFile != null && keyFile != null) {
        builder.keyManager(
            configFile.resolveSibling(certificateFile).toRealPath().toFile(),
            configFile.resolveSibling(keyFile).toRealPath().toFile());
      }
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException(configFile + ": gnmi: " + failure.getMessage());
    }
    return builder.build();
  }

  private ManagedChannel openChannel(Destination destination) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(destination.endpoint().host(), destination.endpoint().port())
            .eventLoopGroup(loop.getEventLoop())
            .channelType(NioSocketChannel.class)
            .executor(loop.getEventLoop())
            .disableRetry()
            .disableServiceConfigLookUp()
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .withOption(ChannelOption.SO_KEEPALIVE, true);
    loop.getKeepaliveOptions().forEach(builder::withOption);
    if (!destination.serverName().isEmpty()) {
      builder.overrideAuthority(destination.serverName());
    }
    return (sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext)).build();
  }
}
