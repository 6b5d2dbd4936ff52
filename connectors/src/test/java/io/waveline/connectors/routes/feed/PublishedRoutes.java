package io.waveline.connectors.routes.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A fabric of two switches, and what the batches so far state about its switch {@code leaf}. */
public final class PublishedRoutes {
  public static final int PORT_COUNT = 4;

  private final Map<String, String> routes = new TreeMap<>();
  private boolean isKnown;
  private long watermarkMs = Long.MIN_VALUE;
  private long unknownSinceMs = Long.MAX_VALUE;

  /** Port {@code EthernetN} of the leaf has the ifindex N plus {@code ifindexOffset}. */
  public static Topology createTopology(int ifindexOffset, String leafFeed) {
    TopologyBuilder builder = new TopologyBuilder();
    IpAddress address = IpAddress.parse("127.0.0.1");
    builder.addDevice(
        new Device("leaf", "tor", leafFeed, address, EcmpHash.CRC32, 0, SamplingMode.NONE, 0));
    builder.addDevice(
        new Device("spine", "spine", "other", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    for (int port = 1; port <= PORT_COUNT; port++) {
      builder.addLink(
          new Link(
              "L" + port,
              "leaf",
              port + ifindexOffset,
              "spine",
              port,
              100,
              "Ethernet" + port,
              "",
              false));
    }
    return builder.build();
  }

  public static FeedSettings createSettings() {
    return new FeedSettings(List.of("own"), Map.of(), List.of(), false);
  }

  void applyBatch(RouteBatch batch) {
    for (RouteUpdate update : batch.expandPrefixes().getUpdates()) {
      assertThat(update.timeMs()).isBetween(watermarkMs + 1, batch.getWatermarkMs());
      switch (update.kind()) {
        case SNAPSHOT -> {
          routes.clear();
          isKnown = true;
        }
        case UNKNOWN -> {
          isKnown = false;
          unknownSinceMs = update.timeMs();
        }
        case ROUTE ->
            routes.compute(
                update.prefix().toString(),
                (_, _) -> update.nextHops().length == 0 ? null : formatNextHops(update.nextHops()));
        default -> throw new AssertionError(update);
      }
    }
    watermarkMs = batch.getWatermarkMs();
  }

  /** Returns nothing while the switch is unknown. */
  public Optional<Map<String, String>> findRoutes() {
    return isKnown ? Optional.of(routes) : Optional.empty();
  }

  public long getUnknownSinceMs() {
    return unknownSinceMs;
  }

  public long getWatermarkMs() {
    return watermarkMs;
  }

  private static String formatNextHops(int[] ifindexes) {
    return new NextHops(ifindexes).isUnknown() ? "unknown" : Arrays.toString(ifindexes);
  }
}
