package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The directed links that the routes at the end of a view use; a bundle is represented by its
 * leader. It is shared by all views with the same routes at their end. Thread-safe.
 */
final class UsedLinks {
  private final Topology topology;
  private final DestinationClasses classes;
  private final DeviceTable[] tables;
  private final BitSet routedLinks;
  private final BitSet switchesWithUnknownRoute = new BitSet();
  private volatile @Nullable BitSet unroutedLinks;
  private @Nullable BitSet carryingLinks;

  UsedLinks(
      Topology topology, DestinationClasses classes, DeviceTable[] tables, BitSet routedLinks) {
    this.routedLinks = routedLinks;
    this.topology = topology;
    this.classes = classes;
    this.tables = tables;
    for (int device = 0; device < tables.length; device++) {
      switchesWithUnknownRoute.set(device, tables[device].hasUnknownRoute);
    }
  }

  boolean hasUnknownRoute(int device) {
    return switchesWithUnknownRoute.get(device);
  }

  /** Returns the undirected links between switches of which some direction is not routedLinks. */
  BitSet getUnroutedLinks() {
    BitSet links = unroutedLinks;
    if (links == null) {
      links = new BitSet();
      int count = topology.getDirectedLinkCount();
      for (int link = routedLinks.nextClearBit(0);
          link < count;
          link = routedLinks.nextClearBit(link + 1)) {
        if (!topology.isHostLink(link >> 1)
            && !routedLinks.get(topology.getBundles().getLeader(link))) {
          links.set(link >> 1);
        }
      }
      unroutedLinks = links;
    }
    return links;
  }

  /** Returns the links that are a next hop toward some host. */
  BitSet getRoutedLinks() {
    return routedLinks;
  }

  /** Returns the links that are on a path between two hosts. */
  synchronized BitSet getCarryingLinks() {
    if (carryingLinks == null) {
      carryingLinks = findCarryingLinks();
    }
    return carryingLinks;
  }

  /**
   * Propagates the destination classes from the switches with hosts along the routes. Such a switch
   * is visited once. Any other is visited again when more classes reach it, which happens at most
   * once for each hop of the longest path.
   */
  private BitSet findCarryingLinks() {
    BitSet links = new BitSet(topology.getDirectedLinkCount());
    ClassRanges[] forwardedClasses = new ClassRanges[tables.length];
    BitSet hostSwitches = new BitSet();
    IntArrayFIFOQueue queue = new IntArrayFIFOQueue();
    for (int device = 0; device < tables.length; device++) {
      int[] attachedClasses = classes.getAttachedClasses(device);
      forwardedClasses[device] = ClassRanges.EMPTY;
      if (attachedClasses.length > 0) {
        forwardedClasses[device] = ClassRanges.createComplement(attachedClasses, classes.size());
        hostSwitches.set(device);
        queue.enqueue(device);
      }
    }
    BitSet queuedSwitches = new BitSet();
    while (!queue.isEmpty()) {
      int device = queue.dequeueInt();
      queuedSwitches.clear(device);
      splitByGroup(tables[device], forwardedClasses[device])
          .forEach(
              (group, bounds) -> {
                ClassRanges ranges = new ClassRanges(bounds.toIntArray());
                for (int link : group) {
                  if (link < 0) {
                    continue;
                  }
                  links.set(link);
                  int target = topology.getTargetDevice(link);
                  if (!topology.isHost(target)
                      && !hostSwitches.get(target)
                      && !forwardedClasses[target].containsAll(ranges)) {
                    forwardedClasses[target] = forwardedClasses[target].unite(ranges);
                    if (!queuedSwitches.get(target)) {
                      queuedSwitches.set(target);
                      queue.enqueue(target);
                    }
                  }
                }
              });
    }
    return links;
  }

  /** Returns the bounds of the parts of {@code ranges} that each latest group of a table has. */
  private Map<IntList, IntArrayList> splitByGroup(DeviceTable table, ClassRanges ranges) {
    Map<IntList, IntArrayList> boundsByGroup = new HashMap<>();
    IntArrayList[] boundsByTimeline = new IntArrayList[table.timelines.length];
    Arrays.setAll(
        boundsByTimeline,
        index ->
            boundsByGroup.computeIfAbsent(
                IntArrayList.wrap(table.timelines[index].getLatestGroup()),
                _ -> new IntArrayList()));
    int[] starts = table.runStarts;
    for (int index = 0; index < ranges.bounds.length; index += 2) {
      int start = ranges.bounds[index];
      int end = ranges.bounds[index + 1];
      for (int run = SortedArrays.findFloorIndex(starts, start);
          run < starts.length && starts[run] < end;
          run++) {
        ClassRanges.appendRange(
            boundsByTimeline[table.layout.timelineIndexes[run]],
            Math.max(start, starts[run]),
            run + 1 < starts.length ? Math.min(end, starts[run + 1]) : end);
      }
    }
    boundsByGroup.values().removeIf(IntArrayList::isEmpty);
    return boundsByGroup;
  }
}
