package io.waveline.fabric.forwarding;

import io.waveline.fabric.forwarding.DeviceChanges.Step;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * One device's routes over time, immutable: its latest table, and the changes that led to it. The
 * changes are net ones, in order of time and first prefix, so equal histories have equal changes
 * however they were delivered. The tables that its methods return must not be modified.
 *
 * <p>A long history has segments, each with the table at its end. An update copies only the latest
 * segment, and a table is found by reverting the changes of one. Replicas may split at different
 * times, which changes no result.
 */
final class DeviceHistory {
  /** A segment ends with the step at which it has this many changes, and one for each group. */
  private static final int MIN_SEGMENT_CHANGE_COUNT = 256;

  static final DeviceHistory EMPTY = of(new PrefixMap<>(), List.of());

  /** Only the first segment may lack changes, and then it is the only one. */
  private final Segment[] segments;

  /** See {@link #sharesOriginWith}. */
  private final Object origin;

  private static final class Segment {
    final RouteChange[] changes;
    final PrefixMap<NextHops> finalTable;

    Segment(List<RouteChange> changes, PrefixMap<NextHops> finalTable) {
      this.changes = changes.toArray(RouteChange[]::new);
      this.finalTable = finalTable;
    }

    /** Returns the changes after {@code fromMs} up to {@code toMs}. */
    List<RouteChange> listChanges(long fromMs, long toMs) {
      return Arrays.asList(changes).subList(countChangesThrough(fromMs), countChangesThrough(toMs));
    }

    int countChangesThrough(long timeMs) {
      if (changes.length == 0 || changes[changes.length - 1].timeMs() <= timeMs) {
        return changes.length;
      }
      return changes[0].timeMs() > timeMs
          ? 0
          : SortedArrays.findFirst(1, changes.length, index -> changes[index].timeMs() > timeMs);
    }
  }

  private DeviceHistory(Segment[] segments, Object origin) {
    this.segments = segments;
    this.origin = origin;
  }

  /** {@code changes} have the form of {@link #listChanges}, and lead to {@code latestTable}. */
  static DeviceHistory of(PrefixMap<NextHops> latestTable, List<RouteChange> changes) {
    List<Segment> segments = new ArrayList<>();
    PrefixMap<NextHops> table = latestTable;
    int end = changes.size();
    while (true) {
      int start = end;
      while (start > 0 && !isFull(end - start, table)) {
        start = RouteChange.findStepStart(changes, start);
      }
      segments.add(new Segment(changes.subList(start, end), table));
      if (start == 0) {
        return new DeviceHistory(segments.reversed().toArray(Segment[]::new), new Object());
      }
      table = RouteChange.revertChanges(table, changes.subList(start, end));
      end = start;
    }
  }

  /**
   * Returns whether one of the histories arose from the other by {@link #applySteps} and {@link
   * #discardChangesThrough}. They then agree wherever both are retained and final.
   */
  boolean sharesOriginWith(DeviceHistory other) {
    return origin.equals(other.origin);
  }

  /**
   * Applies steps that are in time order, and not before the latest change. Those of one
   * millisecond leave only their net effect.
   */
  DeviceHistory applySteps(List<Step> steps) {
    if (steps.isEmpty()) {
      return this;
    }
    List<Segment> newSegments = new ArrayList<>(Arrays.asList(segments));
    Segment latest = newSegments.removeLast();
    List<RouteChange> changes = new ArrayList<>(Arrays.asList(latest.changes));
    PrefixMap<NextHops> table = latest.finalTable.createCopy();
    for (Step step : steps) {
      PrefixMap<NextHops> routes = step.routes();
      if (!changes.isEmpty() && changes.getLast().timeMs() == step.timeMs()) {
        List<RouteChange> amended =
            changes.subList(RouteChange.findStepStart(changes, changes.size()), changes.size());
        PrefixMap.Builder<NextHops> amendedRoutes = new PrefixMap.Builder<>();
        amended.forEach(change -> amendedRoutes.put(change.prefixes(), change.nextHops()));
        routes = amendedRoutes.build();
        routes.putAll(step.routes());
        table = RouteChange.revertChanges(table, amended);
        amended.clear();
      } else if (isFull(changes.size(), table)) {
        newSegments.add(new Segment(changes, table.createCopy()));
        changes.clear();
      }
      changes.addAll(findChanges(table, step.timeMs(), routes));
      table.putAll(routes);
      table.removeValue(NextHops.WITHDRAWN);
    }
    if (!changes.isEmpty() || newSegments.isEmpty()) {
      newSegments.add(new Segment(changes, table));
    }
    return new DeviceHistory(
        newSegments.toArray(Segment[]::new), equals(EMPTY) ? new Object() : origin);
  }

  /** Returns the routes in force at {@code timeMs}, without withdrawals. */
  PrefixMap<NextHops> getTable(long timeMs) {
    Segment segment = segments[findSegmentIndex(timeMs)];
    return RouteChange.revertChanges(
        segment.finalTable, segment.listChanges(timeMs, Long.MAX_VALUE));
  }

  boolean hasChangeAfter(long timeMs) {
    RouteChange[] changes = segments[segments.length - 1].changes;
    return changes.length > 0 && changes[changes.length - 1].timeMs() > timeMs;
  }

  boolean isEmpty() {
    return segments[0].changes.length == 0 && getLatestTable().getPrefixes().isEmpty();
  }

  PrefixMap<NextHops> getLatestTable() {
    return segments[segments.length - 1].finalTable;
  }

  /** Returns the changes after {@code fromMs} up to {@code toMs}, which is not before it. */
  List<RouteChange> listChanges(long fromMs, long toMs) {
    int firstIndex = findSegmentIndex(fromMs);
    int lastIndex = findSegmentIndex(toMs);
    if (firstIndex == lastIndex) {
      return segments[firstIndex].listChanges(fromMs, toMs);
    }
    List<RouteChange> changes = new ArrayList<>();
    for (int index = firstIndex; index <= lastIndex; index++) {
      changes.addAll(segments[index].listChanges(fromMs, toMs));
    }
    return changes;
  }

  List<RouteChange> listAllChanges() {
    return listChanges(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns the table at {@code fromMs} and its changes up to {@code toMs}. */
  DeviceHistory sliceRoutes(long fromMs, long toMs) {
    return of(getTable(toMs), listChanges(fromMs, toMs));
  }

  /** Returns this history, which ends by {@code timeMs}, continued by {@code later} from then. */
  DeviceHistory appendHistory(long timeMs, DeviceHistory later) {
    DeviceHistory earlier = this;
    PrefixMap<NextHops> table = later.getTable(timeMs);
    if (!table.hasSameEntries(getLatestTable())) {
      PrefixMap<NextHops> routes =
          new PrefixMap.Builder<NextHops>()
              .put(getLatestTable().getPrefixes(), NextHops.WITHDRAWN)
              .build();
      routes.putAll(table);
      earlier = applySteps(List.of(new Step(timeMs, routes)));
    }
    List<RouteChange> changes = new ArrayList<>(earlier.listAllChanges());
    changes.addAll(later.listChanges(timeMs, Long.MAX_VALUE));
    return of(later.getLatestTable(), changes);
  }

  /** Forgets the routes that were replaced by {@code timeMs}. */
  DeviceHistory discardChangesThrough(long timeMs) {
    if (segments[0].changes.length == 0 || segments[0].changes[0].timeMs() > timeMs) {
      return this;
    }
    Segment[] kept = Arrays.copyOfRange(segments, findSegmentIndex(timeMs), segments.length);
    kept[0] = new Segment(kept[0].listChanges(timeMs, Long.MAX_VALUE), kept[0].finalTable);
    return new DeviceHistory(kept, origin);
  }

  /** Moves the changes after {@code maxTimeMs} to that time. */
  DeviceHistory limitTimes(long maxTimeMs) {
    DeviceChanges moved = new DeviceChanges();
    for (RouteChange change : listChanges(maxTimeMs, Long.MAX_VALUE)) {
      moved.addRoutes(change.prefixes(), maxTimeMs, change.nextHops());
    }
    return sliceRoutes(Long.MIN_VALUE, maxTimeMs).applySteps(moved.listSteps());
  }

  /** Counts the routes that a change has replaced or withdrawn. */
  long countReplacedRoutes() {
    return listAllChanges().stream()
        .filter(change -> !change.previousHops().equals(NextHops.WITHDRAWN))
        .mapToLong(change -> change.prefixes().size())
        .sum();
  }

  void addTo(HeapEstimate estimate) {
    for (Segment segment : segments) {
      estimate.addNodes(segment.finalTable.getPrefixes());
      segment.finalTable.forEachGroup((nextHops, prefixes) -> estimate.addRow(prefixes, nextHops));
      for (RouteChange change : segment.changes) {
        estimate.addRow(change.prefixes(), change.nextHops());
      }
    }
  }

  private static boolean isFull(int changeCount, PrefixMap<NextHops> table) {
    return changeCount >= MIN_SEGMENT_CHANGE_COUNT + table.getValueCount();
  }

  private static List<RouteChange> findChanges(
      PrefixMap<NextHops> table, long timeMs, PrefixMap<NextHops> routes) {
    List<RouteChange> changes = new ArrayList<>();
    routes.forEachGroup(
        (nextHops, prefixes) -> {
          var changed = prefixes.subtract(table.getPrefixes(nextHops));
          for (var part : table.selectGroups(changed)) {
            changes.add(new RouteChange(timeMs, part.getValue(), part.getKey(), nextHops));
          }
          var added = changed.subtract(table.getPrefixes());
          if (!added.isEmpty() && !nextHops.equals(NextHops.WITHDRAWN)) {
            changes.add(new RouteChange(timeMs, added, NextHops.WITHDRAWN, nextHops));
          }
        });
    changes.sort(Comparator.comparing(change -> change.prefixes().getFirst()));
    return changes;
  }

  /** Returns the first segment with a change after {@code timeMs}, or else the last one. */
  private int findSegmentIndex(long timeMs) {
    return segments.length == 1
        ? 0
        : SortedArrays.findFirst(
            0,
            segments.length - 1,
            index -> segments[index].countChangesThrough(timeMs) < segments[index].changes.length);
  }
}
