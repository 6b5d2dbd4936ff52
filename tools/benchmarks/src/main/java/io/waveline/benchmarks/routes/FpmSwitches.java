package io.waveline.benchmarks.routes;

import static java.util.Objects.requireNonNull;

import io.waveline.common.IpAddress;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One FPM connection for each switch, from its own loopback address, with inline next hops. */
final class FpmSwitches implements SimulatedSwitches {
  private static final int PORT = 2620;
  private static final int FIRST_ADDRESS = 0x7f01_0001;

  private final Map<String, List<RouteUpdate>> tables;
  private final Map<String, IpAddress> addresses = new LinkedHashMap<>();
  private final Map<String, Socket> sockets = new HashMap<>();
  private final ByteBuffer frame = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);

  FpmSwitches(Map<String, List<RouteUpdate>> tables) {
    this.tables = tables;
    tables
        .keySet()
        .forEach(name -> addresses.put(name, IpAddress.ofIpv4(FIRST_ADDRESS + addresses.size())));
  }

  @Override
  public String formatConfig() {
    StringBuilder config =
        new StringBuilder("fpm:\n  listen: 127.0.0.1:" + PORT + "\naddresses:\n");
    addresses.forEach((name, address) -> config.append("  %s: %s\n".formatted(name, address)));
    return config.toString();
  }

  @Override
  public void openConnections() throws IOException {
    for (Map.Entry<String, IpAddress> entry : addresses.entrySet()) {
      Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), PORT, entry.getValue().toInetAddress(), 0);
      sockets.put(entry.getKey(), socket);
      sendRoutes(socket, requireNonNull(tables.get(entry.getKey())));
    }
  }

  @Override
  public void sendChange(RouteUpdate update) throws IOException {
    sendRoutes(requireNonNull(sockets.get(update.deviceName())), List.of(update));
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets.values()) {
      socket.close();
    }
  }

  private void sendRoutes(Socket socket, List<RouteUpdate> routes) throws IOException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (RouteUpdate route : routes) {
      encodeRoute(route);
      frames.write(frame.array(), 0, frame.position());
    }
    frames.writeTo(socket.getOutputStream());
  }

  /** Writes RTM_NEWROUTE for the main table, with RTA_DST and RTA_MULTIPATH. */
  private void encodeRoute(RouteUpdate route) {
    byte[] address = route.prefix().address().toInetAddress().getAddress();
    int multipathBytes = 4 + 8 * route.nextHops().length;
    int messageBytes = 16 + 12 + 4 + address.length + multipathBytes;
    frame.clear().putInt(Integer.reverseBytes(0x0101_0004 + messageBytes));
    frame.putInt(messageBytes).putInt(24).putLong(0);
    frame.putInt((address.length == 4 ? 2 : 10) | route.prefix().length() << 8);
    frame.putInt(254 | 1 << 24).putInt(0);
    frame.putInt((4 + address.length) | 1 << 16).put(address);
    frame.putInt(multipathBytes | 9 << 16);
    for (int ifindex : route.nextHops()) {
      frame.putInt(8).putInt(ifindex);
    }
  }
}
