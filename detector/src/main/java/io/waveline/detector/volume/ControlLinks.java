package io.waveline.detector.volume;

import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * The links with which a link is compared, because a hash divides the same flows among them: the
 * other cables of its bundle or host, or else the parallel links of its lower switch.
 */
public final class ControlLinks {
  private static final Map<Topology, ControlLinks> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** More controls add little precision. */
  private static final int MAX_CONTROL_COUNT = 7;

  /** By link: the controls of its direction 0. */
  private final int[][] controls;

  private ControlLinks(Topology topology) {
    ParallelLinks parallel = ParallelLinks.of(topology);
    controls = new int[topology.getLinkCount()][];
    Arrays.setAll(
        controls,
        link ->
            listGroup(link, topology, parallel)
                .filter(other -> other != 2 * link)
                .limit(MAX_CONTROL_COUNT)
                .toArray());
  }

  public static ControlLinks of(Topology topology) {
    return CACHE.computeIfAbsent(topology, ControlLinks::new);
  }

  /** Returns the directed links that correspond to direction 0 of {@code link}. Do not modify. */
  public int[] getControls(int link) {
    return controls[link];
  }

  public int[] listDirectedControls(int directedLink) {
    return IntStream.of(controls[directedLink >> 1])
        .map(control -> control ^ (directedLink & 1))
        .toArray();
  }

  private static IntStream listGroup(int link, Topology topology, ParallelLinks parallel) {
    int source = topology.getSourceDevice(2 * link);
    if (topology.isRedundantLink(link)) {
      return IntStream.of(topology.listRedundantLinks(link))
          .map(other -> 2 * other + (topology.getSourceDevice(2 * other) == source ? 0 : 1));
    }
    if (topology.isHostLink(link)) {
      return IntStream.empty();
    }
    int upward =
        topology.getTier(source) > topology.getTier(topology.getTargetDevice(2 * link)) ? 1 : 0;
    int upper = topology.getTargetDevice(2 * link + upward);
    return topology
        .listEgressLinks(topology.getSourceDevice(2 * link + upward))
        .filter(other -> parallel.areAlternatives(upper, topology.getTargetDevice(other)))
        .map(other -> other ^ upward);
  }
}
