package io.waveline.connectors.routes.fpm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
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
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Semaphore;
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
    source = new FpmSource(new FpmConfig(new Endpoint("127.0.0.1", 0), null), loop);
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
