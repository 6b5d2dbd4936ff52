package io.waveline.detector.localization;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class UplinkOrdersTest {
  @Test
  void namesTheSwitchWhoseUplinksAreExchanged() {
    assertThat(listIrregularSwitches(rack -> rack == 3)).containsExactly("rack3");
  }

  @Test
  void namesNoSwitchIfTheCablingHasNoPattern() {
    assertThat(listIrregularSwitches(rack -> rack % 2 == 0)).isEmpty();
  }

  private static List<String> listIrregularSwitches(IntPredicate isExchanged) {
    TopologyBuilder builder = new TopologyBuilder();
    addSwitch(builder, "spine0", "spine", 100);
    addSwitch(builder, "spine1", "spine", 101);
    for (int rack = 0; rack < 6; rack++) {
      String name = "rack" + rack;
      addSwitch(builder, name, "tor", rack);
      builder.addDevice(Device.ofHost("host" + rack, "", IpAddress.ofIpv4((10 << 24) + rack)));
      builder.addLink(new Link("host" + rack, "host" + rack, 1, name, 1, 10));
      for (int spine = 0; spine < 2; spine++) {
        int ifindex = 10 + (isExchanged.test(rack) ? 1 - spine : spine);
        builder.addLink(new Link(name + "-" + spine, name, ifindex, "spine" + spine, rack + 1, 40));
      }
    }
    Topology topology = builder.build();
    return UplinkOrders.findIrregularSwitches(topology).stream()
        .map(topology::getDeviceName)
        .toList();
  }

  private static void addSwitch(TopologyBuilder builder, String name, String role, int index) {
    builder.addDevice(
        new Device(
            name,
            role,
            "",
            IpAddress.ofIpv4((11 << 24) + index),
            EcmpHash.MURMUR3,
            0,
            SamplingMode.NONE,
            0));
  }
}
