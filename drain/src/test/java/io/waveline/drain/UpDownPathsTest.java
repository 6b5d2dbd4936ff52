package io.waveline.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the search through the reduced graph with one through all switches. */
class UpDownPathsTest {
  private static final int POD_COUNT = 3;
  private static final int RACKS_PER_POD = 7;
  private static final int PLANE_COUNT = 2;

  @Test
  void findsTheFirstLostRackOfTheWholeFabric() {
    Random random = new Random(64);
    int lostCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      Topology topology = createTopology(random);
      BitSet excludedLinks = new BitSet();
      random
          .ints(random.nextInt(6), topology.getHostLinkCount(), topology.getLinkCount())
          .forEach(excludedLinks::set);
      OperationBudget budget = new OperationBudget(Long.MAX_VALUE);
      UpDownPaths paths =
          new UpDownPaths(
              new PathGraph(topology, excludedLinks, budget), excludedLinks::get, budget);
      for (int link :
          IntStream.range(0, topology.getLinkCount())
              .filter(other -> !topology.isHostLink(other) || topology.isMultihomedLink(other))
              .toArray()) {
        int source = topology.getSourceDevice(2 * link);
        BitSet lostRacks =
            findRacks(topology, source, other -> other != link && excludedLinks.get(other));
        lostRacks.andNot(
            findRacks(topology, source, other -> other == link || excludedLinks.get(other)));
        OptionalInt lostRack = paths.findLostRack(link, excludedLinks::get);

        assertThat(lostRack)
            .as("trial %d, link %s", trial, topology.getLinkId(link))
            .isEqualTo(lostRacks.stream().findFirst());
        lostCount += lostRack.isPresent() ? 1 : 0;
      }
    }
    assertThat(lostCount).isGreaterThan(500);
  }

  /** A state is twice the device, plus 1 once the path has descended. */
  private static BitSet findRacks(Topology topology, int source, IntPredicate isExcluded) {
    BitSet racks = new BitSet();
    BitSet visitedStates = new BitSet();
    IntArrayList stack = IntArrayList.of(2 * source);
    while (!stack.isEmpty()) {
      int state = stack.popInt();
      int device = state >> 1;
      racks.set(device, topology.getTier(device) == 1);
      for (int egress : topology.listEgressLinks(device).toArray()) {
        int neighbor = topology.getTargetDevice(egress);
        int step = topology.getTier(neighbor) - topology.getTier(device);
        int nextState = 2 * neighbor + (step < 0 ? 1 : state & 1);
        if (!topology.isHost(neighbor)
            && !isExcluded.test(egress >> 1)
            && (step <= 0 || (state & 1) == 0)
            && !visitedStates.get(nextState)) {
          visitedStates.set(nextState);
          stack.push(nextState);
        }
      }
    }
    return racks;
  }

  /** Some racks lack uplinks or have a link to their neighbor, and some hosts have two racks. */
  private static Topology createTopology(Random random) {
    TopologyBuilder builder = new TopologyBuilder();
    IntStream.range(0, PLANE_COUNT)
        .forEach(plane -> builder.addDevice(createSwitch("spine" + plane)));
    for (int pod = 0; pod < POD_COUNT; pod++) {
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        String agg = "agg" + pod + "-" + plane;
        builder
            .addDevice(createSwitch(agg))
            .addLink(new Link(agg, agg, 200, "spine" + plane, pod, 100));
      }
      for (int index = 0; index < RACKS_PER_POD; index++) {
        String rack = "rack" + pod + "-" + index;
        String previousRack = "rack" + pod + "-" + (index - 1);
        builder
            .addDevice(createSwitch(rack))
            .addDevice(
                Device.ofHost("h" + rack, "", IpAddress.parse("10.%d.%d.1".formatted(pod, index))))
            .addLink(new Link("h" + rack, "h" + rack, 1, rack, 100, 100));
        if (index > 0 && random.nextInt(5) == 0) {
          builder.addLink(new Link("second" + rack, "h" + rack, 2, previousRack, 101, 100));
        }
        if (index > 0 && random.nextInt(10) == 0) {
          builder.addLink(new Link("peer" + rack, rack, 102, previousRack, 103, 100));
        }
        for (int plane = 0; plane < PLANE_COUNT; plane++) {
          if (index == 0 || random.nextInt(6) > 0) {
            builder.addLink(
                new Link(rack + "-" + plane, rack, plane, "agg" + pod + "-" + plane, index, 100));
          }
        }
      }
    }
    return builder.build();
  }

  private static Device createSwitch(String name) {
    return new Device(name, "switch", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0);
  }
}
