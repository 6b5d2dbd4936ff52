package io.waveline.detector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import org.junit.jupiter.api.Test;

class WideSwitchTest {
  /** Each sibling costs one likelihood test for each candidate and window. */
  @Test
  void costOfACandidateStopsGrowingWithThePortsOfItsSwitch() {
    assertThat(countSiblings(25_000))
        .as("siblings of one candidate")
        .isLessThan(2 * countSiblings(2_500));
  }

  private static int countSiblings(int portCount) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index <= portCount; index++) {
      builder.addDevice(
          new Device("s" + index, "switch", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    }
    for (int index = 1; index <= portCount; index++) {
      builder.addLink(new Link("L" + index, "s0", index, "s" + index, 1, 100));
    }
    Topology topology = builder.build();
    return Siblings.listGroups(topology, 0)
        .map(group -> Siblings.listSiblings(topology, 0, group).length)
        .sum();
  }
}
