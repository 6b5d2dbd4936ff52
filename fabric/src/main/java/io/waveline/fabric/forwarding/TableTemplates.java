package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recently compiled tables without changes, from which a switch with the same next hops can be
 * patched. Rack switches differ only in their own prefixes, but each has a pair of runs for every
 * rack that lacks an uplink. Which template is found affects only speed. Thread-safe.
 */
final class TableTemplates {
  /** A table with fewer runs is compiled as quickly as it is patched. */
  private static final int MIN_RUN_COUNT = 16;

  /** By hash of the next hops. Threads that race here store valid immutable values. */
  private final @Nullable Template[] templates = new Template[64];

  /** {@code timelineHops} has the next hops of each timeline of {@code table}. */
  record Template(
      int device, PrefixMap<NextHops> routes, DeviceTable table, List<NextHops> timelineHops) {
    /** Returns the table with the groups of another switch, or null if two of them are equal. */
    @Nullable DeviceTable convertTable(Function<NextHops, int[]> getGroup) {
      List<GroupTimeline> timelines = new ArrayList<>();
      for (NextHops nextHops : timelineHops) {
        GroupTimeline.Builder builder = new GroupTimeline.Builder();
        builder.addVersion(RouteRow.INITIAL_TIME_MS, getGroup.apply(nextHops));
        timelines.add(builder.build());
      }
      return timelines.stream().distinct().count() < timelines.size()
          ? null
          : new DeviceTable(table.layout, timelines.toArray(GroupTimeline[]::new), new int[0][]);
    }

    /** Returns the prefixes whose routes differ in {@code otherRoutes}, in non-empty sets. */
    List<PrefixSet> listDifferences(PrefixMap<NextHops> otherRoutes) {
      List<PrefixSet> differences = new ArrayList<>();
      routes.forEachGroup(
          (nextHops, prefixes) ->
              differences.add(prefixes.subtract(otherRoutes.getPrefixes(nextHops))));
      differences.add(otherRoutes.getPrefixes().subtract(routes.getPrefixes()));
      differences.removeIf(PrefixSet::isEmpty);
      return differences;
    }
  }

  @Nullable Template findTemplate(PrefixMap<NextHops> routes) {
    Template template = templates[getIndex(routes)];
    return template != null && template.routes.getValues().equals(routes.getValues())
        ? template
        : null;
  }

  /** {@code table} has been compiled from {@code routes} with {@code getGroup}. */
  void addTemplate(
      int device,
      PrefixMap<NextHops> routes,
      DeviceTable table,
      Function<NextHops, int[]> getGroup) {
    if (table.runStarts.length < MIN_RUN_COUNT) {
      return;
    }
    Map<IntList, NextHops> hopsByGroup = new HashMap<>(Map.of(IntList.of(), NextHops.WITHDRAWN));
    for (NextHops nextHops : routes.getValues()) {
      if (hopsByGroup.put(IntArrayList.wrap(getGroup.apply(nextHops)), nextHops) != null) {
        // The runs do not tell these next hops apart, and another switch may need that.
        return;
      }
    }
    List<NextHops> timelineHops = new ArrayList<>();
    for (GroupTimeline timeline : table.timelines) {
      timelineHops.add(hopsByGroup.get(IntArrayList.wrap(timeline.getLatestGroup())));
    }
    templates[getIndex(routes)] = new Template(device, routes, table, timelineHops);
  }

  private int getIndex(PrefixMap<NextHops> routes) {
    return Math.floorMod(routes.getValues().hashCode(), templates.length);
  }
}
