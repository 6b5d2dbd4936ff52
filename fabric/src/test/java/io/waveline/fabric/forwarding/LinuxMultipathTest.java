package io.waveline.fabric.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.Tracer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LinuxMultipathTest {
  private static final int FIRST_IFINDEX = 10;

  /** tools/lab/multipath_vectors.py recorded the vectors from a kernel. */
  @Test
  void tracesTheNextHopsThatTheKernelSelected() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/resources/linux-multipath.csv"));
    assertThat(lines).hasSizeGreaterThan(200);
    FlowBatch batch = new FlowBatch();
    for (String line : lines.subList(1, lines.size())) {
      String[] fields = line.split(",", -1);
      FlowKey key =
          new FlowKey(
              IpAddress.parse(fields[2]),
              IpAddress.parse(fields[3]),
              Integer.parseInt(fields[4]),
              Integer.parseInt(fields[5]),
              Integer.parseInt(fields[6]));
      Topology topology =
          Topology.decode(createTopology(fields[8], fields[0], fields[2], fields[3]).encode());
      int[] nextHops =
          Arrays.stream(fields[1].split(" "))
              .mapToInt(port -> FIRST_IFINDEX + Integer.parseInt(port))
              .toArray();
      RoutingHistory history = new RoutingHistory();
      history.apply(
          RouteBatch.of(
              List.of(
                  new RouteUpdate(0, "router", Prefix.containing(key.destination(), 8), nextHops)),
              10));
      Tracer tracer = new Tracer(history.getView(topology, 1, 10));
      batch.clear();
      batch.add(key, 5, 5);
      batch.add(key.reverse(), 5, 5);
      tracer.trace(batch);

      assertThat(
              IntStream.of(
                      batch.getDataPaths().getHop(0, 1),
                      batch.getAckPaths().getHop(1, 1),
                      tracer.traceFlow(key, 5, 5).hops().get(1).directedLinks()[0])
                  .map(topology::getSourceIfindex))
          .as(line)
          .containsOnly(FIRST_IFINDEX + Integer.parseInt(fields[7]));
    }
  }

  @Test
  void selectsTheNextMemberFromEachRoundedThreshold() {
    for (int memberCount = 2; memberCount <= 64; memberCount++) {
      assertThat(LinuxMultipath.selectMember(0, memberCount)).isZero();
      assertThat(LinuxMultipath.selectMember(Integer.MAX_VALUE, memberCount))
          .isEqualTo(memberCount - 1);
      for (int member = 1; member < memberCount; member++) {
        int threshold = (int) Math.round(0x1p31 * member / memberCount);
        assertThat(LinuxMultipath.selectMember(threshold - 1, memberCount)).isEqualTo(member - 1);
        assertThat(LinuxMultipath.selectMember(threshold, memberCount)).isEqualTo(member);
      }
    }
  }

  @Test
  void refusesTheSeedThatTheKernelReplaces() {
    assertThatThrownBy(() -> createTopology("3", "0", "10.0.0.1", "10.0.1.1"))
        .hasMessageContaining("ecmp_seed");
  }

  /** The kernel hashes the outer packet, whose UDP source port no record states. */
  @Test
  void tracesAllUplinksOfAVtep() {
    Topology underlay = createTopology("3", "12345", "10.0.0.1", "10.0.1.1");
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < underlay.getDeviceCount(); index++) {
      Device device = underlay.getDevice(index);
      builder.addDevice(
          device.isHost() ? device : device.withVtepAddress(IpAddress.ofIpv4(0xc633_6401 + index)));
    }
    IntStream.range(0, underlay.getLinkCount())
        .mapToObj(underlay::getLink)
        .forEach(builder::addLink);
    Topology overlay = builder.build();
    RoutingHistory history = new RoutingHistory();
    int[] uplinks = IntStream.range(FIRST_IFINDEX, FIRST_IFINDEX + 7).toArray();
    history.apply(
        RouteBatch.of(
            List.of(new RouteUpdate(0, "router", Prefix.parse("0.0.0.0/0"), uplinks)), 10));
    FlowKey key =
        new FlowKey(IpAddress.parse("10.0.0.1"), IpAddress.parse("10.0.1.1"), 40_000, 443, 6);

    Tracer tracer = new Tracer(history.getView(overlay, 1, 10));

    assertThat(tracer.traceFlow(key, 5, 5).hops().get(1).directedLinks())
        .as("possible uplinks of an encapsulated flow")
        .hasSameSizeAs(uplinks);
  }

  private static Topology createTopology(
      String policy, String seed, String source, String destination) {
    String devices =
        """
        name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
        router,tor,east,,linux_policy%s,%s,,
        peer,tor,east,,opaque,,,
        source,host,east,%s,,,,
        destination,host,east,%s,,,,
        """
            .formatted(policy, seed, source, destination);
    StringBuilder links =
        new StringBuilder(
            """
        id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
        first,source,1,router,1,10
        last,destination,1,peer,1,10
        """);
    for (int ifindex = FIRST_IFINDEX; ifindex < FIRST_IFINDEX + 7; ifindex++) {
      links.append("L%1$d,router,%1$d,peer,%1$d,10\n".formatted(ifindex));
    }
    return Topology.parse(devices.getBytes(UTF_8), links.toString().getBytes(UTF_8));
  }
}
