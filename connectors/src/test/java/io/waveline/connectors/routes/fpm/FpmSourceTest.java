package io.waveline.connectors.routes.fpm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.connectors.routes.feed.RunningFeed;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchState;
import io.waveline.fabric.Prefix;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The messages have the layout of those of FRR 8.4, which bin/frr-fabric runs. */
@Tag("integration")
final class FpmSourceTest {
  static final int MAIN_TABLE = 254;

  private final SourceLoop loop = new SourceLoop(3);
  private FpmSource source;
  private RunningFeed feed;

  @BeforeEach
  void startSource() throws IOException {
    source = new FpmSource(new FpmConfig(new Endpoint("127.0.0.1", 0), null, null), loop);
    feed = new RunningFeed(loop, source);
  }

  @AfterEach
  void stopSource() {
    feed.close();
  }

  @Test
  void followsATableThroughChangesAndAReconnection() throws Exception {
    try (Socket first = openConnection()) {
      sendFrames(
          first,
          encodeNextHop(10, encodeAttribute(2, encodeInts(12, 3, 11, 1))),
          encodeNextHop(11, encodeAttribute(5, encodeInts(1))),
          encodeNextHop(12, encodeAttribute(5, encodeInts(2))),
          encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(30, encodeInts(10))),
          encodeRoute("2001:db8::/32", MAIN_TABLE, encodeAttribute(30, encodeInts(11))),
          encodeRoute(
              "10.1.0.0/16", MAIN_TABLE, encodeAttribute(0x8009, encodeInts(8, 4, 8 | 1 << 24, 3))),
          encodeRoute("10.2.0.0/16", MAIN_TABLE, encodeAttribute(4, encodeInts(99))),
          encodeRoute("fe80::/64", MAIN_TABLE, encodeAttribute(4, encodeInts(1))),
          encodeRoute(
              "0.0.0.0/0",
              0,
              encodeAttribute(15, encodeInts(1001)),
              encodeAttribute(4, encodeInts(4))));
      feed.waitForRoutes(
          Map.of(
              "0.0.0.0/0",
              "[2, 2, 1]",
              "2001:db8::/32",
              "[1]",
              "10.1.0.0/16",
              "[4, 3, 3]",
              "10.2.0.0/16",
              "unknown"));

      sendFrames(
          first,
          encodeNextHop(11, encodeAttribute(5, encodeInts(4))),
          encodeDeletion("10.2.0.0/16"),
          Bytes.concat(
              encodeDeletion("10.1.0.0/16"),
              encodeRoute("10.1.0.0/16", MAIN_TABLE, encodeAttribute(4, encodeInts(3)))),
          encodeMessage(105, new byte[8], encodeAttribute(1, encodeInts(12))));
      feed.waitForRoutes(
          Map.of("0.0.0.0/0", "unknown", "2001:db8::/32", "[4]", "10.1.0.0/16", "[3]"));

      // A switch that has lost power connects again while its former connection seems open.
      try (Socket second = openConnection()) {
        feed.waitForUnknown(SwitchState.SYNCHRONIZING);
        sendFrames(
            second, encodeRoute("10.3.0.0/16", MAIN_TABLE, encodeAttribute(4, encodeInts(1))));
        feed.waitForRoutes(Map.of("10.3.0.0/16", "[1]"));
      }
      feed.waitForUnknown(SwitchState.DISCONNECTED);
    }
  }

  @Test
  void multipathRouteThatZebraHasNotInstalledIsUnknown() throws Exception {
    byte[] route = encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(9, encodeInts(8, 1, 8, 2)));
    int protocolOffset = 21;
    try (Socket zebra = openConnection()) {
      route[protocolOffset] = 2;
      sendFrames(zebra, route);
      feed.waitForRoutes(Map.of("0.0.0.0/0", "unknown"));

      route[protocolOffset] = (byte) 186;
      sendFrames(zebra, route);
      feed.waitForRoutes(Map.of("0.0.0.0/0", "[1, 2]"));
    }
  }

  /** The frames after each flap are those that FRR 8.4.4 sent. */
  @Test
  void groupIsUnknownAfterACarrierFlapUntilZebraInstallsItAgain() throws Exception {
    byte[] connected = encodeNextHop(5, encodeAttribute(5, encodeInts(2)));
    byte[] group = encodeGroup(30, List.of(1, 2, 3));
    Map<String, String> routes = new HashMap<>(Map.of("10.0.2.0/24", "[2]", "10.8.0.0/16", "[2]"));
    try (Socket zebra = openConnection()) {
      sendFrames(zebra, connected, encodeGateway(1), encodeGateway(2), encodeGateway(3), group);
      // A change and the first table can both have a next hop.
      sendFrames(zebra, encodeGateway(3), encodeGroupRoute("10.0.2.0/24", 5));
      sendFrames(zebra, encodeGroupRoute("10.8.0.0/16", 22), encodeGroupRoute("10.9.0.0/16", 30));
      routes.put("10.9.0.0/16", "[1, 2, 3]");
      feed.waitForRoutes(routes);

      // Zebra has not passed a short flap on, and installs only the connected route's next hop.
      sendFrames(zebra, connected);
      routes.putAll(Map.of("10.8.0.0/16", "unknown", "10.9.0.0/16", "unknown"));
      feed.waitForRoutes(routes);

      sendFrames(zebra, Bytes.concat(encodeGateway(2), group, connected));
      routes.putAll(Map.of("10.8.0.0/16", "[2]", "10.9.0.0/16", "[1, 2, 3]"));
      feed.waitForRoutes(routes);

      sendFrames(zebra, encodeGroup(31, List.of(1, 3)), encodeGroupRoute("10.9.0.0/16", 31));
      routes.put("10.9.0.0/16", "[1, 3]");
      feed.waitForRoutes(routes);
      sendFrames(zebra, encodeGateway(2), encodeGroupRoute("10.9.0.0/16", 30));
      routes.put("10.9.0.0/16", "unknown");
      feed.waitForRoutes(routes);
    }
  }

  /**
   * Zebra keeps each group that it has installed, and the kernel drops its members without carrier.
   */
  @Test
  void routeIsTheKernelsOrUnknownThroughCarrierFlapsAndReconnections() throws Exception {
    Random random = new Random(1);
    for (int connection = 0; connection < 2; connection++) {
      List<Integer> upPorts = new ArrayList<>(List.of(1, 2, 3, 4));
      List<List<Integer>> zebraGroups = new ArrayList<>();
      List<List<Integer>> kernelGroups = new ArrayList<>();
      try (Socket zebra = openConnection()) {
        sendFrames(
            zebra, upPorts.stream().map(FpmSourceTest::encodeGateway).toArray(byte[][]::new));
        for (int step = 0; step < 10; step++) {
          if (!zebraGroups.contains(upPorts)) {
            sendFrames(zebra, encodeGroup(30 + zebraGroups.size(), upPorts));
            zebraGroups.add(List.copyOf(upPorts));
            kernelGroups.add(new ArrayList<>(upPorts));
          }
          int index = zebraGroups.indexOf(upPorts);
          String stepPrefix = "10." + step + ".0.0/16";
          sendFrames(
              zebra,
              encodeGroupRoute("0.0.0.0/0", 30 + index),
              encodeDeletion("10." + Math.max(0, step - 1) + ".0.0/16"),
              encodeRoute(stepPrefix, MAIN_TABLE, encodeAttribute(4, encodeInts(1))));
          String expected =
              kernelGroups.get(index).equals(upPorts) ? upPorts.toString() : "unknown";
          feed.waitForRoutes(Map.of("0.0.0.0/0", expected, stepPrefix, "[1]"));

          Integer port = random.nextInt(2, 5);
          if (upPorts.remove(/* element */ port)) {
            kernelGroups.forEach(group -> group.remove(/* element */ port));
          } else {
            upPorts.add(port);
            upPorts.sort(null);
            sendFrames(zebra, encodeGateway(port));
          }
        }
      }
      feed.waitForUnknown(SwitchState.DISCONNECTED);
    }
  }

  /** The kernel's group has lost port 2 before the connection. A healthy switch sends the same. */
  @Test
  @ExpectedFailure(bug = "known-18", message = "the kernel's route")
  void knowsNoGroupThatLostAMemberBeforeTheConnection() throws Exception {
    try (Socket zebra = openConnection()) {
      sendFrames(zebra, encodeGateway(1), encodeGateway(2), encodeGroup(30, List.of(1, 2)));
      sendFrames(zebra, encodeGroupRoute("0.0.0.0/0", 30));

      assertKernelRouteOrUnknown("[1]");
    }
  }

  /**
   * The kernel has a group in the order of its members' ids. Without groups, zebra sends the same.
   */
  @Test
  @ExpectedFailure(bug = "known-18", message = "the kernel's route")
  void knowsNoInlineOrderThatDiffersFromTheKernelsGroup() throws Exception {
    try (Socket zebra = openConnection()) {
      sendFrames(
          zebra, encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(9, encodeInts(8, 1, 8, 2))));

      assertKernelRouteOrUnknown("[2, 1]");
    }
  }

  private void assertKernelRouteOrUnknown(String kernelNextHops) throws InterruptedException {
    feed.waitUntil(() -> feed.published.findRoutes().isPresent());
    assertThat(feed.published.findRoutes().orElseThrow().get("0.0.0.0/0"))
        .as("the kernel's route")
        .isIn(kernelNextHops, "unknown");
  }

  @Test
  void changeDuringAPauseOfTheConnectorMakesThePauseUnknown() throws Exception {
    try (Socket zebra = openConnection()) {
      sendFrames(zebra, encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(4, encodeInts(1))));
      feed.waitForRoutes(Map.of("0.0.0.0/0", "[1]"));
      Semaphore resumption = new Semaphore(0);
      loop.getEventLoop().execute(resumption::acquireUninterruptibly);
      while (!resumption.hasQueuedThreads()) {
        Thread.sleep(1);
      }
      long changeMs = System.currentTimeMillis();

      sendFrames(zebra, encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(4, encodeInts(2))));
      Thread.sleep(1_100);
      resumption.release();

      feed.waitForUnknown(SwitchState.SYNCHRONIZING);
      assertThat(feed.published.getUnknownSinceMs()).isLessThanOrEqualTo(changeMs);
      feed.waitForRoutes(Map.of("0.0.0.0/0", "[2]"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "01020004, expected version 1 and type 1",
    "01010000, length 0",
    "0101000800000000, a length is 0",
    "0101001410000000180000000000000000000000, a field is truncated"
  })
  void closesAConnectionWithAnInvalidFrame(String frame, String expectedReason) throws Exception {
    try (Socket zebra = openConnection()) {
      zebra.getOutputStream().write(HexFormat.of().parseHex(frame));

      feed.waitForLoss(expectedReason);
      assertThat(zebra.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** FRR 10.3 never reports the deletion of a route that another program has added. */
  @ParameterizedTest
  @CsvSource({"false, unknown", "true, [2]"})
  void knowsAKernelRouteOverAGatewayOnlyIfItsDeletionIsReported(
      boolean isReported, String expectedNextHops) throws Exception {
    SourceLoop otherLoop = new SourceLoop(3);
    source =
        new FpmSource(new FpmConfig(new Endpoint("127.0.0.1", 0), null, isReported), otherLoop);
    byte[] interfaceRoute =
        encodeRoute("10.1.0.0/24", MAIN_TABLE, encodeAttribute(4, encodeInts(1)));
    byte[] inlineRoute =
        encodeRoute(
            "10.2.0.0/24",
            MAIN_TABLE,
            encodeAttribute(4, encodeInts(2)),
            encodeAttribute(5, encodeInts(2)));
    byte[] groupRoute = encodeGroupRoute("10.3.0.0/24", 22);
    // The protocol RTPROT_KERNEL.
    List.of(interfaceRoute, inlineRoute, groupRoute).forEach(route -> route[21] = 2);
    try (RunningFeed otherFeed = new RunningFeed(otherLoop, source);
        Socket zebra = openConnection()) {
      sendFrames(zebra, encodeGateway(2), interfaceRoute, inlineRoute, groupRoute);

      otherFeed.waitForRoutes(
          Map.of(
              "10.1.0.0/24",
              "[1]",
              "10.2.0.0/24",
              expectedNextHops,
              "10.3.0.0/24",
              expectedNextHops));
    }
  }

  private Socket openConnection() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), source.getPort());
  }

  private static void sendFrames(Socket socket, byte[]... frames) throws IOException {
    for (byte[] frame : frames) {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(4).putInt(0x0101_0004 + frame.length).array());
      socket.getOutputStream().write(frame);
    }
  }

  static byte[] encodeNextHop(int id, byte[] attribute) {
    return encodeMessage(104, new byte[8], encodeAttribute(1, encodeInts(id)), attribute);
  }

  /** The next hop over {@code port} has the id 20 + {@code port}. */
  private static byte[] encodeGateway(int port) {
    return encodeNextHop(
        20 + port,
        Bytes.concat(encodeAttribute(5, encodeInts(port)), encodeAttribute(6, encodeInts(port))));
  }

  private static byte[] encodeGroup(int id, List<Integer> ports) {
    int[] members = ports.stream().flatMapToInt(port -> IntStream.of(20 + port, 0)).toArray();
    return encodeNextHop(id, encodeAttribute(2, encodeInts(members)));
  }

  private static byte[] encodeGroupRoute(String prefix, int id) {
    return encodeRoute(prefix, MAIN_TABLE, encodeAttribute(30, encodeInts(id)));
  }

  static byte[] encodeDeletion(String prefix) {
    byte[] message = encodeRoute(prefix, MAIN_TABLE);
    message[4] = 25;
    return message;
  }

  static byte[] encodeRoute(String text, int tableId, byte[]... attributes) {
    Prefix prefix = Prefix.parse(text);
    return encodeMessage(
        24,
        encodeInts(
            (prefix.address().isIpv4() ? 2 : 10) | prefix.length() << 8, tableId | 1 << 24, 0),
        encodeAttribute(1, prefix.address().toInetAddress().getAddress()),
        Bytes.concat(attributes));
  }

  private static byte[] encodeMessage(int type, byte[]... parts) {
    byte[] body = Bytes.concat(parts);
    return Bytes.concat(encodeInts(16 + body.length, type, 0, 0), body);
  }

  static byte[] encodeAttribute(int type, byte[] value) {
    return Bytes.concat(encodeInts((4 + value.length) | type << 16), value);
  }

  static byte[] encodeInts(int... values) {
    ByteBuffer buffer = ByteBuffer.allocate(4 * values.length).order(ByteOrder.LITTLE_ENDIAN);
    buffer.asIntBuffer().put(values);
    return buffer.array();
  }
}
