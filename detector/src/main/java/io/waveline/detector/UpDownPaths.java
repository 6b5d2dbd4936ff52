package io.waveline.detector;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Finds racks that a drain would separate although each keeps uplinks. Routes in a Clos fabric go
 * up and then down, so two racks need a switch above that both reach.
 */
final class UpDownPaths {
  private UpDownPaths() {}

  /** Returns a sentence if {@code link} is on the last available path to a rack. */
  static Optional<String> describeLostPath(
      RoutingView routing, int link, IntPredicate isUnavailable) {
    Topology topology = routing.getTopology();
    if (!routing.isRoutedEitherWay(link)) {
      return Optional.empty();
    }
    int source = topology.getSourceDevice(2 * link);
    BitSet lostSwitches =
        findReachable(topology, source, other -> other != link && isUnavailable.test(other));
    lostSwitches.andNot(
        findReachable(topology, source, other -> other == link || isUnavailable.test(other)));
    return lostSwitches.stream()
        .filter(device -> topology.getTier(device) == 1)
        .mapToObj(
            rack ->
                "%s would keep no healthy path to %s, given the other drains and faults."
                    .formatted(topology.getDeviceName(source), topology.getDeviceName(rack)))
        .findFirst();
  }

  private static BitSet findReachable(Topology topology, int source, IntPredicate isUnavailable) {
    BitSet reached = new BitSet();
    reached.set(source);
    IntArrayList queue = IntArrayList.of(source);
    // The second pass descends from everything that the first has reached.
    for (int tierStep : new int[] {1, -1}) {
      for (int head = 0; head < queue.size(); head++) {
        int device = queue.getInt(head);
        for (int port = 0; port < topology.getPortCount(device); port++) {
          int egress = topology.getEgressLink(device, port);
          int neighbor = topology.getTargetDevice(egress);
          if (!topology.isHost(neighbor)
              && !reached.get(neighbor)
              && tierStep * (topology.getTier(neighbor) - topology.getTier(device)) >= 0
              && !isUnavailable.test(egress >> 1)) {
            reached.set(neighbor);
            queue.add(neighbor);
          }
        }
      }
    }
    return reached;
  }
}
