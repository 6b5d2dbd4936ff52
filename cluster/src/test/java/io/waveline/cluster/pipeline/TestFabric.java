package io.waveline.cluster.pipeline;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Racks of one host each below a single spine, and reproducible messages of their switches. */
public final class TestFabric {
  static final int RACK_COUNT = 64;
  public static final Topology TOPOLOGY = buildTopology(RACK_COUNT);

  private TestFabric() {}

  static List<RouteUpdate> createRoutes(long timeMs) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      updates.add(new RouteUpdate(timeMs, "t" + rack, Prefix.parse("0.0.0.0/0"), new int[] {2}));
      updates.add(
          new RouteUpdate(
              timeMs, "spine", Prefix.parse("10.0." + rack + ".0/24"), new int[] {rack + 1}));
    }
    return updates;
  }

  static FlowMessage createMessage(int rack, long sequence, long exportTimeMs, int recordCount) {
    SplittableRandom random = new SplittableRandom(exportTimeMs * RACK_COUNT + rack);
    FlowMessageWriter writer =
        new FlowMessageWriter().start(getExporter(rack), 0, sequence, exportTimeMs);
    FlowRecord record = new FlowRecord();
    for (int index = 0; index < recordCount; index++) {
      record.setAddresses(
          getHost(rack), getHost((rack + random.nextInt(1, RACK_COUNT)) % RACK_COUNT));
      record.protocol = 6;
      record.sourcePort = random.nextInt(30_000, 60_000);
      record.destinationPort = 443;
      record.packets = random.nextInt(1_000, 2_000);
      record.octets = 1_400 * record.packets;
      record.endUs = 1_000 * (exportTimeMs - 500);
      record.startUs = record.endUs - 1_000L * random.nextInt(100, 200);
      writer.addRecord(record);
    }
    return writer.finish();
  }

  static IpAddress getExporter(int rack) {
    return IpAddress.ofIpv4(0x0a01_0000 + rack);
  }

  static IpAddress getHost(int rack) {
    return IpAddress.ofIpv4(0x0a00_0001 + (rack << 8));
  }

  /** Returns {@link #TOPOLOGY} with some switches in a route feed of their own. */
  static Topology assignRouteFeed(String feedName, List<String> switchNames) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < TOPOLOGY.getDeviceCount(); index++) {
      Device device = TOPOLOGY.getDevice(index);
      builder.addDevice(device.withRouteFeed(switchNames.contains(device.name()) ? feedName : ""));
    }
    IntStream.range(0, TOPOLOGY.getLinkCount())
        .mapToObj(TOPOLOGY::getLink)
        .forEach(builder::addLink);
    return builder.build();
  }

  static Topology buildTopology(int rackCount) {
    return buildTopology(rackCount, _ -> "");
  }

  static Topology buildTopology(int rackCount, IntFunction<String> getRackRegion) {
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(
        new Device("spine", "spine", "", null, EcmpHash.MURMUR3, 1, SamplingMode.NONE, 0));
    for (int rack = 0; rack < rackCount; rack++) {
      String name = "t" + rack;
      builder
          .addDevice(
              new Device(
                  name,
                  "tor",
                  getRackRegion.apply(rack),
                  getExporter(rack),
                  EcmpHash.MURMUR3,
                  rack,
                  SamplingMode.FLOW,
                  1))
          .addDevice(Device.ofHost("h" + rack, getRackRegion.apply(rack), getHost(rack)))
          .addLink(new Link("edge" + rack, "h" + rack, 1, name, 1, 25))
          .addLink(new Link("core" + rack, name, 2, "spine", rack + 1, 100));
    }
    return builder.build();
  }

  /** Returns one sender's version of a datagram of the first rack. */
  static FlowMessage createCopy(
      ExportProtocol protocol,
      int window,
      int sequence,
      long payloadHash,
      int recordCount,
      int undecodedBytes) {
    IpAddress exporter = getExporter(0);
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(
                protocol,
                exporter.high(),
                exporter.low(),
                0,
                0,
                sequence,
                PipelineCluster.getWindowStartMs(window));
    for (int index = 0; index < recordCount; index++) {
      writer.addRecord(new FlowRecord());
    }
    return writer.finish(payloadHash, 1, undecodedBytes);
  }
}
