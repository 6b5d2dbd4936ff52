package io.waveline.window;

import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A {@link WindowMaintenance} by the indexes of one topology. Immutable. */
public final class MaintainedLinks {
  static final MaintainedLinks NONE = new MaintainedLinks();

  /** The end of a maintenance that applies to the window. */
  static final long ACTIVE = Long.MAX_VALUE;

  /** Latest first. */
  private final SortedMap<Long, BitSet> linksByEndMs = new TreeMap<>(Comparator.reverseOrder());

  private final BitSet allLinks = new BitSet();
  private final BitSet activeLinks = new BitSet();
  private final BitSet activeDevices = new BitSet();

  private MaintainedLinks() {}

  MaintainedLinks(Map<MaintenanceTarget, Long> endMsByTarget, Topology topology) {
    linksByEndMs.put(ACTIVE, activeLinks);
    endMsByTarget.forEach(
        (target, endMs) -> {
          target
              .listLinks(topology)
              .forEach(linksByEndMs.computeIfAbsent(endMs, _ -> new BitSet())::set);
          if (endMs == ACTIVE) {
            target.listDevices(topology).forEach(activeDevices::set);
          }
        });
    linksByEndMs.values().forEach(allLinks::or);
  }

  /** Returns whether no link is in maintenance, or has recently been. */
  public boolean isEmpty() {
    return allLinks.isEmpty();
  }

  public boolean containsLink(int link) {
    return activeLinks.get(link);
  }

  /** Returns false for {@link Topology#NONE}. */
  public boolean containsDevice(int device) {
    return device != Topology.NONE && activeDevices.get(device);
  }

  /** Returns the links that are in maintenance, or have recently been. */
  public IntStream listRecentLinks() {
    return allLinks.stream();
  }

  public IntStream listLinks() {
    return activeLinks.stream();
  }

  /**
   * Returns the end of the latest maintenance of {@code link}: {@link Long#MAX_VALUE} while it
   * lasts, and {@link Long#MIN_VALUE} without a recent one.
   */
  public long getEndMs(int link) {
    if (allLinks.get(link)) {
      for (Map.Entry<Long, BitSet> entry : linksByEndMs.entrySet()) {
        if (entry.getValue().get(link)) {
          return entry.getKey();
        }
      }
    }
    return Long.MIN_VALUE;
  }

  /**
   * Returns the time before which a flow on one of {@code directedLinks} is no evidence. While only
   * some of them are in maintenance the flow stays evidence, which those links can explain. After
   * its maintenance a link explains nothing, so the flows that may have met it are excluded.
   */
  public long findExclusionEndMs(int[] directedLinks) {
    long exclusionEndMs = Long.MIN_VALUE;
    int activeCount = 0;
    for (int directedLink : directedLinks) {
      long endMs = getEndMs(directedLink >> 1);
      if (endMs == ACTIVE) {
        activeCount++;
      } else {
        exclusionEndMs = Math.max(exclusionEndMs, endMs);
      }
    }
    return activeCount > 0 && activeCount == directedLinks.length ? ACTIVE : exclusionEndMs;
  }
}
