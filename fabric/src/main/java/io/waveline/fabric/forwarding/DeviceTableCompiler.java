package io.waveline.fabric.forwarding;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.DestinationClasses.Range;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves longest prefix match for one switch in a single pass over its sorted routes. A stack
 * holds the prefixes that contain the current one.
 */
final class DeviceTableCompiler {
  /** A prefix with fewer host bits is a loopback address or a point-to-point subnet. */
  private static final int MIN_NETWORK_HOST_BITS = 3;

  private final Topology topology;
  private final DestinationClasses classes;
  private final int device;

  private final Map<NextHops, int[]> groups = new HashMap<>();
  private final Map<GroupTimeline, GroupTimeline> sharedTimelines = new HashMap<>();

  /** The latest timeline of one row for each group; full tables repeat a few of them. */
  private final Map<NextHops, SingleChange> singleChanges = new HashMap<>();

  private final List<OpenPrefix> openPrefixes = new ArrayList<>();
  private final IntArrayList runStarts = new IntArrayList();
  private final List<GroupTimeline> runTimelines = new ArrayList<>();

  /** The first class that no run covers yet. */
  private int nextClass;

  private record OpenPrefix(int end, GroupTimeline timeline) {}

  private record SingleChange(long timeMs, GroupTimeline timeline) {}

  DeviceTableCompiler(Topology topology, DestinationClasses classes, int device) {
    this.topology = topology;
    this.classes = classes;
    this.device = device;
    openPrefixes.add(new OpenPrefix(classes.size(), GroupTimeline.NO_ROUTE));
  }

  /** Returns null if routes differ within a destination class, so that finer classes are needed. */
  @Nullable DeviceTable compileTable(DeviceRoutes routes, Function<Prefix, Range> findRange) {
    Set<NextHops> networkHops = new HashSet<>();
    for (int row = 0, endRow; row < routes.size(); row = endRow) {
      Prefix prefix = routes.prefixes[row];
      endRow = routes.findEndRow(row);
      if ((prefix.address().isIpv4() ? 32 : 128) - prefix.length() >= MIN_NETWORK_HOST_BITS) {
        networkHops.add(routes.nextHops[endRow - 1]);
      }
      Range range = findRange.apply(prefix);
      if (skipOwnClasses(range.start(), range.end()) == range.end()) {
        continue;
      }
      coverClassesBefore(range.start());
      GroupTimeline timeline =
          createTimeline(routes, row, endRow).overlay(openPrefixes.getLast().timeline());
      if (!range.isPartial()) {
        openPrefixes.add(new OpenPrefix(range.end(), timeline));
      } else if (!timeline.equals(openPrefixes.getLast().timeline())) {
        return null;
      }
    }
    coverClassesBefore(classes.size());
    return runStarts.isEmpty()
        ? DeviceTable.EMPTY
        : new DeviceTable(
            runStarts.toIntArray(),
            runTimelines.toArray(GroupTimeline[]::new),
            networkHops.stream()
                .map(this::resolveGroup)
                .map(group -> Arrays.stream(group).filter(member -> member >= 0).toArray())
                .toArray(int[][]::new));
  }

  private void coverClassesBefore(int endClass) {
    while (openPrefixes.size() > 1 && openPrefixes.getLast().end() <= endClass) {
      OpenPrefix closed = openPrefixes.removeLast();
      appendRun(closed.end(), closed.timeline());
    }
    appendRun(endClass, openPrefixes.getLast().timeline());
  }

  private void appendRun(int endClass, GroupTimeline timeline) {
    // The switch's own hosts join the preceding run, which makes the tables of racks identical.
    int start = skipOwnClasses(nextClass, endClass);
    if (start < endClass && (runStarts.isEmpty() || !runTimelines.getLast().equals(timeline))) {
      runStarts.add(runStarts.isEmpty() ? 0 : start);
      runTimelines.add(sharedTimelines.computeIfAbsent(timeline, Function.identity()));
    }
    nextClass = endClass;
  }

  private int skipOwnClasses(int start, int end) {
    while (start < end && classes.isAttached(start, device)) {
      start++;
    }
    return start;
  }

  private GroupTimeline createTimeline(DeviceRoutes routes, int startRow, int endRow) {
    boolean isSingleChange = endRow == startRow + 1;
    SingleChange known = isSingleChange ? singleChanges.get(routes.nextHops[startRow]) : null;
    if (known != null && known.timeMs() == routes.timesMs[startRow]) {
      return known.timeline();
    }
    GroupTimeline.Builder builder = new GroupTimeline.Builder();
    for (int row = startRow; row < endRow; row++) {
      builder.addVersion(
          routes.timesMs[row], groups.computeIfAbsent(routes.nextHops[row], this::resolveGroup));
    }
    GroupTimeline timeline = builder.build();
    if (isSingleChange) {
      singleChanges.put(
          routes.nextHops[startRow], new SingleChange(routes.timesMs[startRow], timeline));
    }
    return timeline;
  }

  /** A bundle, named by its own ifindex or by a member's, is represented by its leader. */
  private void addMembers(int ifindex, IntArrayList members) {
    Bundles bundles = topology.getBundles();
    int port = topology.findEgressLink(device, ifindex);
    int[] lagLinks =
        port == Topology.NONE ? bundles.findEgressLinks(device, ifindex) : IntArrays.EMPTY_ARRAY;
    int first = lagLinks.length == 0 ? port : lagLinks[0];
    if (first == Topology.NONE || topology.isHostLink(first >> 1)) {
      members.add(Topology.NONE);
    } else if (lagLinks.length == 0) {
      members.add(bundles.getLeader(port));
    } else {
      for (int link : lagLinks) {
        if (bundles.getLeader(link) == link) {
          members.add(link);
        }
      }
    }
  }

  private int[] resolveGroup(NextHops nextHops) {
    IntArrayList members = new IntArrayList(nextHops.ifindexes.length);
    for (int ifindex : nextHops.ifindexes) {
      addMembers(ifindex, members);
    }
    int[] links = members.toIntArray();
    boolean isUniform = links.length > 1;
    for (int link : links) {
      isUniform &= link == links[0];
    }
    if (nextHops.isUnknown()) {
      return GroupTimeline.createUnknownGroup(links);
    }
    return isUniform ? Arrays.copyOf(links, 1) : links;
  }
}
