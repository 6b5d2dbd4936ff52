package io.waveline.connectors.routes.fpm;

import static io.waveline.connectors.routes.fpm.FpmSourceTest.MAIN_TABLE;
import static io.waveline.connectors.routes.fpm.FpmSourceTest.encodeAttribute;
import static io.waveline.connectors.routes.fpm.FpmSourceTest.encodeDeletion;
import static io.waveline.connectors.routes.fpm.FpmSourceTest.encodeInts;
import static io.waveline.connectors.routes.fpm.FpmSourceTest.encodeNextHop;
import static io.waveline.connectors.routes.fpm.FpmSourceTest.encodeRoute;

import com.google.common.primitives.Bytes;
import io.netty.buffer.Unpooled;
import io.waveline.common.InvalidInputException;
import io.waveline.common.testing.FuzzInputs;
import io.waveline.connectors.routes.feed.SingleSwitchSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The target NETLINK of bin/fuzz. */
public final class NetlinkFuzzTest {
  @Test
  void mutatedInputIsParsedOrRefused() throws IOException {
    FuzzInputs.assertMutationsAreParsed(createSeeds(), NetlinkFuzzTest::fuzzerTestOneInput);
  }

  /** Writes the seeds to the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    FuzzInputs.writeCorpus(createSeeds(), Path.of(arguments[1]));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    SingleSwitchSource source = new SingleSwitchSource();
    try {
      new NetlinkDecoder(source.getTable(), MAIN_TABLE, /* trustsKernelRoutes= */ false)
          .readMessages(Unpooled.wrappedBuffer(input), 0);
    } catch (InvalidInputException _) {
      return;
    }
    source.publishChanges();
  }

  private static List<byte[]> createSeeds() {
    return List.of(
        Bytes.concat(
            encodeNextHop(10, encodeAttribute(2, encodeInts(12, 3, 11, 1))),
            encodeNextHop(11, encodeAttribute(5, encodeInts(1))),
            encodeNextHop(12, encodeAttribute(5, encodeInts(2))),
            encodeRoute("0.0.0.0/0", MAIN_TABLE, encodeAttribute(30, encodeInts(10)))),
        Bytes.concat(
            encodeRoute("2001:db8::/32", MAIN_TABLE, encodeAttribute(4, encodeInts(1))),
            encodeRoute("10.1.0.0/16", MAIN_TABLE, encodeAttribute(9, encodeInts(8, 4, 8, 3))),
            encodeDeletion("2001:db8::/32")));
  }
}
