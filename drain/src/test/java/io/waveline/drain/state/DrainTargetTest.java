package io.waveline.drain.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainTargetTest {
  @ParameterizedTest
  @CsvSource({
    "server, leaf, L, 11, L1",
    "host, tor, L, 11, L1",
    "server, tor, L, 11, L1",
    "server, leaf, cable, 11, cable1",
    "host, tor, cable, 11, cable1",
    "server, tor, L, 12,"
  })
  void findsItsCableAfterARename(
      String host, String rack, String idPrefix, int ifindex, String expectedId) {
    Topology original = createBond("host", "leaf", "L", 11);
    Topology renamed = createBond(host, rack, idPrefix, ifindex);

    int link = DrainTarget.of(original, original.findLink("L1")).findLink(renamed);

    assertThat(link == Topology.NONE ? null : renamed.getLinkId(link)).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"host, cable, 11, cable1", "server, cable, 12, L1", "server, L, 12, L1 (removed)"})
  void neverHasTheIdOfAnotherCable(String host, String idPrefix, int ifindex, String expectedId) {
    Topology original = createBond("host", "leaf", "L", 11);
    DrainTarget target = DrainTarget.of(original, original.findLink("L1"));

    assertThat(target.findLinkId(createBond(host, "leaf", idPrefix, ifindex)))
        .isEqualTo(expectedId);
  }

  private static Topology createBond(String host, String rack, String idPrefix, int secondIfindex) {
    return new TopologyBuilder()
        .addDevice(new Device(rack, "tor", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0))
        .addDevice(Device.ofHost(host, "", IpAddress.parse("10.0.0.1")))
        .addLink(new Link(idPrefix + 0, host, 1, rack, 10, 25))
        .addLink(new Link(idPrefix + 1, host, 1, rack, secondIfindex, 25))
        .build();
  }
}
