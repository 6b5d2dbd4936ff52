package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * One switch's forwarding over the span of a view, with longest prefix match already resolved: runs
 * of destination classes, each with its timeline. Equal timelines are one object. The value for the
 * switch's own hosts is arbitrary, since they are delivered directly.
 */
public final class DeviceTable {
  static final DeviceTable EMPTY =
      new DeviceTable(
          RunLayout.of(new int[] {0}, new int[] {0}),
          new GroupTimeline[] {GroupTimeline.NO_ROUTE},
          new int[0][]);

  /** The first class of each run, starting with 0. */
  public final int[] runStarts;

  final RunLayout layout;

  /** The timelines to which {@link #layout} refers. */
  final GroupTimeline[] timelines;

  /** The time of the last change, or {@link Long#MIN_VALUE}. */
  public final long lastChangeMs;

  /** The time before which the switch had no routes at all, or {@link Long#MIN_VALUE}. */
  public final long firstRouteMs;

  /** The members of all groups in force at the end of the view. */
  private final int[] routedLinks;

  /** The groups at the end of the view of all routes to networks, even if they select no host. */
  final int[][] networkGroups;

  /** See {@link RoutingView#hasUnknownRoute}. */
  final boolean hasUnknownRoute;

  /** See {@link RoutingView#getUnknownUntilMs}. */
  final long unknownUntilMs;

  DeviceTable(RunLayout layout, GroupTimeline[] timelines, int[][] networkGroups) {
    this(layout, timelines, networkGroups, Long.MIN_VALUE);
  }

  private DeviceTable(
      RunLayout layout, GroupTimeline[] timelines, int[][] networkGroups, long unknownUntilMs) {
    this.unknownUntilMs = unknownUntilMs;
    this.networkGroups = networkGroups;
    this.layout = layout;
    runStarts = layout.starts;
    this.timelines = timelines;
    long lastMs = Long.MIN_VALUE;
    long firstMs = Long.MAX_VALUE;
    IntOpenHashSet links = new IntOpenHashSet();
    for (GroupTimeline timeline : timelines) {
      lastMs = Math.max(lastMs, timeline.getLastChangeMs());
      firstMs = Math.min(firstMs, timeline.getFirstRouteMs());
      for (int link : timeline.getLatestGroup()) {
        links.add(link);
      }
    }
    lastChangeMs = lastMs;
    firstRouteMs = Math.min(firstMs, lastMs);
    routedLinks = links.toIntArray();
    hasUnknownRoute = links.contains(GroupTimeline.AMBIGUOUS);
  }

  public GroupTimeline getTimeline(int destinationClass) {
    return timelines[
        layout.timelineIndexes[SortedArrays.findFloorIndex(runStarts, destinationClass)]];
  }

  /** Returns this table with all routes unknown during {@code spans}. */
  DeviceTable maskSpans(TimeSpans spans) {
    if (spans.isEmpty()) {
      return this;
    }
    return new DeviceTable(
        layout,
        Arrays.stream(timelines)
            .map(timeline -> timeline.maskSpans(spans))
            .toArray(GroupTimeline[]::new),
        networkGroups,
        spans.getEndMs());
  }

  List<int[]> listNetworkGroups(int directedLink) {
    return Arrays.stream(networkGroups)
        .filter(group -> IntArrayList.wrap(group).contains(directedLink))
        .toList();
  }

  void setRoutedLinks(BitSet target, boolean isRouted) {
    for (int directedLink : routedLinks) {
      if (directedLink >= 0) {
        target.set(directedLink, isRouted);
      }
    }
  }
}
