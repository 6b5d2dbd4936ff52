package io.waveline.server.views;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Divides each region's switches by their cabling alone. A pod is a connected set of switches that
 * are at most two links from a host. The region's other switches are its core.
 */
public final class Pods {
  private static final int MAX_POD_TIER = 2;

  private final Topology topology;
  private final List<Pod> pods = new ArrayList<>();
  private final int[] podIndexBySwitch;

  /** A pod or a core. The inventory names neither, so {@code name} is that of one upper switch. */
  public record Pod(String name, String region, boolean core, List<Integer> switches) {}

  public Pods(Topology topology) {
    this.topology = topology;
    podIndexBySwitch = new int[topology.getSwitchCount()];
    Arrays.fill(podIndexBySwitch, Topology.NONE);
    for (int device = 0; device < podIndexBySwitch.length; device++) {
      if (podIndexBySwitch[device] == Topology.NONE) {
        addPod(device);
      }
    }
  }

  List<Pod> listPods() {
    return pods;
  }

  /** Returns the pod of a switch, or of a host's first switch. */
  public Pod getPod(int device) {
    return pods.get(getPodIndex(device));
  }

  /**
   * Returns the pod of the link's lower end, or those of both ends if they are in different
   * regions, as indexes into {@link #listPods}.
   */
  IntStream listLinkPodIndexes(int link) {
    int lower = topology.getSourceDevice(2 * link);
    int upper = topology.getTargetDevice(2 * link);
    return topology.getRegionIndex(lower) == topology.getRegionIndex(upper)
        ? IntStream.of(getPodIndex(lower))
        : IntStream.of(getPodIndex(lower), getPodIndex(upper)).distinct();
  }

  private int getPodIndex(int device) {
    return podIndexBySwitch[topology.isHost(device) ? topology.getAttachedSwitch(device) : device];
  }

  private void addPod(int firstSwitch) {
    boolean isCore = isCoreSwitch(firstSwitch);
    IntArrayList switches = new IntArrayList();
    IntConsumer addSwitch =
        device -> {
          if (!topology.isHost(device)
              && podIndexBySwitch[device] == Topology.NONE
              && isCoreSwitch(device) == isCore
              && topology.getRegionIndex(device) == topology.getRegionIndex(firstSwitch)) {
            podIndexBySwitch[device] = pods.size();
            switches.add(device);
          }
        };
    if (isCore) {
      IntStream.range(0, topology.getSwitchCount()).forEach(addSwitch);
    } else {
      addSwitch.accept(firstSwitch);
      for (int index = 0; index < switches.size(); index++) {
        topology
            .listEgressLinks(switches.getInt(index))
            .map(topology::getTargetDevice)
            .forEach(addSwitch);
      }
    }
    int upperSwitch =
        Collections.min(
            switches,
            Comparator.comparingInt((Integer device) -> -topology.getTier(device))
                .thenComparing(topology::getDeviceName));
    pods.add(
        new Pod(
            topology.getDeviceName(upperSwitch),
            topology.getRegionName(upperSwitch),
            isCore,
            switches));
  }

  private boolean isCoreSwitch(int device) {
    return topology.getTier(device) > MAX_POD_TIER;
  }
}
