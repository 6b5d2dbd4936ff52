package io.waveline.window;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import java.util.List;

/** Exporting switches around one core switch, with one host each and no routes. */
public final class StarFabric {
  public static final long START_MS = 1_800_000_000_000L;

  private final Topology topology;
  private final RoutingHistory history = new RoutingHistory();

  public StarFabric(int exporterCount) {
    this(exporterCount, 0);
  }

  /** The first {@code retiredCount} switches have no sampling mode. */
  public StarFabric(int exporterCount, int retiredCount) {
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(
        new Device("core", "spine", "r", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0));
    for (int index = 0; index < exporterCount; index++) {
      builder.addDevice(
          new Device(
              "s" + index,
              "tor",
              "r",
              getExporter(index),
              EcmpHash.MURMUR3,
              index,
              index < retiredCount ? SamplingMode.NONE : SamplingMode.FLOW,
              1));
      builder.addDevice(Device.ofHost("h" + index, "r", IpAddress.ofIpv4(0x0a000001 + index)));
      builder.addLink(new Link("edge" + index, "h" + index, 1, "s" + index, 1, 25));
      builder.addLink(new Link("core" + index, "s" + index, 2, "core", index + 1, 100));
    }
    topology = builder.build();
    history.apply(RouteBatch.of(List.of(), START_MS + 86_400_000));
  }

  public static IpAddress getExporter(int index) {
    return IpAddress.ofIpv4(0x0b000001 + index);
  }

  public WindowContext createContext(int windowIndex) {
    return createContext(windowIndex, this);
  }

  /** {@code previous} has the topology of the window before. */
  public WindowContext createContext(int windowIndex, StarFabric previous) {
    return WindowContext.create(
        START_MS + 5_000L * windowIndex,
        topology,
        previous.topology,
        history,
        AnalysisSettings.DEFAULT);
  }
}
