package io.waveline.relay;

import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Network;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/** Asks nodes whether their cluster has a member at one of the configured HTTP addresses. */
final class MemberProbe implements Connection.Handler {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int NODES_PER_REQUEST = 3;

  private final EventLoop loop;
  private final Network network;
  private final List<Endpoint> configuredAddresses;
  private final Consumer<Frame.Members> onMatch;
  private List<Connection> connections = List.of();
  private boolean isResolving;

  MemberProbe(
      EventLoop loop,
      Network network,
      List<Endpoint> configuredAddresses,
      Consumer<Frame.Members> onMatch) {
    this.loop = loop;
    this.network = network;
    this.configuredAddresses = configuredAddresses;
    this.onMatch = onMatch;
  }

  /** Asks a few of {@code nodes}, and abandons the previous request. */
  void sendRequest(List<Endpoint> nodes) {
    closeConnections();
    connections =
        loop.getRandom()
            .ints(0, nodes.size())
            .distinct()
            .limit(Math.min(NODES_PER_REQUEST, nodes.size()))
            .mapToObj(index -> network.connect(nodes.get(index), CONNECT_TIMEOUT_MS, this))
            .toList();
    connections.forEach(connection -> FrameCodec.send(connection, new Frame.MembersRequest()));
  }

  void closeConnections() {
    connections.forEach(Connection::close);
    connections = List.of();
  }

  @Override
  public void onFrame(Connection connection, byte[] data) {
    if (FrameCodec.decode(data) instanceof Frame.Members members
        && members.historyId() != Frame.NO_HISTORY
        && !isResolving) {
      isResolving = true;
      loop.offload(
          () -> hasConfiguredAddress(members),
          isMatch -> {
            isResolving = false;
            if (isMatch) {
              onMatch.accept(members);
            }
          });
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {}

  /** Blocks to resolve names. */
  private boolean hasConfiguredAddress(Frame.Members members) {
    List<InetSocketAddress> resolved =
        configuredAddresses.stream().map(Endpoint::toSocketAddress).toList();
    return members.httpAddresses().stream()
        .map(Endpoint::toSocketAddress)
        .anyMatch(resolved::contains);
  }
}
