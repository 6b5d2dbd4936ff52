package io.waveline.detector.partition;

import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Cuts the switches, which are in locality order, into pods. A pod ends with its region, and where
 * no host and no link up to tier 2 connects earlier switches with later ones. The switches above
 * tier 2 between two such pods form one more. All cables of a host or a bundle are in one pod.
 */
final class PodFinder {
  private static final int MAX_POD_TIER = 2;

  /**
   * A leaf-spine fabric is one connected component, so a pod also ends after the rack that gives it
   * this many links.
   */
  private static final int MAX_POD_LINK_COUNT = 8_192;

  private PodFinder() {}

  static List<LinkRange> findPods(Topology topology) {
    int switchCount = topology.getSwitchCount();
    int[] lastConnectedSwitches = findLastConnectedSwitches(topology, topology.getLinkCount());
    int[] lastRackSwitches = findLastConnectedSwitches(topology, topology.getHostLinkCount());
    List<LinkRange> pods = new ArrayList<>();
    LinkRange pod = createEmptyRange(topology);
    int lastConnected = 0;
    int lastOfRack = 0;
    for (int device = 0; device < switchCount; device++) {
      LinkRange links = findLinks(topology, device, pod);
      boolean isInCore =
          device > 0
              && Math.min(topology.getTier(device - 1), topology.getTier(device)) > MAX_POD_TIER;
      if (device == 0) {
        pod = links;
      } else if (links.region() != pod.region()
          || (device > lastConnected && !isInCore)
          || (device > lastOfRack && pod.getLinkCount() >= MAX_POD_LINK_COUNT)) {
        pods.add(pod);
        pod = links;
      } else {
        pod = pod.extendTo(links);
      }
      lastConnected = Math.max(lastConnected, lastConnectedSwitches[device]);
      lastOfRack = Math.max(lastOfRack, lastRackSwitches[device]);
    }
    pods.add(pod);
    return List.copyOf(pods);
  }

  /** Returns, by switch, the last switch that a link below {@code endLink} connects it with. */
  private static int[] findLastConnectedSwitches(Topology topology, int endLink) {
    int[] lastSwitches = new int[topology.getSwitchCount()];
    Arrays.setAll(lastSwitches, device -> device);
    for (int link = topology.getHostCount(); link < endLink; link++) {
      int lower = getOwningSwitch(topology, link);
      int upper = topology.getTargetDevice(2 * link);
      if (topology.getTier(upper) <= MAX_POD_TIER
          && topology.getRegionIndex(lower) == topology.getRegionIndex(upper)) {
        int first = Math.min(lower, upper);
        lastSwitches[first] = Math.max(lastSwitches[first], Math.max(lower, upper));
      }
    }
    return lastSwitches;
  }

  /** Returns the lower end of {@code link}, or the first switch of its host. */
  private static int getOwningSwitch(Topology topology, int link) {
    int device = topology.getSourceDevice(2 * link);
    return topology.isHost(device) ? topology.getAttachedSwitch(device) : device;
  }

  private static LinkRange createEmptyRange(Topology topology) {
    return new LinkRange(
        0,
        new IndexRange(0, 0),
        new IndexRange(0, 0),
        new IndexRange(topology.getHostCount(), topology.getHostCount()),
        new IndexRange(topology.getHostLinkCount(), topology.getHostLinkCount()));
  }

  /** Returns the links of {@code device}, which follow those of {@code previous}. */
  private static LinkRange findLinks(Topology topology, int device, LinkRange previous) {
    IntPredicate isOwned = link -> getOwningSwitch(topology, link) == device;
    return new LinkRange(
        topology.getRegionIndex(device),
        new IndexRange(device, device + 1),
        findNextRange(previous.hostLinks(), topology.getHostCount(), isOwned),
        findNextRange(previous.furtherHostLinks(), topology.getHostLinkCount(), isOwned),
        findNextRange(previous.switchLinks(), topology.getLinkCount(), isOwned));
  }

  private static IndexRange findNextRange(IndexRange previous, int limit, IntPredicate isOwned) {
    int end = previous.end();
    while (end < limit && isOwned.test(end)) {
      end++;
    }
    return new IndexRange(previous.end(), end);
  }
}
