package io.waveline.detector;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds racks that a drain would separate although each keeps uplinks. Routes in a Clos fabric go
 * up and then down, so two racks need a switch above that both reach.
 */
final class UpDownPaths {
  private UpDownPaths() {}

  /**
   * Returns a sentence if {@code link} is on the last path to a rack without the links of any one
   * of {@code exclusions}. Each of those selects a subset of the one before.
   */
  static Optional<String> describeLostPath(
      Topology topology, int link, List<IntPredicate> exclusions) {
    int source = topology.getSourceDevice(2 * link);
    for (IntPredicate isExcluded : exclusions) {
      BitSet kept =
          findReachable(topology, source, other -> other == link || isExcluded.test(other), 1, -1);
      if (listRacks(topology).allMatch(kept::get)) {
        break;
      }
      BitSet reachable =
          findReachable(topology, source, other -> other != link && isExcluded.test(other), 1, -1);
      OptionalInt lostRack =
          listRacks(topology).filter(rack -> reachable.get(rack) && !kept.get(rack)).findFirst();
      if (lostRack.isPresent()) {
        return Optional.of(
            "%s would keep no healthy path to %s, given the other drains and faults."
                .formatted(
                    topology.getDeviceName(source), topology.getDeviceName(lostRack.getAsInt())));
      }
    }
    return Optional.empty();
  }

  private static IntStream listRacks(Topology topology) {
    return IntStream.range(0, topology.getSwitchCount())
        .filter(device -> topology.getTier(device) == 1);
  }

  /**
   * Makes one pass for each of {@code tierSteps}, upward for 1 and downward for -1, from everything
   * that the earlier passes have reached. Every pass follows the links within a tier.
   */
  static BitSet findReachable(
      Topology topology, int source, IntPredicate isUnavailable, int... tierSteps) {
    BitSet reached = new BitSet();
    reached.set(source);
    IntArrayList queue = IntArrayList.of(source);
    for (int tierStep : tierSteps) {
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
