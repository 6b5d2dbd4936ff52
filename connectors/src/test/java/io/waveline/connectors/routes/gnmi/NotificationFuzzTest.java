package io.waveline.connectors.routes.gnmi;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.waveline.common.Json;
import io.waveline.common.testing.FuzzInputs;
import io.waveline.connectors.routes.feed.SingleSwitchSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

/** The target GNMI of bin/fuzz. */
public final class NotificationFuzzTest {
  @Test
  void mutatedInputIsParsedOrRefused() throws IOException {
    FuzzInputs.assertMutationsAreParsed(createSeeds(), NotificationFuzzTest::fuzzerTestOneInput);
  }

  /** Writes the seeds to the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    FuzzInputs.writeCorpus(createSeeds(), Path.of(arguments[1]));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    SingleSwitchSource source = new SingleSwitchSource();
    AftTree tree =
        new AftTree(source.getTable(), Json.MAPPER.readValue("{}", GnmiConfig.class), true);
    NotificationReader.applyNotification(GnmiSourceTest.createInitialLeaves().build(), tree);
    try {
      tree.applyNotification(Gnmi.Notification.parseFrom(input));
    } catch (InvalidProtocolBufferException | IllegalArgumentException | JacksonException _) {
      return;
    }
    source.publishChanges();
  }

  private static List<byte[]> createSeeds() {
    String json =
        """
        {"next-hop-groups": {"next-hop-group": [{"id": 7, "next-hops": {"next-hop": [
          {"index": 1, "state": {"weight": 3}}]}}]},
         "ipv4-unicast": {"ipv4-entry": [{"prefix": "10.2.0.0/16", "state": {"next-hop-group": 7}}]}}
        """;
    return List.of(
        GnmiSourceTest.createInitialLeaves().build().toByteArray(),
        FakeGnmiServer.createLeaves(FakeGnmiServer.AFT_PATH)
            .addDelete(FakeGnmiServer.parsePath("next-hops/next-hop[index=2]/interface-ref"))
            .addUpdate(
                Gnmi.Update.newBuilder()
                    .setVal(
                        Gnmi.TypedValue.newBuilder().setJsonIetfVal(ByteString.copyFromUtf8(json))))
            .build()
            .toByteArray());
  }
}
