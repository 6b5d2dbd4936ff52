package io.waveline.detector.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairOrderTest {
  private static final int RACK_COUNT = 40;

  private final Topology topology = createTopology();

  /** All links of a failing spine but that of the last rack, and then a weaker, unrelated fault. */
  private final List<String> strongestFirst =
      Stream.concat(
              IntStream.range(0, RACK_COUNT - 1).mapToObj(rack -> "r" + rack + "-s0"),
              Stream.of("r39-s1"))
          .toList();

  @Test
  void anUnrelatedFaultFollowsTheStrongestLinkOfAFailingSwitch() {
    assertThat(FairOrder.interleaveByDevice(strongestFirst, topology::findLink, topology))
        .startsWith("r0-s0", "r39-s1", "r1-s0", "r2-s0")
        .containsExactlyInAnyOrderElementsOf(strongestFirst);
  }

  @Test
  void selectsTheStrongestLinksAndAnUnrelatedFault() {
    assertThat(FairOrder.selectItems(strongestFirst, 4, topology::findLink, _ -> false, topology))
        .containsExactly("r0-s0", "r1-s0", "r2-s0", "r39-s1");
  }

  @Test
  void explainedLinksYieldOnlyInTheSecondHalf() {
    assertThat(
            FairOrder.selectItems(
                strongestFirst, 4, topology::findLink, id -> !id.matches("r[57]-s0"), topology))
        .containsExactly("r0-s0", "r1-s0", "r5-s0", "r7-s0");
  }

  @Test
  void takesTurnsAmongGroups() {
    assertThat(FairOrder.interleaveByGroup(List.of(10, 11, 12, 20, 13, 21, 30), item -> item / 10))
        .containsExactly(10, 20, 30, 11, 21, 12, 13);
  }

  private static Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int spine = 0; spine < 2; spine++) {
      builder.addDevice(createSwitch("s" + spine, "spine"));
    }
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      builder.addDevice(createSwitch("r" + rack, "tor"));
      for (int spine = 0; spine < 2; spine++) {
        builder.addLink(
            new Link("r" + rack + "-s" + spine, "r" + rack, 1 + spine, "s" + spine, 1 + rack, 40));
      }
    }
    return builder.build();
  }

  private static Device createSwitch(String name, String role) {
    return new Device(name, role, "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0);
  }
}
