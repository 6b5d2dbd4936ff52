package io.waveline.fabric.forwarding;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.CoverageIndex.Coverage;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one switch's routes over a span. It takes the runs of an earlier table for the classes
 * that no given change affects. The others get their latest groups, and then an earlier version for
 * each change that is reverted.
 */
final class DeviceTableCompiler {
  /** Each range reads all groups and changes. Above this many reads, the ranges become one. */
  private static final long MAX_READ_COUNT = 1 << 14;

  private final Topology topology;
  private final CoverageIndex coverages;
  private final int device;
  private final PrefixMap<NextHops> finalTable;
  private final List<RouteChange> changes;
  private final Map<NextHops, int[]> groups = new HashMap<>();

  /** New timelines share these arrays with the ones that are kept. */
  @SuppressWarnings("UndefinedEquals") // The strategy compares the arrays by content.
  private final ObjectOpenCustomHashSet<int[]> previousGroups =
      new ObjectOpenCustomHashSet<>(IntArrays.HASH_STRATEGY);

  /** {@code changes} are those of the span, and lead to {@code finalTable}. */
  DeviceTableCompiler(
      Topology topology,
      CoverageIndex coverages,
      int device,
      PrefixMap<NextHops> finalTable,
      List<RouteChange> changes) {
    this.topology = topology;
    this.coverages = coverages;
    this.device = device;
    this.finalTable = finalTable;
    this.changes = changes;
  }

  /** Returns null if routes differ within a destination class, so that finer classes are needed. */
  @Nullable DeviceTable compileTable(TableTemplates templates) {
    int[] changedClasses = findAffectedClasses(changes);
    if (Arrays.equals(changedClasses, getAllClasses())) {
      return compileRanges(DeviceTable.EMPTY, changedClasses);
    }
    // A change is much cheaper to revert in the routes of its own range than in the whole table.
    DeviceTable latest =
        new DeviceTableCompiler(topology, coverages, device, finalTable, List.of())
            .compileLatestTable(templates);
    return latest == null || changedClasses.length == 0
        ? latest
        : compileRanges(latest, changedClasses);
  }

  /** Requires that there are no changes. */
  private @Nullable DeviceTable compileLatestTable(TableTemplates templates) {
    TableTemplates.Template template = templates.findTemplate(finalTable);
    DeviceTable converted = template == null ? null : template.convertTable(this::getGroup);
    DeviceTable table;
    if (template == null || converted == null) {
      table = compileRanges(DeviceTable.EMPTY, getAllClasses());
    } else {
      List<int[]> ranges = listRanges(template.listDifferences(finalTable));
      for (int ownClass : coverages.getClasses().getAttachedClasses(template.device())) {
        ranges.add(new int[] {ownClass, ownClass + 1});
      }
      table = compileRanges(converted, joinRanges(ranges));
    }
    if (table != null) {
      templates.addTemplate(device, finalTable, table, this::getGroup);
    }
    return table;
  }

  private int[] getAllClasses() {
    return new int[] {0, coverages.getClasses().size()};
  }

  /**
   * Like {@link #compileTable}, from the table of an overlapping span.
   *
   * @param movedChanges the changes that are in one of the spans but not in the other
   */
  @Nullable DeviceTable patchTable(DeviceTable previous, List<RouteChange> movedChanges) {
    return compileRanges(previous, findAffectedClasses(movedChanges));
  }

  private int[] findAffectedClasses(List<RouteChange> selectedChanges) {
    return joinRanges(listRanges(selectedChanges.stream().map(RouteChange::prefixes).toList()));
  }

  /** Returns the start and the end of the classes that each set may match. */
  private List<int[]> listRanges(List<PrefixSet> sets) {
    List<int[]> ranges = new ArrayList<>();
    for (PrefixSet prefixes : sets) {
      Coverage coverage = coverages.findCoverage(prefixes);
      ranges.add(new int[] {coverage.start(), coverage.end()});
    }
    return ranges;
  }

  private int[] joinRanges(List<int[]> ranges) {
    ranges.sort(Comparator.comparingInt(range -> range[0]));
    IntArrayList bounds = new IntArrayList();
    ranges.forEach(range -> ClassRanges.appendRange(bounds, range[0], range[1]));
    if (bounds.size() / 2L * (finalTable.getValueCount() + changes.size()) > MAX_READ_COUNT) {
      bounds.removeElements(1, bounds.size() - 1);
    }
    return bounds.toIntArray();
  }

  /** {@code bounds} has the form of {@link ClassRanges#bounds}. */
  private @Nullable DeviceTable compileRanges(DeviceTable previous, int[] bounds) {
    for (int[] group : previous.networkGroups) {
      previousGroups.add(group);
    }
    DeviceTableBuilder builder = new DeviceTableBuilder(coverages.getClasses(), device, previous);
    for (int index = 0; index < bounds.length; index += 2) {
      TimelineRuns runs = compileRange(bounds[index], bounds[index + 1]);
      if (runs == null) {
        return null;
      }
      builder.copyRunsBefore(bounds[index]);
      for (int run = 0; run < runs.size(); run++) {
        builder.appendRun(runs.getEnd(run), runs.getTimeline(run));
      }
    }
    builder.copyRunsBefore(coverages.getClasses().size());
    return builder.build(listNetworkGroups());
  }

  private @Nullable TimelineRuns compileRange(int start, int end) {
    TimelineRuns runs = new TimelineRuns(start);
    // What remains of the table is mostly the same small set on all switches.
    PrefixMap<NextHops> table =
        end - start == coverages.getClasses().size() ? finalTable : selectRoutes(start, end);
    if (!matchTable(table, start, end, (_, runEnd, group) -> runs.appendRun(runEnd, group))) {
      return null;
    }
    List<RouteChange> overlapping = new ArrayList<>();
    for (RouteChange change : changes) {
      if (coverages.findCoverage(change.prefixes()).overlaps(start, end)) {
        overlapping.add(change);
      }
    }
    while (!overlapping.isEmpty()) {
      int count = overlapping.size();
      List<RouteChange> step =
          overlapping.subList(RouteChange.findStepStart(overlapping, count), count);
      long timeMs = step.getFirst().timeMs();
      int stepStart = end;
      int stepEnd = start;
      for (RouteChange change : step) {
        Coverage coverage = coverages.findCoverage(change.prefixes());
        stepStart = Math.min(stepStart, coverage.start());
        stepEnd = Math.max(stepEnd, coverage.end());
      }
      table = RouteChange.revertChanges(table, step);
      if (!matchTable(
          table,
          Math.max(start, stepStart),
          Math.min(end, stepEnd),
          (runStart, runEnd, group) -> runs.prependVersion(runStart, runEnd, group, timeMs))) {
        return null;
      }
      step.clear();
    }
    return runs;
  }

  private PrefixMap<NextHops> selectRoutes(int start, int end) {
    PrefixMap.Builder<NextHops> routes = new PrefixMap.Builder<>();
    finalTable.forEachGroup(
        (nextHops, prefixes) ->
            routes.put(coverages.selectPrefixes(prefixes, start, end), nextHops));
    return routes.build();
  }

  private boolean matchTable(
      PrefixMap<NextHops> table, int start, int end, PrefixMatcher.RunConsumer consumer) {
    return new PrefixMatcher(coverages, device, start, end, consumer)
        .matchTable(table, this::getGroup);
  }

  private int[][] listNetworkGroups() {
    List<int[]> networkGroups = new ArrayList<>();
    for (Map.Entry<NextHops, PrefixSet> routes : finalTable.listGroups()) {
      if (coverages.findCoverage(routes.getValue()).hasNetwork()) {
        networkGroups.add(selectLinks(getGroup(routes.getKey())));
      }
    }
    return networkGroups.toArray(int[][]::new);
  }

  private static int[] selectLinks(int[] group) {
    for (int member : group) {
      if (member < 0) {
        return Arrays.stream(group).filter(link -> link >= 0).toArray();
      }
    }
    return group;
  }

  private int[] getGroup(NextHops nextHops) {
    return groups.computeIfAbsent(nextHops, _ -> previousGroups.addOrGet(resolveGroup(nextHops)));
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
